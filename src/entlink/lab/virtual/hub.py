"""A virtual node of several workers. Like the real foreman, it stands for them all."""

from collections import deque
from collections.abc import Callable
from functools import partial
from random import Random

from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.network import VirtualNetwork
from entlink.lab.virtual.node import RETRY_START_NS, NodeProcess
from entlink.lab.virtual.process import Step, Turn
from entlink.lab.virtual.stream import StreamEnd, VirtualStream
from entlink.lab.virtual.timing import Timing
from entlink.model.config import NodeConfig
from entlink.model.names import link_name
from entlink.model.time import MS
from entlink.node.node import Node
from entlink.node.workers.board import Board
from entlink.node.workers.division import Division
from entlink.node.workers.share import Share
from entlink.node.workers.worker import Worker
from entlink.storage.ledger import DiskLedger
from entlink.storage.memory import MemoryFolder

_NOTICED_WITHIN_NS = 20 * MS


class HubProcess(NodeProcess):
    def __init__(
        self,
        config: NodeConfig,
        network: VirtualNetwork,
        checkpoint_bytes: int,
        loop: VirtualLoop,
        timing: Timing,
        rng: Random,
    ) -> None:
        super().__init__(config, network, checkpoint_bytes, loop, timing, rng)
        # With enough workers, each link has its own, and so has the processor.
        subjects = [config.name, *(link_name(config.name, end.peer) for end in config.links)]
        self.division = Division.even(subjects, timing.workers)
        self.board: Board
        self.home: int | None = None
        """The worker that takes new connections. By default each goes to any."""
        self.workers = [WorkerProcess(self, index) for index in self.division.workers]

    @property
    def cores(self) -> list[Node]:
        return [worker.node for worker in self.workers if worker.alive]

    def worker_of(self, peer: str) -> "WorkerProcess":
        return self.workers[self.division.worker_of(link_name(self.name, peer))]

    def kill_worker(self, index: int, for_ns: int) -> None:
        """The others run on for a moment. Like `kill`, it needs a `revive`, after that time."""
        self.workers[index].end()
        self.loop.call_in(self.rng.randrange(min(for_ns, _NOTICED_WITHIN_NS)), self.kill)

    def prepare_to_stop(self) -> bool:
        are_clean = [worker.prepare_to_stop() for worker in self.workers]
        return all(are_clean)

    def pause(self) -> None:
        super().pause()
        for worker in self.workers:
            worker.pause()

    def resume(self) -> None:
        super().resume()
        for worker in self.workers:
            worker.resume()

    def slew(self, rate: float, until: int) -> None:
        for worker in self.workers:
            worker.slew(rate, until)

    def trap(self, step: Step, strike: Callable[[], object], patience_ns: int) -> None:
        busy = [self.worker_of(end.peer) for end in self.config.links]
        self.rng.choice(busy or self.workers).trap(step, strike, patience_ns)

    def datagrams_arrived(self, datagrams: list[bytes]) -> None:
        self.workers[self.division.worker_for(datagrams[0])].datagrams_arrived(datagrams)

    def accept(self, client: StreamEnd) -> VirtualStream | None:
        home = self.rng.choice(self.division.workers) if self.home is None else self.home
        return self.workers[home].accept(client)

    def _boot(self) -> None:
        self._note_sharing(self.config.reserve)
        self.board = Board(len(self.workers), Random(self.loop.now).randbytes)
        self.pause()  # No worker takes a turn until all have started.
        for worker in self.workers:
            worker.is_restored |= self.is_restored
            worker.is_unstarted, worker.has_run = self.is_unstarted, self.has_run
            worker.start()
        self.is_restored = self.is_unstarted = False
        self.has_run = True
        if all(worker.alive for worker in self.workers):
            for worker in self.workers:
                worker.join()
        else:
            self.kill()
            self.loop.call_in(RETRY_START_NS, self.revive)
        self.resume()

    def _die(self) -> None:
        for worker in self.workers:
            worker.end()

    def _reconfigure(self, config: NodeConfig) -> None:
        for worker in self.workers:
            worker.placement = self.placement
            worker.post(worker._reconfigure, config)

    def _end_sessions(self, config: NodeConfig) -> None:
        for worker in self.workers:
            worker.post(worker._end_sessions, config)

    def _act(self) -> Turn:
        return iter(())


class WorkerProcess(NodeProcess):
    """Implements `Streams`."""

    node: Worker

    def __init__(self, hub: HubProcess, index: int) -> None:
        common = hub.loop, hub.timing, Random(hub.rng.getrandbits(64))
        super().__init__(hub.config, hub._network, hub._checkpoint_bytes, *common)
        self.index = index
        self._hub = hub
        self._unread: dict[int, deque[bytes]] = {}
        """Both ends of a stream of messages share what is on its way, so it can be read early."""

    def end(self) -> None:
        """Only its hub starts it again."""
        self.kill()
        self._kills = 0

    def join(self) -> None:
        self.node.join(self)

    def note(self, event: str) -> None:
        super().note(f"(worker {self.index}) {event}")

    def dial(self, worker: int, client: int | None = None) -> int:
        other, number = self._hub.workers[worker], next(self._stream_numbers)
        stream = VirtualStream(number, (self, other), self.loop, self.timing.stream, self.rng)
        self._streams[number], self._numbers[stream] = stream, number
        if other.alive:
            theirs = next(other._stream_numbers)
            other._streams[theirs], other._numbers[stream] = stream, theirs
            if client is None:
                self._unread[number] = other._unread[theirs] = deque()
            other.node.worker_connected(theirs)
        else:
            stream.close(other)
        return number

    def write(self, number: int, data: bytes) -> None:
        if data and (stream := self._streams.get(number)):
            stream.write(self, data)
            if number in self._unread:
                self._unread[number].append(data)

    def read_now(self, number: int) -> bytes:
        return unread.popleft() if (unread := self._unread.get(number)) else b""

    def _read_stream(self, number: int, data: bytes) -> None:
        if (unread := self._unread.get(number)) is None:
            super()._read_stream(number, data)
        elif unread and unread[0] is data:
            super()._read_stream(number, unread.popleft())

    def close(self, number: int) -> None:
        self._close_stream(number)

    def worker_lost(self) -> None:
        self.loop.call_in(0, partial(self._end_life, self._life))

    def _end_life(self, life: int) -> None:
        if life == self._life:
            self.end()

    def _boot(self) -> None:
        hub, self._unread = self._hub, {}
        self.config, self.placement, self.clock = hub.config, hub.placement, hub.clock
        self.disk, self.slow_syncs_ns, self.cpus = hub.disk, hub.slow_syncs_ns, hub.cpus
        self.living_clients, self.skews_ns = hub.living_clients, hub.skews_ns
        self.ticket_notes = hub.ticket_notes
        super()._boot()

    def _open_node(self, config: NodeConfig) -> Node:
        folder, hub = MemoryFolder(self.disk, f"{self.index}/"), self._hub
        ledger = DiskLedger(folder, config.retention_s, checkpoint_bytes=self._checkpoint_bytes)
        share = Share(self.index, hub.division, hub.board)
        return Worker(config, ledger, self.rng.randbytes, self.now(), share)

    def _exit(self) -> None:
        self.end()
