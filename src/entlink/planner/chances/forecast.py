"""When each order in a queue will finish, and how likely it is to be late."""

import math
from bisect import bisect_right
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

from entlink.model.time import SECOND
from entlink.planner.backlog import Entry
from entlink.planner.chances.duration import (
    INSTANT,
    Duration,
    mixture,
    sooner,
    stages,
    uneven_mixture,
)
from entlink.planner.chances.handovers import beyond
from entlink.planner.chances.holds import (
    Holds,
    all_but,
    brief_delay,
    grouped,
    long_delay,
    round_delay,
    slowed,
)
from entlink.planner.chances.physics import Source
from entlink.planner.interface import Job, View
from entlink.planner.scheduling.cutoffs import cutoff_ns, head_start_ns, settled_wait, settling_ns
from entlink.planner.scheduling.dispatch import earliest_completion
from entlink.planner.scheduling.pacing import TRICKLE
from entlink.planner.scheduling.trickle import interruptions_ns

BASE_MISS = 0.0005
"""The chance allowed to every order for a message or a process that is unusually late."""
MAX_WINDOW_NS = SECOND // 5
"""The protocol gives no hand-over longer than this."""
MAX_CACHED_SHAPES = 512
CLOSE_ENTRIES = 3
"""The rounds of a one-by-one order are slow to work out, so only those at the front get that."""
_SAFE_SIGMAS = 12
_BODY_ERROR = 0.1
"""Three cumulants fit a queue's tail better than its body, so large risks are stated larger."""
_NOTICEABLE_RISK = 0.003
_AMPLE_LIFE = 4
"""A set with so many slow hand-overs of usable life hardly feels a change in them."""
_SELDOM_WARM = 0.9
"""A warm memory that lacks an order's pairs more often than this is taken to be empty."""

Shape = tuple[bool, int, int, int, bool]
"""Together or not, pairs, qubits, the life of a half or the time that it keeps its qubit, and
whether a rough answer will do."""


class Storing(NamedTuple):
    """What the hardware was last asked to store pairs for."""

    head: Entry | None
    """None if only to keep the memory warm."""
    report_within_ns: int

    def unheard_ns(self, view: View) -> int:
        """For how long successes may have gone unreported."""
        return min(max(view.now - view.heard_until, 0), self.report_within_ns)


class Outlook(NamedTuple):
    """One entry's prospects. Times run from now."""

    finish: Duration
    due_ns: float
    queued: bool = False
    """Whether it waits behind others, any of which may fail."""

    def risk(self, reserve_ns: float = 0.0) -> float:
        limit, finish = self.due_ns - reserve_ns, self.finish
        slack = limit - finish.mean
        if slack > 0 and slack * slack > _SAFE_SIGMAS**2 * finish.variance > finish.third / slack:
            return 0.0
        risk = finish.exceeds(limit)
        return risk + self.queued * _BODY_ERROR * max(risk - 0.05, 0.0) * (1 - risk)


class _Step(NamedTuple):
    """The link after one entry of a walk. Walks that start alike share their steps."""

    entry: Entry | None
    outlook: Outlook
    clock: Duration
    holds: Holds
    halves: list[int] | None
    """What is left of those stored now; None once an entry has had to wait for more."""
    latest_due: float
    may_fail: bool
    depth: int
    doubt_ns: float
    """The spread of `clock` that comes of not knowing the delays. An error in those repeats in
    every entry, so this adds up as means do."""
    next: dict[Entry, "_Step"]


class Forecast:
    """Predictions from one view of a link.

    `shapes` is a cache that outlives the view.
    """

    def __init__(
        self,
        source: Source,
        view: View,
        shapes: dict[Shape, Duration],
        storing: Storing | None = None,
        slowest_ns: float = 0.0,
    ) -> None:
        self.source = source
        self.view = view
        self._shapes = shapes
        self._storing = storing
        self._handover = _round_up(view.handover_ns)
        self._slow = _round_up(view.slow_handover_ns)
        self._slowest = slowest_ns or self._slow
        self._station_rtt = min(view.station_rtt_ns, self._handover)  # an idle link's may be stale
        # One message: a plan, a herald or a release.
        self._hop = max(self._handover // 4, _round_up(self._station_rtt) // 2)
        # The wait for a new plan, with the spread of all the protocol's delays.
        self._spread = spread = max(self._handover / 2, (self._slowest - self._handover) / 3)
        start = Duration(0 if storing else self._hop, spread**2, 2 * spread**3)
        holds = grouped([(max(at - view.now, self._hop), count) for at, count in view.held])
        self._origin = _Step(
            None, Outlook(start, 0), start, holds, view.halves, 0.0, False, 0, 0.0, {}
        )
        self._works: dict[tuple[Shape, Holds], Duration] = {}

    def walk(self, queue: Sequence[Entry]) -> list[Outlook]:
        """The prospects of every entry, if the link serves them in this order."""
        step, outlooks = self._origin, []
        for entry in queue:
            if (following := step.next.get(entry)) is None:
                following = step.next[entry] = self._step(step, entry)
            step = following
            outlooks.append(step.outlook)
        if len(queue) == 1:
            return outlooks
        interruptions = interruptions_ns(queue, self.source.full_rate, self.view.now)
        for index, lost_ns in enumerate(interruptions):
            if lost_ns:
                outlook = outlooks[index]
                outlooks[index] = outlook._replace(due_ns=outlook.due_ns - lost_ns)
        return outlooks

    def _step(self, last: "_Step", entry: Entry) -> "_Step":
        job, clock, halves = entry.job, last.clock, last.halves
        due = job.deadline - self.view.now - self._finale_ns(entry)
        if entry.stalled:
            return last._replace(outlook=Outlook(INSTANT, due), next={})
        shape = self._shape(entry, rough=last.depth >= CLOSE_ENTRIES)
        if halves is not None and entry.stored:
            work, halves = self._head_work(entry, shape, halves, last.holds)
        else:
            work, halves = self._work(shape, last.holds), None
        if last.holds and last.depth * job.remaining >= self.source.qubits > self.source.emitters:
            work = self._steady(work, entry, last.entry)
        work = self._uneven(work, entry, shape, (last.entry or entry) if last.holds else None)
        if not entry.stored and not job.ready:  # it is not attempted for until then
            clock = _not_before(clock, self._hop * 5)
        if last.entry and last.entry.stored != entry.stored:  # the plan must change
            clock = clock.plus(2 * self._hop)
        finish = clock.then(work)
        # An entry that is due with the one before fails with it, and gains nothing by that.
        if last.entry and last.may_fail and due > last.outlook.due_ns + self._handover:
            finish = self._relieved(finish, work, entry, last.entry, clock)
        committed = finish if job.ready else _not_before(finish, self._hop * 3)
        if job.lag_ns and entry.stored and last.entry:
            # It may take its last pairs late. A lone order is spared, to show if that has ended.
            late_ns = max(job.lag_ns - self._slow + self._handover, 0)
            committed = committed.then(self._lags(job, 1)).plus(late_ns)
        doubt_ns = last.doubt_ns
        if last.holds and last.entry and last.entry.stored:
            lost_ns = work.mean - self._cold(shape, 0).mean
            doubt_ns += self._waits(last.entry, lost_ns, most=1) * self._spread
        if doubt_ns and committed.mean < due:  # doubt is no reason for hope
            committed = committed.then(Duration(0, doubt_ns**2, 2 * doubt_ns**3))
        outlook = Outlook(committed, due, last.entry is not None)
        may_fail = due >= last.latest_due and _may_exceed(finish, due)
        if entry.is_set:
            doubt_ns += self._life_doubt_ns(shape)
        elif entry.stored and not job.terms.together:
            doubt_ns += self._own_waits(entry, shape) * self._spread
        # One that is given up at its deadline has not waited out the holds that it would have.
        elapsed_ns = min(work.mean, max(job.deadline - self.view.now - clock.mean, 0))
        holds = self._holds_after(entry, elapsed_ns, last.holds)
        latest_due, depth = max(last.latest_due, due), last.depth + 1
        return _Step(
            entry, outlook, finish, holds, halves, latest_due, may_fail, depth, doubt_ns, {}
        )

    def _steady(self, work: Duration, entry: Entry, before: Entry | None) -> Duration:
        """A walk spaces holds evenly. Real ones bunch, and then leave an emitter with no qubit."""
        if not (entry.stored and before and before.stored and work.mean):
            return work
        occupied_ns = min(self.occupied_ns(entry), self.occupied_ns(before))
        least_ns = entry.job.remaining / self.source.throughput(self.source.qubits, occupied_ns)
        return work.plus(max(least_ns - work.mean, 0))

    def _uneven(self, work: Duration, entry: Entry, shape: Shape, holder: Entry | None) -> Duration:
        """Each hold that it waits for, `holder`'s or its own, has a lag of its own."""
        if holder and holder.job.lag_spread_ns:
            waits = self._waits(holder, work.mean - self._cold(shape, 0).mean, most=1)
            work = work.then(self._lags(holder.job, waits))
        if entry.job.lag_spread_ns and entry.stored and not entry.job.terms.together:
            work = work.then(self._lags(entry.job, self._own_waits(entry, shape)))
        return work

    def _lags(self, job: Job, count: float) -> Duration:
        """How the sum of so many lags varies, if each has a gamma distribution."""
        variance = job.lag_spread_ns**2
        return Duration(0, count * variance, count * 2 * variance**2 / max(job.lag_ns, 1))

    def _waits(self, holder: Entry, lost_ns: float, most: int) -> float:
        """Time lost to its holds, counted as at most so many of them, end to end."""
        return min(max(lost_ns, 0) / (self.occupied_ns(holder) + 1), most)

    def _own_waits(self, entry: Entry, shape: Shape) -> float:
        pairs = entry.job.remaining
        return self._waits(entry, self._cold(shape, 0).mean - pairs / self.source.full_rate, pairs)

    def _life_doubt_ns(self, shape: Shape) -> float:
        """How much longer a set takes if slower hand-overs leave its halves less usable life."""
        _, pairs, qubits, usable_ns, rough = shape
        if not 0 < usable_ns < _AMPLE_LIFE * self._slow:
            return 0.0
        less_ns = max(usable_ns - _round_up(int(self._spread)), usable_ns // 2)
        usual_ns = self._cold(shape, 0).mean
        slower_ns = self._cold((True, pairs, qubits, less_ns, rough), 0).mean
        return min(max(slower_ns - usual_ns, 0), usual_ns)

    def work(self, entry: Entry) -> Duration:
        """The link time that it needs, starting from an empty memory."""
        return self._cold(self._shape(entry), 0)

    def alone(self, entry: Entry, taken: int = 0) -> Outlook:
        """Its prospects, were it new, on an empty link that lacks `taken` qubits."""
        shape = self._shape(entry)
        work = self._uneven(self._cold(shape, taken), entry, shape, None)
        terms = entry.job.terms
        due = terms.deadline_ns - terms.verdict_margin_ns - self._hop - self._finale_ns(entry)
        return Outlook(
            work.then(self._origin.clock).plus(0 if entry.stored else self._hop * 4), due
        )

    def miss_risk(self, entry: Entry) -> float:
        """The chance that the order has its pairs in time, but a hand-over comes too late."""
        if not entry.stored:
            return BASE_MISS
        terms = entry.job.terms
        spent_ns = entry.linger_ns + max(self._hop, self._station_rtt)
        window = max(min(entry.life_ns - spent_ns, MAX_WINDOW_NS), 1)
        tail = entry.surprise * beyond(self._slowest, window)
        miss = min(max(tail, (self._handover / window) ** 6 / 2), 1.0)
        if entry.is_set:  # its oldest half may be of any usable age
            oldest = max(entry.life_ns - entry.usable_ns(self._slow), 1)
            marginal = min(terms.pairs * oldest / window / 6, 1.0)
            miss += marginal * entry.surprise * beyond(self._slowest, oldest)
            return min(BASE_MISS + miss, 1.0)
        commits = terms.pairs / (1 + self.source.full_rate * entry.linger_ns)
        return 1 - (1 - BASE_MISS) * float((1 - miss) ** max(commits, 1))

    def occupied_ns(self, entry: Entry) -> int:
        """From a commit until its qubits attempt again. Operating on them takes a second trip."""
        job = entry.job
        return self._handover + sum(job.reach) + job.hold_ns + job.lag_ns + 2 * self._hop

    def _finale_ns(self, entry: Entry) -> float:
        """From its last success until its requester hears that it is complete."""
        handovers = 1.5 if entry.stored else 2.25  # a measured order's end must be safe too
        return handovers * self._handover + self._slow / 4 + sum(entry.job.reach)

    def _shape(self, entry: Entry, *, rough: bool = False) -> Shape:
        job, qubits = entry.job, self.source.qubits
        if not entry.stored:
            return False, job.remaining, qubits, 0, False
        usable_ns = entry.usable_ns(self._slow) - self._hop
        if usable_ns + self._hop < self._station_rtt:  # every half is too old once heralded
            usable_ns = 0
        if job.terms.together or usable_ns <= 0:
            return True, job.remaining, qubits, usable_ns, False
        away_ns = self.occupied_ns(entry) + entry.linger_ns * 2 // 3
        return False, job.remaining, qubits, away_ns, rough

    def _cold(self, shape: Shape, taken: int, expiries: Sequence[float] = ()) -> Duration:
        together, pairs, qubits, time_ns, rough = shape
        qubits -= taken
        if expiries:
            return self.source.together(pairs, qubits, time_ns, expiries, 2 * self._hop)
        if not together and not time_ns and qubits > 0:
            return stages(pairs, self.source.rate(qubits) * (1 - TRICKLE))
        key = (together, pairs, qubits, time_ns, rough)
        if (work := self._shapes.get(key)) is None:
            if len(self._shapes) >= MAX_CACHED_SHAPES:
                self._shapes.clear()
            if together:
                work = self.source.together(pairs, qubits, time_ns, (), 2 * self._hop)
            else:
                work = self.source.one_by_one(pairs, qubits, time_ns, self._spread, rough=rough)
            self._shapes[key] = work
        return work

    def _work(self, shape: Shape, holds: Holds) -> Duration:
        key = (shape, holds)
        if (work := self._works.get(key)) is None:
            work = self._works[key] = self._hindered(*key)
        return work

    def _head_work(
        self, entry: Entry, shape: Shape, halves: list[int], holds: Holds
    ) -> tuple[Duration, list[int] | None]:
        """The work of an entry that has first call on `halves`, and the halves that it leaves."""
        now = self.view.now
        together, pairs, _, time_ns, _ = shape
        usable_ns = entry.usable_ns(self._slow) - (0 if entry.job.ready else self._hop * 3)
        usable = halves[bisect_right(halves, now - usable_ns) :]
        if len(usable) >= pairs:
            return INSTANT, usable[pairs:]
        # Attempts have gone on since the last report, but have not completed the old head.
        storing, unheard_ns = self._storing, 0
        if not storing or storing.head in (entry, None):
            timed = self.view.unheralded if entry.is_set else None
            if timed and timed.serves(cutoff := cutoff_ns(entry, self.view)):
                if now - timed.since <= (cutoff if storing else timed.idle_ns):
                    unheard_ns = max(now - timed.since, 0)
                elif not holds and now - timed.since > settling_ns(self.source, cutoff):
                    cutoff = min(cutoff, timed.cutoff_ns)
                    return settled_wait(self.source, pairs, cutoff, lacking=bool(storing)), None
            elif storing:
                unheard_ns = storing.unheard_ns(self.view)
            holds = tuple([(until + unheard_ns, count) for until, count in holds])
        if together:
            expiries = [at + time_ns - now + unheard_ns for at in usable]
            work = self._hindered(shape, holds, expiries)
        else:
            work = self._after_halves(shape, holds, len(usable), unheard_ns)
        if not (storing or halves or unheard_ns):
            work = self._warmed(entry, shape, holds, work)
        if unheard_ns and storing and storing.head:
            work = work.past(unheard_ns)[1]
        work = work.plus(-unheard_ns)
        return work, None

    def _after_halves(self, shape: Shape, holds: Holds, halves: int, ago_ns: int = 0) -> Duration:
        """The work that is left to a one-by-one order that takes so many stored halves now."""
        _, pairs, qubits, time_ns, rough = shape
        if halves:
            holds = grouped((*holds, (time_ns + ago_ns, halves)))
        return self._hindered((False, pairs - halves, qubits, time_ns, rough), holds)

    def _warmed(self, entry: Entry, shape: Shape, holds: Holds, cold: Duration) -> Duration:
        """The work of an order that may find unheralded halves, and needs `cold` without them."""
        source, (together, pairs, qubits, time_ns, _) = self.source, shape
        qubits -= sum(count for _, count in holds)
        due_ns = entry.job.deadline - self.view.now - self._finale_ns(entry)
        if qubits < 1 or not _may_exceed(cold, due_ns):
            return cold
        if not (start_ns := head_start_ns(source, entry, self.view)):
            return cold
        warm = cold
        if pairs <= qubits:
            chance, late = source.fill(pairs, qubits).past(start_ns)
            if chance < _SELDOM_WARM:
                late = cold if entry.is_set else late.plus(-start_ns)  # a set's halves may expire
                warm = uneven_mixture(((1 - chance, INSTANT), (chance, late)))
        if not together and (pairs > qubits or time_ns < warm.usual_limit):
            # It will use some qubits twice. The halves are taken to be either few or many.
            share = -math.expm1(-source.rate(qubits) * start_ns / qubits)
            spread = math.sqrt(qubits * share * (1 - share))
            counts = [round(qubits * share + spread * sign - 0.25) for sign in (-1, 1)]
            counts = [min(max(count, 0), qubits, pairs - 1) for count in counts]
            cases = [(0.5, self._after_halves(shape, holds, count)) for count in counts]
            warm = sooner(warm, mixture(cases))
        return sooner(cold, warm.plus(self._hop))  # their heralds must come first

    def _hindered(self, shape: Shape, holds: Holds, expiries: Sequence[float] = ()) -> Duration:
        """An order's work while some qubits are still away."""
        if not holds:
            return self._cold(shape, 0, expiries)
        together, pairs, qubits, time_ns, _ = shape
        if pairs == 1 or not (together or time_ns):
            return slowed(self.source, holds, self._cold(shape, 0))
        brief_ns = self._cold(shape, 0).mean / 2
        if together:
            brief_ns = min(brief_ns, time_ns / 2)
        split = bisect_right(holds, (brief_ns, qubits))
        brief, long = holds[:split], holds[split:]
        free = qubits - sum(count for _, count in long) - len(expiries)
        away, delay = long_delay(long, partial(self._cold, shape)) if long else (0, 0.0)
        delay += brief_delay(self.source, brief, free, together=together)
        if not together and time_ns and pairs > qubits - away > 0:
            awaited = all_but(holds, away)
            delay = round_delay(self.source, awaited, pairs, qubits - away, time_ns, delay)
        later = [expiry - delay for expiry in expiries if expiry > delay]
        return self._cold(shape, away, later).plus(delay)

    def _holds_after(self, entry: Entry, elapsed_ns: float, holds: Holds) -> Holds:
        later = [(until - elapsed_ns, count) for until, count in holds if until > elapsed_ns]
        if entry.stored:
            occupied, pairs = self.occupied_ns(entry), min(entry.job.remaining, self.source.qubits)
            if not entry.job.terms.together and pairs > 1 and elapsed_ns > occupied:
                # Only its last pairs are still held, on average for half of their time.
                pairs = min(pairs, round(1 + entry.job.remaining * occupied / elapsed_ns / 2))
            later.append((occupied, pairs))
        return grouped(later)

    def _relieved(
        self, finish: Duration, work: Duration, entry: Entry, before: Entry, clock: Duration
    ) -> Duration:
        """Correct `finish` for the case that the entry before fails, and stops at its deadline."""
        # A failing order keeps the link until it is plainly too late, which is after it is due.
        stops_ns = before.job.deadline - earliest_completion(self.view) - self._hop
        chance, late = clock.past(stops_ns)
        if chance < _NOTICEABLE_RISK:
            return finish
        mine, its = entry.job.terms, before.job.terms
        inherits = (
            mine.together
            and its.together
            and mine.pairs == its.pairs
            and entry.life_ns >= before.life_ns
        )
        instead = late if inherits else work.plus(max(stops_ns, 0) + 2 * self._handover)
        if chance > 1 - _NOTICEABLE_RISK:
            return instead
        return mixture(((1.0, finish), (-chance, late.then(work)), (chance, instead)))


def _may_exceed(duration: Duration, limit_ns: float) -> bool:
    return duration.usual_limit * 2 - duration.mean > limit_ns


def _not_before(finish: Duration, earliest_ns: float) -> Duration:
    return finish if finish.mean >= earliest_ns else finish._replace(mean=earliest_ns)


def _round_up(ns: int) -> int:
    """To four significant bits, so that a drifting estimate does not defeat the cache."""
    step = 1 << max(ns.bit_length() - 4, 0)
    return -(-ns // step) * step
