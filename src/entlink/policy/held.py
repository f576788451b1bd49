"""The qubits that applications hold, and how far beyond their time they may keep them.

A hold runs from when its pairs are taken, so a late reader's ends late. The ends say when one does.
Orders behind that flow's then allow for it to happen as often as it has lately.
"""

import math

from msgspec import Struct

from entlink.model.recent import Recent
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy.duration import NOTHING, Cumulants
from entlink.policy.job import Job

_NEWS_NS = 10 * MS
"""The lead hears of an overstay within this time. A shorter one counts as a usual delay."""
_MEMORY_NS = 60 * SECOND
_PUNCTUAL_PAIRS = 16
"""A flow starts with so many punctual pairs, so its first overstay is not taken for a habit."""
_REMEMBERED_FLOWS = 1024
_REMEMBERED_RELEASES = 256
"""A release can overtake the news of its herald."""


class QubitHolds(Struct):
    flow: str
    count: int
    free_at: int
    kept_ns: float = NEVER
    is_rationed: bool = False
    sure_at: int = 0
    """By when an end would have reported an overstay of this hold, or 0 if none is awaited."""
    job: Job | None = None
    left: tuple[int, int] = NEVER, NEVER
    """What each end has said that it still holds."""
    due_at: int = NEVER
    """When the hold should have ended, if it is overstaying."""

    @property
    def group(self) -> str:
        return self.job.group if self.job else ""


class _Habit(Struct):
    at: int
    pairs: float = 0.0
    lost: Cumulants = NOTHING
    """The sums of the link time that the flow's overstays took, and of their squares and cubes."""
    late_at: int = -NEVER
    is_repeated: bool = False
    """Whether the flow has overstayed more than once lately. A single pause is ignored."""

    def fade(self, now: int) -> None:
        fading, self.at = math.exp(min(self.at - now, 0) / _MEMORY_NS), max(now, self.at)
        mean, square, cube = self.lost
        self.pairs, self.lost = self.pairs * fading, (mean * fading, square * fading, cube * fading)


class HeldQubits(metaclass=Slotted):
    def __init__(self, qubits: int) -> None:
        self.qubits = qubits
        """How many qubits the link has at each end."""
        self.by_half: dict[int, QubitHolds] = {}
        """The holds, by the first half of their herald."""
        self.late_until = 0
        """After this time, no flow's overstays need to be allowed for."""
        self._habits = Recent[str, _Habit](_REMEMBERED_FLOWS)
        self._early = Recent[int, tuple[int, int]](_REMEMBERED_RELEASES)  # as `QubitHolds.left`

    def hold(self, job: Job, kept_ns: float, halves: list[int], at: int, is_rationed: bool) -> None:
        flow, free_at = job.flow, at + int(kept_ns)
        sure_at = at + job.terms.hold_ns + job.delays.peer_ns + job.delays.herald.slow_ns + _NEWS_NS
        self.by_half = {half: held for half, held in self.by_half.items() if held.free_at > at}
        held = QubitHolds(flow, len(halves), free_at, kept_ns, is_rationed, sure_at, job)
        held.left = self._early.get(halves[0]) or held.left
        if max(held.left):
            self.by_half[halves[0]] = held
        if free_at > sure_at:
            self.late_until = max(self.late_until, free_at)
        habit = self._habits.get(flow)
        if habit is None or at > habit.at + _MEMORY_NS // 6:
            habit = self._habit(flow, at)
        habit.pairs += len(halves)

    def hold_leftovers(self, until: list[int]) -> None:
        """Count halves from before the epoch in four lots, each held until its last is free."""
        for lot in range(4):
            times = until[lot * len(until) // 4 : (lot + 1) * len(until) // 4]
            self.by_half[-lot] = QubitHolds("", len(times), max(times, default=0))

    def freed(self, first_half: int, end: int, left: int, now: int) -> None:
        """One end has freed the qubits of a herald, early or late, except for `left` of them."""
        if held := self.by_half.get(first_half):
            held.left = (held.left[0], left) if end else (left, held.left[1])
            if count := min(max(held.left), held.count):
                held.count = count
            else:
                held.free_at = min(held.free_at, now)
                self._learn(held, now)
        else:
            lead, follower = self._early.get(first_half) or (NEVER, NEVER)
            self._early.put(first_half, (lead, left) if end else (left, follower), now)
            self._early.forget_before(now - SECOND)

    def overstays(
        self, flow: str, first_half: int, end: int, count: int, until: int, now: int
    ) -> None:
        """One end still holds so many. The other is taken to hold none, unless it says so."""
        held = self.by_half.setdefault(first_half, QubitHolds(flow, 0, now, 0))
        if held.due_at == NEVER:
            held.due_at, held.sure_at, held.left = held.free_at, 0, (0, 0)
        held.left = (held.left[0], count) if end else (count, held.left[1])
        held.count, held.free_at = max(held.left), max(held.free_at, until)

    def forget(self) -> None:
        """All the qubits that applications held are being reset."""
        self.by_half.clear()

    def settle(self, now: int) -> None:
        """A hold is over if no end has reported an overstay in time, however late its flow is."""
        for held in self.by_half.values():
            if 0 < held.sure_at <= now:
                held.free_at = min(held.free_at, held.sure_at)

    def unsure(self, now: int) -> list[QubitHolds]:
        """The holds that may yet turn out to overstay, of flows that have done so."""
        return [
            held
            for held in self.by_half.values()
            if now < held.sure_at
            and any(held.left)
            and (held.free_at > held.sure_at or self.lateness(held.flow, 1, held.kept_ns, now)[0])
        ]

    def sure_at(self, now: int) -> int:
        unsure = self.unsure(now) if now < self.late_until else ()
        return max([held.sure_at for held in unsure], default=0)

    def lateness(self, flow: str, pairs: int, kept_ns: float, now: int) -> Cumulants:
        """What the overstays of so many of the flow's pairs may cost the order behind them."""
        if kept_ns > HANDOVER_LIMIT_NS or (habit := self._habits.get(flow)) is None:
            return NOTHING
        if not habit.is_repeated:
            return NOTHING
        habit.fade(now)
        (mean, square, cube), part = habit.lost, pairs / (habit.pairs + _PUNCTUAL_PAIRS)
        return (mean * part, square * part, cube * part) if mean > MS else NOTHING

    def _habit(self, flow: str, now: int) -> _Habit:
        habit = self._habits.get(flow) or _Habit(now)
        habit.fade(now)
        self._habits.put(flow, habit, now)
        self._habits.forget_before(now - 5 * _MEMORY_NS)
        return habit

    def _learn(self, held: QubitHolds, now: int) -> None:
        """Note an overstay. With half of the memory held, a set may be unable to gather at all."""
        if (late_ns := now - held.due_at) > _NEWS_NS:
            lost_ns = late_ns * min(2 * held.count / self.qubits, 1)
            habit = self._habit(held.flow, now)
            mean, square, cube = habit.lost
            habit.lost = mean + lost_ns, square + lost_ns**2, cube + lost_ns**3
            is_recent = now < habit.late_at + _MEMORY_NS
            habit.is_repeated = is_recent and (habit.is_repeated or held.due_at > habit.late_at)
            habit.late_at, held.due_at = now, NEVER
            self.late_until = max(self.late_until, now + 2 * _MEMORY_NS * habit.is_repeated)
