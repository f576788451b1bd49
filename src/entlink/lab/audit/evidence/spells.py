"""Sets of time intervals."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterable, Iterator

Interval = tuple[int, int]


class Spells:
    """A union of closed intervals."""

    __slots__ = ("_ends", "_starts")

    def __init__(self, intervals: Iterable[Interval] = ()) -> None:
        self._starts: list[int] = []
        self._ends: list[int] = []
        for start, end in sorted(intervals):
            if self._ends and start <= self._ends[-1]:
                self._ends[-1] = max(self._ends[-1], end)
            else:
                self._starts.append(start)
                self._ends.append(end)

    def __iter__(self) -> Iterator[Interval]:
        return zip(self._starts, self._ends, strict=True)

    def touch(self, start: int, end: int) -> bool:
        return bisect_left(self._ends, start) < bisect_right(self._starts, end)

    def within(self, start: int, end: int) -> list[Interval]:
        """The parts that lie between `start` and `end`."""
        touching = range(bisect_left(self._ends, start), bisect_right(self._starts, end))
        return [(max(self._starts[i], start), min(self._ends[i], end)) for i in touching]

    def length_within(self, start: int, end: int) -> int:
        return sum(b - a for a, b in self.within(start, end))

    def gaps(self, start: int, end: int) -> list[Interval]:
        """What is left of the time between `start` and `end`."""
        edges = [start, *(edge for part in self.within(start, end) for edge in part), end]
        return [(a, b) for a, b in zip(edges[::2], edges[1::2], strict=True) if a < b]
