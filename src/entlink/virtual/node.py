"""The shipped node in a virtual process, with a disk that outlives it."""

import contextlib
import itertools
from random import Random

from msgspec.structs import replace

from entlink.hub.shares import worker_of
from entlink.model.config import NodeConfig
from entlink.model.names import link_name
from entlink.model.time import MS, NEVER
from entlink.node.express import Express
from entlink.node.node import Node, Output
from entlink.runtime.config.vault import SECRET_BYTES
from entlink.storage.interface import DiskError, Ledger
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryDisk, PowerCut
from entlink.virtual.hub import Hub
from entlink.virtual.loop import Loop
from entlink.virtual.network import Network
from entlink.virtual.process import Process, Step, Turn
from entlink.virtual.stream import End, Stream
from entlink.virtual.timing import Timing
from entlink.wire.datagram import Datagram

RETRY_START_NS = 100 * MS
"""A node that cannot open its disk exits, and its supervisor tries again."""
IO_STEPS = (0, 1, 1, 1, 2, 3, 4, 5, 6, 7, 8)
"""How far an interrupted sync may get: one takes two steps, and a checkpoint six."""


class NodeProcess(Process):
    def __init__(
        self,
        config: NodeConfig,
        network: Network,
        checkpoint_bytes: int,
        workers: int,
        loop: Loop,
        timing: Timing,
        rng: Random,
    ) -> None:
        super().__init__(config.name, loop, timing, rng)
        self.config = config
        self.disk = MemoryDisk()
        """Of a hub, only that of one link's worker. Faults leave the others' whole."""
        self._other_disks = [MemoryDisk() for _ in range(workers - 1)]
        self._disk_at = 0
        if workers > 1:
            self._disk_at = worker_of(
                link_name(config.name, rng.choice(config.links).peer), workers
            )
        self.slow_syncs_ns: list[int] = []
        """Each adds to every sync."""
        self.syncs = 0
        self.node: Node | Hub
        self._network = network
        self._checkpoint_bytes = checkpoint_bytes
        self._streams: dict[int, Stream] = {}
        self._stream_numbers = itertools.count(1)
        self._syncing = False
        self._early = Output([], [], [])
        """Express output waits for the rest, so that faults can strike before it leaves."""

    def lose_power(self) -> None:
        """Follows a kill: what the disk had not flushed is in doubt, and the clock starts anew."""
        for disk in self._disks():
            disk.crash(self.rng)
        self.clock = self.new_clock()

    def reload(self, config: NodeConfig) -> None:
        """A node that is down reads it when it starts."""
        self.config = config
        self.post(self._reconfigure, config)

    def rekey(self) -> None:
        """Add a secret to each link and withdraw it, which ends every session but no process."""
        spare = (self.rng.randbytes(SECRET_BYTES),)
        links = tuple(
            replace(
                end,
                peer_secrets=end.peer_secrets + spare,
                station_secrets=end.station_secrets + spare,
            )
            for end in self.config.links
        )
        for config in (replace(self.config, links=links), self.config):
            self.post(self._reconfigure, config)

    def recalibrate(self) -> None:
        """Change each link's calibration by a hair and back, which restarts it in the process."""
        links = tuple(
            replace(end, calibration=replace(end.calibration, km=end.calibration.km + 0.001))
            for end in self.config.links
        )
        for config in (replace(self.config, links=links), self.config):
            self.post(self._reconfigure, config)

    def datagrams_arrived(self, datagrams: list[bytes]) -> None:
        self.post(self._read_datagrams, datagrams)

    def accept(self, client: End) -> Stream | None:
        """The kernel accepts a connection even for a process that is paused."""
        if not self.alive:
            return None
        number = next(self._stream_numbers)
        stream = Stream(number, (client, self), self.loop, self.timing.stream, self.rng)
        self._streams[number] = stream
        self.post(lambda: self.node.client_connected(number, self.now()))
        return stream

    def stream_data(self, stream: Stream, data: bytes) -> None:
        self.post(self._read_stream, stream.number, data)

    def stream_closed(self, stream: Stream) -> None:
        self.post(self._forget_stream, stream.number)

    def _disks(self) -> list[MemoryDisk]:
        others, at = self._other_disks, self._disk_at
        return [*others[:at], self.disk, *others[at:]]

    def _boot(self) -> None:
        config, express = self.config, Express(self._keep_datagrams, self._keep_lines)
        self._early = Output([], [], [])
        try:
            ledgers: list[Ledger] = [
                DiskLedger(disk, config.retention_s, checkpoint_bytes=self._checkpoint_bytes)
                for disk in self._disks()
            ]
            if self._other_disks:
                self.node = Hub(
                    config, ledgers, self.timing.stream, self.rng, self.now(), express.send
                )
            else:
                self.node = Node(
                    config, ledgers[0], self.rng.randbytes, self.now(), self.cpu_use, express
                )
        except DiskError as cause:
            self.note(f"exits: {cause}")
            self.kill()
            self.loop.call_in(RETRY_START_NS, self.revive)

    def _die(self) -> None:
        if self._syncing:
            self._syncing = False
            self.disk.fail_after(self.rng.choice(IO_STEPS))
            with contextlib.suppress(PowerCut):
                self.node.sync()
            self.disk.fail_after(NEVER)
        for stream in self._streams.values():
            stream.close(self)
        self._streams.clear()

    def _reconfigure(self, config: NodeConfig) -> None:
        self.node.reconfigure(config, self.now())

    def _read_datagrams(self, datagrams: list[bytes]) -> None:
        now = self.now()
        for data in datagrams:
            self.node.datagram_received(data, now)

    def _read_stream(self, number: int, data: bytes) -> None:
        if number in self._streams:
            self.node.client_data(number, data, self.now())

    def _forget_stream(self, number: int) -> None:
        if self._streams.pop(number, None):
            self.node.client_closed(number, self.now())

    def _keep_datagrams(self, datagrams: list[Datagram], _now: int) -> None:
        self._early.datagrams += datagrams

    def _keep_lines(self, number: int, data: bytes) -> None:
        self._early.writes.append((number, data))

    def _act(self) -> Turn:
        streams = self._streams
        while True:
            out = self.node.advance(self.now())
            early, self._early = self._early, Output([], [], [])
            out.datagrams[:0], out.writes[:0] = early.datagrams, early.writes
            if out.datagrams or out.writes:
                yield Step.DECIDED
                yield from self._send(self._network, self.name, out.datagrams)
                for number, data in out.writes:
                    if stream := streams.get(number):
                        stream.write(self, data)
                        yield Step.SENDING
            for number in out.closes:
                if stream := streams.pop(number, None):
                    stream.close(self)
            if not out.sync:
                self._sleep_until(out.wake_at)
                return
            yield from self._sync()

    def _sync(self) -> Turn:
        self.note("syncs")
        self.syncs += 1
        self._syncing = True
        yield Step.WRITTEN
        yield self.timing.sync.draw(self.rng) + sum(self.slow_syncs_ns)
        self._syncing = False
        self.node.sync()
        yield Step.SYNCED
