"""A refusal's true cause, when to try again, and nearby orders that would get in."""

import math
from bisect import bisect
from collections.abc import Callable, Iterator
from functools import lru_cache

from msgspec.structs import replace

from entlink.model.delays import SOUND_SYNC_NS, Delay, Delays
from entlink.model.orders import MAX_DEADLINE_MS, Cause, CounterOffer, Quote, Reason, Terms
from entlink.model.physics import Calibration, werner_fidelity
from entlink.model.time import MS, SECOND
from entlink.policy.booking_admission import is_booking
from entlink.policy.calendar import LENT_NS, holds_too_many, least_deadline_ns, ration
from entlink.policy.duration import NOTHING, quantile
from entlink.policy.job import Job
from entlink.policy.margins import BARE, EASY, MOST_CONFIDENT, NARROW, TIGHT
from entlink.policy.plans import NEWCOMER_WAITS_NS, Plan, plan_for, rationed
from entlink.policy.schedule import Schedule

Trial = Callable[[Job], float | None]
"""A job's chance, if it would be admitted."""

_NO_DELAYS = Delays()
_RETRY_WHEN_SLOW_MS, RETRY_WHEN_NOISY_MS = 250.0, 5000.0
_BURST_NS = 5 * MS
_MUCH = 0.3
"""The nodes can be the cause of a refusal if they take this part of the order's time."""
_WORTH_REFINING = 0.01
"""A hopeless order's chance on ideal software is stated as it is, if it is below this."""
_LATER, _STEPS = 1.25, (0, 3, 9)
_FAR_LATER = 16
"""A deadline that is this many times as far off is offered only as a last resort."""
_SLOWEST_OFFERED = 0.25
"""A counter-offer asks for no better pairs than a tunable link makes at this setting."""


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


def beyond_the_hardware(schedule: Schedule, reserve: float, job: Job) -> Quote | None:
    if (quote := objection(link := schedule.link, job.terms)) is None:
        return None
    if quote.chance > _WORTH_REFINING:
        quote = replace(quote, chance=min(_best_alone(schedule, job), quote.chance))
    if link is not schedule.calibrated:
        quote = for_good(objection(schedule.calibrated, job.terms), quote.chance)
    return replace(quote, counter_offers=_final_offers(link, reserve, job))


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


def _final_offers(link: Calibration, reserve: float, job: Job) -> tuple[CounterOffer, ...]:
    """If the present delays allow no offer, the offers are for when those have passed."""
    offers = _idle_offers(link, reserve, job.terms, job.delays)
    return offers or _idle_offers(link, reserve, job.terms, _NO_DELAYS)


def refusal(
    schedule: Schedule,
    job: Job,
    chance: float,
    cause: Cause,
    now: int,
    trial: Trial | None,
    rest_ns: int = 0,
) -> Quote:
    """The refusal has offers only with a `trial`. The flow gets nothing in for `rest_ns`."""
    queue, terms = schedule.queue, job.terms
    backlog_ns = quantile(*queue.ahead(len(queue.entries), now), 0.1)
    if standing := schedule.standing.bookings.values():
        backlog_ns = backlog_ns / schedule.standing.free + min([b.rhythm.busy[0] for b in standing])
    holds = queue.holds(now + backlog_ns, len(queue.entries))
    held_ns = holds[-1][0] if holds else 0.0
    clear_ns = backlog_ns + held_ns
    is_too_large = cause is Cause.RESERVE and not fits_an_idle_link(
        schedule.link, schedule.reserve, terms, job.delays
    )
    if cause is Cause.QUEUE:
        cause = _true_cause(schedule, job, held_ns > backlog_ns, now)
    elif cause is Cause.RESERVE and schedule.rate < 1 and not is_too_large:
        link, reserve = schedule.link, schedule.reserve
        if not fits_an_idle_link(link, reserve, terms, job.delays, schedule.rate):
            cause = schedule.slowed_by
    if cause in (Cause.COLD, Cause.QUEUE, Cause.QUBITS):
        cause = _what_took_its_time(job, cause, clear_ns, now)
    is_crowded_out = cause is Cause.QUEUE and (clear_ns < MS or is_booking(terms))
    is_crowded_out |= cause is Cause.QUBITS and clear_ns < MS
    if schedule.bookings.active:
        clear_ns += max(schedule.bookings.behind_ns(now), 0)
    if cause in (Cause.PLACES, Cause.RESERVE) or (is_crowded_out and not queue.entries):
        clear_ns = max(clear_ns, schedule.soonest_end_ns(now))
    retry_ms: float | None = max(math.ceil(max(clear_ns, rest_ns) / MS), 1.0)
    is_tested = cause is Cause.QUEUE and schedule.rate < 1 and clear_ns < MS
    if is_tested or cause in (Cause.DIM, Cause.DISK, Cause.CPU, Cause.DELAY):
        retry_ms = _RETRY_WHEN_SLOW_MS
    elif cause is Cause.NOISY:
        retry_ms = RETRY_WHEN_NOISY_MS
    elif cause is Cause.COLD:
        # A memory that filled at once is stale after each whole cut-off.
        retry_ms = max(math.ceil(queue.warmth.cutoff_ns / MS), 1) * 2.5
    offers: tuple[CounterOffer, ...] = ()
    if is_too_large:
        retry_ms, offers = None, _final_offers(schedule.link, schedule.reserve, job)
    elif trial and cause is not Cause.PLACES:
        offers = _later(job, clear_ns, trial, cause is Cause.RESERVE or is_booking(terms))
        if not offers and cause is Cause.RESERVE and terms.deadline_ns > LENT_NS:
            offers = _on_loan(schedule, job, trial)
        if not offers and cause is Cause.DELAY:  # These delays may be the usual ones.
            offers = _idle_offers(schedule.link, schedule.reserve, terms, job.delays)
    reason = {
        Cause.PLACES: Reason.TOO_MANY_ORDERS,
        Cause.RESERVE: Reason.OVER_SHARE,
        Cause.SHARE: Reason.OVER_SHARE,
    }
    return Quote(chance, reason.get(cause, Reason.OVERLOADED), retry_ms, offers, cause)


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


def _later(job: Job, clear_ns: float, trial: Trial, may_share: bool) -> tuple[CounterOffer, ...]:
    """Deadlines go up in steps, so that a busy link's offers can share a few plans.

    An order that `may_share` the link need not wait until it is clear, so it gets the nearest step.
    """
    terms = job.terms

    def offer(steps: int) -> tuple[CounterOffer, ...]:
        later = replace(terms, deadline_ms=_rounded(terms.deadline_ms * _LATER**steps))
        if later.deadline_ms > MAX_DEADLINE_MS:
            return ()
        chance = trial(job.like(later, job.submitted + terms.verdict_margin_ns))
        return (CounterOffer(later, chance),) if chance else ()

    clear, refused = max(math.ceil(math.log(1 + clear_ns / terms.deadline_ns, _LATER)), 1), 0
    firsts = (1, clear) if may_share else (clear,)
    for steps in sorted({first + more for first in firsts for more in _STEPS}):
        if found := offer(steps):
            nearer = range(refused + 1, steps if may_share else 0)
            first = bisect(nearer, False, key=lambda each: bool(offer(each)))
            return offer(nearer[first]) if first < len(nearer) else found
        refused = steps
    return ()


def _on_loan(schedule: Schedule, job: Job, trial: Trial) -> tuple[CounterOffer, ...]:
    """A part of the order that is over soon enough to borrow the reserve."""
    terms, reserve = job.terms, schedule.reserve
    part = 0.75 * reserve * (1 - reserve) * LENT_NS / schedule.plan(job, TIGHT).alone.time[0]
    pairs = math.ceil(terms.pairs * min(part, 1))
    sooner = replace(terms, pairs=pairs, deadline_ms=LENT_NS / MS)
    chance = trial(job.like(sooner, job.submitted + terms.verdict_margin_ns))
    return (CounterOffer(sooner, chance),) if chance else ()


def _within_reserve(plan: Plan, reserve: float) -> Plan:
    return rationed(plan, ration(plan.source.qubits, 0, reserve), 0) if plan.may_hoard else plan


def fits_an_idle_link(
    link: Calibration, reserve: float, terms: Terms, delays: Delays, rate: float = 1.0
) -> float:
    """The chance, if an idle link with an empty memory would admit the terms; otherwise 0."""
    if terms.deadline_ms > MAX_DEADLINE_MS or (terms.together and terms.pairs > link.qubits):
        return 0.0
    plan = _within_reserve(plan_for(link, rate, terms, delays, BARE), reserve)
    late_ns = MS + delays.peer_ns  # The order needs time to get here.
    if not is_booking(terms):
        is_small = plan.alone.time[0] < 0.9 * reserve * terms.deadline_ns
        keep = reserve**2 if is_small else reserve
        late_ns += int(keep * max(terms.deadline_ns - NEWCOMER_WAITS_NS, 0))
    chance = alone(plan, terms, is_warm=False, late_ns=late_ns)
    held = plan.most_held if plan.kept_ns > SECOND else 0
    is_too_long = least_deadline_ns(plan.alone.time[0], reserve) > 0.99 * terms.deadline_ns
    if is_too_long or (held and holds_too_many(link.qubits, held, 0, reserve)):
        return 0.0
    return chance if chance >= terms.confidence else 0.0


@lru_cache(maxsize=256)
def _idle_offers(
    link: Calibration, reserve: float, terms: Terms, delays: Delays
) -> tuple[CounterOffer, ...]:
    """Each offer changes one term. If that will not do, one offer changes all that it must."""

    def offers(terms: Terms) -> Iterator[CounterOffer]:
        for family in _nearby(link, reserve, terms, delays):
            for near in family:
                if near != terms and (chance := fits_an_idle_link(link, reserve, near, delays)):
                    yield CounterOffer(near, chance)
                    break

    nearest = possible(link, terms, delays)
    for near, most in ((nearest, None), (replace(nearest, pairs=1, together=False), 1)):
        if near != terms and (chance := fits_an_idle_link(link, reserve, near, delays)):
            return (CounterOffer(near, chance),)
        if found := tuple(offers(near))[:most]:
            return found
    return ()


def possible(link: Calibration, terms: Terms, delays: Delays) -> Terms:
    """The nearest terms whose pairs the link can make, hand over and hold."""
    needs_ns = 20 * delays.hand_over_ns + link.herald_delay_ns + MS
    needs_ns += int((terms.use_within_ms or 0) * MS)
    fresh = link.fresh(_SLOWEST_OFFERED)
    best = werner_fidelity(fresh, link.decay_ms, needs_ns * (terms.mode == "keep"))
    pairs = (
        min(terms.pairs, link.qubits) if terms.together and terms.mode == "keep" else terms.pairs
    )
    fidelity, confidence = min(terms.min_fidelity, _floor(best)), terms.confidence
    confidence = confidence if confidence <= MOST_CONFIDENT else 0.99
    return replace(terms, pairs=pairs, min_fidelity=fidelity, confidence=confidence)


def _nearby(
    link: Calibration, reserve: float, terms: Terms, delays: Delays
) -> Iterator[Iterator[Terms]]:
    """Families of similar terms, each sorted from the nearest to the furthest."""
    plan = plan_for(link, 1.0, replace(terms, deadline_ms=MAX_DEADLINE_MS), delays, BARE)
    time, allowed_risk = _within_reserve(plan, reserve).alone.time, max(1 - terms.confidence, 0.001)
    needs_ns = quantile(*time, allowed_risk * 0.8)
    needs_ns += max(needs_ns - SECOND, 0) * reserve / (1 - reserve) * (terms.mode == "keep")
    needs_ns = max(needs_ns, least_deadline_ns(time[0], reserve) * 1.02)
    needs_ms = (needs_ns + max(plan.opening_ns, terms.start_ns) + plan.closing_ns) / MS * 1.025 + 3
    later = (replace(terms, deadline_ms=_rounded(needs_ms * factor)) for factor in (1, 1.25, 2))
    if 1 < needs_ms / terms.deadline_ms <= _FAR_LATER:
        yield later

    within_ns = terms.deadline_ns * (1 if terms.deadline_ns < SECOND else 1 - reserve) * 0.98
    made = (within_ns - terms.start_ns) * plan.source.rate_beside(0)
    most = min(terms.pairs - 1, int(made - math.sqrt(max(made, 0))))
    if plan.kept_ns > SECOND:
        most = min(most, int((1 - reserve) * link.qubits))
    yield _fewer(link, reserve, terms, delays, most)
    if terms.mode == "keep" and terms.together and terms.pairs > 1:
        yield iter([replace(terms, together=False)])
        age_ns = terms.deadline_ns + (terms.use_within_ms or 0) * MS
        fidelity = _floor(werner_fidelity(link.fidelity, link.decay_ms, age_ns))
        if 0.5 < fidelity < terms.min_fidelity and made > terms.pairs:
            yield iter([replace(terms, min_fidelity=fidelity)])
    if needs_ms / terms.deadline_ms > _FAR_LATER and not (terms.together and terms.pairs > 1):
        yield later


def _fewer(
    link: Calibration, reserve: float, terms: Terms, delays: Delays, most: int
) -> Iterator[Terms]:
    """The terms with at most so many pairs, from the first that fits. Each try costs a plan."""
    fewer = [replace(terms, pairs=pairs) for pairs in counting_down(most)]
    first = bisect(fewer, False, key=lambda t: fits_an_idle_link(link, reserve, t, delays) > 0)
    return iter(fewer[first:])


def counting_down(count: int) -> Iterator[int]:
    while count >= 1:
        yield count
        count -= 1 + count // 6


def _floor(fidelity: float) -> float:
    return math.floor(fidelity * 1000) / 1000


def _rounded(ms: float) -> float:
    """Round up to two significant figures."""
    unit = math.pow(10, math.floor(math.log10(max(ms, 0.001))) - 1)
    return round(math.ceil(ms / unit) * unit, 3)
