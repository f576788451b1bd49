"""A link's calendar. Every promise that reaches beyond one second is a claim on it.

Claims leave the reserve to newcomers, who may borrow it only briefly. A newcomer's own orders may
be long too, so each flow also leaves room outside the reserve for the next flow's.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from entlink.model.allowance import Meter
from entlink.model.orders import Cause, Limits, Quote, Reason
from entlink.model.refusals import over_limit
from entlink.model.time import MS, NEVER, SECOND
from entlink.model.windows import MAX_AHEAD_MS
from entlink.policy.bookings import BOOKING_NS, ROUND_NS, Bookings
from entlink.policy.entries import Entry
from entlink.policy.job import Job
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS, Plan
from entlink.policy.queue import Queue
from entlink.policy.timeline import Claim
from entlink.policy.windows import Resource, Slice, Slices

LENT_NS = 30 * SECOND
"""All flows together may borrow the whole reserve for this long, or a part of it for longer."""
FOR_SMALL_FLOWS = 0.125
"""Beside the reserve, large flows leave this part of it again, for small flows' long orders."""
_SURE = 0.9
_DIGITS = 12
"""Sums of windows are rounded, so that those that cancel out leave nothing."""
_LONG_LOANS = 0.25
"""Newcomers may together hold this part of the reserved qubits for longer than `LENT_NS`."""
_NO_ROOM = Quote(0.0, Reason.OVER_SHARE, cause=Cause.RESERVE)
_Check = tuple[list[Claim], Callable[[float, float], bool]]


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


def steps(claims: list[Claim], span: Claim) -> Iterator[tuple[int, float, float]]:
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


def _nearest_start(wanted: Claim, within: Claim, checks: Iterable[_Check]) -> int | None:
    """The nearest start from which a claim of that length would meet no stretch that lacks room."""
    full, length_ns = [(within.ends, NEVER)], wanted.ends - wanted.starts
    for claims, lacks in checks:
        at = within.starts
        for step_ns, own, others in steps(claims, within):
            full += [(at, at + step_ns)] * lacks(own, others)
            at += step_ns
    starts, since = [], within.starts
    for begins, ends in sorted(full):
        if begins - since >= length_ns:
            starts.append(min(max(wanted.starts, since), begins - length_ns))
        since = max(since, ends)
    return min(starts, key=lambda at: abs(at - wanted.starts), default=None)


class Calendar:
    def __init__(self, queue: Queue, bookings: Bookings, slices: Slices, reserve: float) -> None:
        self._queue, self._bookings, self._reserve = queue, bookings, reserve
        self._slices = slices
        self._meters = defaultdict[tuple[str, int], Meter](Meter)
        """For each owner that has limits, the link time that it has lately taken with no claim."""

    def _promises(self, now: int, queued_over_ns: int) -> list[tuple[Job, float, float]]:
        """Each long job with its part and its end. A queued one must have so long to go."""
        lines, standing = self._bookings.lines.items(), self._queue.standing.bookings.items()
        parts = [(job, line.booked, line.ends) for job, line in lines]
        parts += [(job, each.part, each.cadence.ends) for job, each in standing]
        for entry in self._queue.entries:
            if (for_ns := entry.expires - now) > queued_over_ns:
                parts.append((entry.job, entry.work.time[0] / for_ns, entry.expires))
        return parts

    def _times(self, over_ns: int, now: int, own: Slice | None = None) -> list[Claim]:
        """The orders' claims on the time. A window stands for its orders, but not the `own`."""
        near = self._slices.near
        return [
            Claim(job.flow, part, max(int(ends), now + 1))
            for job, part, ends in self._promises(now, over_ns)
            if job.window is own or job.window not in near
        ]

    def times(self, span: Claim, over_ns: int, now: int) -> list[Claim]:
        """All the claims on the span's time."""
        return self._slices.claims("part", span.ends) + self._times(over_ns, now)

    def holds(self, span: Claim, longer_ns: int) -> list[Claim]:
        """All the claims on the span's qubits."""
        return self._holds(longer_ns) + self._slices.claims("qubits", span.ends)

    def _peak(
        self, of: Resource, claims: list[Claim], span: Claim, but: Slice | None = None
    ) -> tuple[float, float]:
        """The `peak` of these claims together with the windows'."""
        slices = self._slices
        if not (slices.all and slices.any_before(span.ends)):
            return peak(claims, span)
        if but and but in slices.all:
            left_out = slices.claim(of, but)
            claims = [*claims, left_out._replace(amount=-left_out.amount)]
        at, peaks = span.starts, []
        for length_ns, own, others in steps(claims, span):
            more = slices.peak(of, span.flow, at, at := at + length_ns)
            peaks.append((round(own + more[0], _DIGITS), round(others + more[1], _DIGITS)))
        return max(peaks, key=sum, default=(0, 0))

    def claimed(self, now: int) -> dict[Slice, float]:
        """How much of each window's part its long orders have taken, if it has any."""
        parts: dict[Slice, float] = {}
        for job, part, _ in self._promises(now, BOOKING_NS):
            if window := job.window:
                parts[window] = min(parts.get(window, 0) + part, window.part)
        return parts

    def unclaimed(self, window: Slice, now: int) -> float:
        """What the window's long orders have left of its part."""
        return window.part - self.claimed(now).get(window, 0)

    def all_unclaimed(self, claimed: dict[Slice, float]) -> float:
        """The same for all the near windows together."""
        near = self._slices.near
        taken = sum([part for window, part in claimed.items() if window in near])
        return round(self._slices.near_part - taken, _DIGITS)

    def _holds(self, longer_ns: int, *new: Entry) -> list[Claim]:
        """The claims on the qubits: of slow holds, and of orders that will hold for longer.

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
                claim = Claim(entry.job.flow, count, entry.expires + int(plan.kept_ns))
                sets.append((plan.is_rationed or entry.job.group, claim))
        largest = {kin: claim for kin, claim in sorted(sets, key=lambda s: s[1][1:]) if kin}
        return [claim for kin, claim in sets if not kin] + [*largest.values()]

    def booked(self, job: Job, now: int) -> tuple[float, float]:
        """The parts that the job's flow and the others have booked before its deadline."""
        span = Claim(job.flow, 0, max(job.deadline, now + 1), now)
        return self._peak("part", self._times(NEVER, now, job.window), span, job.window)

    def held(self, job: Job, longer_ns: int, after_ns: int, now: int) -> int:
        """The most qubits that such holds take, from so soon until the job's deadline."""
        span = Claim("", 0, max(job.deadline, now + after_ns + 1), now + after_ns)
        return round(sum(self._peak("qubits", self._holds(longer_ns), span, job.window)))

    def has_time(self, job: Job, part: float, ends: int, now: int) -> bool:
        reserve, new = self._reserve, Claim(job.flow, part, ends, now)
        if job.window or part * (ends - now) <= reserve * NEWCOMER_WAITS_NS:
            return True
        cap = _cap(reserve, bool(job.terms.periods) or job.terms.hold_ns > BRIEF_HOLD_NS)
        own_ns = lent_ns = borrowed_ns = 0.0
        for length_ns, own, others in steps(self.times(new, NEWCOMER_WAITS_NS, now), new):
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
        """An open window or a rationed order needs its qubits at once, so all slow holds count."""
        plan, qubits = entry.plan, self._queue.held.qubits
        if plan.kept_ns <= BRIEF_HOLD_NS or plan.is_rationed or entry.job.window:
            return True

        def held(longer_ns: int, since: int) -> tuple[float, float]:
            span = Claim(entry.job.flow, 0, entry.expires + int(plan.kept_ns), since)
            return self._peak("qubits", self._holds(longer_ns, entry), span)

        if plan.kept_ns > LENT_NS:
            own, others = held(LENT_NS, now + LENT_NS)
            lent = _LONG_LOANS * (own < qubits * reserve * _LONG_LOANS + 1)
            if holds_too_many(qubits, own + others, 0, reserve * (1 - lent)):
                return False
        if self._slices.near or any(each.plan.is_rationed for each in self._queue.entries):
            return not holds_too_many(qubits, *held(BRIEF_HOLD_NS, now), reserve)
        return plan.kept_ns <= NEWCOMER_WAITS_NS or not holds_too_many(
            qubits, *held(NEWCOMER_WAITS_NS, now + NEWCOMER_WAITS_NS), reserve
        )

    def beyond_limits(
        self, new: Claim, held: float, lasts_ns: int, limits: Limits, now: int
    ) -> Quote | None:
        """The refusal, if the flow may not have this part and these held qubits for so long."""
        if lasts_ns > limits.max_duration_ms * MS:
            return over_limit("max_duration")
        share, qubits = limits.max_share, self._queue.held.qubits
        times, holds = (
            [each for each in claims if each.flow == new.flow and each.ends > new.starts]
            for claims in (
                self.times(new, BOOKING_NS, now),
                self.holds(new, NEWCOMER_WAITS_NS),
            )
        )
        for own, amount, most in (
            (times, new.amount, share),
            (holds, held, math.ceil(share * qubits)),
        ):
            if amount > most:
                return over_limit("max_share")
            if amount and amount + peak(own, new)[0] > most + 1e-9:
                return over_limit("max_share", min([each.ends for each in own]) - new.starts)
        return None

    def in_debt(self, job: Job, share: float, now: int) -> Quote | None:
        """The refusal, if the flow has lately taken more than its claims leave of its share."""
        if share >= 1:
            return None
        soon = Claim(job.flow, 0, min(job.deadline, now + BOOKING_NS), now)
        times = [
            c for c in self.times(soon, BOOKING_NS, now) if c.flow == job.flow and c.ends > now
        ]
        backlog_ns = self._meters[job.owner].backlog_ns(share - peak(times, soon)[0], now)
        wait_ns = min([backlog_ns - NEWCOMER_WAITS_NS, *[each.ends - now for each in times]])
        return over_limit("max_share", wait_ns) if wait_ns > 0 else None

    def charge(self, job: Job, cost_ns: float) -> None:
        if job.terms.deadline_ns <= BOOKING_NS and (job.window or job.limits):
            (job.window.meter if job.window else self._meters[job.owner]).owed_ns += cost_ns

    def charge_head_start(self, job: Job, now: int) -> None:
        """A long job that leaves early frees its claim. What it took from others stays owed."""
        terms, jobs = job.terms, [*self._queue.by_job, *self._bookings.lines]
        if terms.deadline_ns <= BOOKING_NS or job not in jobs:
            return
        ahead = terms.pairs * (job.deadline - now) / terms.deadline_ns - job.remaining
        rate = self._bookings.rate_of(job)
        if ahead <= 0 or not rate or all(other.flow == job.flow for other in jobs):
            return
        if job.window:
            job.window.keep_claim(ahead / rate, job.deadline, now)
        else:
            self._meters[job.owner].owed_ns += ahead / rate

    # Windows

    def spared(self, job: Job, is_modest: bool, claimed: dict[Slice, float], now: int) -> float:
        """The part of its time that a queued job leaves to windows, other than its own.

        A short job leaves less or none, as far as their orders could wait for it. In case their
        first is tight, a flood has that excuse only for two jobs, which are likely to be in time.
        """
        limit, own = max(job.deadline - now, 1), job.window
        part, near_part = self.all_unclaimed(claimed), self._slices.near_part
        if own and own in self._slices.near:
            part, near_part = part - own.part + claimed.get(own, 0), near_part - own.part
        part = max(round(part, _DIGITS), 0)
        if limit > NEWCOMER_WAITS_NS:
            most = sum(self._peak("part", [], Claim("", 0, job.deadline, now), own))
            return min(part + max(round(most - near_part, _DIGITS - 1), 0), 1)
        is_sure = job.terms.confidence >= _SURE  # Any other may well run on until its deadline.
        if not (part and (is_modest or (is_sure and len(self._queue.entries) < 2))):
            return min(part, 1)
        free_ns = (1 - part) * self._slices.tightest_ns()
        return min(
            part if limit > free_ns and not is_sure else max(1 - free_ns / limit, 0), part, 1
        )

    def fits(self, job: Job, window: Slice, part: float, plan: Plan, now: int) -> bool:
        """Whether the window alone could serve the job, which would claim that `part` if long."""
        terms, free = job.terms, self.unclaimed(window, now)
        if plan.kept_ns > BRIEF_HOLD_NS:
            span = Claim(job.flow, 0, now + 1, now)
            held, _ = self._peak("qubits", self._holds(BRIEF_HOLD_NS), span, window)
            if held + plan.most_held > window.qubits:
                return False
        if part:
            ends = now + terms.period_ns * terms.periods if terms.periods else job.deadline
            free -= sum([each for at, each in window.spent.items() if at > now])
            return part <= free and ends <= window.ends + self._slices.lag_ns
        needs_ns = window.meter.backlog_ns(free, now) + plan.alone.time[0] / max(free, 1e-9)
        return now + needs_ns <= job.deadline

    def judge_window(
        self, new: Slice, limits: Limits | None, now: int
    ) -> tuple[Quote | None, int | None]:
        """The refusal, if any, and the nearest start on the wall clock that has room.

        A window borrows nothing, as another could follow at once.
        """
        lag_ns, reserve = self._slices.lag_ns, self._reserve
        claim = Claim(new.flow, new.part, new.ends + lag_ns, max(new.starts + lag_ns, now))
        length_ns, qubits = claim.ends - claim.starts, self._queue.held.qubits
        share = limits.max_share if limits else 1.0

        def lacks_time(own: float, others: float) -> bool:
            own += new.part - 1e-9
            most = 1 - reserve - min(own / 2, FOR_SMALL_FLOWS * reserve)
            return own > min(_cap(reserve, True), share) or own + others > most

        def lacks_qubits(own: float, others: float) -> bool:
            own += new.qubits - 1e-9
            is_too_many = holds_too_many(qubits, own + others, 0, reserve)
            return is_too_many or own > math.ceil(share * qubits)

        for reach_ns in 0, length_ns, 32 * length_ns, NEVER:
            ends = min(claim.ends + reach_ns, now + MAX_AHEAD_MS * MS)
            within = Claim(new.flow, 0, ends, max(claim.starts - reach_ns, now))
            times = self.times(within, NEWCOMER_WAITS_NS, now), lacks_time
            checks = times, (self.holds(within, BRIEF_HOLD_NS), lacks_qubits)
            if (nearest := _nearest_start(claim, within, checks)) is not None:
                break
        quote = self.beyond_limits(claim, new.qubits, length_ns, limits, now) if limits else None
        if nearest == claim.starts and not quote:
            return None, None
        if quote and quote.retry_after_ms is None:
            return quote, None
        free_at = None if nearest is None else nearest - lag_ns
        return over_limit("max_share") if quote else _NO_ROOM, free_at
