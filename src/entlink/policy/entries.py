"""A job in the queue, and what it can afford of the orders that come after it."""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

from msgspec import Struct

from entlink.model.orders import Cause
from entlink.policy.bookings import BookingLine
from entlink.policy.duration import Cumulants, plus, risk
from entlink.policy.job import Job
from entlink.policy.plans import Plan
from entlink.policy.service import Holds, Work
from entlink.policy.standing import Booking

Risk = Callable[[float, float, float, float], float]
_SAFE_SPREADS = 12
"""A job that is this many standard deviations early runs no risk worth working out."""


class Entry(Struct, eq=False):
    job: Job
    plan: Plan
    rank: int
    expires: int
    """When the job's last pair must have come."""
    work: Work
    time: Cumulants
    """The link time that the job still needs."""
    risk: float = 0.0
    allowance: float = 0.0
    """How much risk later orders may yet add to the job, by going first."""
    start_ns: float = 0.0
    """How long the job was forecast to wait for its turn."""
    counted: int = 0
    """The job's `remaining` when `work` was worked out."""
    is_cramped: bool = False
    """Whether other holds leave too few qubits for all the job's pairs."""
    served_ns: float = 0.0
    """How long the job was first in line between its last pairs and its present turn."""
    keep: float = 0.0
    kept_ns: float = 0.0
    """The job's chance leaves the part `keep` of its time to newcomers. So much is still unused."""
    in_a_gap: bool = False
    """Whether the job's chance rests on being served while a timed set in front of it sleeps."""
    attended: bool = False
    most: int = 0
    """A measured job has its place until it has had so many pairs."""
    ungranted: int = 0
    """The pairs that still need a grant or a stream. The station serves other jobs meanwhile."""

    @property
    def fullest(self) -> Holds:
        return self.plan.fullest(self.job.remaining, self.work)

    @property
    def most_held(self) -> int:
        return sum([count for _, count in self.fullest])

    def reserve_ns(self, now: int) -> float:
        return max(min(self.kept_ns, self.keep * (self.expires - now)), 0)


class Change(NamedTuple):
    """What a new order does to an entry, which pays with some risk or out of its reserve."""

    entry: Entry
    work: Work
    time: Cumulants
    risk: float
    kept_ns: float
    keep: float


class Judgement(Struct):
    """What admission makes of a job, and how the schedule changes if it takes the job on."""

    chance: float
    cause: Cause | None = None
    """None if the job gets in."""
    entry: Entry | None = None
    changes: Sequence[Change] = ()
    line: BookingLine | None = None
    """A booking has this, and no entry."""
    costs: Sequence[tuple[Booking, float]] = ()
    """The periods that the job's holds may cost each standing order."""


def beside(entry: Entry, holds: Holds, leaves: Holds) -> tuple[Work, Cumulants]:
    """The entry's work if the qubits in `leaves` are held too, and how much longer that takes.

    A set starts anew. Pairs one by one still lack the time that earlier holds have cost them.
    """
    plan, pairs = entry.plan, entry.job.remaining
    work = plan.work(pairs, sorted(holds + leaves))
    without = entry.work if plan.is_set else plan.work(pairs, holds)
    mean, variance, third = [max(a - b, 0) for a, b in zip(work.time, without.time, strict=True)]
    more = mean, variance, third
    return work if plan.is_set else work._replace(time=plus(entry.work.time, more)), more


def added_risk(
    entry: Entry, ends: tuple[Cumulants, Cumulants], risks: tuple[Risk, Risk], now: int
) -> float | None:
    """The risk that a change of its end adds to the entry. None if it cannot afford that."""
    (before, after), limit = ends, entry.expires - now
    if risks[0] is risks[1] and before == after:
        return 0.0
    if entry.plan.spread_ns:
        before, after = map(entry.plan.with_spread, ends)
    kept_ns = entry.reserve_ns(now) if entry.kept_ns else 0.0
    if risks[1] is risk and limit - kept_ns - after[0] >= _SAFE_SPREADS * math.sqrt(after[1]):
        return 0.0
    late = risks[1](after[0] + kept_ns, after[1], after[2], limit)
    added = late - risks[0](before[0] + kept_ns, before[1], before[2], limit)
    is_harmed = added != 0 or before != after
    if added > entry.allowance or (is_harmed and late > 1 - entry.job.terms.confidence):
        return None
    return max(added, 0)
