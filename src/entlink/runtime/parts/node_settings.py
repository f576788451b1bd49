"""What a node's process reads from the network's files."""

import ssl
from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.config import Address, NodeConfig
from entlink.runtime.config.addresses import Resolver, is_loopback, listening_address
from entlink.runtime.config.keyring import load_keyring, node_config
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_neighbourhood
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.listener import max_clients
from entlink.runtime.io.tls import server_context


class NodeSettings(NamedTuple):
    layout: Layout
    config: NodeConfig
    address: Address
    tls: ssl.SSLContext | None

    def read_again(self) -> "NodeSettings":
        settings = read_node_settings(self.layout, self.config.name)
        if settings.address != self.address:
            raise NetworkError("a node's address changes only with a restart")
        return settings


def read_node_settings(layout: Layout, name: str) -> NodeSettings:
    network = load_neighbourhood(layout, name)
    entry = network.node(name)
    keyring = load_keyring(layout, name)
    if not entry.tls and not is_loopback(entry.host):
        raise NetworkError(f"a node listens beyond loopback, on {entry.host}, only with TLS")
    if entry.tls and not keyring.identities:
        raise NetworkError(f"the secrets of {name} have no TLS certificate")
    config = node_config(network, name, keyring, Resolver(entry.host))
    drained = layout.hold(name, "drained").exists()
    config = replace(config, max_clients=max_clients(), starts_drained=drained)
    return NodeSettings(
        layout,
        config,
        listening_address(entry),
        server_context(keyring.identities[0]) if entry.tls else None,
    )
