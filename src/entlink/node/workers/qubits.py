"""Joins the node's one processor to the links of all workers.

One worker has the processor's channel, and runs every program. It asks the others to find and move
their halves. They ask it to measure a simulated half whose partner has been moved.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Callable
from zlib import crc32

from entlink.hardware.processor import Executed, Step
from entlink.link.hardware.operations import MAX_WAITING
from entlink.link.hardware.processor import Processor, Then
from entlink.model.counts import count_down
from entlink.model.names import link_of
from entlink.node.links import NodeLinks
from entlink.node.programs.accounts import ProgramRun
from entlink.node.programs.halves import Halves, Moved
from entlink.node.workers.board import TAKING_CELLS
from entlink.node.workers.messages import (
    FindHalves,
    HalvesFound,
    HalvesMoved,
    MoveHalves,
    ReleaseHalves,
    RunSteps,
    StepsRun,
    Tell,
)
from entlink.wire.program_messages import MoveQubit, ReleaseQubit

MAX_UNREAD_RELEASES = 16_384
"""After so many halves, a worker must answer a question before it is told to release more."""

_Asked = dict[ProgramRun, Callable[[int], None]]


class Takings:
    """Counts the `MoveHalves` and `ReleaseHalves` for one worker, in all and by application.

    A program may call those halves gone before that worker has read of it.
    """

    def __init__(self, sent: memoryview) -> None:
        self._sent, self._read = sent, [0] * TAKING_CELLS
        self._due = 0

    def count_sent(self, app: str) -> None:
        self._sent[_cell_of(app)] += 1
        self._sent[0] += 1

    def count_read(self, app: str) -> None:
        self._read[_cell_of(app)] += 1
        self._read[0] += 1

    def note_request(self) -> bool:
        """Its client may know of all that have been sent so far. Returns `are_due`."""
        self._due = self._sent[0]
        return self._read[0] < self._due

    def are_due(self) -> bool:
        return self._read[0] < self._due

    def are_due_for(self, app: str) -> bool:
        return self.are_due() and self._read[_cell_of(app)] < self._sent[_cell_of(app)]


def _cell_of(app: str) -> int:
    return 1 + crc32(app.encode()) % (TAKING_CELLS - 1)


class SharedHalves(Halves):
    def __init__(
        self,
        worker: int,
        worker_of: Callable[[str], int],
        links: NodeLinks,
        takings: list[Takings],
        tell: Tell,
    ) -> None:
        super().__init__(links)
        self.present: set[str] = set()
        """The links of all workers."""
        self._worker, self._worker_of, self._tell = worker, worker_of, tell
        self._takings = takings  # by worker
        self._numbers = itertools.count()
        self._awaited: dict[int, Moved] = {}
        self._moving: Counter[str] = Counter()  # for other workers, by `link/application`
        self._asked: defaultdict[tuple[int, str], _Asked] = defaultdict(dict)
        """By worker and application, the programs whose `FindHalves` are unanswered, in order."""
        self._released: Counter[int] = Counter()  # by worker, since its last answer

    def has_found(self, program: ProgramRun, then: Callable[[int], None]) -> bool:
        """The processor must not hear of a pair before its worker has said whose it is."""
        behind = {owner for owner, count in self._released.items() if count >= MAX_UNREAD_RELEASES}
        if (program.brings_in or behind) and not program.held_elsewhere:
            owners = {*map(self._owner_of, _moved_by(program))} - {self._worker}
            released = (each.qubit for each in program.operations if type(each) is ReleaseQubit)
            owners |= behind & {*map(self._worker_of, {*map(link_of, released)} & self.present)}
            program.held_elsewhere = dict.fromkeys(sorted(owners))
        for owner, held in program.held_elsewhere.items():
            asked = self._asked[owner, program.app]
            if held is None and program not in asked and len(asked) < MAX_WAITING:
                asked[program] = then
                pairs = [pair for pair in _moved_by(program) if self._owner_of(pair) == owner]
                self._tell(owner, FindHalves(program.app, pairs))
        return None not in program.held_elsewhere.values()

    def may_move(self, program: ProgramRun, pair: str) -> bool:
        """If another worker's half has gone since it was found, its move says so."""
        held = program.held_elsewhere.get(self._owner_of(pair))
        return super().may_move(program, pair) if held is None else pair in held

    def find_for(self, asker: int, request: FindHalves, now: int) -> None:
        held = [pair for pair in request.pairs if self.is_held(request.app, pair)]
        self._tell(asker, HalvesFound(request.app, held))

    def found(self, owner: int, answer: HalvesFound, now: int) -> None:
        asked = self._asked[owner, answer.app]
        program = next(iter(asked))
        program.held_elsewhere[owner] = {*answer.pairs}
        del self._released[owner]
        asked.pop(program)(now)

    def is_removed(self, link: str) -> bool:
        return link not in self.present

    def move(
        self,
        link: str,
        app: str,
        halves: list[MoveQubit],
        run: int,
        slots: dict[str, int],
        moved: Moved,
        now: int,
    ) -> None:
        if (owner := self._worker_of(link)) == self._worker:
            super().move(link, app, halves, run, slots, moved, now)
        else:
            self._awaited[number := next(self._numbers)] = moved
            self._tell(owner, MoveHalves(number, link, app, halves, run, slots))
            self._takings[owner].count_sent(app)

    def release(self, link: str, app: str, halves: list[MoveQubit], now: int) -> None:
        if (owner := self._worker_of(link)) == self._worker:
            super().release(link, app, halves, now)
        else:
            self._released[owner] += len(halves)
            self._tell(owner, ReleaseHalves(link, app, halves))
            self._takings[owner].count_sent(app)

    def move_for(self, asker: int, request: MoveHalves, now: int) -> None:
        link, app, halves = request.link, request.app, request.halves
        self._takings[self._worker].count_read(app)

        def answer(parcels: dict[str, bytes], _: int) -> None:
            count_down(self._moving, f"{link}/{app}")
            self._tell(asker, HalvesMoved(request.number, parcels))

        self._moving[f"{link}/{app}"] += 1
        # Only a device that has long been silent lets so many moves pile up.
        can_move = self._moving[f"{link}/{app}"] <= MAX_WAITING and not self.is_removed(link)
        if can_move and any(self.is_held(app, half.qubit) for half in halves):
            self.move(link, app, halves, request.run, request.slots, answer, now)
        else:
            self.release(link, app, halves, now)
            answer({}, now)

    def moved(self, _worker: int, answer: HalvesMoved, now: int) -> None:
        self._awaited.pop(answer.number)(answer.parcels, now)

    def release_for(self, _worker: int, request: ReleaseHalves, now: int) -> None:
        self._takings[self._worker].count_read(request.app)
        self.release(request.link, request.app, request.halves, now)

    def _owner_of(self, pair: str) -> int:
        return self._worker_of(link_of(pair))


def _moved_by(program: ProgramRun) -> list[str]:
    return [each.qubit for each in program.operations if type(each) is MoveQubit]


class SharedProcessor:
    def __init__(self, worker: int, owner: int, processor: Processor, tell: Tell) -> None:
        self._owner, self._processor, self._tell = owner, processor, tell
        self._numbers = itertools.count()
        self._awaited: dict[int, Then] = {}
        if worker != owner:
            processor.leave_to(self._execute, first_slot=(worker + 1) << 48)

    def run_for(self, asker: int, request: RunSteps, now: int) -> None:
        def answer(executed: Executed | None, _: int) -> None:
            self._tell(asker, StepsRun(request.number, executed))

        self._processor.execute(request.app, request.steps, answer, now)

    def ran(self, _worker: int, answer: StepsRun, now: int) -> None:
        self._awaited.pop(answer.number)(answer.executed, now)

    def _execute(self, app: str, steps: list[Step], then: Then) -> None:
        self._awaited[number := next(self._numbers)] = then
        self._tell(self._owner, RunSteps(number, app, steps))
