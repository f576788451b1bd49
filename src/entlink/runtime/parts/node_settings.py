"""What a node's process reads from the network's files."""

import ssl
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.config import NodeConfig, Start
from entlink.runtime.config import generations, upkeep
from entlink.runtime.config.addresses import Endpoint, is_loopback
from entlink.runtime.config.incarnations import check_is_current
from entlink.runtime.config.keyring import Keyring, Locate, node_config
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_neighbourhood
from entlink.runtime.config.recorders import recorder_configs, recorder_key
from entlink.runtime.config.secret_marks import load_usable_keyring
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.listener import max_clients
from entlink.runtime.io.tls import answer_recorders, server_context
from entlink.runtime.parts.control import Baton
from entlink.system.clock import clock_name
from entlink.system.paths import exists

_EVERY_EDIT = 1 << 31
"""With etcd, a host hears of an edit without waiting for an export."""


class NodeSettings(NamedTuple):
    name: str
    network: Network
    keyring: Keyring
    generations: generations.AtNode
    address: Endpoint
    """Where it listens, which changes only with a restart."""
    tls: ssl.SSLContext | None
    starts_drained: bool
    starts_moving: bool
    cpus: int = 1
    workers: int = 1
    baton: Baton = Baton()
    start: Start = Start()
    """These four are as they were at its start."""

    def config(self, locate: Locate) -> NodeConfig:
        config = node_config(self.network, self.name, self.keyring, locate, self.baton.unused_since)
        for app in config.applications.keys() & self.generations.spans:
            span = self.generations.spans[app]
            config.applications[app] = replace(
                config.applications[app], generation=span.generation, first_generation=span.first
            )
        return replace(
            config,
            start=self.start,
            last_generation=_EVERY_EDIT if self.network.takeover else self.generations.last,
            last_reloaded=self.generations.last_reloaded,
            first_generations=tuple(
                (app, s.first) for app, s in self.generations.spans.items() if s.first
            ),
            max_clients=max_clients(),
            starts_drained=self.starts_drained,
            starts_moving=self.starts_moving,
            clock=clock_name(),
            recorders=recorder_configs(self.network, self.name, self.keyring.shared),
        )

    @property
    def has_moved(self) -> bool:
        entry = self.network.nodes[self.name]
        return self.address != Endpoint(entry.host, entry.port)


def read_node_settings(layout: Layout, name: str, old: NodeSettings | None = None) -> NodeSettings:
    """`old` is what the process runs with already."""
    read = generations.load_for(layout, name)
    network = load_neighbourhood(layout, name)
    entry = network.node(name)
    if old and old.network.id and network.id not in ("", old.network.id):
        raise NetworkError(
            f"the disk of {name} would refuse the `id` {network.id} at its next start. If this is "
            f"the same network, write the `id` {old.network.id} in its first folder, and export"
        )
    check_is_current(layout, network, name, old.network if old else None)
    keyring = load_usable_keyring(layout, network, name)
    address = old.address if old else Endpoint(entry.host, entry.port)
    if not entry.tls and not is_loopback(address.host):
        raise NetworkError(f"a node listens beyond loopback, on {address.host}, only with TLS")
    if entry.tls and not keyring.identities:
        raise NetworkError(f"the secrets of {name} have no TLS certificate")
    node_config(network, name, keyring)  # raises if a secret is missing
    before = old.generations if old else None
    numbers = generations.take_on(layout, network, name, keyring, read, before)
    if old is None:
        with suppress(OSError):  # Only the monitor reads it.
            layout.last_host(name).write_text(entry.host)
    kept = old.tls if old and old.keyring.identities == keyring.identities else None
    tls = (kept or server_context(keyring.identities[0])) if entry.tls else None
    if tls:
        keys = {each: recorder_key(name, each) for each in network.recorders}
        answer_recorders(tls, {each: keyring.shared.get(key, ()) for each, key in keys.items()})
    drained = exists(layout.hold(name, "drained"))
    moving = exists(layout.move_note(name, upkeep.life_of(layout, network, name)))
    at_start = (old.cpus, old.workers, old.baton, old.start) if old else ()
    return NodeSettings(name, network, keyring, numbers, address, tls, drained, moving, *at_start)
