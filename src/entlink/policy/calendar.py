"""A link's calendar. Every promise that reaches beyond one second is a claim on it.

Claims leave the reserve to newcomers, who may borrow it only briefly. A newcomer's own orders may
be long too, so each flow also leaves room outside the reserve for the next flow's.

An order's demand is charged once. Its window covers as much of it as it can, and the rest of the
link is charged for the window and for what that leaves uncovered.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable

from entlink.model.orders import Cause, Limits, Quote, Reason
from entlink.model.refusals import over_limit
from entlink.model.time import MS, NEVER, SECOND
from entlink.model.windows import MAX_AHEAD_MS
from entlink.policy import demands
from entlink.policy.bookings import BOOKING_NS, Bookings
from entlink.policy.demands import Demand
from entlink.policy.job import Job
from entlink.policy.meters import Meters
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS, Plan
from entlink.policy.queue import Queue
from entlink.policy.timeline import Claim, stretches
from entlink.policy.windows import Resource, Slice, Slices

LENT_NS = 30 * SECOND
"""All flows together may borrow the whole reserve for this long, or a part of it for longer."""
_LENT_PAIRS = 30
"""A pair cannot be divided, so a slow link lends its time for as long as so many take."""
FOR_SMALL_FLOWS = 0.125
"""Beside the reserve, large flows leave this part of it again, for small flows' long orders."""
_MAY_SLIP_NS = SECOND
"""An order's claim may end so much later by the time that a free start is asked for."""
_SURE = 0.9
_SLIGHT = 1e-7
_LONG_LOANS = 0.25
"""Newcomers may together hold this part of the reserved qubits for longer than `LENT_NS`."""
_NO_ROOM = Quote(0.0, Reason.OVER_SHARE, cause=Cause.RESERVE)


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


def most_held(qubits: int, reserve: float) -> float:
    """The most that all flows may hold, if none borrows."""
    is_last_kept = reserve > 0 and qubits > 1
    return min((1 - reserve) * qubits + 1 - _SLIGHT, qubits + _SLIGHT * (1 - 2 * is_last_kept))


def ration(qubits: int, held: int, reserve: float) -> int:
    """The qubits for an order that renews its holds, beside those that are `held` for long."""
    return max(int(allowed(qubits, held, reserve)), 1)


def _cap(reserve: float, is_whole: bool) -> float:
    """The most that one flow may have for good.

    An order `is_whole` if it cannot go slower, as it has periods or must wait for its own holds.
    Its flow then leaves only half as much for the next.
    """
    return (1 - reserve) * (1 - reserve / (1 + is_whole))


def _most_of_all(own: float, reserve: float) -> float:
    """The most that all flows may have for good, if the one that asks has so much."""
    return 1 - reserve - min(own / 2, FOR_SMALL_FLOWS * reserve)


def _nearest_start(wanted: Claim, within: Claim, full: list[tuple[int, int]]) -> int | None:
    """The nearest start from which a claim of that length would meet no time that is full."""
    starts, since, length_ns = [], within.starts, wanted.ends - wanted.starts
    for begins, ends in sorted([*full, (within.ends, NEVER)]):
        if begins - since >= length_ns:
            starts.append(min(max(wanted.starts, since), begins - length_ns))
        since = max(since, ends)
    return min(starts, key=lambda at: abs(at - wanted.starts), default=None)


def _largest_of_kin(holding: Iterable[Demand]) -> list[Demand]:
    ranked = sorted(holding, key=lambda each: (each.qubits, each.free_at))
    return [*{each.kin or number: each for number, each in enumerate(ranked)}.values()]


class Calendar:
    def __init__(
        self, queue: Queue, bookings: Bookings, slices: Slices, meters: Meters, reserve: float
    ) -> None:
        self._queue, self._bookings, self._reserve = queue, bookings, reserve
        self._slices, self._meters = slices, meters
        self._time, self._qubits = slices.timelines["part"], slices.timelines["qubits"]

    # The admitted orders' demands

    def _for_time(self, over_ns: int, now: int, *, of_windows: bool = False) -> list[Demand]:
        """A queued job counts only if it has so long to go."""
        found = []
        for job, line in self._bookings.lines.items():
            if job.window or not of_windows:
                found.append(demands.of_line(job, line, now))
        for job, booking in self._queue.standing.bookings.items():
            if job.window or not of_windows:
                found.append(demands.of_turns(booking, booking.part))
        for job, entry in self._queue.by_job.items():
            if entry.expires - now > over_ns and (job.window or not of_windows):
                found.append(demands.of_entry(entry, now))
        return found

    def _for_qubits(self, longer_ns: int, now: int, *new: Demand) -> list[Demand]:
        """Slow holds count once they have begun, and until then only if they will be longer."""
        queue = self._queue
        coming = [demands.of_turns(each, each.part) for each in queue.standing.bookings.values()]
        coming += [demands.of_entry(e, now) for e in queue.entries if e.plan.kept_ns > longer_ns]
        found = [each for each in (*coming, *new) if each.kept_ns > longer_ns]
        found += map(demands.of_holds, queue.held.by_half.values())
        return _largest_of_kin([each for each in found if each.qubits and each.free_at > now])

    def _times(self, over_ns: int, now: int, but: Slice | None = None) -> list[Claim]:
        """What the rest of the link is charged beside its windows, of which one may be left out."""
        claims, slices = self._slices.without("part", but) if but else [], self._slices
        for each in self._for_time(over_ns, now):
            window = each.window
            is_covered = window and window is not but and window in slices.all
            claims.append(each.time(slices.end_of(window) if window and is_covered else -NEVER))
        return claims

    def _holds(
        self, longer_ns: int, now: int, *new: Demand, but: Slice | None = None
    ) -> list[Claim]:
        """The same for qubits, of which a window's orders can hold more than it covers."""
        claims, inside = self._slices.without("qubits", but), defaultdict[Slice, list[Claim]](list)
        for each in self._for_qubits(longer_ns, now, *new):
            claims.append(each.holds())
            if (window := each.holds_in) and window is not but and window in self._slices.all:
                inside[window].append(claims[-1])
        for window, own in inside.items():
            size = self._slices.claim("qubits", window)
            claims += [
                Claim(size.flow, -min(each.own, size.amount), each.ends, each.starts)
                for each in stretches(own, size)
            ]
        return claims

    def booked(self, job: Job, now: int) -> tuple[float, float]:
        """The parts that the job's flow and the others have booked before it is due."""
        span = Claim(job.flow, 0, job.due if now < job.due else max(job.deadline, now + 1), now)
        return self._time.peak(self._times(NEVER, now, job.window), span)

    def held(self, job: Job, longer_ns: int, after_ns: int, now: int) -> int:
        """The most qubits that such holds take, from so soon until the job's deadline."""
        span = Claim("", 0, max(job.deadline, now + after_ns + 1), now + after_ns)
        return round(sum(self._qubits.peak(self._holds(longer_ns, now, but=job.holds_in), span)))

    # A new demand

    def _time_outside(self, new: Demand, now: int) -> Claim:
        """What the job's window does not cover."""
        return new.time(max(self._slices.end_of(new.window), now) if new.window else now)

    def _holds_outside(self, new: Demand, since: int, now: int) -> Claim:
        """The same for its qubits, of which the window must have enough from `since` on."""
        if (window := new.holds_in) and window in self._slices.all:
            holding = self._for_qubits(BRIEF_HOLD_NS, now, new)
            own = [each.holds() for each in holding if each.holds_in is window]
            if all(
                each.own <= window.qubits + _SLIGHT for each in stretches(own, new.holds(since))
            ):
                return new.holds(max(self._slices.end_of(window), now))
        return new.holds(now)

    def _last_start(self, new: Demand, now: int) -> int:
        """A window's order could wait until then for its earlier holds, so it need not.

        They overlap only within the next second, which the link may promise in full.
        """
        if not new.holds_in:
            return now
        spare_ns = max(1 - new.part / new.holds_in.part, 0) * (new.ends - now)
        return now + int(min(spare_ns, NEWCOMER_WAITS_NS))

    def has_time(self, new: Demand, now: int) -> bool:
        reserve, span = self._reserve, self._time_outside(new, now)
        if span.amount * (span.ends - span.starts) <= reserve * NEWCOMER_WAITS_NS or not reserve:
            return True
        assert new.job is not None
        terms, times = new.job.terms, self._times(NEWCOMER_WAITS_NS, now)
        cap = _cap(reserve, bool(terms.periods) or terms.hold_ns > BRIEF_HOLD_NS)
        if not (times or self._slices.all or new.part > cap):
            return True
        least = _most_of_all(self._time.own_peak(times, span) + new.part, reserve)
        loan_ns = reserve * max(LENT_NS, _LENT_PAIRS / (self._bookings.unit_rate or math.inf))
        own_ns = lent_ns = borrowed_ns = 0.0
        for starts, ends, own, others in self._time.beyond(
            times, span, cap - new.part, least - new.part
        ):
            own += new.part
            most, length_ns = _most_of_all(own, reserve), ends - starts
            own_ns += max(own - cap, 0) * length_ns
            lent_ns += max(others - most, 0) * length_ns
            borrowed_ns += min(max(own + others - most, 0), own) * length_ns
            # A flow may borrow only a part of what others have left, so there is some for the next.
            if max(own_ns, borrowed_ns and borrowed_ns + (1 - reserve) * lent_ns) > (
                (1 - reserve) * loan_ns
            ):
                return False
        return True

    def has_qubits(self, new: Demand, reserve: float, now: int) -> bool:
        """A window or a rationed order needs its qubits at once, so all slow holds count."""
        if not new.qubits:
            return True
        qubits = self._queue.held.qubits
        span = self._holds_outside(new, self._last_start(new, now), now)

        def held(longer_ns: int, after_ns: int) -> tuple[float, float] | None:
            later = span._replace(starts=max(span.starts, now + after_ns))
            if new.kept_ns <= longer_ns or later.starts >= later.ends:
                return None
            return self._qubits.peak(self._holds(longer_ns, now, new), later)

        if now < span.starts and new.holds_in and self._slices.any_near_but(new.holds_in):
            soon = Claim("", 0, min(span.starts, now + NEWCOMER_WAITS_NS), now)
            overlap = self._holds_outside(new, now, now).starts == now
            if (
                overlap
                and sum(self._qubits.peak(self._holds(BRIEF_HOLD_NS, now, new), soon)) > qubits
            ):
                return False
        if lasting := held(LENT_NS, LENT_NS):
            lent = _LONG_LOANS * (lasting[0] < qubits * reserve * _LONG_LOANS + 1)
            if holds_too_many(qubits, sum(lasting), 0, reserve * (1 - lent)):
                return False
        is_urgent = any(each.plan.is_rationed for each in self._queue.entries) or (
            self._slices.all and self._beside("qubits", new.holds_in, span) > 0
        )
        found = held(BRIEF_HOLD_NS, 0) if is_urgent else held(NEWCOMER_WAITS_NS, NEWCOMER_WAITS_NS)
        return not (found and holds_too_many(qubits, *found, reserve))

    def is_newcomers(self, new: Demand, now: int) -> bool:
        """Whether the holds of the job's flow, and of all that hold as few, fit in the reserve."""
        kept, held = self._queue.held.qubits * self._reserve, Counter[str]()
        for each in self._for_qubits(BRIEF_HOLD_NS, now, new):
            held[each.holds().flow] += each.qubits * (each.holds_in is None)
        few = [count for count in held.values() if count <= kept]
        return 0 < new.qubits <= held[new.holds().flow] <= kept and sum(few) <= kept

    def beyond_limits(self, new: Demand, lasts_ns: int, limits: Limits, now: int) -> Quote | None:
        """The refusal, if the flow may not have this for so long. Its windows were judged."""
        time = self._time_outside(new, now)
        holds = self._holds_outside(new, self._last_start(new, now), now)
        if new.kept_ns <= NEWCOMER_WAITS_NS:
            holds = holds._replace(amount=0)
        return self._beyond_limits(time, holds, lasts_ns, limits, now)

    def _beyond_limits(
        self, time: Claim, holds: Claim, lasts_ns: int, limits: Limits, now: int
    ) -> Quote | None:
        if lasts_ns > limits.max_duration_ms * MS:
            return over_limit("max_duration")
        share, qubits = limits.max_share, self._queue.held.qubits
        for new, timeline, claims, most in (
            (time, self._time, self._times(BOOKING_NS, now), share),
            (holds, self._qubits, self._holds(NEWCOMER_WAITS_NS, now), math.ceil(share * qubits)),
        ):
            if share >= 1 or not new.amount or new.starts >= new.ends:
                continue
            if new.amount > most + _SLIGHT:
                return over_limit("max_share")
            span, own_most = new._replace(ends=NEVER), most + _SLIGHT - new.amount
            free_at, length_ns = new.starts, new.ends - new.starts
            for starts, ends in timeline.full(claims, span, own_most, math.inf, length_ns):
                if starts >= free_at + length_ns:
                    break
                free_at = ends
            if free_at > new.starts:
                return over_limit("max_share", free_at - now)
        return None

    # Windows

    def in_windows(self, now: int) -> list[Demand]:
        """The demands of the windows' long orders."""
        return self._for_time(BOOKING_NS, now, of_windows=True)

    def unclaimed(
        self, window: Slice, now: int, until: int = NEVER, *, is_steady: bool = True
    ) -> float:
        """The part of the link that the window's long orders leave of it until that time.

        Only a queued order need not keep a steady pace, so long as it is over in time.
        """
        closes, paces, dues = self._slices.end_of(window), 0.0, []
        until = max(min(until, closes), now + 1)
        for each in self.in_windows(now):
            if each.window is window and each.job in self._queue.by_job and each.ends <= closes:
                dues.append((each.ends, 0.0, each.part * (each.ends - now)))
            elif each.window is window:
                dues.append((each.ends, each.part, 0.0))
                paces += each.part
        least, spare_ns, since = window.part, 0.0, now
        for at, pace, work_ns in sorted([*dues, (until, 0, 0)]):
            spare_ns += (window.part - paces) * max(at - since, 0) - work_ns
            paces, since = paces - pace, max(at, since)
            if at > now and (is_steady or at >= until):
                least = min(least, spare_ns / (min(at, until) - now))
        return max(least, 0)

    def unused(self, long: list[Demand], until: int, but: Slice | None, now: int) -> float:
        """What their `long` orders leave of the open windows, on average until that time."""
        near, limit = self._slices.near, max(until - now, 1)
        claimed = defaultdict[Slice, float](float, {but: 1.0} if but else {})
        for each in long:
            assert each.window is not None
            if each.ends <= until or each.job not in self._queue.by_job:  # Or it is served later.
                claimed[each.window] += each.part * min(max(each.ends - now, 0) / limit, 1)
        taken = sum([min(part, window.part) for window, part in claimed.items() if window in near])
        return max(round(self._slices.near_part - taken, 9), 0)

    def beside(self, of: Resource, job: Job, until: int, now: int) -> float:
        """The most that windows other than the job's own have before that time."""
        return self._beside(of, job.window, Claim("", 0, max(until, now + 1), now))

    def _beside(self, of: Resource, own: Slice | None, span: Claim) -> float:
        return sum(self._slices.timelines[of].peak(self._slices.without(of, own), span))

    def spared_until(self, job: Job, until: int, long: list[Demand], now: int) -> float:
        """The part of its time that a long job leaves to windows, other than its own."""
        slices, own = self._slices, job.window
        near_part = slices.near_part - (own.part if own and own in slices.near else 0)
        later = max(round(self.beside("part", job, until, now) - near_part, 7), 0)
        return min(self.unused(long, until, own, now) + later, 1)

    def spared(self, job: Job, is_modest: bool, long: list[Demand], now: int) -> float:
        """The same for a queued job, until it is due.

        A short job leaves less or none, as far as their orders could wait for it. In case their
        first is tight, a flood has that excuse only for two jobs, which are likely to be in time.
        """
        if not self._slices.any_before(job.deadline):
            return 0.0
        if (limit := max(job.deadline - now, 1)) > NEWCOMER_WAITS_NS:
            return self.spared_until(job, job.due if now < job.due else job.deadline, long, now)
        part = self.unused(long, job.deadline, job.window, now)
        is_sure = job.terms.confidence >= _SURE  # Any other may well run on until its deadline.
        if not (part and (is_modest or (is_sure and len(self._queue.entries) < 2))):
            return min(part, 1)
        free_ns = (1 - part) * self._slices.tightest_ns()
        return min(
            part if limit > free_ns and not is_sure else max(1 - free_ns / limit, 0), part, 1
        )

    def fit(self, job: Job, new: Demand, plan: Plan, now: int) -> int | None:
        """None unless the window that the job `holds_in` could serve it alone, or else its
        `early_ns`. What it needs after the window's end is judged with the rest of the link.
        """
        window = job.holds_in
        assert window is not None
        if new.qubits and self._holds_outside(new, self._last_start(new, now), now).starts == now:
            return None
        is_steady = demands.is_long(job.terms) and (
            job.terms.mode == "measure" or bool(job.terms.periods)
        )
        kept, backlog_ns = self._meters.in_window(job, window, self._slices.near, now)
        free = self.unclaimed(window, now, new.ends, is_steady=is_steady) - kept
        if not demands.is_long(job.terms):
            return 0 if backlog_ns + plan.alone.time[0] <= free * (job.deadline - now) else None
        early_ns = job.deadline - (ends := self._slices.end_of(window))
        if early_ns > 0 and not job.terms.periods and plan.alone.time[0] <= free * (ends - now):
            return early_ns
        return 0 if new.part <= free else None

    def windows_leave_the_reserve(self, now: int) -> bool:
        span, qubits = Claim("", 0, NEVER, now), most_held(self._queue.held.qubits, self._reserve)
        part, held = self._beside("part", None, span), self._beside("qubits", None, span)
        return part <= 1 - self._reserve and held <= qubits

    def judge_window(
        self, new: Slice, whole_ns: int, limits: Limits | None, now: int
    ) -> tuple[Quote | None, int | None]:
        """The refusal, if any, and the nearest start on the wall clock that has room.

        What is left of a window that has begun must fit, and from another start its whole length.
        """
        lag_ns, share = self._slices.lag_ns, limits.max_share if limits else 1.0
        claim = Claim(new.flow, new.part, new.ends + lag_ns, max(new.starts + lag_ns, now))
        left_ns, holds = claim.ends - claim.starts, claim._replace(amount=new.qubits)
        quote = limits and self._beyond_limits(claim, holds, left_ns, limits, now)
        if quote and quote.retry_after_ms is None:
            return quote, None
        full = self._full(new, share, claim, left_ns, now)
        if not quote and _nearest_start(claim, claim, full) is not None:
            return None, None
        quote = over_limit("max_share") if quote else _NO_ROOM
        if limits and whole_ns > limits.max_duration_ms * MS:
            return quote, None
        return quote, self._free_start(new, share, claim.starts, whole_ns, now)

    def _free_start(
        self, new: Slice, share: float, wanted: int, length_ns: int, now: int
    ) -> int | None:
        """Windows begin on whole milliseconds, so the search does too. Only orders do not."""
        lag_ns = self._slices.lag_ns

        def on_the_wall(starts: int, ends: int) -> tuple[int, int]:
            return (starts - lag_ns) // MS * MS, -((lag_ns - ends) // MS) * MS

        for reach_ns in length_ns, 32 * length_ns, NEVER:
            ends = min(wanted + length_ns + reach_ns, now + MAX_AHEAD_MS * MS)
            within = Claim(new.flow, 0, ends, max(wanted - reach_ns, now))
            full = [
                on_the_wall(since, until + _MAY_SLIP_NS * bool((until - lag_ns) % MS))
                for since, until in self._full(new, share, within, length_ns, now)
            ]
            last, first = on_the_wall(ends, within.starts)
            _, at = on_the_wall(wanted, wanted)
            claim = Claim(new.flow, 0, at + length_ns, at)
            if (found := _nearest_start(claim, Claim("", 0, last, first), full)) is not None:
                return found
        return None

    def _full(
        self, new: Slice, share: float, span: Claim, length_ns: int, now: int
    ) -> list[tuple[int, int]]:
        """The times that lack room for the window. It borrows nothing, as another could follow.

        A standing order that could not keep its share beside it fills all of its own time.
        """
        reserve, qubits = self._reserve, self._queue.held.qubits
        times, holds = self._times(NEWCOMER_WAITS_NS, now), self._holds(BRIEF_HOLD_NS, now)
        part, held = new.part - _SLIGHT, new.qubits
        most = _most_of_all(self._time.own_peak(times, span) + part, reserve) - part
        own_most = min(_cap(reserve, True), share) - part
        full = [*self._time.full(times, span, own_most, most, length_ns)]
        own_most, most = math.ceil(share * qubits) + _SLIGHT, most_held(qubits, reserve)
        full += self._qubits.full(holds, span, own_most - held, most - held, length_ns)
        bookings = self._queue.standing.bookings.values()
        if standing := [each for each in bookings if each.cadence.ends > span.starts]:
            span = span._replace(ends=min(max([b.cadence.ends for b in standing]), span.ends))
            part += sum(self._time.peak([], span))
            held += sum(self._qubits.peak([], span))
            for each in standing:
                own = each.job.window if each.job.window in self._slices.all else None
                if not each.can_spare(
                    part - (own.part if own else 0), held - (own.qubits if own else 0)
                ):
                    full.append((span.starts, each.cadence.ends))
        return full
