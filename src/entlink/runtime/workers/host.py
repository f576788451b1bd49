"""A worker's process: a node's, with a share of its links, its own ledger and its own sockets."""

import os
import resource
import socket
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.config import NodeConfig
from entlink.model.machine import Machine
from entlink.node.node import Node
from entlink.node.workers.share import Share
from entlink.node.workers.worker import Worker
from entlink.runtime.config.layout import Layout
from entlink.runtime.io.listener import RESERVED_FILES, ClientListener
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.node_host import NodeHost
from entlink.runtime.parts.node_settings import NodeSettings
from entlink.runtime.workers.ports import Sockets
from entlink.runtime.workers.streams import WorkerStreams

_FILES_PER_CLIENT = 4
"""A worker has about two for each client of the node, and needs room for strangers and luck."""


class Post(NamedTuple):
    """All that a worker is given by the node's own process."""

    share: Share
    folder: Path
    sockets: Sockets
    door: socket.socket
    door_paths: list[str]


class WorkerHost(NodeHost):
    def __init__(
        self,
        loop: Loop,
        layout: Layout,
        settings: NodeSettings,
        machine: Machine | None,
        post: Post,
    ) -> None:
        self._post = post
        super().__init__(loop, layout, settings, post.folder, machine)

    def _config(self) -> NodeConfig:
        config, (open_files, _) = super()._config(), resource.getrlimit(resource.RLIMIT_NOFILE)
        room = (open_files - RESERVED_FILES) // _FILES_PER_CLIENT
        return replace(config, max_clients=min(config.max_clients, room))

    def _open_node(self, config: NodeConfig) -> Node:
        self._worker = Worker(config, self._ledger, os.urandom, now_ns(), self._post.share)
        self._worker.use_express(self._send)
        return self._worker

    def _listen(self) -> tuple[UdpPort, ClientListener]:
        loop, worker, (_, _, sockets, door, paths) = self._loop, self._worker, self._post
        streams = WorkerStreams(loop, sockets.tcp, worker, self._settings.tls, door, paths)
        worker.join(streams)
        return UdpPort(loop, sockets.udp, worker.datagram_received), streams
