"""What is claimed of a link's time or qubits at each moment.

A link has few orders and may have thousands of windows. So each question walks the orders' claims,
and leaves the windows' to a `Timeline`, which has no loop of its own over them.
"""

import math
from bisect import bisect, bisect_left
from collections import Counter
from collections.abc import Iterator
from itertools import accumulate, compress, repeat
from operator import le, lt, or_, sub
from typing import NamedTuple

from entlink.model.time import NEVER

_BLOCK = 64
"""The highest level of each run of so many is kept."""
_GRAIN = 2.0**-38
"""Sums of multiples of this are exact, so a claim that is taken back leaves nothing."""
_DIGITS = 8


class Claim(NamedTuple):
    flow: str
    amount: float
    """A part of the link's time, or a number of its qubits."""
    ends: int
    starts: int = -NEVER


class Stretch(NamedTuple):
    """A time in which one flow's claims and the others' stay the same."""

    starts: int
    ends: int
    own: float
    others: float


def stretches(claims: list[Claim], span: Claim) -> Iterator[Stretch]:
    """Those of the span, as its flow sees them."""
    changes = [(span.ends, False, 0.0)]
    for flow, amount, ends, starts in claims:
        if starts < span.ends and ends > span.starts and starts < ends:
            changes += (starts, flow == span.flow, amount), (ends, flow == span.flow, -amount)
    since, sums = span.starts, [0.0, 0.0]
    for at, is_own, amount in sorted(changes):
        if (at := min(at, span.ends)) > since:
            yield Stretch(since, at, sums[True], sums[False])
            since = at
        sums[is_own] += amount


class Timeline:
    """The sum of many claims, which are on a clock that is `lag_ns` behind the questions'."""

    def __init__(self) -> None:
        self.lag_ns = 0
        self._edges = Counter({-NEVER: 1, 2 * NEVER: 1})  # how many claims start or end then
        self._changes: dict[str | None, dict[int, float]] = {}  # of each flow, and of all
        self._times: list[int] = []
        self._sums: dict[str | None, list[float]] = {}
        self._blocks: list[float] = []

    def add(self, claim: Claim, sign: int = 1) -> None:
        amount, self._times = claim.amount // _GRAIN * _GRAIN * sign, []
        for at, change in (claim.starts, amount), (claim.ends, -amount):
            self._edges[at] += sign
            if not self._edges[at]:
                del self._edges[at]
            for flow in claim.flow, None:
                changes = self._changes.setdefault(flow, {})
                if level := changes.pop(at, 0) + change:
                    changes[at] = level
                elif not changes:
                    del self._changes[flow]

    def peak(self, claims: list[Claim], span: Claim) -> tuple[float, float]:
        """What the span's flow and the others have when they have most, with these claims too."""
        if not (claims or self._changes):
            return 0.0, 0.0
        peaks = []
        for each in stretches(claims, span):
            own, others = self._highest(span.flow, each) if self._changes else (0, 0)
            peaks.append((each.own + own, each.others + others))
        own, others = max(peaks, key=sum, default=(0, 0))
        return round(own, _DIGITS), round(others, _DIGITS)

    def own_peak(self, claims: list[Claim], span: Claim) -> float:
        """The most that the span's flow has."""
        most = 0.0
        for each in stretches(claims, span) if claims or span.flow in self._changes else ():
            first, last = self._range(each)
            most = max(most, each.own + max(self._of(span.flow)[first:last]))
        return most

    def beyond(
        self, claims: list[Claim], span: Claim, own_most: float, most: float
    ) -> Iterator[Stretch]:
        """The stretches in which the span's flow has over `own_most`, or all have over `most`."""
        for each in stretches(claims, span):
            for n in self._beyond(span.flow, each, own_most, most):
                own, total = self._of(span.flow)[n], self._of(None)[n]
                yield Stretch(*self._during(n, n, each), each.own + own, each.others + total - own)

    def full(
        self, claims: list[Claim], span: Claim, own_most: float, most: float, apart_ns: int
    ) -> Iterator[tuple[int, int]]:
        """The times of those stretches. Most of those that are less than so far apart are one."""
        for each in stretches(claims, span):
            if found := list(self._beyond(span.flow, each, own_most, most)):
                starts = map(self._times.__getitem__, found[1:])
                ends = map(self._times.__getitem__, map(sub, found, repeat(-1)))
                is_apart = list(map(le, repeat(apart_ns), map(sub, starts, ends)))
                firsts, lasts = compress(found, [1, *is_apart]), compress(found, [*is_apart, 1])
                yield from map(self._during, firsts, lasts, repeat(each))

    def _of(self, flow: str | None) -> list[float]:
        """The sum from each time on. Only that of all flows and the last flow's are kept."""
        if flow not in self._sums:
            changes = map(self._changes.get(flow, {}).get, self._times, repeat(0.0))
            self._sums = {None: self._sums.get(None, []), flow: list(accumulate(changes))}
        return self._sums[flow]

    def _range(self, stretch: Stretch) -> tuple[int, int]:
        if not self._times:
            self._times, self._sums = sorted(self._edges), {}
            sums = self._of(None)
            self._blocks = [max(sums[n : n + _BLOCK]) for n in range(0, len(sums), _BLOCK)]
        first = bisect(self._times, stretch.starts - self.lag_ns) - 1
        return max(first, 0), bisect_left(self._times, stretch.ends - self.lag_ns)

    def _during(self, first: int, last: int, within: Stretch) -> tuple[int, int]:
        starts, ends = self._times[first] + self.lag_ns, self._times[last + 1] + self.lag_ns
        return max(starts, within.starts), min(ends, within.ends)

    def _highest(self, flow: str, stretch: Stretch) -> tuple[float, float]:
        (first, last), sums = self._range(stretch), self._of(None)
        low, high = -(-first // _BLOCK), last // _BLOCK
        if low < high:
            edges = sums[first : low * _BLOCK] + sums[high * _BLOCK : last]
            total = max(edges + self._blocks[low:high])
        else:
            total = max(sums[first:last])
        own = self._of(flow)[sums.index(total, first)] if flow in self._changes else 0.0
        return own, total - own

    def _beyond(self, flow: str, stretch: Stretch, own_most: float, most: float) -> Iterator[int]:
        first, last = self._range(stretch)
        left = most - stretch.own - stretch.others
        is_over = map(lt, repeat(left), self._of(None)[first:last])
        if own_most < math.inf:
            is_own_over = map(lt, repeat(own_most - stretch.own), self._of(flow)[first:last])
            is_over = map(or_, is_over, is_own_over)
        return compress(range(first, last), is_over)
