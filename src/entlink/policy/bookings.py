"""Long measured orders. Each books a steady part of the link, and together they fill its gaps.

When gaps are too few to keep them on pace, stored orders pay a toll: so many pairs go first.
"""

import math
from dataclasses import dataclass

from entlink.model.time import NEVER, SECOND
from entlink.policy.duration import Cumulants
from entlink.policy.interface import Job
from entlink.policy.plans import Plan
from entlink.policy.service import Holds, measured_work

LEAD_NS = SECOND
"""Gaps put the bookings at most this far ahead of their pace."""
TOLERANCE, MOST_BEHIND_NS = 0.02, 5 * SECOND
"""They may fall behind by this part of the time that they have left, up to this long."""
_GAP_YIELD = 0.9
"""The part of a gap that is counted on. The next batch shows the truth."""
MAX_BATCH_NS = 4 * SECOND
_WEIGHT_PER_RATE = 1 << 50


def batch_ns(job: Job, now: int) -> int:
    """A restart loses the open batch, so that is a small part of the time left."""
    return min(max((job.deadline - now) // 4, 0), MAX_BATCH_NS)


def pace_of(job: Job, now: int) -> float:
    """The pairs a nanosecond with which it ends in time, even from as far behind as it may be."""
    left_ns = max(job.deadline - now, 1)
    return job.remaining / max(left_ns * (1 - TOLERANCE) - 1.5 * LEAD_NS, left_ns / 2)


@dataclass(slots=True)
class _Booking:
    booked: float
    """The part of the link that it was given. It can need less by now, but is owed no more."""
    pace: float = 0.0
    """0 while it has no readers."""
    weighed: float = 0.0


class Bookings:
    def __init__(self, unit_rate: float) -> None:
        self.unit_rate = unit_rate
        """The link's pairs a nanosecond, at the setting 1."""
        self.setting = 1.0
        """The mean over the time in which they have the link."""
        self.jobs: dict[Job, _Booking] = {}
        self.pace = 0.0
        """Of all together."""
        self._uneven = 1.0  # the mean square of their pairs' times, over the mean's square
        self._paid_until = 0.0
        self._soonest = NEVER

    def clear(self) -> None:
        self.jobs.clear()
        self.pace, self.setting = 0.0, 1.0

    @property
    def remaining(self) -> int:
        return sum([job.remaining for job in self.jobs])

    def booked(self, flow: str) -> tuple[float, float]:
        """The parts of the link that this flow has booked, and that the others have."""
        own = sum([b.booked for job, b in self.jobs.items() if job.flow == flow])
        return own, sum([b.booked for b in self.jobs.values()]) - own

    def add(self, job: Job, part: float, now: int) -> None:
        if not self.jobs:
            self._paid_until = now + LEAD_NS
        self.jobs[job], job.batch_ns = _Booking(part), batch_ns(job, now)

    def update(self, job: Job, attended: bool, most: float, now: int) -> None:
        """After an outage they may need more than they booked, and get up to the part `most`."""
        booking, pace = self.jobs[job], pace_of(job, now)
        booking.pace = pace if attended else 0.0
        booking.booked = min(booking.booked, pace / self.unit_rate / job.setting)
        if not job.stream_weight or not 0.75 < pace / (booking.weighed or math.inf) < 1.1:
            booking.weighed, job.stream_weight = pace, int(min(pace, 1) * _WEIGHT_PER_RATE) + 1
        self._add_up(most)

    def remove(self, job: Job, most: float) -> None:
        del self.jobs[job]
        self._add_up(most)

    def had_gap(self, since: int, now: int, rate: float) -> None:
        if self.pace and now > since:
            paid_until = self._paid_until + (now - since) * _GAP_YIELD * rate / self.pace
            self._paid_until = max(min(paid_until, now + LEAD_NS), self._paid_until)

    def toll(self, until: float, now: int, *, lenient: bool) -> int:
        """The pairs that keep them on pace up to that time, or only within their tolerance."""
        if not self.pace:
            return 0
        behind_ns = until - self._paid_until
        if lenient:
            behind_ns -= min(TOLERANCE * (self._soonest - now), MOST_BEHIND_NS)
        return max(math.ceil(behind_ns * self.pace), 0)

    def time_for(self, toll: int, plan: Plan, holds: Holds) -> Cumulants:
        """Where their settings differ, it depends on whose pairs these turn out to be."""
        source = plan.source.faster(self.setting / plan.setting)
        (mean, variance, third), uneven = measured_work(source, toll, holds).time, self._uneven
        return mean, variance * (2 * uneven - 1), third * (3 * uneven**2 - 2)

    def soonest_end_ns(self, full_rate: float) -> float:
        """When the first of them ends, if they have the link to themselves."""
        paces = [
            (job.remaining, booking.pace) for job, booking in self.jobs.items() if booking.pace
        ]
        total = sum([pace for _, pace in paces])
        return min([left / pace * total / full_rate for left, pace in paces], default=0.0)

    def paid(self, toll: int) -> None:
        if self.pace:
            self._paid_until += toll / self.pace

    def _add_up(self, most: float) -> None:
        bookings = self.jobs.values()
        allowed = min(max(most, 1.3 * sum([b.booked for b in bookings])), 1.0)
        pace = sum([b.pace for b in bookings])
        self.setting = pace / sum([b.pace / j.setting for j, b in self.jobs.items()]) if pace else 1
        squares = sum([b.pace / j.setting**2 for j, b in self.jobs.items()])
        self._uneven = squares / pace * self.setting**2 if pace else 1.0
        self.pace = min(pace, allowed * self.unit_rate * self.setting)
        self._soonest = min([job.deadline for job in self.jobs], default=NEVER)
