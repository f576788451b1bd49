"""The shipped recorder's core in a virtual process, with an SQLite store that outlives it."""

import sqlite3
from collections.abc import Callable, Mapping
from hashlib import sha256
from random import Random

from msgspec.structs import replace

from entlink.lab.audit.records import StoreStep
from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.node import NodeProcess
from entlink.lab.virtual.process import Process, Turn
from entlink.lab.virtual.station import WALL_CLOCK_NS
from entlink.lab.virtual.stream import VirtualStream
from entlink.lab.virtual.timing import Timing
from entlink.model.config import RecorderConfig
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.time import MS, NEVER, SECOND
from entlink.records.answers import answer
from entlink.records.coverage import Proof
from entlink.records.database import StoreError
from entlink.records.recorder import Batch, Recorder
from entlink.records.sqlite import Sqlite
from entlink.records.store import Store
from entlink.wire import recording
from entlink.wire.queries import Answer, Changes, Question

COMMIT_NS = SECOND
REDIAL_NS = 200 * MS
_POLL_NS = 20 * MS
_TOKEN = "virtual"


class RecorderProcess(Process):
    def __init__(
        self,
        name: str,
        nodes: Mapping[str, NodeProcess],
        loop: VirtualLoop,
        timing: Timing,
        rng: Random,
    ) -> None:
        """It follows a node that moves, as `nodes` does."""
        super().__init__(name, loop, timing, rng)
        self.config = RecorderConfig(name, (sha256(_TOKEN.encode()).digest(),))
        self.store = self._new_store()
        self.slow_commits_ns: list[int] = []
        """Each adds to every commit."""
        self.faults = 0
        """How many of those that are planned have yet to end."""
        self.skew_s = 0
        self.has_twin = False
        self._awaits_twin = False
        """New stores are in step, and one that has stopped is so only after `take_from`."""
        self.watch: Callable[[NodeProcess, Batch], None] = lambda *_: None
        """It sees each batch as it is read."""
        self.record: Callable[[StoreStep], None] = lambda _: None
        self.core: Recorder
        self._asked: dict[int, str] = {}  # by `ref`, the link of a question about its disks
        self._held: list[StoreStep] = []  # by the next commit
        self._nodes = nodes
        self._streams: dict[VirtualStream, tuple[str, NodeProcess]] = {}
        self._partial: dict[VirtualStream, bytes] = {}
        self._commit_at = NEVER
        self._hurries_until = 0

    @property
    def wall_s(self) -> int:
        return (WALL_CLOCK_NS + self.loop.now) // SECOND + self.skew_s

    @property
    def is_sound(self) -> bool:
        return self.running and not (self.faults or self._blocked)

    def ask(self, question: Question, proof: Proof | None = None) -> Answer:
        """No time passes."""
        return answer(self.store, question, self.wall_s, proof)

    def hurry(self) -> int:
        """Returns the `ref` for `core.proof`. Links that are named soon after are asked too."""
        self._hurries_until = self.now() + ANSWER_PATIENCE_NS
        return self._hurry()

    def _hurry(self) -> int:
        ref, requests = self.core.hurry()
        for node, request in requests:
            self._tell(node, request)
        return ref

    def take_from(self, twin: "RecorderProcess") -> None:
        """Fetch all that the twin's store has."""
        while isinstance(changes := twin.ask(self.core.ask_twin()), Changes):
            self.core.take_from_twin(changes, self.wall_s)
            if not changes.has_more:
                self.core.note_in_step(self.wall_s)
                self._awaits_twin = False
                break

    def backup(self) -> bytes:
        return _connection(self.store).serialize()

    def replace_store(self, backup: bytes | None = None) -> None:
        """Call while it is down. Without a backup, the store is lost."""
        self.store.close()
        self.store = self._new_store()
        if backup:
            _connection(self.store).deserialize(backup)

    def stream_data(self, stream: VirtualStream, data: bytes) -> None:
        self.post(self._read, stream, data)

    def stream_closed(self, stream: VirtualStream) -> None:
        self.post(self._hang_up, stream)

    def _new_store(self) -> Store:
        return Store.open(":memory:", run=self.rng.getrandbits(62))

    def _boot(self) -> None:
        self.core, self._commit_at = Recorder(self.store), NEVER
        self.record(StoreStep(self.loop.now, self.name, "started"))
        if self._awaits_twin:
            self.core.await_twin()

    def _die(self) -> None:
        self._awaits_twin, self._asked, self._held = self.has_twin, {}, []
        self.record(StoreStep(self.loop.now, self.name, "stopped"))
        for stream in list(self._streams):
            self._hang_up(stream)

    def _hang_up(self, stream: VirtualStream) -> None:
        if known := self._streams.pop(stream, None):
            del self._partial[stream]
            self.core.forget(known[0])
            stream.close(self)

    def _read(self, stream: VirtualStream, data: bytes) -> None:
        if stream not in self._streams:
            return
        *lines, self._partial[stream] = (self._partial[stream] + data).split(b"\n")
        for message in map(recording.from_node, lines):
            assert not isinstance(message, recording.Denied | recording.Query), message
            if isinstance(message, recording.Batch):
                self.watch(self._streams[stream][1], message)
                self._note_windows(message)
            elif isinstance(message, recording.AskOpen) and message.reach is not None:
                self._asked[message.ref] = message.link
            self.core.receive(self._streams[stream][0], message)
            if self.now() < self._hurries_until and getattr(message, "links", None):
                self.loop.call_at(self.loop.now + _POLL_NS, self.post, self._hurry)
            self._commit_at = min(self._commit_at, self.now() + COMMIT_NS)

    def _note_windows(self, batch: Batch) -> None:
        for note in (each for each in batch.notes if isinstance(each, recording.WindowNote)):
            self._held += (
                StoreStep(0, self.name, "held_ending" if w.ended else "held", note.link, w.name)
                for w in note.windows
            )

    def _tell(self, node: str, message: recording.FromRecorder) -> None:
        if isinstance(message, recording.Copies) and (link := self._asked.pop(message.ref, "")):
            self.record(StoreStep(self.loop.now, self.name, "answered", link, node))
        for stream, (name, _) in self._streams.items():
            if name == node:
                stream.write(self, recording.line_of(message))

    def _act(self) -> Turn:
        if self.core.is_urgent or self.now() >= self._commit_at:
            self._commit_at = NEVER
            yield self.timing.sync.draw(self.rng) + sum(self.slow_commits_ns)
            self.core.believe(self.core.take_lone_spans())  # It follows every move at once.
            try:
                for node, reply in self.core.commit(self.wall_s):
                    self._tell(node, reply)
                while self._held:
                    self.record(replace(self._held.pop(), t=self.loop.now))
            except StoreError:  # The store has gone back, so the nodes must start over.
                self._die()
                self.store = Store(self.store.db, self.rng.getrandbits(62), self.store.max_bytes)
                self._boot()
        for stream, (name, process) in list(self._streams.items()):
            if self._nodes[name] is not process:
                self._hang_up(stream)
        for name in sorted(self._nodes.keys() - {name for name, _ in self._streams.values()}):
            self._dial(name)
        is_connected = len(self._streams) == len(self._nodes)
        self._sleep_until(
            min(self._commit_at, self.now() + (COMMIT_NS if is_connected else REDIAL_NS))
        )

    def _dial(self, name: str) -> None:
        if stream := self._nodes[name].accept(self):
            self._streams[stream], self._partial[stream] = (name, self._nodes[name]), b""
            self._tell(name, self.core.hello(name, self.name, _TOKEN))


def _connection(store: Store) -> sqlite3.Connection:
    assert isinstance(store.db, Sqlite)
    return store.db._db
