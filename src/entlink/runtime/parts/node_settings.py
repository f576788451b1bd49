"""What a node's process reads from the network's files."""

import ssl
from contextlib import suppress
from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.config import NodeConfig, Start
from entlink.runtime.config import application_ids, revocations, upkeep
from entlink.runtime.config.addresses import Endpoint, is_loopback
from entlink.runtime.config.certificates import names_host
from entlink.runtime.config.incarnations import check_is_current
from entlink.runtime.config.keyring import Identity, Keyring, Locate, load_keyring, node_config
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.config.network_file import load_neighbourhood
from entlink.runtime.config.recorders import recorder_configs, recorder_key
from entlink.runtime.config.secret_marks import usable_keyring, withdrawn_tokens
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.listener import max_clients
from entlink.runtime.io.tls import answer_recorders, server_context
from entlink.runtime.parts.control import Baton
from entlink.system.clock import clock_name
from entlink.system.paths import exists


class NodeSettings(NamedTuple):
    name: str
    network: Network
    keyring: Keyring
    ids: application_ids.ApplicationIds
    revoked: frozenset[bytes]
    """The digests of tokens that it refuses, whatever its files say."""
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
        for name, app in config.applications.items():
            first, last = self.ids.by_name[name]
            digests = tuple(each for each in app.token_digests if each not in self.revoked)
            config.applications[name] = replace(app, token_digests=digests, id=last, first_id=first)
        return replace(
            config,
            start=self.start,
            last_application_id=self.ids.known_through,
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
    network = load_neighbourhood(layout, name)
    entry = network.node(name)
    if old and old.network.id and network.id not in ("", old.network.id):
        raise NetworkError(
            f"the disk of {name} would refuse the `id` {network.id} at its next start. If this is "
            f"the same network, write the `id` {old.network.id} in its first folder, and export"
        )
    check_is_current(layout, network, name, old.network if old else None)
    held = load_keyring(layout, name)
    keyring = usable_keyring(network, name, held)
    address = old.address if old else Endpoint(entry.host, entry.port)
    if not entry.tls and not is_loopback(address.host):
        raise NetworkError(f"a node listens beyond loopback, on {address.host}, only with TLS")
    if entry.tls and not keyring.identities:
        raise NetworkError(f"the secrets of {name} have no TLS certificate")
    node_config(network, name, keyring)  # raises if a secret is missing
    ids = application_ids.in_version(
        application_ids.load(layout, name, held), network, name, held, keyring
    )
    tokens = {digest for _, digest in held.tokens}
    dead = [digest for _, digest in held.revoked or ()] + withdrawn_tokens(network, name, held)
    with suppress(OSError):
        revocations.adopt(layout, name, dead, tokens)
    revoked = revocations.load(layout, name).union(dead)
    if old:  # Its disk may have failed to save one.
        revoked |= old.revoked & tokens
    else:
        with suppress(OSError):  # Only the monitor reads it.
            layout.last_host(name).write_text(entry.host)
    kept = old.tls if old and old.keyring.identities == keyring.identities else None
    tls = (
        (kept or server_context(_shown(keyring.identities[0], address.host))) if entry.tls else None
    )
    if tls:
        keys = {each: recorder_key(name, each) for each in network.recorders}
        answer_recorders(tls, {each: keyring.shared.get(key, ()) for each, key in keys.items()})
    drained = exists(layout.hold(name, "drained"))
    moving = exists(layout.move_note(name, upkeep.life_of(layout, network, name)))
    at_start = (old.cpus, old.workers, old.baton, old.start) if old else ()
    return NodeSettings(
        name, network, keyring, ids, revoked, address, tls, drained, moving, *at_start
    )


def _shown(identity: Identity, host: str) -> Identity:
    """Every credential that has this host trusts the oldest certificate that names it."""
    return next((at for at in identity.narrower if names_host(at.certificate, host)), identity)
