"""Joins the node's one processor to the links of all workers.

One worker has the processor's channel, and runs every program. It asks the others to move their
halves. They ask it to measure a simulated half whose partner has been moved.
"""

import itertools
from collections import Counter
from collections.abc import Callable

from entlink.hardware.processor import Executed, Step
from entlink.link.hardware.operations import MAX_WAITING
from entlink.link.hardware.processor import Processor, Then
from entlink.model.counts import count_down
from entlink.node.links import NodeLinks
from entlink.node.programs.halves import Halves, Moved
from entlink.node.workers.messages import (
    HalvesMoved,
    MoveHalves,
    ReleaseHalves,
    RunSteps,
    StepsRun,
    Tell,
)
from entlink.wire.program_messages import MoveQubit


class SharedHalves(Halves):
    def __init__(
        self, worker: int, worker_of: Callable[[str], int], links: NodeLinks, tell: Tell
    ) -> None:
        super().__init__(links)
        self.present: set[str] = set()
        """The links of all workers."""
        self._worker, self._worker_of, self._tell = worker, worker_of, tell
        self._numbers = itertools.count()
        self._awaited: dict[int, Moved] = {}
        self._moving: Counter[str] = Counter()  # for other workers, by `link/application`

    def may_be_held(self, link: str, app: str, pair: str) -> bool:
        """If another worker's half has gone, its move says so."""
        return self._worker_of(link) != self._worker or super().may_be_held(link, app, pair)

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

    def release(self, link: str, app: str, halves: list[MoveQubit], now: int) -> None:
        if (owner := self._worker_of(link)) == self._worker:
            super().release(link, app, halves, now)
        else:
            self._tell(owner, ReleaseHalves(link, app, halves))

    def move_for(self, asker: int, request: MoveHalves, now: int) -> None:
        link, app, halves = request.link, request.app, request.halves

        def answer(parcels: dict[str, bytes], _: int) -> None:
            count_down(self._moving, f"{link}/{app}")
            self._tell(asker, HalvesMoved(request.number, parcels))

        self._moving[f"{link}/{app}"] += 1
        # Only a device that has long been silent lets so many moves pile up.
        can_move = self._moving[f"{link}/{app}"] <= MAX_WAITING and not self.is_removed(link)
        if can_move and any(self.may_be_held(link, app, half.qubit) for half in halves):
            self.move(link, app, halves, request.run, request.slots, answer, now)
        else:
            self.release(link, app, halves, now)
            answer({}, now)

    def moved(self, _worker: int, answer: HalvesMoved, now: int) -> None:
        self._awaited.pop(answer.number)(answer.parcels, now)

    def release_for(self, _worker: int, request: ReleaseHalves, now: int) -> None:
        self.release(request.link, request.app, request.halves, now)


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
