"""A link's calendar. Every promise that reaches beyond one second is a claim on it.

Claims leave the reserve to newcomers, who may borrow it only briefly. A newcomer's own orders may
be long too, so each flow also leaves room outside the reserve for the next flow's.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from entlink.model.allowance import Meter
from entlink.model.orders import Limits, Quote
from entlink.model.refusals import over_limit
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy.bookings import BOOKING_NS, ROUND_NS, Bookings
from entlink.policy.entries import Entry
from entlink.policy.job import Job
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS
from entlink.policy.queue import Queue

LENT_NS = 30 * SECOND
"""All flows together may borrow the whole reserve for this long, or a part of it for longer."""
FOR_SMALL_FLOWS = 0.125
"""Beside the reserve, large flows leave this part of it again, for small flows' long orders."""
_LONG_LOANS = 0.25
"""Newcomers may together hold this part of the reserved qubits for longer than `LENT_NS`."""


class Claim(NamedTuple):
    flow: str
    amount: float
    """A part of the link's time, or a number of its qubits."""
    ends: float
    starts: float = -NEVER


def allowed(total: float, others: float, reserve: float, in_use: float = 0.0) -> float:
    """How much of something one flow may have at any moment, beside what others have.

    Everyone together stops short of the reserve. Beyond that, a flow may have a part of the reserve
    or of what is left of it, so that there is always some for the next. Up to half of the reserve
    is not left, as far as orders that make no claim have it `in_use`.
    """
    kept = total * reserve
    left = min(kept, total - others) - min(in_use, kept / 2)
    return max(total - kept - others, (1 - reserve) * left)


def holds_too_many(qubits: int, own: float, others: float, reserve: float) -> bool:
    """Whether a flow holds too many for long. Its part is rounded up, but not to the last qubit."""
    is_last = reserve > 0 and own + others >= qubits > 1
    return is_last or own >= allowed(qubits, others, reserve) + 1


def ration(qubits: int, held: int, reserve: float) -> int:
    """The qubits for an order that renews its holds, beside those that are `held` for long."""
    return max(int(allowed(qubits, held, reserve)), 1)


def _cap(reserve: float, is_whole: bool) -> float:
    """The most that one flow may have for good.

    An order `is_whole` if it cannot go slower, as it has periods or must wait for its own holds.
    Its flow then leaves only half as much for the next.
    """
    return (1 - reserve) * (1 - reserve / (1 + is_whole))


def most_for_standing(for_ns: float, reserve: float) -> float:
    """The most that a standing order may book of an idle link for so long."""
    return min(_cap(reserve, True) + (1 - reserve) * reserve * LENT_NS / for_ns, 1 - reserve)


def least_deadline_ns(time_ns: float, reserve: float) -> float:
    """With a nearer deadline, an order of so much link time would leave others too little."""
    if time_ns < 0.9 * NEWCOMER_WAITS_NS:
        return 0.0
    unlent_ns = time_ns - (1 - reserve) * reserve * LENT_NS
    slack_ns = 2 * ROUND_NS * (unlent_ns > 0)  # A booking ends so much before its deadline.
    return max(time_ns / (1 - reserve), unlent_ns / (1 - reserve) ** 2 + slack_ns)


def steps(claims: list[Claim], span: Claim) -> Iterator[tuple[float, float, float]]:
    """Each stretch of the span: its length, what the span's flow claims, and what others do."""
    changes = [(span.ends, False, 0.0)]
    for flow, amount, ends, starts in claims:
        if starts < span.ends and ends > span.starts:
            changes += (starts, flow == span.flow, amount), (ends, flow == span.flow, -amount)
    since, sums = span.starts, [0.0, 0.0]
    for at, is_own, amount in sorted(changes):
        if (at := min(at, span.ends)) > since:
            yield at - since, sums[True], sums[False]
            since = at
        sums[is_own] += amount


def peak(claims: list[Claim], span: Claim) -> tuple[float, float]:
    """What the span's flow and the others claim when they claim most together."""
    return max([step[1:] for step in steps(claims, span)], key=sum, default=(0, 0))


class Calendar:
    def __init__(self, queue: Queue, bookings: Bookings, reserve: float) -> None:
        self._queue, self._bookings, self._reserve = queue, bookings, reserve
        self._meters = defaultdict[str, Meter](Meter)
        """For each flow that has limits, the link time that its short orders have lately taken."""

    def times(self, now: int, queued_over_ns: int = NEVER) -> list[Claim]:
        """The claims on the link's time. Of the queue, only orders with so long to go count."""
        lines, standing = self._bookings.lines.items(), self._queue.standing.bookings.items()
        parts = [(job, line.booked, line.ends) for job, line in lines]
        parts += [(job, each.part, each.cadence.ends) for job, each in standing]
        for entry in self._queue.entries:
            if (for_ns := entry.expires - now) > queued_over_ns:
                parts.append((entry.job, entry.work.time[0] / for_ns, entry.expires))
        return [Claim(job.flow, part, max(ends, now + 1)) for job, part, ends in parts]

    def holds(self, longer_ns: int, *new: Entry) -> list[Claim]:
        """The claims on its qubits: of slow holds, and of orders that will hold for longer.

        A group keeps the set of only one round, and rationed orders take turns. So each counts
        once, with its largest claim.
        """
        sets = [
            (held.is_rationed or held.group, Claim(held.flow, held.count, held.free_at))
            for held in self._queue.held.by_half.values()
            if held.kept_ns > BRIEF_HOLD_NS
        ]
        for entry in (*self._queue.entries, *new):
            if (plan := entry.plan).kept_ns > longer_ns:
                count = plan.grant if plan.is_rationed else entry.most_held
                claim = Claim(entry.job.flow, count, entry.expires + plan.kept_ns)
                sets.append((plan.is_rationed or entry.job.group, claim))
        largest = {kin: claim for kin, claim in sorted(sets, key=lambda s: s[1][1:]) if kin}
        return [claim for kin, claim in sets if not kin] + [*largest.values()]

    def booked(self, job: Job, now: int) -> tuple[float, float]:
        """The parts that the job's flow and the others have booked before its deadline."""
        return peak(self.times(now), Claim(job.flow, 0, max(job.deadline, now + 1), now))

    def held(self, job: Job, longer_ns: int, since: int) -> int:
        """The most qubits that such holds take from then until the job's deadline."""
        span = Claim("", 0, max(job.deadline, since + 1), since)
        return round(sum(peak(self.holds(longer_ns), span)))

    def has_time(self, new: Claim, now: int, *, is_whole: bool = False) -> bool:
        reserve, cap = self._reserve, _cap(self._reserve, is_whole)
        if new.amount * (new.ends - now) <= reserve * NEWCOMER_WAITS_NS:
            return True
        own_ns = lent_ns = borrowed_ns = 0.0
        for length_ns, own, others in steps(self.times(now, NEWCOMER_WAITS_NS), new):
            own += new.amount
            most = 1 - reserve - min(own / 2, FOR_SMALL_FLOWS * reserve)
            own_ns += max(own - cap, 0) * length_ns
            lent_ns += max(others - most, 0) * length_ns
            borrowed_ns += min(max(own + others - most, 0), own) * length_ns
        # A flow may borrow only a part of what others have left, so there is some for the next.
        loan_ns = reserve * LENT_NS
        most_ns = (1 - reserve) * max(loan_ns - lent_ns, 0)
        return not reserve or (own_ns <= (1 - reserve) * loan_ns and borrowed_ns <= most_ns)

    def has_qubits(self, entry: Entry, reserve: float, now: int) -> bool:
        """A rationed order takes its qubits anew each round, so beside it all slow holds count."""
        plan, qubits = entry.plan, self._queue.held.qubits
        if plan.kept_ns <= BRIEF_HOLD_NS or plan.is_rationed:
            return True

        def held(longer_ns: int, since: int) -> tuple[float, float]:
            span = Claim(entry.job.flow, 0, entry.expires + plan.kept_ns, since)
            return peak(self.holds(longer_ns, entry), span)

        if plan.kept_ns > LENT_NS:
            own, others = held(LENT_NS, now + LENT_NS)
            lent = _LONG_LOANS * (own < qubits * reserve * _LONG_LOANS + 1)
            if holds_too_many(qubits, own + others, 0, reserve * (1 - lent)):
                return False
        if any(each.plan.is_rationed for each in self._queue.entries):
            return not holds_too_many(qubits, *held(BRIEF_HOLD_NS, now), reserve)
        return plan.kept_ns <= NEWCOMER_WAITS_NS or not holds_too_many(
            qubits, *held(NEWCOMER_WAITS_NS, now + NEWCOMER_WAITS_NS), reserve
        )

    def beyond_limits(
        self, new: Claim, held: int, lasts_ns: int, limits: Limits, now: int
    ) -> Quote | None:
        """The refusal, if the flow may not have this part and these long-held qubits for so long.

        An order that is too short to claim a part is charged to its flow's meter instead.
        """
        if lasts_ns > limits.max_duration_ms * MS:
            return over_limit("max_duration")
        share, qubits = limits.max_share, self._queue.held.qubits
        times, holds = (
            [each for each in claims if each.flow == new.flow and each.ends > new.starts]
            for claims in (self.times(now, BOOKING_NS), self.holds(NEWCOMER_WAITS_NS))
        )
        for own, amount, most in (
            (times, new.amount, share),
            (holds, held, math.ceil(share * qubits)),
        ):
            if amount > most:
                return over_limit("max_share")
            if amount and amount + peak(own, new)[0] > most + 1e-9:
                return over_limit("max_share", min([each.ends for each in own]) - new.starts)
        if new.amount or share >= 1:
            return None
        backlog_ns = self._meters[new.flow].backlog_ns(share - peak(times, new)[0], now)
        wait_ns = min([backlog_ns - NEWCOMER_WAITS_NS, *[each.ends - now for each in times]])
        return over_limit("max_share", wait_ns) if wait_ns > 0 else None

    def charge(self, job: Job, cost_ns: float) -> None:
        if job.limits and job.terms.deadline_ns <= BOOKING_NS:
            self._meters[job.flow].owed_ns += cost_ns
