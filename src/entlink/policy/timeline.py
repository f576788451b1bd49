"""The sum of many claims at each moment, kept so that no question has to walk them all."""

from bisect import bisect, bisect_left
from collections import defaultdict
from collections.abc import Iterable
from itertools import accumulate
from typing import NamedTuple

from entlink.model.time import NEVER

_BLOCK = 64
"""The highest level of each run of so many is kept."""


class Claim(NamedTuple):
    flow: str
    amount: float
    """A part of the link's time, or a number of its qubits."""
    ends: int
    starts: int = -NEVER


class Timeline:
    def __init__(self, claims: Iterable[Claim]) -> None:
        changes = defaultdict[int, float](float, {-NEVER: 0.0})
        for _, amount, ends, starts in claims:
            changes[starts] += amount
            changes[ends] -= amount
        self._times = times = sorted(changes)
        sums = accumulate(map(changes.__getitem__, times))
        self._levels = levels = [(level, -at) for level, at in zip(sums, times, strict=True)]
        self._blocks = [max(levels[n : n + _BLOCK]) for n in range(0, len(levels), _BLOCK)]

    def at(self, time: int) -> float:
        return self._levels[bisect(self._times, time) - 1][0]

    def highest(self, since: int, until: int) -> tuple[float, int]:
        """The highest sum in that time, and when it is first reached."""
        first, last = bisect(self._times, since) - 1, bisect_left(self._times, until)
        low, high, levels = -(-first // _BLOCK), last // _BLOCK, self._levels
        if low < high:
            edges = levels[first : low * _BLOCK] + levels[high * _BLOCK : last]
            level, negated_time = max(edges + self._blocks[low:high])
        else:
            level, negated_time = max(levels[first:last])
        return level, max(-negated_time, since)
