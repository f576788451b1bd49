"""What an order of any kind asks of its link beyond the moment, in one form."""

import math
from collections.abc import Hashable
from typing import NamedTuple

from entlink.model.orders import Terms
from entlink.model.time import NEVER
from entlink.policy.bookings import BOOKING_NS, BookingLine
from entlink.policy.entries import Entry
from entlink.policy.held import QubitHolds
from entlink.policy.job import Job
from entlink.policy.plans import BRIEF_HOLD_NS, Plan
from entlink.policy.standing import Booking
from entlink.policy.timeline import Claim
from entlink.policy.windows import Slice


class Demand(NamedTuple):
    """A place, a part of the time until it `ends`, and qubits until they are `free_at`."""

    job: Job | None
    """Holds from before the lead's start have none."""
    part: float
    ends: int
    qubits: int = 0
    """A brief hold has none, as it counts only for the time that it costs."""
    kept_ns: float = 0.0
    """How long each of its holds lasts."""
    free_at: int = -NEVER
    kin: Hashable = None
    """Demands with the same `kin` hold their qubits in turn, so only the largest counts."""

    @property
    def window(self) -> Slice | None:
        return self.job.window if self.job else None

    @property
    def holds_in(self) -> Slice | None:
        return self.job.holds_in if self.job else None

    def time(self, since: int = -NEVER) -> Claim:
        return Claim(self.job.flow if self.job else "", self.part, self.ends, since)

    def holds(self, since: int = -NEVER) -> Claim:
        return Claim(self.job.flow if self.job else "", self.qubits, self.free_at, since)


def is_long(terms: Terms) -> bool:
    """Whether such an order claims its part of a limit or a window. Any other is metered."""
    return bool(terms.periods) or terms.deadline_ns > BOOKING_NS


def of_plan(job: Job, plan: Plan, part: float, ends: int, most_held: int | None = None) -> Demand:
    """A standing order may gather its next set while it holds the last."""
    if _is_brief(job, plan.kept_ns):
        return Demand(job, part, ends)
    if period_ns := job.terms.period_ns:
        qubits = plan.pairs * math.ceil((plan.kept_ns - BRIEF_HOLD_NS) / period_ns)
    else:
        qubits = plan.grant if plan.is_rationed else most_held or plan.most_held
    kin, free_at = _kin(job, plan.is_rationed), ends + int(plan.kept_ns)
    return Demand(job, part, ends, qubits, plan.kept_ns, free_at, kin)


def of_entry(entry: Entry, now: int) -> Demand:
    job, plan, ends = entry.job, entry.plan, entry.expires
    if now < ends - job.early_ns:
        ends -= job.early_ns
    most_held = entry.most_held if plan.kept_ns > BRIEF_HOLD_NS else None
    return of_plan(job, plan, entry.work.time[0] / max(ends - now, 1), ends, most_held)


def of_line(job: Job, line: BookingLine, now: int) -> Demand:
    return Demand(job, line.booked, max(int(line.ends), now + 1))


def of_turns(booking: Booking, part: float) -> Demand:
    return of_plan(booking.job, booking.rhythm.plan, part, booking.cadence.ends)


def of_holds(held: QubitHolds) -> Demand:
    job = held.job
    if held.kept_ns <= BRIEF_HOLD_NS or (job and _is_brief(job, held.kept_ns)):
        return Demand(job, 0, -NEVER)
    kin = job and _kin(job, held.is_rationed)
    return Demand(job, 0, -NEVER, held.count, held.kept_ns, held.free_at, kin)


def _is_brief(job: Job, kept_ns: float) -> bool:
    """A leg's short wait for the other links is free."""
    terms = job.terms
    waits_ns = 0 if terms.round is None else min(terms.deadline_ns - terms.start_ns, BRIEF_HOLD_NS)
    return kept_ns - waits_ns <= BRIEF_HOLD_NS


def _kin(job: Job, is_rationed: bool) -> Hashable:
    """Rationed orders take turns, and a group keeps the set of only one round."""
    if job.terms.periods:
        return job
    return (job.group, job.holds_in) if is_rationed or job.group else None
