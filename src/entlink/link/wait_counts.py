"""How many of a stream of waits were long, since that last changed.

Waits are counted in batches. A batch that luck cannot explain replaces all before it, and any other
joins them. So the figures are steady in a steady spell, and follow its beginning and its end.
"""

import math, os
from collections.abc import MutableSequence, Sequence
from typing import NamedTuple

from entlink.model.delays import STALL_LENGTHS_NS
from entlink.model.time import MS, SECOND
def X(n, d): return float(os.environ.get(n, d))

MEMORY_NS, _MEMORY_STALLS = X("MEM", 8) * SECOND, X("MEMN", 256)
"""The figures rest on at most about so long a time, or so many stalls."""
_BATCH_STALLS, _BATCH_NS = X("BATCH", 16), 2 * SECOND
_SURPRISE = X("SUR", 6)
"""Luck explains a difference unless its odds are below e to the minus this."""
_HARMLESS_NS = X("HARM", 4) * MS
_CALM_PER_NS = X("CPS", 30) / SECOND


class Counts(NamedTuple):
    waits: float = 0
    stalls: float = 0
    """One stall can hold up many waits."""
    sum_ns: float = 0
    squares: float = 0
    """The sum of the squares of each stall's part of `sum_ns`."""
    longer: Sequence[float] = (0,) * len(STALL_LENGTHS_NS)

    def surprise(self, other: "Counts") -> float:
        """The log of the odds against both having the same mean wait. Above 0 if this is worse."""
        sum_ns, squares = self.sum_ns + other.sum_ns, self.squares + other.squares
        if min(self.waits, other.waits, sum_ns, squares) <= 0:
            return 0
        mean_ns = sum_ns / (self.waits + other.waits)
        odds = sum(
            each.sum_ns * math.log(each.sum_ns / each.waits / mean_ns)
            for each in (self, other)
            if each.sum_ns > 0
        )
        return math.copysign(odds * sum_ns / squares, self.sum_ns / self.waits - mean_ns)


_SIZE = 4 + len(STALL_LENGTHS_NS)
CELLS = 2 * _SIZE + 4
STALLED_AT, _STALL_SUM, _BEGAN_AT, _REVIEWED_AT, WAITS, _STALLS, _SUM, _SQUARES, _LONGER = range(-CELLS, 9 - CELLS)
_EARLIER = WAITS + _SIZE


class WaitCounts:
    __slots__ = ("cells",)

    def __init__(self, cells: MutableSequence[float]) -> None:
        """The last of the `cells` hold all of the state, so that a machine's nodes can share it."""
        self.cells = cells

    def add(self, late_ns: int, waits: float, longer: Sequence[float], now: int) -> None:
        cells = self.cells
        if not cells[STALLED_AT]:
            self.clear()
            cells[_BEGAN_AT] = cells[_REVIEWED_AT] = now
        if now - late_ns > cells[STALLED_AT]:  # Otherwise the same stall has held up another.
            cells[_STALLS] += 1
            cells[STALLED_AT], cells[_STALL_SUM] = now, 0
        ns = sum([each * length for each, length in zip(longer, STALL_LENGTHS_NS, strict=True)])
        cells[WAITS] += waits
        cells[_SUM] += ns
        cells[_SQUARES] += ns * (ns + 2 * cells[_STALL_SUM])
        cells[_STALL_SUM] += ns
        for cell, each in enumerate(longer, _LONGER):
            cells[cell] += each

    def review(self, now: int) -> Counts:
        cells = self.cells
        if not cells[STALLED_AT] or now - cells[STALLED_AT] > MEMORY_NS:
            cells[STALLED_AT] = 0
            return Counts()
        cells[WAITS] += max(now - cells[_REVIEWED_AT], 0) * _CALM_PER_NS
        cells[_REVIEWED_AT] = now
        new, old = list(cells[WAITS:_EARLIER]), list(cells[_EARLIER:])
        batch, earlier = _counts(new), _counts(old)
        has_changed = abs(batch.surprise(earlier)) > _SURPRISE
        due = _apart(earlier) * batch.waits / max(earlier.waits, 1)
        stalls, age_ns = max(due, _apart(batch)), max(now - cells[_BEGAN_AT], 0)
        is_full = stalls >= min(max(_apart(earlier), 3), _BATCH_STALLS) or age_ns > _BATCH_NS
        kept = 0 if has_changed else math.exp(-age_ns / MEMORY_NS - stalls / _MEMORY_STALLS)
        both = [kept * before + since for before, since in zip(old, new, strict=True)]
        if has_changed or is_full:
            cells[_BEGAN_AT] = now
            for cell, each in enumerate(both, WAITS):
                cells[cell], cells[cell + _SIZE] = 0, each
            cells[_STALL_SUM] = 0
        return _counts(both)

    def clear(self) -> None:
        for cell in range(-CELLS, 0):
            self.cells[cell] = 0


def _counts(cells: Sequence[float]) -> Counts:
    return Counts(cells[0], cells[1], cells[2], cells[3], cells[4:])


def _apart(counts: Counts) -> float:
    """How many equal stalls would say as much."""
    return counts.sum_ns**2 / counts.squares if counts.squares > 0 else 0
