"""What standing orders' turns do to the orders that they interrupt. Times run from now.

Work is done by a limit if at any time before that, it and all the turns that have started would be.
The times to try are the limit and the starts of turns, as in the test of a rate-monotonic schedule.
"""

import math
from functools import lru_cache
from statistics import fmean
from typing import NamedTuple

from entlink.model.time import NEVER, SECOND
from entlink.policy.duration import NOTHING, Cumulants, risk
from entlink.policy.plans import Plan

_FOR_GOOD_NS = 1e15
_SERIES_TRIED = 2
_SPREADS = -1.22, 0, 1.22


class TurnSeries(NamedTuple):
    """One standing order's coming turns."""

    first_ns: int
    """The time until the next turn, which is below 0 if that has started."""
    period_ns: int
    turns: int
    each: Cumulants
    hold: tuple[int, float] = 0, 0.0
    """How long a slow hold lasts, and how much of `each` it takes bit by bit in that time."""


class Gaps(NamedTuple):
    """The time between two turns."""

    mean_ns: int
    spread_ns: int


class Interruptions:
    def __init__(self, series: list[TurnSeries], wasted: Cumulants) -> None:
        """Work that is interrupted at all takes the time `wasted` longer."""
        self.free_ns = min([each.first_ns for each in series], default=NEVER)
        self._series = sorted(series, key=lambda each: -each.each[0])
        self._wasted = wasted

    def within(self, limit: float) -> Cumulants:
        """The time that the turns which start before `limit` add."""
        if limit <= self.free_ns:
            return NOTHING
        mean, variance, third = self._wasted
        for first_ns, period_ns, turns, each, (kept_ns, slowed_ns) in self._series:
            if (count := min(math.ceil((limit - first_ns) / period_ns), turns)) > 0:
                mean += count * each[0]
                variance += count * each[1]
                third += count * each[2]
                if (since_ns := limit - first_ns - (count - 1) * period_ns) < kept_ns:
                    mean -= slowed_ns * (1 - since_ns / kept_ns)
        return mean, variance, third

    def risk(self, mean: float, variance: float, third: float, limit: float) -> float:
        """As `duration.risk`, for work that is done in the gaps."""
        points, late = {limit, min(self.free_ns, limit)}, 1.0
        for first_ns, period_ns, *_ in self._series[:_SERIES_TRIED]:
            points.add(first_ns + (limit - first_ns) // period_ns * period_ns)
        for point in points:
            if point > 0:
                more = self.within(point)
                late = min(late, risk(mean + more[0], variance + more[1], third + more[2], point))
        return late


def shares_halves(one: Plan, other: Plan) -> bool:
    """Whether each plan can use the halves that the memory has gathered for the other."""
    a, b = one.recipe, other.recipe
    return bool(a and b and (a.cutoff_ns, a.ramp) == (b.cutoff_ns, b.ramp))


@lru_cache(maxsize=256)
def slowing_ns(plan: Plan, held: int, kept_ns: int) -> float:
    """The time that an order loses while a turn's qubits are held."""
    mean, source = plan.alone.time[0], plan.source
    if plan.is_set and kept_ns < mean:
        least_ns = kept_ns * (1 - source.rate_beside(held) / source.rate_beside(0))
        return max(plan.work(plan.pairs, [(kept_ns, held)]).time[0] - mean, least_ns)
    return kept_ns * max(1 - mean / plan.work(plan.pairs, [(_FOR_GOOD_NS, held)]).time[0], 0)


@lru_cache(maxsize=256)
def waste_to_measuring(plan: Plan) -> float:
    """What one instalment costs: the halves so far, and the time by which held qubits slow it."""
    recipe, source = plan.recipe, plan.source
    if recipe is None:
        return plan.regrant_ns
    if plan.is_set:
        return min(plan.alone.time[0] * (plan.pairs > 1), recipe.life_ns)
    held = sum([count for _, count in plan.alone.leaves])
    slowed_ns = min(plan.kept_ns, SECOND) * (1 - source.rate_beside(held) / source.rate_beside(0))
    return min(recipe.patience_ns, (recipe.batch - 1) / source.rate_beside(0)) + slowed_ns / 2


@lru_cache(maxsize=256)
def waste(plan: Plan, gaps: Gaps, shares: bool) -> tuple[float, Cumulants]:
    """The gathering that an order loses: to each turn, and once in all.

    If it `shares` halves, those that a turn takes only shorten that turn, unless the order's set
    was in a race with their expiry.
    """
    recipe, gathering, gap_ns = plan.recipe, plan.alone.gathering, gaps.mean_ns
    if recipe is None or plan.pairs == 1:
        return 0.0, NOTHING
    if gathering is None:
        batch_ns = min(recipe.patience_ns, (recipe.batch - 1) / plan.source.rate_beside(0))
        return batch_ns * (not shares), NOTHING
    chance = gathering.risk(recipe.life_ns - recipe.margin_ns) if shares else 1
    if (filling_ns := min(plan.alone.time[0], recipe.life_ns)) < gap_ns / 3:
        return chance * filling_ns, NOTHING
    # The set tries gap after gap, until one is long enough.
    fails = chance * fmean([gathering.risk(gap_ns + k * gaps.spread_ns) for k in _SPREADS])
    each_ns = gap_ns / max(1 - fails, 1e-6)
    mean = chance * min(filling_ns, gap_ns) / 2 + fails * each_ns
    return 0.0, (mean, fails * each_ns**2, fails * (1 + fails) * each_ns**3)
