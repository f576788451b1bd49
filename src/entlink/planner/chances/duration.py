"""Random durations, kept as three cumulants and read as shifted gamma distributions.

Cumulants add when durations follow one another, at any time scale. The gamma family is exact for
the two extremes that a link produces: a count of Poisson successes, and the wait for a rare event.
"""

import math
from collections.abc import Callable, Sequence
from typing import NamedTuple

MIN_SKEW = 0.1
"""Less would need long series. Rounding skew up only thickens the late tail."""
NEGLIGIBLE = 1e-9
SCORES = (0.0, 1.75, 2.9)
"""As normal scores, the median and the risks of 4% and 0.2%, at which a duration is fitted."""
_CANCELLED = 0.003
"""Less than this is lost in the difference between two cases."""
_PRECISION = 1e-10
_MAX_TERMS = 256
_MAX_PROBES = 24


class Duration(NamedTuple):
    """In nanoseconds."""

    mean: float
    variance: float = 0.0
    third: float = 0.0
    cases: Sequence[tuple[float, "Duration"]] | None = None
    """If one gamma would fit badly: its weighted parts, each less the whole's cumulants."""

    def then(self, other: "Duration") -> "Duration":
        """This, followed by an independent `other`."""
        cases = self[3] if self[1] > other[1] else other[3]
        return Duration(self[0] + other[0], self[1] + other[1], self[2] + other[2], cases)

    def plus(self, fixed_ns: float) -> "Duration":
        return Duration(self[0] + fixed_ns, self[1], self[2], self[3])

    @property
    def usual_limit(self) -> float:
        """A time that is seldom exceeded, by which to compare durations."""
        return self[0] + 2 * math.sqrt(self[1])

    def at_score(self, score: float) -> float:
        """Roughly the quantile that has this normal score."""
        spread = math.sqrt(self.variance)
        if not spread:
            return self.mean
        return self.mean + spread * _gamma_at(score, max(self.third / spread**3, MIN_SKEW))

    def exceeds(self, limit_ns: float) -> float:
        """The chance of lasting longer than `limit_ns`."""
        if self.variance <= 0:
            return float(self.mean > limit_ns)
        if self.cases:
            chance = sum(weight * part.exceeds(limit_ns) for weight, part in self._parts())
            return min(max(chance, 0.0), 1.0)
        shape, scale = self._gamma()
        return _upper_gamma(shape, shape + (limit_ns - self.mean) / scale)[0]

    def overrun(self, limit_ns: float) -> tuple[float, float]:
        """The same, and by how much on average, counting 0 if it does not."""
        shape, scale = self._gamma()
        chance, edge = _upper_gamma(shape, shape + (limit_ns - self.mean) / scale)
        return chance, (self.mean - limit_ns) * chance + edge * scale

    def scaled(self, factor: float) -> "Duration":
        return Duration(self[0] * factor, self[1] * factor**2, self[2] * factor**3)

    def past(self, limit_ns: float) -> tuple[float, "Duration"]:
        """The chance of lasting longer than `limit_ns`, and the whole duration if it does."""
        if self.variance <= 0:
            return float(self.mean > limit_ns), self
        if self.cases:
            pasts = [(weight, *part.past(limit_ns)) for weight, part in self._parts()]
            if (total := sum(weight * chance for weight, chance, _ in pasts)) > _CANCELLED:
                late = uneven_mixture([(w * chance / total, part) for w, chance, part in pasts])
                return min(total, 1.0), late
        shape, scale = self._gamma()
        above = (limit_ns - self.mean) / scale
        x = shape + above
        chance, edge = _upper_gamma(shape, x)
        if chance > 1 - NEGLIGIBLE:
            return 1.0, self
        if chance < NEGLIGIBLE:
            return 0.0, stages(1, 1 / scale).plus(limit_ns)
        # Moments of the excess, by Stein's identity for the gamma distribution.
        m1 = edge / chance - above
        m2 = (1 - above) * m1 + x
        m3 = (2 - above) * m2 + 2 * x * m1
        variance, third = max(m2 - m1 * m1, 0.0), m3 - 3 * m1 * m2 + 2 * m1**3
        return chance, Duration(limit_ns + m1 * scale, variance * scale**2, third * scale**3)

    def quantile(self, risk: float) -> float:
        """A time that is exceeded with a chance of at most `risk`, and not much less."""
        if self.variance <= 0:
            return self.mean
        spread = math.sqrt(self.variance)
        # By Cantelli's inequality, whatever the distribution.
        low, high = self.mean - 4 * spread, self.mean + spread / math.sqrt(max(risk, NEGLIGIBLE))
        for _ in range(math.ceil(math.log2(32 * (4 + 1 / math.sqrt(max(risk, NEGLIGIBLE)))))):
            middle = (low + high) / 2
            low, high = (middle, high) if self.exceeds(middle) > risk else (low, middle)
        return high

    def _parts(self) -> list[tuple[float, "Duration"]]:
        mean, variance, third, cases = self
        return [
            (weight, Duration(mean + part[0], variance + part[1], third + part[2]))
            for weight, part in cases or ()
        ]

    def _gamma(self) -> tuple[float, float]:
        _, variance, third, _ = self
        scale = max(third / variance, MIN_SKEW * math.sqrt(variance)) / 2
        return variance / (scale * scale), scale


INSTANT = Duration(0.0)
FOREVER = Duration(1e24)


def stages(count: float, rate: float) -> Duration:
    """The time to `count` Poisson successes, at `rate` a nanosecond."""
    return Duration(count / rate, count / rate**2, 2 * count / rate**3)


def sooner(one: Duration, other: Duration) -> Duration:
    """The tighter of two bounds on a duration, at the usual risk."""
    return one if one.at_score(SCORES[1]) <= other.at_score(SCORES[1]) else other


def mixture(parts: Sequence[tuple[float, Duration]]) -> Duration:
    """One of `parts`, by weights that sum to 1. A negative weight takes a case back out."""
    mean = variance = third = 0.0
    for weight, part in parts:
        mean += weight * part[0]
    for weight, (part_mean, part_variance, part_third, _) in parts:
        offset = part_mean - mean
        variance += weight * (part_variance + offset * offset)
        third += weight * (part_third + offset * (3 * part_variance + offset * offset))
    return Duration(mean, max(variance, 0.0), third)


def uneven_mixture(parts: Sequence[tuple[float, Duration]]) -> Duration:
    """The same, but it remembers its parts for as long as it is the widest term of a sum."""
    mean, variance, third, _ = mixture(parts)
    less = Duration(-mean, -variance, -third)
    return Duration(mean, variance, third, tuple((w, part.then(less)) for w, part in parts))


def from_scores(score: Callable[[float], float], guess: float, reach: float) -> list[float]:
    """The times at which a rising `score` reaches `SCORES`, within a few `reach` of `guess`."""
    known, times = [(score(guess), guess)], []
    for wanted in SCORES:
        for attempt in range(_MAX_PROBES):
            low = max((point for point in known if point[0] < wanted), default=None)
            high = min((point for point in known if point[0] >= wanted), default=None)
            if low is None or high is None:
                time = known[-1][1] + reach * (1 + attempt) * (1 if low else -1)
            else:
                part = (wanted - low[0]) / (high[0] - low[0])
                time = low[1] + part * (high[1] - low[1])
                if min(wanted - low[0], high[0] - wanted) < 0.04:
                    break
                if attempt > 1:  # interpolation is slow across a plateau
                    time = low[1] + min(max(part, 0.3), 0.7) * (high[1] - low[1])
            known.append((score(time), time))
        times.append(time)
    return times


def fitted(times: Sequence[float], then: Duration = INSTANT) -> Duration:
    """The duration that has these `times` at `SCORES`, followed by another.

    If no gamma distribution has them all, the median is made later.
    """
    if then.variance:
        others = [then.at_score(score) for score in SCORES]
        times = [
            times[0] + others[0] + math.hypot(time - times[0], other - others[0])
            for time, other in zip(times, others, strict=True)
        ]
    median, usual, rare = times
    low, high = MIN_SKEW, 4.0
    for _ in range(8):
        skew = (low + high) / 2
        first, second, third = (_gamma_at(z, skew) for z in SCORES)
        too_skewed = (third - second) * (usual - median) > (rare - usual) * (second - first)
        low, high = (low, skew) if too_skewed else (skew, high)
    spread = max(rare - usual, 0) / (third - second)
    return Duration(usual - spread * second, spread**2, skew * spread**3)


def _gamma_at(score: float, skew: float) -> float:
    """A quantile in standard deviations from the mean, by Wilson and Hilferty."""
    return ((1 + skew * score / 6 - skew**2 / 36) ** 3 - 1) * 2 / skew


def _upper_gamma(a: float, x: float) -> tuple[float, float]:
    """The regularised upper incomplete gamma function Q(a, x), and x^a·e^−x / Γ(a)."""
    if x <= 0:
        return 1.0, 0.0
    edge = math.exp(a * math.log(x) - x - math.lgamma(a))
    if edge < 1e-13 * min(a, 1):
        return float(x < a), edge
    if x < a + 4:
        term = total = 1 / a
        for i in range(1, _MAX_TERMS):
            term *= x / (a + i)
            total += term
            if term < total * _PRECISION:
                break
        return max(1 - edge * total, 0.0), edge
    # Legendre's continued fraction, from the inside out.
    fraction, base = 0.0, x + 1 - a
    for i in range(8 + int(min(2 * math.sqrt(a) + 4, 12 * x / base)), 0, -1):
        fraction = i * (a - i) / (base + 2 * i + fraction)
    return edge / (base + fraction), edge
