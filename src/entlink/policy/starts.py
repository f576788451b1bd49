"""Sets that name their start. Such a *timed* set is in the queue by its deadline, like any order.

It sleeps until its start, and the link serves the orders behind it meanwhile. So it ends one
gathering after its start or after the orders in front, whichever is later. Its entry's `time`
includes that sleep, which lets the queue add up times as it does for other entries.
"""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple, Protocol

from entlink.model.cadence import Cadence
from entlink.model.orders import MAX_START_MS, Terms
from entlink.model.physics import Calibration
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MS
from entlink.policy.bookings import SOON_NS
from entlink.policy.duration import NOTHING, Cumulants, plus, quantile, risk
from entlink.policy.entries import Entry, Risk
from entlink.policy.held import HeldQubits
from entlink.policy.interruptions import Interruptions, waste_to_measuring
from entlink.policy.job import Job
from entlink.policy.margins import HandOver
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS, Plan
from entlink.policy.service import Holds, Work
from entlink.policy.standing import Booking, Standing

_STRATA = (0.85, 0.3), (0.55, 0.3), (0.3, 0.2), (0.13, 0.12), (0.045, 0.06), (0.007, 0.02)
"""Six points stand for a random time. Each has the chance of a longer time, and its own weight."""
_NEGLIGIBLE = 1e-5
_LEAST_ALLOWANCE, _ALLOWANCE = 0.001, 0.02
_MOST_SPARE = 0.025
_GAPS_TRIED = 3
_FORGIVENESS = 3
"""A cancelled leg's charge grows with the part of its sleep that was over, raised to this power."""


class Queue(Protocol):
    """What a timed set needs to know of the queue, which in turn asks this module about it."""

    entries: list[Entry]
    by_job: dict[Job, Entry]
    held: HeldQubits
    standing: Standing

    def holds(self, start: float) -> Holds: ...
    def position_of(self, rank: int) -> int: ...
    def ahead(self, position: int, now: int) -> Cumulants: ...
    def claim_on(self, entry: Entry, now: int) -> Cumulants: ...
    def granted_at(self, entry: Entry, now: int) -> int: ...
    def turns_at(self, entry: Entry, at: int, *new: Booking) -> Interruptions | None: ...


class Gap(NamedTuple):
    risk: float
    waits_ns: float
    """The mean time that the link gives to other jobs first."""


def start_ns(link: Calibration, terms: Terms) -> int:
    """A leg starts later than it asks if its pairs would not last until its round's end.

    The client states that end, so the delay has the same bound as a start.
    """
    if terms.round is None:
        return terms.start_ns
    life_ns = max(link.at(0).life_ns(terms.min_at_delivery(link.decay_ms)), 0)
    lasting_ns = terms.deadline_ns - terms.verdict_margin_ns - life_ns
    return max(terms.start_ns, min(lasting_ns, terms.start_ns + MAX_START_MS * MS))


def allowance(entry: Entry) -> float:
    """The risk that later orders may add to a timed set, which has no other way to make room.

    A leg allows little, as its group pays that on every link.
    """
    terms = entry.job.terms
    spare = min((1 - terms.confidence) / 2, _MOST_SPARE) * (terms.round is None)
    return max(_slight_risk(entry), spare)


def _slight_risk(entry: Entry) -> float:
    return _LEAST_ALLOWANCE + _ALLOWANCE * min(entry.risk, 1 - entry.risk)


def used_ns(entry: Entry, now: int) -> float:
    """The link time for which a timed set is charged when it ends.

    One that is cancelled before its start has kept orders out, the more so the later that is done.
    """
    job, plan, start = entry.job, entry.plan, _start(entry.job)
    usual_ns = min(plan.alone.time[0], max(entry.expires - start, 0))
    if now < start:
        slept = max(1 - (start - now) / max(job.terms.start_ns, 1), 0)
        return min(usual_ns, job.terms.start_ns) * slept**_FORGIVENESS
    if job.remaining:
        return min(now - start, usual_ns)
    return usual_ns + held_ns(entry) * plan.pairs / plan.source.qubits


def held_ns(entry: Entry) -> float:
    """The hold for which a leg is charged when it ends. Its wait for the other links is free."""
    job = entry.job
    waits_ns = min(job.deadline - _start(job), BRIEF_HOLD_NS)
    return 0.0 if job.remaining else max(entry.plan.kept_ns - waits_ns, 0)


def cadence(entry: Entry) -> Cadence:
    """A timed set has one turn, as a standing order of one period would."""
    opens = _start(entry.job)
    window_ns = max(entry.expires + entry.plan.closing_spread_ns - opens, 1)
    return Cadence(opens, window_ns, 1, 0, _lead_ns(entry.plan), window_ns, HANDOVER_LIMIT_NS, True)


def sleep_ns(entry: Entry, now: int) -> int:
    """For how much longer the entry leaves the link to others. Only a timed set does."""
    return 0 if entry.job.starts is None else max(_wakes(entry) - now, 0)


def forecast(queue: Queue, job: Job, plan: Plan, rank: int, keep: float, now: int) -> Entry:
    """As `Queue.forecast`, for a timed set.

    A leg often completes near its end. Quick hand-overs then gain as much as slow ones lose, so it
    is served until a usual one would just be in time. Its holder's choice comes before that.
    """
    position, expires = queue.position_of(rank), job.deadline - plan.closing_ns
    if job.terms.round is not None:
        hand_over = HandOver(job.delays)
        expires += (hand_over.slow_ns - hand_over.usual_ns) * 2 // 3
        expires -= job.delays.peer_ns // 2 + 2 * job.delays.taking.usual_ns
    ahead, begins = queue.ahead(position, now), max(_start(job), now)
    in_front = queue.entries[:position]
    holds = _holds(queue, in_front, "", max(begins, now + ahead[0]), now)
    work = plan.work(job.remaining, sorted(holds + _slipping(queue.entries[position:], begins)))
    kept_ns = keep * max(expires - begins - NEWCOMER_WAITS_NS, 0)
    kept_ns, keep = kept_ns + job.spared * max(expires - begins, 0), keep + job.spared
    entry = Entry(job, plan, rank, expires, work, work.time, keep=keep, kept_ns=kept_ns)
    entry.start_ns, entry.counted = ahead[0], job.remaining
    entry.time = _time(entry, in_front, now)
    entry.risk = risk_after(queue, entry, in_front, position, queue.claim_on(entry, now), now)
    return entry


def retime(entries: Sequence[Entry], now: int) -> None:
    """Bring the times of the timed sets up to date. The queue does that for its first entry."""
    for position, entry in enumerate(entries):
        if position and entry.job.starts is not None:
            entry.time = _time(entry, entries[:position], now)


def cost_of_passing(queue: Queue, new: Entry, behind: int, now: int) -> float | None:
    """The risk that `new` adds to the timed set at `behind`. None if that cannot afford it."""
    entries, position = queue.entries, queue.position_of(new.rank)
    entry, passed = entries[behind], entries[position:behind]
    claim = queue.claim_on(entry, now)
    before = risk_after(queue, entry, entries[:behind], behind + 1, claim, now)
    after = risk_after(queue, entry, [*entries[:position], new, *passed], behind + 1, claim, now)
    return max(after - before, 0) if after - before <= max(entry.allowance, 0) else None


def best_gap(
    queue: Queue, plan: Plan, position: int, own: Cumulants, limit: int, now: int, rule: Risk
) -> Gap:
    """A job's best chance while the timed sets in front of it sleep.

    It ends before one of them wakes. Or it is divisible, and takes all the time that they leave.
    """
    in_front, best = queue.entries[:position], Gap(1.0, 0.0)
    wakings = {each: _wakes(each) - now for each in in_front if each.job.starts is not None}
    for gap_ns in sorted({min(ns, limit) for ns in wakings.values() if ns > 0})[:_GAPS_TRIED]:
        awake = [each for each in in_front if wakings.get(each, 0) < gap_ns]
        ahead = NOTHING
        for each in awake:
            if each in wakings:
                ahead = plus(_at_least(ahead, _start(each.job) - now), each.work.time)
            else:
                ahead = plus(ahead, each.time)
        best = min(best, Gap(rule(*plus(ahead, own), gap_ns), ahead[0]))
    if is_divisible(plan) and now >= queue.held.late_until:
        ahead = _slowed_ns(plan, queue.holds(now)), 0, 0
        for each in in_front:
            ahead = plus(ahead, _taken_by(each, plan))
        best = min(best, Gap(rule(*plus(ahead, own), limit), ahead[0]))
    return best


def is_divisible(plan: Plan) -> bool:
    """Whether the order goes on after a timed set from where it was, with no new grant."""
    return not plan.recipe or (not plan.is_set and plan.pairs <= plan.grant)


def cost_in_a_gap(
    queue: Queue, new: Entry, behind: int, claim: Cumulants, risks: tuple[Risk, Risk], now: int
) -> float | None:
    """As `cost_of_passing`, for a job in a gap. Only a divisible one can afford anything."""
    entry = queue.entries[behind]
    if not is_divisible(entry.plan):
        return None
    before = min(risk_in_its_gap(queue, behind, claim, now, risks[0]), entry.risk)
    after = risk_in_its_gap(queue, behind, plus(claim, _taken_by(new, entry.plan)), now, risks[1])
    return max(after - before, 0) if after - before <= entry.allowance else None


def risk_in_its_gap(queue: Queue, position: int, claim: Cumulants, now: int, rule: Risk) -> float:
    """The risk of a queued job that is in a gap, if others `claim` so much of that."""
    entry = queue.entries[position]
    own = plus(plus(entry.time, claim), (entry.plan.arming_ns + entry.reserve_ns(now), 0, 0))
    return best_gap(queue, entry.plan, position, own, entry.expires - now, now, rule).risk


def _taken_by(entry: Entry, plan: Plan) -> Cumulants:
    """The time that the entry, its holds and its interruption take from a divisible order."""
    lost_ns = _slowed_ns(plan, entry.work.leaves) + waste_to_measuring(plan)
    time = entry.time if entry.job.starts is None else entry.work.time
    return plus(time, (lost_ns + 2 * _lead_ns(entry.plan), 0, 0))


def _slowed_ns(plan: Plan, holds: Holds) -> float:
    """Held qubits take at most their part of the memory from the link's rate."""
    return sum([for_ns * count for for_ns, count in holds]) / plan.source.qubits


def is_spoilt_by(queue: Queue, entry: Entry, plan: Plan, starts: int | None) -> bool:
    """Whether the qubits that a job behind takes while this set sleeps would cost the set much.

    Long holds that are harmless one by one can together leave the set too few qubits.
    """
    if plan.recipe is None or (starts is not None and starts >= _start(entry.job)):
        return False
    held, limit = plan.fullest(plan.pairs, plan.alone), entry.expires - _start(entry.job)

    def late(holds: Holds) -> float:
        return _late(entry.plan, entry.plan.work(entry.plan.pairs, sorted(holds)), limit)

    harm = late(held) - late([])
    if others := _long_holds(queue, entry):
        harm = max(harm, late(others + held) - late(others))
    chance = 1.0  # This is the chance that the job still holds its qubits at the set's start.
    if plan.is_set and starts is None:
        chance = min(plan.kept_ns / plan.alone.time[0] / 2, 1)
    return harm * chance > _slight_risk(entry)


def _start(job: Job) -> int:
    assert job.starts is not None
    return job.starts


def _lead_ns(plan: Plan) -> int:
    """The ends change their devices' rule this long before the start."""
    return MS + plan.herald_ns


def _wakes(entry: Entry) -> int:
    return _start(entry.job) - _lead_ns(entry.plan)


def _over_at(entry: Entry) -> int:
    """The entry takes none of the link's time after this."""
    return entry.expires if entry.plan.recipe else entry.job.deadline + entry.plan.opening_ns


def _sum(entries: Sequence[Entry]) -> Cumulants:
    total = NOTHING
    for entry in entries:
        total = plus(total, entry.time)
    return total


def _in_the_way(entry: Entry, in_front: Sequence[Entry]) -> Sequence[Entry]:
    """The entries in front, without the last ones if they are over before the entry's start."""
    count = len(in_front)
    while count and _over_at(in_front[count - 1]) <= _start(entry.job):
        count -= 1
    return in_front[:count]


def _points(time: Cumulants, least_ns: float) -> Iterator[tuple[float, float]]:
    """The later of a random time and `least_ns`, as a few values with their chances."""
    later = risk(*time, least_ns)
    yield least_ns, 1 - later
    for part, weight in _STRATA if later > _NEGLIGIBLE else ((0.5, 1.0),) * (later > 0):
        yield max(quantile(*time, later * part), least_ns), later * weight


def _cumulants(points: list[tuple[float, float]]) -> Cumulants:
    mean = sum([ns * chance for ns, chance in points])
    variance = sum([(ns - mean) ** 2 * chance for ns, chance in points])
    return mean, variance, sum([(ns - mean) ** 3 * chance for ns, chance in points])


def _at_least(time: Cumulants, least_ns: float) -> Cumulants:
    return _cumulants(list(_points(time, least_ns)))


def _time(entry: Entry, in_front: Sequence[Entry], now: int) -> Cumulants:
    """How much later the link is free with the entry than without it."""
    in_the_way = _in_the_way(entry, in_front)
    end = plus(_at_least(_sum(in_the_way), _start(entry.job) - now), entry.work.time)
    most_ns = max(map(_over_at, (entry, *in_the_way))) - now
    if risk(*end, most_ns) > _STRATA[-1][0]:
        end = _cumulants([(min(ns, most_ns), chance) for ns, chance in _points(end, 0)])
    mean, variance, third = (max(a - b, 0) for a, b in zip(end, _sum(in_front), strict=True))
    return mean, variance, third


def _holds(queue: Queue, in_front: Sequence[Entry], group: str, at: float, now: int) -> Holds:
    """The qubits that are held at that time, if the earlier rounds of this `group` have failed."""
    holds, ends = queue.holds(at), float(now)
    for each in in_front:
        ends += each.time[0]
        freed_by = math.inf
        if group and each.job.group == group:
            freed_by = each.job.deadline + each.plan.arming_ns
        for kept_ns, count in each.work.leaves:
            if (free_at := min(min(ends, _over_at(each)) + kept_ns, freed_by)) > at:
                holds.append((free_at - at, count))
    return holds


def _long_holds(queue: Queue, entry: Entry) -> Holds:
    """Those that a timed set may meet at its start, other than of its own group."""
    start, group = _start(entry.job), entry.job.group or None
    behind = queue.entries[queue.entries.index(entry) + 1 :]
    holds = _slipping([each for each in behind if each.plan.kept_ns > BRIEF_HOLD_NS], start)
    for held in queue.held.by_half.values():
        if held.free_at > start and held.kept_ns > BRIEF_HOLD_NS and held.group != group:
            holds.append((held.free_at - start, held.count))
    return holds


def _slipping(behind: Sequence[Entry], start: int) -> Holds:
    """The most qubits that the granted jobs behind a timed set can hold at its start."""
    early = (each for each in behind if (each.job.starts or 0) < start)
    return [hold for each in early if each.ungranted < each.job.remaining for hold in each.fullest]


def _late(plan: Plan, work: Work, limit: float) -> float:
    """Nobody knows how full the memory will be, unless the station empties it."""
    assert work.gathering is not None and plan.recipe is not None
    limit = (limit - work.shift) / work.stretch
    late = work.gathering.risk(limit)
    return late if plan.recipe.empties else max(late, work.gathering.risk(limit, 0, math.inf))


def _left_at_waking(
    queue: Queue, entry: Entry, in_front: Sequence[Entry], claim: Cumulants, now: int
) -> Cumulants:
    """Instalments that go before the set are queued well ahead, and are served while it sleeps."""
    served_from = max(now + _sum(in_front)[0], entry.rank - SOON_NS)
    if (idle_ns := (_wakes(entry) - served_from) * queue.standing.free) <= 0:
        return claim
    mean, variance, third = _at_least(claim, idle_ns)
    return max(mean - idle_ns, 0), variance, third


def risk_after(
    queue: Queue,
    entry: Entry,
    in_front: Sequence[Entry],
    behind: int,
    claim: Cumulants,
    now: int,
    *new: Booking,
) -> float:
    """The set's risk after those `in_front`, and before the queue's entries from `behind` on.

    The bookings `claim` so much of its time, and it meets the turns of `new` standing orders too.
    """
    job, plan, in_the_way = entry.job, entry.plan, _in_the_way(entry, in_front)
    is_new, ahead = job not in queue.by_job, _sum(in_the_way)
    least_ns = max(_start(job) - now, plan.opening_ns * is_new)
    most_ns = max(map(_over_at, in_the_way), default=now) - now
    if is_new and now + plan.arming_ns >= entry.expires:
        return 1.0
    if (is_new or entry.ungranted) and (until := queue.granted_at(entry, now)):
        least_ns, most_ns = max(least_ns, until - now), most_ns + plan.regrant_ns
        ahead = plus(ahead, (plan.regrant_ns, 0, 0))
    claim = _left_at_waking(queue, entry, in_front, claim, now) if claim[0] else claim
    slipping = _slipping(queue.entries[behind:], _start(job))
    prompt, delayed = (
        plan.work(plan.pairs, sorted(_holds(queue, in_front, job.group, at, now) + slipping))
        for at in (now + max(least_ns, ahead[0]), now + (ahead[0] or least_ns))
    )
    late = 0.0
    for waits_ns, chance in _points(ahead, least_ns):
        work = delayed if waits_ns > least_ns else prompt
        begins = now + int(max(min(waits_ns, most_ns), least_ns))
        limit = entry.expires - begins - entry.kept_ns
        own = _late(plan, work, limit - claim[0])
        if turns := queue.turns_at(entry, begins, *new):
            own = max(own, turns.risk(*plus(work.time, claim), limit))
        elif claim[1]:
            own = max(own, risk(*plus(work.time, claim), limit))
        if plan.spread_ns:
            own = plan.spread_risk(own, plus(work.time, claim), limit)
        late += chance * own
    return min(late, 1.0)
