"""For how long pairs are used, and what margin of that life is kept for their hand-over.

A wide margin makes a set slower to gather, and a narrow one lets more hand-overs come too late.
The margin is where the two costs balance.
"""

import math
from functools import lru_cache

from entlink.model.delays import Delays, Stalls, coarse
from entlink.model.orders import Terms
from entlink.model.physics import STALE_DECAYS, Calibration
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MAX_DRIFT, MS, SECOND, US
from entlink.policy.duration import Cumulants, stages
from entlink.policy.service import Emitters, gathering, power_of_two

BARE, SCANT, TIGHT, FAIR, EASY = 2, 5, 30, 200, 2000
"""How much link time, in orders, a missed hand-over is worth: to an order that would otherwise
not get in at all, on a full link, to an order that is short of time, and on a busy or calm link."""
NARROW = TIGHT, SCANT, BARE
"""An order's own chance is highest at one of these. Where pairs are scarce, it falls off fast."""
CALM_LOAD = 0.35
MOST_CONFIDENT = 0.999
"""No chance is stated as higher. What a forecast does not need of the rest is its allowance."""
GRANT_PAIRS = 256
"""A one-by-one order is granted at most this many pairs at a time, and about two seconds' worth."""
LONGEST_LIFE_NS = 60 * SECOND
FRESH_DECAYS = 1 / 8
"""Pairs are not used past this part of the decay time, unless the order needs them to be."""
FILLINGS = 30
"""Pairs are not kept longer than so many fillings of the memory, as a full one is not tested."""
FEW_FILLINGS, WATCHFUL_NS = 3, 300 * MS
"""A slower link keeps pairs for the longer of these, so that a fall in its rate shows in 2 s."""
_OUTLASTS_PAUSES_NS = 50 * MS
"""So long a life needs less room for slow hand-overs, of which a margin takes about three."""
_BEFORE_STALE = 0.8
"""Pairs that are to keep a memory warm last at most this part of the time until they are stale."""
_STALL_NS, _RISK_FOR_STALLS = 8 * MS, 0.002
"""Stalls are too rare to show in a link's delays. A set takes up to this risk to outlast one."""
_SELDOM = 0.02
"""If it can, a margin lets at most this part of the hand-overs outlast it."""
_EITHER = 0.15
"""The chance that either end is slow, if each is slow one time in ten."""
_LEAST_SCALE_NS = 150 * US
"""Software varies by this much, or by half of the applications' part, even if a few samples do not.
A long fibre to the station adds nothing."""


class HandOver:
    """The time from binding until both applications have a pair. Its tail is exponential."""

    def __init__(self, delays: Delays) -> None:
        herald, keeping, taking = delays.herald, delays.keeping, delays.taking
        self.usual_ns = usual_ns = max(herald.usual_ns + keeping.usual_ns + taking.usual_ns, 1)
        spread_ns = math.hypot(herald.spread_ns, keeping.spread_ns, taking.spread_ns)
        least_ns = min(usual_ns / 4, max(taking.usual_ns / 2, _LEAST_SCALE_NS))
        self._scale_ns = max(spread_ns * 1.2, least_ns)
        self.slow_ns = usual_ns + int(1.25 * self._scale_ns)

    def later_than(self, ns: float) -> float:
        return math.exp(min((self.slow_ns - ns) / self._scale_ns + math.log(_EITHER), 0))

    def exceeded_by(self, chance: float) -> float:
        return self.slow_ns + self._scale_ns * math.log(_EITHER / chance)

    def mean_excess(self, ns: float) -> float:
        return max(self.later_than(ns) * self._scale_ns, self.usual_ns - ns)

    def with_excess(self, ns: float) -> float:
        return self.exceeded_by(ns / self._scale_ns)


def worth_at(load: float) -> int:
    return EASY if load < CALM_LOAD else FAIR if load < 0.7 else SCANT


def portions(source: Emitters, terms: Terms) -> tuple[int, int, int]:
    """How many pairs the order needs at once, and at most gets in one herald and in one grant."""
    if terms.together:
        return terms.pairs, terms.pairs, terms.pairs
    grant = min(GRANT_PAIRS, max(int(2 * SECOND * source.rate_beside(0)), 16))
    return 1, min(terms.pairs, max(source.qubits // 2, 1)), grant if terms.pairs > 1 else 1


def kept_ns(terms: Terms, delays: Delays) -> int:
    """A qubit waits for the slower end, and the means themselves are unsure."""
    spread_ns = delays.overstay.spread_ns + delays.herald.spread_ns
    return terms.hold_ns + delays.overstay.usual_ns + 2 * delays.herald.usual_ns + spread_ns


def margin(
    link: Calibration, source: Emitters, terms: Terms, delays: Delays, worth: int, life_ns: int
) -> tuple[int, float]:
    """Also returns the chance, for each nanosecond of it, that a set's oldest pair is in there."""
    hand_over, (at_once, batch, grant) = HandOver(delays), portions(source, terms)
    mean_ns, slowing, near_end = _cost_of_margin(source, at_once, life_ns)
    slowing /= mean_ns + kept_ns(terms, delays) * at_once / link.qubits
    balance = max(slowing / near_end, 1 / at_once)
    margin_ns = hand_over.exceeded_by(balance / worth)
    # Lone pairs lose little to a wider margin, however busy their link is.
    stall_worth = max(worth, FAIR) if at_once == 1 and worth > BARE else worth
    if (stalled_ns := delays.stalls.exceeded_by(balance / stall_worth)) > margin_ns:
        margin_ns = max(margin_ns, min(stalled_ns, _safest(delays.stalls, source, terms, life_ns)))
    # Halves from under an earlier cut-off can be near their end, however long this one is.
    margin_ns = max(margin_ns, min(hand_over.exceeded_by(max(1 / worth, 1e-3)), life_ns / 50))
    if worth == EASY:  # Now and then a process stalls for far longer.
        margin_ns = max(margin_ns, _margin_for_stalls(source, terms, life_ns))
    if worth > BARE:  # Life that gathering does not need goes to delays that pings have not shown.
        sure_ns = hand_over.with_excess((1 - min(terms.confidence, MOST_CONFIDENT)) / 2 / near_end)
        ample_ns = 8 * max(hand_over.slow_ns, MS)
        unneeded_ns = life_ns - slow_filling_ns(source, batch) - ample_ns
        spare_ns = min(ample_ns, unneeded_ns, life_ns / (2 if worth == EASY else 8))
        margin_ns = max(margin_ns, sure_ns, spare_ns)
    if terms.pairs > grant:  # Pairs grow old in each pause, and so long an order can spare those.
        margin_ns = max(margin_ns, life_ns / 2)
    # However wide the margin, the station must have time to gather the pairs and to see them.
    seeing_ns = min(delays.herald.slow_ns, MS // 4 + 2 * delays.herald.spread_ns)
    seeing_ns = life_ns if delays.is_cpu_short else seeing_ns
    window_ns = link.herald_delay_ns + max(int(filling(source, at_once)[0]), seeing_ns)
    needed_ns = min(int(hand_over.exceeded_by(_SELDOM)), life_ns - seeing_ns - link.herald_delay_ns)
    most_ns = min(max(life_ns // 2, life_ns - window_ns, needed_ns), HANDOVER_LIMIT_NS)
    margin_ns = min(hand_over.usual_ns + coarse(margin_ns - hand_over.usual_ns), most_ns)
    spared_ns = staggered_ns(source, at_once) - delays.grace_ns
    if delays.opening.usual_ns and spared_ns > hand_over.exceeded_by(_RISK_FOR_STALLS):
        margin_ns = min(margin_ns, spared_ns)  # A short order then needs no emptying of the memory.
    return margin_ns, near_end


def lost_to_stalls(stalls: Stalls, source: Emitters, pairs: int, usable: int, life: int) -> float:
    """The chance that a stall outlasts the oldest of so many fresh pairs, taken at three ages."""
    mean_ns, variance, _ = filling(source, min(pairs + 1, source.qubits))
    step_ns = math.sqrt(1.5 * variance)
    ages = (min(mean_ns + n * step_ns, (0.82 + n / 6) * usable) for n in (-1, 0, 1))
    return sum([stalls.later_than(min(life - age_ns, HANDOVER_LIMIT_NS)) for age_ns in ages]) / 3


def _safest(stalls: Stalls, source: Emitters, terms: Terms, life_ns: int) -> int:
    """The margin at which stalls and slow gathering together cost the order least."""
    at_once, batch, _ = portions(source, terms)

    def risk(margin_ns: int) -> float:
        law = gathering(source, 0, at_once, life_ns - margin_ns, life_ns)
        lost = lost_to_stalls(stalls, source, batch, life_ns - margin_ns, life_ns)
        return lost + 2 * law.risk(terms.deadline_ns - terms.start_ns)

    return min((life_ns // part for part in (16, 8, 5, 3, 2)), key=risk)


@lru_cache(maxsize=256)
def _margin_for_stalls(source: Emitters, terms: Terms, life_ns: int) -> float:
    """A plain set outlasts a usual stall, if it then still meets its deadline easily."""
    narrow_ns, wide_ns = life_ns / 16, min(life_ns // 5, _STALL_NS)
    is_plain = terms.together and terms.start_ms is None and not (terms.periods or source.rise)
    if wide_ns <= narrow_ns or not is_plain:
        return narrow_ns
    late = gathering(source, 0, terms.pairs, life_ns - wide_ns, life_ns).risk(terms.deadline_ns)
    return wide_ns if late < min(_RISK_FOR_STALLS, (1 - terms.confidence) / 25) else narrow_ns


def life_to_use(
    link: Calibration, source: Emitters, terms: Terms, at_once: int, hand_over: HandOver, worth: int
) -> int:
    slow_ns = max(hand_over.slow_ns, MS)
    filled_ns, tested_ns = slow_filling_ns(source, at_once), testable_ns(source)
    if worth == EASY:  # A calm link has time to let some pairs expire.
        needed_ns = power_of_two(filled_ns + 16 * slow_ns)
    else:
        needed_ns = power_of_two(8 * filling(source, at_once)[0] + 40 * slow_ns)
    least_ns = filled_ns + min(16 * slow_ns, max(5 * slow_ns, _OUTLASTS_PAUSES_NS))
    for warm_ns in tested_ns, link.decay_ms * MS * STALE_DECAYS * _BEFORE_STALE:
        if least_ns <= warm_ns < needed_ns and _warmth_helps(source, at_once, int(warm_ns)):
            needed_ns = int(warm_ns)  # A longer life would cost the warm memory.
    fresh_ns = min(link.decay_ms * MS * FRESH_DECAYS, tested_ns)
    enough_ns = min(max(int(fresh_ns), needed_ns), LONGEST_LIFE_NS)
    life_ns = link.life_ns(terms.min_at_delivery(link.decay_ms))
    return max(min(int(life_ns * (1 - MAX_DRIFT)), enough_ns), 1)


@lru_cache(maxsize=256)
def filling(source: Emitters, pairs: int) -> Cumulants:
    """The time from a set's first pair to its last, if none expires."""
    return stages([source.rate_beside(taken) for taken in range(1, pairs)])


def staggered_ns(source: Emitters, pairs: int) -> int:
    """After an empty memory's first pair, ample pairs for a set come at least so much later.

    So with no wider a margin, even a memory that filled in one burst always has a fresh set.
    """
    return int(filling(source, source.qubits - 2 * pairs - 4)[0])


def slow_filling_ns(source: Emitters, pairs: int) -> float:
    mean_ns, variance, _ = filling(source, pairs)
    return mean_ns + 4 * math.sqrt(variance)


def _warmth_helps(source: Emitters, pairs: int, life_ns: int) -> bool:
    """A set that needs most of the memory comes more surely from an empty one than a warm one."""
    if_empty_ns = slow_filling_ns(source, pairs) + 4 / source.rate_beside(0)
    return gathering(source, 0, pairs, life_ns, life_ns).risk(if_empty_ns, 0, math.inf) < 0.002


@lru_cache(maxsize=256)
def testable_ns(source: Emitters) -> float:
    filling_ns = source.qubits / source.rate_beside(0)
    return min(FILLINGS * filling_ns, max(FEW_FILLINGS * filling_ns, WATCHFUL_NS))


@lru_cache(maxsize=256)
def _cost_of_margin(source: Emitters, pairs: int, life_ns: int) -> tuple[float, float, float]:
    """A set's mean time. Then, for each nanosecond of margin: how much longer the set takes, and
    the chance that its oldest pair would be in there.

    Of a set that was hard to gather, the oldest of k is near its end k times as often as one is.
    In a warm memory it is so whenever the margin decides whether a set is ready.
    """
    step_ns, ever = max(life_ns // 16, 1), math.inf
    full, short = (gathering(source, 0, pairs, life_ns - cut, life_ns) for cut in (0, step_ns))
    cold = (pairs - 1) * short.risk(life_ns - step_ns) / life_ns
    warm = (short.risk(0, 0, ever) - full.risk(0, 0, ever)) / step_ns
    if source.rise:  # Each round leaves a set that waits until its end.
        warm = 1 / full.left()[0]
    slower_ns = max(short.left(0, idle)[0] - full.left(0, idle)[0] for idle in (0, ever))
    near_end = max(cold, warm, 1e-9 / life_ns)
    return full.left()[0], slower_ns / step_ns, near_end
