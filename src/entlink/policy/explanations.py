"""A refusal's true cause, and when the link will have room again."""

import math
from functools import lru_cache

from msgspec.structs import replace

from entlink.model.delays import SOUND_SYNC_NS, Delay, Delays
from entlink.model.orders import Cause, Quote, Reason, Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS
from entlink.policy.booking_admission import is_booking
from entlink.policy.duration import NOTHING, quantile
from entlink.policy.job import Job
from entlink.policy.margins import BARE, EASY, MOST_CONFIDENT, NARROW, TIGHT
from entlink.policy.plans import Plan, plan_for
from entlink.policy.schedule import Schedule

_NO_DELAYS = Delays()
RETRY_WHEN_SLOW_MS, RETRY_WHEN_NOISY_MS = 250.0, 5000.0
_REASONS = {
    Cause.PLACES: Reason.TOO_MANY_ORDERS,
    Cause.RESERVE: Reason.OVER_SHARE,
    Cause.SHARE: Reason.OVER_SHARE,
}
_BURST_NS = 5 * MS
_MUCH = 0.3
"""The nodes can be the cause of a refusal if they take this part of the order's time."""
_WORTH_REFINING = 0.01
"""A hopeless order's chance on ideal software is stated as it is, if it is below this."""


def alone(
    plan: Plan, terms: Terms, *, is_warm: bool, late_ns: int = 0, warm_ns: float = math.inf
) -> float:
    """The chance on a link that has nothing else to do."""
    limit = terms.deadline_ns - terms.verdict_margin_ns - plan.opening_ns - plan.closing_ns
    if terms.start_ms is not None:
        late_ns, is_warm = max(late_ns, terms.start_ns - plan.opening_ns), False
    if plan.recipe and limit - late_ns <= plan.arming_ns - plan.opening_ns:
        return 0.0
    limit -= late_ns
    late = if_cold = plan.alone.risk(limit) if plan.recipe else plan.risk(*plan.alone.time, limit)
    if plan.recipe and is_warm:
        late = min(late, plan.warm_risk(limit, warm_ns))
    if plan.spread_ns:
        late = plan.spread_risk(late, plan.alone.time if late == if_cold else NOTHING, limit)
    return min((1 - late) * (1 - plan.miss), MOST_CONFIDENT)


def impossible(link: Calibration, terms: Terms) -> Quote | None:
    """The refusal, if the link cannot make such pairs or hold such a set."""
    least = terms.min_at_delivery(link.decay_ms)
    needs_ns = 0 if terms.mode == "measure" else link.herald_delay_ns + 1
    if not link.reaches(least) or link.at(0).life_ns(least) < needs_ns:
        return Quote(0.0, Reason.FIDELITY_UNREACHABLE)
    if terms.mode == "keep" and terms.together and terms.pairs > link.qubits:
        return Quote(0.0, Reason.TOO_FEW_QUBITS)
    return None


@lru_cache(maxsize=256)
def objection(link: Calibration, terms: Terms) -> Quote | None:
    """The refusal, if even an idle link with a warm memory and no delays would refuse."""
    if quote := impossible(link, terms):
        return quote
    plan = plan_for(link, 1.0, terms, _NO_DELAYS, BARE)
    if alone(plan, terms, is_warm=False) >= terms.confidence:
        return None
    chance = alone(plan, terms, is_warm=True)
    if chance < terms.confidence and plan.recipe and not plan.is_set:
        # The forecast for lone pairs is cautious once any has expired, so it is no upper bound.
        idle = plan_for(link, 1.0, terms, _NO_DELAYS, EASY)
        chance = max(chance, alone(idle, terms, is_warm=True, warm_ns=idle.usable_ns))
    return None if chance >= terms.confidence else Quote(chance, Reason.HOPELESS)


def beyond_the_hardware(schedule: Schedule, job: Job) -> Quote | None:
    if (quote := objection(link := schedule.link, job.terms)) is None:
        return None
    if quote.chance > _WORTH_REFINING:
        quote = replace(quote, chance=min(_best_alone(schedule, job), quote.chance))
    if link is not schedule.calibrated:
        quote = for_good(objection(schedule.calibrated, job.terms), quote.chance)
    return quote


def _best_alone(schedule: Schedule, job: Job) -> float:
    """The job's chance on an idle link, with the present delays and the memory as it is."""
    link, rate, terms, chance = schedule.link, schedule.rate, job.terms, 0.0
    for worth in TIGHT, BARE:
        plan = plan_for(link, rate, terms, job.delays, worth)
        is_warm = plan.recipe is not None and schedule.warmth.cutoff_ns >= plan.recipe.life_ns
        chance = max(chance, alone(plan, terms, is_warm=is_warm))
    return chance


def for_good(if_calibrated: Quote | None, chance: float) -> Quote:
    """Noise passes, so a final reason must be the calibrated link's. The `chance` is today's."""
    quote = if_calibrated or Quote(chance, Reason.LINK_NOISY, RETRY_WHEN_NOISY_MS)
    return replace(quote, chance=chance)


def passing_refusal(chance: float, cause: Cause) -> Quote:
    """For a cause of which nobody knows how long it will last, such as slow nodes."""
    retry_ms = RETRY_WHEN_NOISY_MS if cause is Cause.NOISY else RETRY_WHEN_SLOW_MS
    return Quote(chance, _REASONS.get(cause, Reason.OVERLOADED), retry_ms, cause=cause)


def refusal(
    schedule: Schedule, job: Job, chance: float, cause: Cause, now: int, rest_ns: int = 0
) -> tuple[Quote, float]:
    """The refusal, and how soon the link will be clear. The flow gets nothing in for `rest_ns`."""
    queue, terms = schedule.queue, job.terms
    backlog_ns = quantile(*queue.ahead(len(queue.entries), now), 0.1)
    if standing := schedule.standing.bookings.values():
        backlog_ns = backlog_ns / schedule.standing.free + min([b.rhythm.busy[0] for b in standing])
    holds = queue.holds(now + backlog_ns, len(queue.entries))
    held_ns = holds[-1][0] if holds else 0.0
    clear_ns = backlog_ns + held_ns
    if cause is Cause.QUEUE:
        cause = _true_cause(schedule, job, held_ns > backlog_ns, now)
    if cause in (Cause.COLD, Cause.QUEUE, Cause.QUBITS):
        cause = _what_took_its_time(job, cause, clear_ns, now)
    is_crowded_out = cause is Cause.QUEUE and (clear_ns < MS or is_booking(terms))
    is_crowded_out |= cause is Cause.QUBITS and clear_ns < MS
    if schedule.bookings.active:
        clear_ns += max(schedule.bookings.behind_ns(now), 0)
    if cause in (Cause.PLACES, Cause.RESERVE) or (is_crowded_out and not queue.entries):
        clear_ns = max(clear_ns, schedule.soonest_end_ns(now))
    retry_ms = max(math.ceil(max(clear_ns, rest_ns) / MS), 1.0)
    is_tested = cause is Cause.QUEUE and schedule.rate < 1 and clear_ns < MS
    if is_tested or cause in (Cause.DIM, Cause.DISK, Cause.CPU, Cause.DELAY, Cause.NOISY):
        return passing_refusal(chance, cause), clear_ns
    if cause is Cause.COLD:
        # A memory that filled at once is stale after each whole cut-off.
        retry_ms = max(math.ceil(queue.warmth.cutoff_ns / MS), 1) * 2.5
    return Quote(chance, _REASONS.get(cause, Reason.OVERLOADED), retry_ms, cause=cause), clear_ns


def _what_took_its_time(job: Job, cause: Cause, clear_ns: float, now: int) -> Cause:
    """The link's present state is the `cause`, unless the nodes or a wait have cost as much."""
    deadline_ns, delays = job.terms.deadline_ns, job.delays
    if job.late_ns > max(_MUCH * deadline_ns, job.terms.start_ns):  # Until then it waits anyway.
        return Cause.DELAY if delays.peer_ns > deadline_ns // 8 else _cpu_or_delay(delays)
    waited_ns = job.waited_ns(now)
    software_ns = sum(delays.sync) + delays.queueing_ns + 2 * (delays.hand_over_ns + delays.peer_ns)
    if waited_ns > max(clear_ns, MS):
        cause = Cause.QUEUE
    is_slow = software_ns > max(_MUCH * deadline_ns, (waited_ns + clear_ns) / 2)
    return slowest_step(delays) if is_slow and cause is not Cause.COLD else cause


def slowest_step(delays: Delays) -> Cause:
    """On a full machine a sync waits for a CPU, like every other step, and does so three times."""
    if delays.sync.slow_ns > max(delays.queueing_ns, 2 * delays.hand_over_ns, SOUND_SYNC_NS):
        return Cause.DISK
    return _cpu_or_delay(delays)


def _cpu_or_delay(delays: Delays) -> Cause:
    """One burst makes orders wait a few milliseconds to be armed, even on idle cores."""
    is_queueing = delays.queueing_ns > max(_BURST_NS, delays.taking.slow_ns // 8)
    return Cause.CPU if delays.is_cpu_short or is_queueing else Cause.DELAY


def _true_cause(schedule: Schedule, job: Job, is_held: bool, now: int) -> Cause:
    """Why the job's chance is too low."""
    terms, delays = job.terms, job.delays

    is_booked = schedule.bookings.lines or schedule.standing.part or job.spared
    is_idle = not (is_held or schedule.queue.entries or is_booked)

    def would_do(
        rate: float, delays: Delays, is_warm: bool, link: Calibration = schedule.link, late: int = 0
    ) -> bool:
        plans = (plan_for(link, rate, terms, delays, worth) for worth in NARROW)
        chances = (alone(plan, terms, is_warm=is_warm, late_ns=late) for plan in plans)
        return any(chance >= terms.confidence for chance in chances)

    # An empty memory is to blame only where the hardware needs a warm one.
    is_first = not (is_held or is_booked or schedule.queue.position_of(job.deadline))
    is_warm = not (is_first and would_do(1.0, _NO_DELAYS, False))
    if would_do(schedule.rate, delays, is_warm):
        if not is_idle or job.waited_ns(now) > max(job.late_ns, MS):
            return Cause.QUBITS if is_held else Cause.QUEUE
        if is_warm and would_do(schedule.rate, delays, is_warm, late=job.late_ns):
            return Cause.COLD
        was_held_up = job.late_ns > delays.sync.slow_ns
        return _cpu_or_delay(delays) if was_held_up else slowest_step(delays)
    if schedule.rate < 1 and would_do(1.0, delays, is_warm):
        return schedule.slowed_by
    if schedule.link is not schedule.calibrated and would_do(
        1.0, delays, is_warm, schedule.calibrated
    ):
        return Cause.NOISY
    no_disk = delays._replace(sync=Delay(), saving=Delay(), opening=Delay())
    return slowest_step(delays if would_do(schedule.rate, no_disk, is_warm) else no_disk)
