"""A node process: the protocol core with real sockets, a real disk and a real clock."""

import os
from pathlib import Path

from entlink.model.machine import Machine
from entlink.model.names import link_name
from entlink.node.node import Node
from entlink.runtime.config.network import UNREADY_STATES
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.io.listener import Listener
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.syncer import Syncer
from entlink.runtime.io.udp import UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.merged_ledger import merge_ledgers
from entlink.runtime.parts.node_settings import NodeSettings
from entlink.runtime.parts.slow_disk import SlowDisk
from entlink.storage.interface import DiskError
from entlink.storage.ledger import DiskLedger


class NodeHost:
    def __init__(
        self, loop: Loop, settings: NodeSettings, folder: Path, machine: Machine | None = None
    ) -> None:
        self._settings = settings
        config = settings.config
        try:
            links = [link_name(config.name, end.peer) for end in config.links]
            merge_ledgers(folder, links, config.retention_s)
            self._disk = SlowDisk(folder, config.name)
            self._ledger = DiskLedger(self._disk, config.retention_s)
            self._node = Node(config, self._ledger, os.urandom, now_ns())
        except (DiskError, OSError) as error:
            raise NetworkError(str(error)) from error
        if machine:
            self._node.load.machine = machine
        self._syncer = Syncer(loop, self._node.synced)
        self.udp = UdpPort(loop, settings.address, self._node.datagram_received)
        self._listener = Listener(
            loop, settings.address, self._node, settings.tls, self._node.application_of
        )

    def turn(self) -> int:
        node, udp, listener = self._node, self.udp, self._listener
        while True:
            now = now_ns()
            if listener.wake_at <= now:
                listener.tidy(now)
            out = node.advance(now)
            if out.commands:
                udp.send(out.commands, now)
            for connection, data in out.writes:
                listener.write(connection, data)
            if out.datagrams or udp.wake_at <= now:
                udp.send(out.datagrams, now)
            for connection in out.closes:
                listener.close(connection)
            if out.checkpoint:
                node.checkpoint(now)
            elif out.sync and not node.is_handing_over:
                self._syncer.run(out.sync)
            elif not out.more:
                if out.sync:
                    self._syncer.start(out.sync)
                return min(out.wake_at, udp.wake_at, listener.wake_at)

    def reload(self) -> None:
        settings = self._settings.read_again()
        self._node.reconfigure(settings.config, now_ns())
        self._listener.tls = settings.tls

    def follow(self, timeline: Timeline) -> None:
        self._disk.timeline = timeline

    def unready_links(self) -> list[str]:
        name, states = self._settings.config.name, self._node.link_states(now_ns()).items()
        return [link_name(name, peer) for peer, state in states if state in UNREADY_STATES]

    def stop(self) -> None:
        self._node.stop()
        self.turn()
        while self._syncer.is_busy:
            self._syncer.finish()
            self.turn()
        self._ledger.close()
