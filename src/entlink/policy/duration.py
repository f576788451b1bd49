"""Random durations in nanoseconds, as three cumulants, which add along a queue.

They are read as a shifted gamma distribution, whose cube root is nearly normal (Wilson and
Hilferty). From the skew of an exponential upwards that approximation fails, and they are read as
a fixed time that is followed, by chance, by one exponential wait.
"""

import math
from bisect import bisect_right
from collections.abc import Sequence
from statistics import NormalDist

Cumulants = tuple[float, float, float]
"""The mean, the variance and the third central moment."""

NOTHING: Cumulants = 0.0, 0.0, 0.0
FOREVER = 1e24
"""This stands for any longer mean, so that cubes stay finite."""

_MIN_SKEW = 1e-3
_EXPONENTIAL_SKEW = 1.999
_score = NormalDist().inv_cdf


def plus(one: Cumulants, other: Cumulants) -> Cumulants:
    return one[0] + other[0], one[1] + other[1], one[2] + other[2]


def risk(mean: float, variance: float, third: float, limit: float) -> float:
    """The chance of lasting longer than `limit`."""
    if variance <= 0:
        return float(mean > limit)
    spread = math.sqrt(variance)
    skew, excess = max(third / variance / spread, _MIN_SKEW), (limit - mean) / spread
    if skew < _EXPONENTIAL_SKEW:
        cube = 1 + excess * skew / 2
        if cube <= 0:
            return 1.0
        if cube < 0.3:  # So far out, the gamma law's own series is the better.
            shape = 4 / skew**2
            first = math.exp(shape * (math.log(shape * cube) - cube) - math.lgamma(shape + 1))
            return 1 - first / (1 - shape * cube / (shape + 1))
        return math.erfc(((math.cbrt(cube) - 1) * 6 / skew + skew / 6) / math.sqrt(2)) / 2
    chance, scale = _occasional_wait(skew)
    waits = excess / scale + chance
    return chance * math.exp(-waits) if waits >= 0 else 1.0


def quantile(mean: float, variance: float, third: float, risk: float) -> float:
    """The time that is exceeded with the chance `risk`."""
    if variance <= 0:
        return mean
    spread, risk = math.sqrt(variance), min(max(risk, 1e-300), 1 - 1e-15)
    skew = max(third / variance / spread, _MIN_SKEW)
    if skew < _EXPONENTIAL_SKEW:
        return mean + spread * gamma_at(-_score(risk), skew)
    chance, scale = _occasional_wait(skew)
    return mean + spread * scale * (math.log(max(chance / risk, 1)) - chance)


def gamma_at(score: float, skew: float) -> float:
    """The gamma quantile with this normal score, in standard deviations from the mean."""
    root = 1 + (score - skew / 6) * skew / 6
    return (root * root * root - 1 if root > 0 else -1) * 2 / skew


def _occasional_wait(skew: float) -> tuple[float, float]:
    """The wait's chance, which is the gamma's shape, and its mean in standard deviations."""
    chance = min(max(4 / (skew * skew), 1 / FOREVER), 1.0)
    return chance, 1 / math.sqrt(chance * (2 - chance))


def stages(rates: Sequence[float]) -> Cumulants:
    """The duration of exponential stages with these rates, one after another."""
    mean = variance = third = 0.0
    for rate in rates:
        stage = 1 / rate
        mean += stage
        variance += stage * stage
        third += 2 * stage * stage * stage
    return mean, variance, third


def stages_hazard(rates: Sequence[float], limit: float) -> float:
    """−ln of the chance that `stages` outlast `limit`.

    A gamma is far off where they seldom finish. This is the saddle-point expansion, to second
    order, which is within about 1% at both ends.
    """
    tilt = min(rates) - 1 / limit
    for _ in range(20):  # Newton's method, for the tilted rates whose mean is `limit`
        mean, variance, third = stages([rate - tilt for rate in rates])
        if mean < limit * (1 + 1e-7):
            break
        tilt -= (mean / limit - 1) * mean / variance
    spread = math.sqrt(variance)
    if abs(tilt) * spread < 0.003:  # The terms below cancel at the mean.
        tilt = math.copysign(0.003 / spread, tilt)
        _, variance, third = stages([rate - tilt for rate in rates])
        spread = math.sqrt(variance)
    exponent = fourth = 0.0
    for rate in rates:
        x = tilt / (rate - tilt)
        exponent += x - (math.log1p(x) if x > -0.5 else math.log(rate / (rate - tilt)))
        fourth += 6 / ((rate - tilt) * spread) ** 4
    skew = math.copysign(third / variance / spread, tilt)
    u, w = abs(tilt) * spread, math.sqrt(2 * exponent)
    terms = (1 + fourth / 8 - 5 * skew**2 / 24) / u - skew / (2 * u * u) - u**-3 - 1 / w + w**-3
    tail = math.erfc(w / math.sqrt(2)) / 2 + math.exp(-exponent) / math.sqrt(2 * math.pi) * terms
    return -math.log(max(tail, 1e-300)) if tilt > 0 else -math.log1p(-max(tail, 0))


class Wait:
    """A duration whose hazard is constant between knots, and is `final_hazard` after the last.

    A knot is a time and the hazard summed until then: −ln of the chance of lasting so long.
    The first is (0, 0), and the times rise.
    """

    def __init__(self, knots: Sequence[tuple[float, float]], final_hazard: float) -> None:
        self._times = [time for time, _ in knots]
        hazard = max(final_hazard, 1 / FOREVER)
        end, later = knots[-1]
        moments = (1 / hazard, 2 / hazard**2, 6 / hazard**3)
        self._pieces = [(later, hazard, moments)]
        for start, summed in knots[-2::-1]:
            hazard = (later - summed) / (end - start)
            self._pieces.append((summed, hazard, moments))
            moments = _moments_before(moments, hazard, end - start)
            end, later = start, summed
        self._pieces.reverse()

    def summed_hazard(self, time: float) -> float:
        index = bisect_right(self._times, time) - 1
        summed, hazard, _ = self._pieces[index]
        return summed + hazard * (time - self._times[index])

    def risk(self, limit: float, elapsed: float) -> float:
        """The chance of lasting over `limit` more, having lasted `elapsed`."""
        return math.exp(min(self.summed_hazard(elapsed) - self.summed_hazard(elapsed + limit), 0))

    def left(self, elapsed: float, chance: float = 1.0) -> Cumulants:
        """What is left after `elapsed`, if it is still going on with this `chance`."""
        index = bisect_right(self._times, elapsed)
        _, hazard, moments = self._pieces[index - 1]
        if index < len(self._times):
            moments = _moments_before(moments, hazard, self._times[index] - elapsed)
        mean, square, cube = moments[0] * chance, moments[1] * chance, moments[2] * chance
        return mean, square - mean * mean, cube - 3 * mean * square + 2 * mean * mean * mean


def _moments_before(
    moments: tuple[float, float, float], hazard: float, span: float
) -> tuple[float, float, float]:
    """The raw moments of a wait that has `hazard` for `span`, and `moments` if it outlasts that."""
    x = hazard * span
    lasts = math.exp(-x)
    # The integrals of u², u and 1 times exp(−xu) from 0 to 1, in the order that is stable.
    two = 1 / 3 - x / 4 + x * x / 10 if x < 0.003 else (2 - lasts * (2 + x * (2 + x))) / (x * x * x)
    one = (x * two + lasts) / 2
    mean, square, cube = moments
    return (
        span * (x * one + lasts) + lasts * mean,
        2 * span * (span * one + lasts * mean) + lasts * square,
        3 * span * (span * (span * two + lasts * mean) + lasts * square) + lasts * cube,
    )
