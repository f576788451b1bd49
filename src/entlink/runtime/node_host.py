"""A node process: the protocol core with real sockets, a real disk and a real clock."""

import os
import ssl
from typing import NamedTuple

from entlink.model.config import NodeConfig
from entlink.model.names import link_name
from entlink.node.node import Node
from entlink.runtime.addresses import Resolver, is_loopback, listening_address
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.keyring import load_keyring, node_config
from entlink.runtime.layout import Layout
from entlink.runtime.linux import now_ns
from entlink.runtime.listener import Listener
from entlink.runtime.loop import Loop
from entlink.runtime.network import UNREADY_STATES, load_neighbourhood
from entlink.runtime.tls import server_context
from entlink.runtime.udp import UdpPort
from entlink.storage.interface import DiskError
from entlink.storage.ledger import open_ledger


class _Settings(NamedTuple):
    config: NodeConfig
    address: tuple[str, int]
    tls: ssl.SSLContext | None


class NodeHost:
    def __init__(self, loop: Loop, layout: Layout, name: str) -> None:
        self._layout = layout
        self._name = name
        config, self._address, tls = self._read_files()
        try:
            self._ledger = open_ledger(layout.node_disk(name), config.retention_s)
            self._node = Node(config, self._ledger, os.urandom, now_ns())
        except DiskError as error:
            raise NetworkError(str(error)) from error
        self.udp = UdpPort(loop, self._address, self._node.datagram_received)
        self._listener = Listener(loop, self._address, self._node, tls)

    def turn(self) -> int:
        node, udp, listener = self._node, self.udp, self._listener
        while True:
            now = now_ns()
            if listener.wake_at <= now:
                listener.tidy(now)
            out = node.advance(now)
            if out.datagrams or udp.wake_at <= now:
                udp.send(out.datagrams, now)
            for connection, data in out.writes:
                listener.write(connection, data)
            for connection in out.closes:
                listener.close(connection)
            if not out.sync:
                return min(out.wake_at, udp.wake_at, listener.wake_at)
            node.sync()

    def reload(self) -> None:
        config, address, tls = self._read_files()
        if address != self._address:
            raise NetworkError("a node's address changes only with a restart")
        self._node.reconfigure(config, now_ns())
        self._listener.tls = tls

    def follow(self, timeline: Timeline) -> None:
        """Darkness is the station's to apply."""

    def unready_links(self) -> list[str]:
        self.turn()  # States are as of the last one.
        states = self._node.link_states().items()
        return [link_name(self._name, peer) for peer, state in states if state in UNREADY_STATES]

    def stop(self) -> None:
        self._node.stop(now_ns())
        self.turn()
        self._ledger.close()

    def _read_files(self) -> _Settings:
        network = load_neighbourhood(self._layout, self._name)
        entry = network.node(self._name)
        keyring = load_keyring(self._layout, self._name)
        if not entry.tls and not is_loopback(entry.host):
            raise NetworkError(f"a node listens beyond loopback, on {entry.host}, only with TLS")
        if entry.tls and not keyring.identities:
            raise NetworkError(f"the secrets of {self._name} have no TLS certificate")
        return _Settings(
            node_config(network, self._name, keyring, Resolver(entry.host)),
            listening_address(entry),
            server_context(keyring.identities[0]) if entry.tls else None,
        )
