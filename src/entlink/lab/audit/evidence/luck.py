"""How a link's attempts fared. Time that the service let pass without attempts does not count."""

import math
from array import array
from bisect import bisect_right
from collections.abc import Iterator

from entlink.lab.audit.evidence.clocks import Clocks
from entlink.lab.audit.records import Yield


class Luck:
    def __init__(self) -> None:
        self._readings: dict[int, _Readings] = {}  # by their clock's origin

    def add(self, origin: int, t: int, so_far: Yield) -> None:
        if (readings := self._readings.get(origin)) is None:
            readings = self._readings[origin] = _Readings(origin)
        readings.times.append(t)
        readings.expected.append(so_far[0])
        readings.successes.append(so_far[1])

    def rarity(self, start: int, end: int, clocks: Clocks) -> float:
        """The chance of as few successes as came between these times on the reference clock."""
        tails = (
            tail for each in self._readings.values() for tail in each.tails(start, end, clocks)
        )
        return min(tails, default=1.0)

    def attempted(self, start: int, end: int, clocks: Clocks) -> bool:
        """Whether the yield was seen to rise between these times."""
        return any(each.rises(start, end, clocks) for each in self._readings.values())


class _Readings:
    def __init__(self, origin: int) -> None:
        self._origin = origin
        self.times, self.expected, self.successes = array("q"), array("d"), array("q")

    def _count_by(self, at: int, clocks: Clocks) -> int:
        return bisect_right(self.times, at, key=lambda t: clocks.earliest(self._origin + t))

    def rises(self, start: int, end: int, clocks: Clocks) -> bool:
        first, last = self._count_by(start, clocks), self._count_by(end, clocks)
        return last > first and self.expected[last - 1] > (first and self.expected[first - 1])

    def tails(self, start: int, end: int, clocks: Clocks) -> Iterator[float]:
        """`end` falls between two readings, and either will do."""
        first, last = self._count_by(start, clocks), self._count_by(end, clocks)
        mean, count = (self.expected[first - 1], self.successes[first - 1]) if first else (0, 0)
        for i in range(max(last - 1, first), min(last + 1, len(self.times))):
            yield _at_most(self.successes[i] - count, self.expected[i] - mean)


def _at_most(count: int, mean: float) -> float:
    """A Poisson tail, or 1 if `count` is no shortfall."""
    if not 0 <= count < mean:
        return 1.0
    counts = range(max(count - 10 * math.isqrt(count) - 10, 0), count + 1)
    return sum(math.exp(k * math.log(mean) - mean - math.lgamma(k + 1)) for k in counts)
