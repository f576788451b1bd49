"""A worker's process: its core with a real disk and a real clock."""

import os
import signal
import socket
from pathlib import Path

from msgspec import msgpack

from entlink.hub.messages import ToWorker
from entlink.hub.seats import Seats
from entlink.hub.worker import Worker
from entlink.model.config import NodeConfig
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import Timeline
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.udp import UdpPort
from entlink.runtime.linux import now_ns
from entlink.runtime.parts.cpu_meter import CpuMeter
from entlink.runtime.parts.hub.pipe import Pipe
from entlink.runtime.parts.slow_disk import SlowDisk
from entlink.storage.interface import DiskError
from entlink.storage.ledger import DiskLedger

_decode = msgpack.Decoder(list[ToWorker]).decode


class WorkerHost:
    """`udp` is the front's socket, on which a worker only sends."""

    def __init__(
        self,
        config: NodeConfig,
        folder: Path,
        seats: Seats,
        udp: UdpPort,
        front: socket.socket,
        loop: Loop,
        cpus: float,
    ) -> None:
        try:
            self._disk = SlowDisk(folder, config.name)
            self._ledger = DiskLedger(self._disk, config.retention_s)
            self._worker = Worker(
                config, self._ledger, seats, os.urandom, now_ns(), CpuMeter(cpus).read, udp.send
            )
        except DiskError as error:
            raise NetworkError(str(error)) from error
        self.udp = udp
        self._front = Pipe(loop, front, _decode, self._receive, waits=False)

    def turn(self) -> int:
        worker, udp = self._worker, self.udp
        if self._front.ended:
            signal.raise_signal(signal.SIGTERM)
        while True:
            now = now_ns()
            out = worker.advance(now)
            if out.datagrams or udp.wake_at <= now:
                udp.send(out.datagrams, now)
            if out.to_front:
                self._front.send(out.to_front)
            if not out.sync:
                return min(out.wake_at, udp.wake_at)
            worker.node.sync()

    def reload(self) -> None:
        """The front reads the files."""

    def follow(self, timeline: Timeline) -> None:
        self._disk.timeline = timeline

    def unready_links(self) -> list[str]:
        return []  # The front reports them.

    def stop(self) -> None:
        self._worker.node.stop(now_ns())
        self.turn()
        self._ledger.close()

    def _receive(self, message: ToWorker) -> None:
        self._worker.receive(message, now_ns())
