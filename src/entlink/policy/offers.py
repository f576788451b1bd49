"""Terms near those of a refused order. Each becomes an offer only if a `Trial` admits it."""

import math
from bisect import bisect
from collections.abc import Callable, Generator, Iterator

from msgspec.structs import replace

from entlink.model.delays import Delays
from entlink.model.orders import MAX_DEADLINE_MS, CounterOffer, Terms, least_deadline_ms
from entlink.model.physics import Calibration, werner_fidelity
from entlink.model.time import MS, SECOND
from entlink.policy.calendar import LENT_NS, ration
from entlink.policy.duration import quantile
from entlink.policy.explanations import impossible
from entlink.policy.margins import BARE, MOST_CONFIDENT
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS, plan_for, rationed

Trial = Callable[[Terms], float]
"""The chance of an order with these terms if it would be admitted, and otherwise 0."""
Offers = tuple[CounterOffer, ...]

_LATER, _STEPS = 1.25, (0, 3, 9)
_FAR_LATER = 16
"""A deadline that is this many times as far off is offered only as a last resort."""
_MOST_LATER = 12
"""The deadline that an order's time needs is tried, and then up to so many later steps."""
_SLOWEST_OFFERED = 0.25
"""A counter-offer asks for no better pairs than a tunable link makes at this setting."""
_LONGER = 1.25, 1.5, 2, 3, 5, 10, 30, 100


def tried(terms: Terms, trial: Trial) -> Offers:
    chance = trial(terms) if terms.deadline_ms <= MAX_DEADLINE_MS and not terms.objection else 0
    return (CounterOffer(terms, chance),) if chance else ()


def later(terms: Terms, clear_ns: float, trial: Trial, may_share: bool) -> Offers:
    """Deadlines go up in steps, so that a busy link's offers can share a few plans.

    An order that `may_share` the link need not wait until it is clear, so it gets the nearest step.
    """

    def offer(steps: int) -> Offers:
        return tried(replace(terms, deadline_ms=_rounded(terms.deadline_ms * _LATER**steps)), trial)

    clear, refused = max(math.ceil(math.log(1 + clear_ns / terms.deadline_ns, _LATER)), 1), 0
    firsts = (1, clear) if may_share else (clear,)
    for steps in sorted({first + more for first in firsts for more in _STEPS}):
        if found := offer(steps):
            nearer = range(refused + 1, steps if may_share else 0)
            first = bisect(nearer, False, key=lambda each: bool(offer(each)))
            return offer(nearer[first]) if first < len(nearer) else found
        refused = steps
    return ()


def on_loan(terms: Terms, time_ns: float, reserve: float, trial: Trial) -> Offers:
    """A part of an order of so much link time, which is over soon enough to borrow the reserve."""
    pairs = math.ceil(terms.pairs * min(0.75 * reserve * (1 - reserve) * LENT_NS / time_ns, 1))
    return tried(replace(terms, pairs=pairs, deadline_ms=LENT_NS / MS), trial)


def fewer(terms: Terms, most: int, trial: Trial) -> Offers:
    """About as many pairs as get in, up to `most`. Each try costs a plan, so few are made."""
    near = [replace(terms, pairs=pairs) for pairs in _counting_down(most)]
    first = bisect(near, False, key=lambda each: bool(tried(each, trial)))
    return tried(near[first], trial) if first < len(near) else ()


def nearest(
    link: Calibration, reserve: float, share: float, terms: Terms, delays: Delays, trial: Trial
) -> Offers:
    """Each offer changes one term. If that will not do, one offer changes all that it must."""

    def offers(terms: Terms) -> Iterator[CounterOffer]:
        for family in _nearby(link, reserve, share, terms, delays, trial):
            for near in family:
                if near != terms and (found := tried(near, trial)):
                    yield from found
                    break

    possible = _possible(link, terms, delays)
    for near, most in ((possible, None), (replace(possible, pairs=1, together=False), 1)):
        if found := (near != terms and tried(near, trial)) or tuple(offers(near))[:most]:
            return found
    return ()


def for_standing(
    link: Calibration, rate: float, terms: Terms, delays: Delays, most: float, trial: Trial
) -> Generator[CounterOffer | None, None, bool]:
    """Try a longer period, fewer pairs, and then a brief hold. Each failed try yields None.

    Terms that need over the part `most` of the link are not tried. Returns whether any passed.
    """

    def first(family: Iterator[Terms]) -> Generator[CounterOffer | None, None, bool]:
        for near in family:
            mean_ns = plan_for(link, rate, near, delays, BARE).alone.time[0]
            if mean_ns < most * near.period_ns and (found := tried(near, trial)):
                yield from found
                return True
            yield None
        return False

    possible = _possible(link, terms, delays)
    if impossible(link, possible):
        return False
    if possible != terms and (yield from first(iter([possible]))):
        return True
    has_slower = yield from first(_slower(possible, factor) for factor in _LONGER)
    smaller = [replace(possible, pairs=n) for n in _counting_down(possible.pairs - 1)]
    if (yield from first(iter(smaller))) or has_slower:
        return True
    if (yield from first(_slower(near, factor) for near in smaller for factor in _LONGER[-4:])):
        return True
    brief = replace(possible, hold_ms=max(BRIEF_HOLD_NS / MS, terms.use_within_ms or 0))
    return brief.hold_ms < terms.hold_ms and (
        (yield from first(iter([brief])))
        or (yield from for_standing(link, rate, brief, delays, most, trial))
    )


def _slower(terms: Terms, factor: float) -> Terms:
    """The terms with a longer period, and about the same length in all."""
    assert terms.period_ms and terms.periods
    spare_ms = terms.deadline_ms - least_deadline_ms(terms.period_ms, terms.periods)
    period_ms, periods = terms.period_ms * factor, max(int(terms.periods / factor), 1)
    periods -= periods > 1 and least_deadline_ms(period_ms, periods) > MAX_DEADLINE_MS
    deadline_ms = min(least_deadline_ms(period_ms, periods) + spare_ms, MAX_DEADLINE_MS)
    return replace(terms, period_ms=period_ms, periods=periods, deadline_ms=deadline_ms)


def _possible(link: Calibration, terms: Terms, delays: Delays) -> Terms:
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
    link: Calibration, reserve: float, share: float, terms: Terms, delays: Delays, trial: Trial
) -> Iterator[Iterator[Terms]]:
    """Families of similar terms, each sorted from the nearest to the furthest."""
    plan = plan_for(link, 1.0, replace(terms, deadline_ms=MAX_DEADLINE_MS), delays, BARE)
    within = rationed(plan, ration(link.qubits, 0, reserve), 0) if plan.may_hoard else plan
    needs_ns = quantile(*within.alone.time, max(1 - terms.confidence, 0.001) * 0.8)
    needs_ns += max(needs_ns - SECOND, 0) * reserve / (1 - reserve) * (terms.mode == "keep")
    needs_ms = (needs_ns + max(plan.opening_ns, terms.start_ns) + plan.closing_ns) / MS * 1.025 + 3
    needs_ms = max(needs_ms, terms.deadline_ms * 1.01)
    steps = range(_MOST_LATER + math.ceil(math.log(1 / share, _LATER)))
    deadlines = (_rounded(needs_ms * math.sqrt(_LATER) ** step) for step in steps)
    later = (replace(terms, deadline_ms=deadline_ms) for deadline_ms in deadlines)
    if math.isfinite(needs_ms) and needs_ms / terms.deadline_ms <= _FAR_LATER:
        yield later

    within_ns = terms.deadline_ns * (1 if terms.deadline_ns < SECOND else 1 - reserve) * 0.98
    made = (within_ns - terms.start_ns) * plan.source.rate_beside(0)
    most = min(terms.pairs - 1, int(made - math.sqrt(max(made, 0))))
    if plan.kept_ns > NEWCOMER_WAITS_NS:
        most = min(most, int((1 - reserve) * link.qubits))
    yield (offer.terms for offer in fewer(terms, most, trial))
    if terms.mode == "keep" and terms.together and terms.pairs > 1:
        yield iter([replace(terms, together=False)])
        age_ns = terms.deadline_ns + (terms.use_within_ms or 0) * MS
        fidelity = _floor(werner_fidelity(link.fidelity, link.decay_ms, age_ns))
        if 0.5 < fidelity < terms.min_fidelity and made > terms.pairs:
            yield iter([replace(terms, min_fidelity=fidelity)])
    elif math.isfinite(needs_ms) and needs_ms / terms.deadline_ms > _FAR_LATER:
        yield later


def _counting_down(count: int) -> Iterator[int]:
    while count >= 1:
        yield count
        count -= 1 + count // 6


def _floor(fidelity: float) -> float:
    return math.floor(fidelity * 1000) / 1000


def _rounded(ms: float) -> float:
    """Round up to two significant figures."""
    unit = math.pow(10, math.floor(math.log10(max(ms, 0.001))) - 1)
    return round(math.ceil(ms / unit) * unit, 3)
