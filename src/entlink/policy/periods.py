"""One standing order's periods: how many get their set, and how much of the link they take.

Whatever else the link does, a turn starts with an empty memory at worst. It starts `lead_ns` before
its period, or when the last set is bound if that is later. So the time at which each set is bound
is a Markov chain, which is followed here on a coarse grid.
"""

import math
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

from entlink.model.delays import Delays
from entlink.model.orders import Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, SECOND
from entlink.policy.duration import Cumulants
from entlink.policy.margins import EASY, GRANT_PAIRS, MOST_CONFIDENT, TIGHT
from entlink.policy.plans import Plan, plan_for
from entlink.policy.service import Holds, Work

LEEWAY = 0.25
"""An order's stated risk is higher than its own by at least this part, for others' holds."""
_SPARE_RISK = 0.01
_GRANT_NS, _LEAST_SETS = 4 * SECOND, 16
_PHASED_GRANT_NS = 3 * SECOND // 2
"""A grant keeps its phase, so an order that names its start gets a new one this often."""
_LEADS = 0, 0.25, 0.5, 1, 2
"""A turn may start this long before its period, in units of the mean time to a set."""
_STEPS, _ROUNDS = 8, 4


class Rhythm(NamedTuple):
    """One way to serve a standing order, and how it fares."""

    plan: Plan
    period_ns: int
    lead_ns: int
    window_ns: int
    grace_ns: int
    """These three are as in `Cadence`."""
    switch_ns: int
    """The time for both devices to change their rule, and to free the halves from before."""
    overstay_ns: int
    """The overstay that the plan already allows for."""
    sets: int
    """How many sets one grant has."""
    beside: tuple[tuple[float, int], ...] = ()
    """Qubits that others hold from the start of each turn."""
    risk: float = 1.0
    """The part of the periods that are missed."""
    busy: Cumulants = (0.0, 0.0, 0.0)
    """How long a turn lasts."""
    part: float = 1.0
    """The part that the order takes of the link's time, or of its qubits if that is more."""

    def work(self, holds: Holds) -> Work:
        return self.plan.work(self.plan.pairs, sorted([*holds, *self.beside]))

    def late(self, times: list[float], holds: Holds, head_ns: float) -> list[float]:
        """The chances of no set so far into a period, from an empty memory `head_ns` before it."""
        work = self.work(holds)
        assert work.gathering is not None
        head_ns, stretch, risk = head_ns - work.shift, work.stretch, work.gathering.risk
        return [risk((time + min(head_ns, 0)) / stretch, 0, head_ns / stretch) for time in times]


def most_for(terms: Terms, room: float) -> float:
    """The part of a link that the order may take. No newcomer could wait through a longer turn."""
    return min(room, SECOND / terms.period_ns)


def promise(risk: float, terms: Terms) -> float:
    """The share of periods to promise. It leaves room for other orders if the confidence allows."""
    most = min(1 - risk - LEEWAY * min(risk, 1 - risk), MOST_CONFIDENT)
    return max(min(most, max(1 - 2 * risk - _SPARE_RISK, terms.confidence)), 0)


def rhythm_for(link: Calibration, rate: float, terms: Terms, delays: Delays, most: float) -> Rhythm:
    """The cheapest rhythm that meets the confidence and takes at most the part `most`.

    Failing that it is the likeliest. If none keeps to that part, its turns are cut short.
    """
    fitting = []
    for rhythm in _rhythms(link, rate, terms, delays):
        if rhythm.part <= most:
            if promise(rhythm.risk * 1.25, terms) >= terms.confidence:
                return rhythm
            fitting.append(rhythm)
    if fitting:
        return min(fitting, key=lambda rhythm: rhythm.risk)
    whole = next(_rhythms(link, rate, terms, delays))
    room_ns = most * whole.period_ns
    beside_ns = min(_slowing_ns(whole.plan) + whole.switch_ns, room_ns / 4)
    return follow(whole._replace(window_ns=int(room_ns - beside_ns)))


def best_share(link: Calibration, terms: Terms, delays: Delays) -> float:
    """The share of periods that the whole of an idle link could promise."""
    return promise(min(rhythm.risk for rhythm in _rhythms(link, 1.0, terms, delays)), terms)


@lru_cache(maxsize=256)
def cost_of_windows(rhythm: Rhythm, before_ns: int, part: float, qubits: int) -> float:
    """How much likelier a miss is if windows take that part of a period, or hold those qubits.

    Other turns take `before_ns` of the period anyway.
    """
    period_ns, every = rhythm.period_ns, rhythm.plan.source.qubits
    uses: list[tuple[float, Holds]] = [(0, []), (part * period_ns, [])]
    uses.append((0, [(2 * period_ns, min(qubits, every))]))
    head_ns, window_ns = rhythm.lead_ns - rhythm.switch_ns, rhythm.window_ns - before_ns
    late = [rhythm.late([max(window_ns - ns, 0)], holds, head_ns)[0] for ns, holds in uses]
    return max(late) - late[0]


def _rhythms(link: Calibration, rate: float, terms: Terms, delays: Delays) -> Iterator[Rhythm]:
    period_ns, grace_ns = terms.period_ns, terms.period_grace_ns
    window = max(GRANT_PAIRS, link.qubits)
    sets = max(min(max(_GRANT_NS // period_ns, _LEAST_SETS), window // terms.pairs), 1)
    if terms.start_ms is not None:
        sets = max(min(sets, _PHASED_GRANT_NS // period_ns), 1)
    switch_ns = MS // 4 + delays.herald.usual_ns + delays.grace_ns + delays.queueing_ns
    for worth in (EASY, TIGHT):
        plan = plan_for(link, rate, terms, delays, worth)
        assert plan.recipe is not None
        usable_ns = plan.usable_ns
        for lead in _LEADS:
            lead_ns = int(min(lead * plan.alone.time[0], max(usable_ns, 0), period_ns / 2))
            turns = period_ns, lead_ns, period_ns, grace_ns, switch_ns
            yield follow(Rhythm(plan, *turns, delays.overstay.usual_ns, sets))


@lru_cache(maxsize=256)
def follow(rhythm: Rhythm) -> Rhythm:
    """Work out the rhythm's `risk`, `busy` and `part`."""
    plan, period_ns = rhythm.plan, rhythm.period_ns
    mean, variance, _ = rhythm.work([]).time
    mean += max(rhythm.switch_ns - rhythm.lead_ns, 0)
    last = max(min(rhythm.window_ns, period_ns + rhythm.grace_ns - plan.closing_ns), 0)
    reach = min(mean + plan.kept_ns + 5 * math.sqrt(variance), last)
    times = [*(reach * step / _STEPS for step in range(_STEPS + 1)), last]

    # A state is the first of these times by which a period has its set, or that it has none.
    laws = [_law(rhythm, times, bound_at, 0) for bound_at in (*times, None)]
    states = laws[0]
    for _ in range(_ROUNDS):
        states = [
            sum(p * law[i] for p, law in zip(states, laws, strict=True)) for i in range(len(laws))
        ]
    regranted = sum(
        p * _law(rhythm, [last], bound_at, plan.regrant_ns)[-1]
        for p, bound_at in zip(states, (*times, None), strict=True)
    )
    late = states[-1] + max(regranted - states[-1], 0) / rhythm.sets

    ends = [0, *((a + b) / 2 for a, b in pairwise(times)), rhythm.window_ns]
    mean = sum(p * end for p, end in zip(states, ends, strict=True))
    variance, third = (
        sum(p * (end - mean) ** power for p, end in zip(states, ends, strict=True))
        for power in (2, 3)
    )
    mean += rhythm.lead_ns + rhythm.switch_ns
    taken_ns = max(mean + _slowing_ns(plan), plan.kept_ns * plan.pairs / plan.source.qubits)
    part = min(taken_ns / period_ns, 1)
    risk = 1 - (1 - late) * (1 - plan.miss)
    return rhythm._replace(risk=risk, busy=(mean, variance, third), part=part)


def _slowing_ns(plan: Plan) -> float:
    """The link time that holding a set costs."""
    return plan.kept_ns * (1 - plan.source.rate_beside(plan.pairs) / plan.source.rate_beside(0))


def _law(
    rhythm: Rhythm, times: list[float], bound_at: float | None, unarmed_ns: int
) -> list[float]:
    """The chance of each state, after a period whose set was bound so far into it."""
    plan, head_ns, holds = rhythm.plan, float(rhythm.lead_ns - rhythm.switch_ns), []
    gathering = plan.alone.gathering
    assert plan.recipe is not None and gathering is not None
    if bound_at is not None:
        left_ns = rhythm.period_ns - bound_at
        head_ns = min(head_ns, left_ns - unarmed_ns)
        if (held_ns := plan.kept_ns - left_ns + head_ns) > 0:
            holds = [(held_ns, plan.pairs)]
    late = rhythm.late(times, holds, head_ns)
    # A memory that has been filling for long can be further from a set than an empty one.
    if bound_at is None:
        late = list(map(max, late, [gathering.risk(time, rhythm.period_ns) for time in times]))
    elif plan.recipe.keeps_warm:
        late = list(map(max, late, [gathering.risk(time, 0, math.inf) for time in times]))
    return [before - after for before, after in pairwise([1, *late, 0])]
