"""How many of a series of waits were long, since that last changed.

Waits are counted in batches. A batch that luck cannot explain replaces all before it, and any other
joins them. So the figures are steady during a spell of stalls, and follow its beginning and end.
"""

import math
from collections.abc import MutableSequence, Sequence
from typing import NamedTuple

from entlink.model.delays import BRIEF_LENGTHS, WAIT_LENGTHS_NS
from entlink.model.time import SECOND

MEMORY_NS, _MEMORY_STALLS = 8 * SECOND, 256
"""The figures rest on about so long a time at most, or on so many stalls."""
_FEWEST_STALLS, _BATCH_STALLS, _BATCH_NS = 3, 16, 2 * SECOND
_SURPRISE = 6
"""Luck explains a difference unless the odds against that are over e to this power."""
_OVERDUE, _LULL_NS, _FEW_WAITS = 12, SECOND // 4, 30
"""A spell is over once so many stalls are overdue, in at least such a time."""
_CALM_PER_NS = 30 / SECOND
"""A quiet time counts as so many punctual waits, so that even an idle node sees a spell end."""


class Counts(NamedTuple):
    waits: float = 0
    stalls: float = 0
    """One stall can hold up many waits."""
    harm: float = 0
    """Each wait adds one for each length of stall that it outlasts."""
    squares: float = 0
    """The sum of the squares of each stall's harm."""
    longer: Sequence[float] = (0,) * len(WAIT_LENGTHS_NS)
    """How many waits outlasted each of `WAIT_LENGTHS_NS`."""

    @property
    def equal_stalls(self) -> float:
        """So many stalls of one size would say as much as these."""
        return self.harm**2 / self.squares if self.squares > 0 else 0

    def surprise(self, other: "Counts") -> float:
        """The log of the odds against both being equally harmful. Above 0 if this is worse."""
        harm, squares = self.harm + other.harm, self.squares + other.squares
        if min(self.waits, other.waits, harm, squares) <= 0:
            return 0
        mean = harm / (self.waits + other.waits)
        odds = sum(
            [c.harm * math.log(c.harm / c.waits / mean) for c in (self, other) if c.harm > 0]
        )
        return math.copysign(odds * harm / squares, self.harm / self.waits - mean)


_SIZE = 4 + len(WAIT_LENGTHS_NS)
CELLS = 6 + 2 * _SIZE
_CELLS = range(-CELLS, 0)
STALLED_AT, CHANGED_AT, _WAITS_AT_STALL, _LAST_HARM, _BEGAN_AT, _REVIEWED_AT, _BATCH = _CELLS[:7]
WAITS, _STALLS, _HARM, _SQUARES, LONGER = range(_BATCH, _BATCH + 5)


class WaitCounts:
    __slots__ = ("cells",)

    def __init__(self, cells: MutableSequence[float]) -> None:
        """The last of the `cells` hold all of the state, so that a machine's nodes can share it.

        The caller adds a brief wait to `WAITS` and `LONGER` by itself.
        """
        self.cells = cells

    def add_stall(self, late_ns: int, longer: Sequence[float], now: int) -> None:
        """The first of `longer` is the whole weight of the wait."""
        cells = self.cells
        if not cells[STALLED_AT]:
            for cell in _CELLS:
                cells[cell] = 0
            cells[_BEGAN_AT] = cells[_REVIEWED_AT] = now
        if now - late_ns > cells[STALLED_AT]:  # Otherwise the last stall has held this up too.
            cells[_STALLS] += 1
            cells[STALLED_AT], cells[_LAST_HARM] = now, 0
        harm = sum(longer[BRIEF_LENGTHS:])
        cells[WAITS] += longer[0]
        cells[_WAITS_AT_STALL] = cells[WAITS]
        cells[_HARM] += harm
        cells[_SQUARES] += harm * (harm + 2 * cells[_LAST_HARM])
        cells[_LAST_HARM] += harm
        for cell, each in enumerate(longer, LONGER):
            cells[cell] += each

    def review(self, now: int) -> Counts:
        """Close the batch if it is full or surprising. Returns all that still counts."""
        cells = self.cells
        if not cells[STALLED_AT] or now - cells[STALLED_AT] > MEMORY_NS:
            self.forget()
            return Counts()
        cells[WAITS] += max(now - cells[_REVIEWED_AT], 0) * _CALM_PER_NS
        cells[_REVIEWED_AT] = now
        new, old = list(cells[_BATCH:-_SIZE]), list(cells[-_SIZE:])
        batch, earlier = _counts(new), _counts(old)
        has_changed = abs(batch.surprise(earlier)) > _SURPRISE
        calm = batch.waits - cells[_WAITS_AT_STALL]
        rate = (batch.stalls + earlier.stalls) / max(batch.waits + earlier.waits - calm, _FEW_WAITS)
        if rate * calm > _OVERDUE and now - cells[STALLED_AT] > _LULL_NS:
            has_changed, new = True, [batch.waits] + [0.0] * (_SIZE - 1)
        known, age_ns = earlier.equal_stalls, max(now - cells[_BEGAN_AT], 0)
        stalls = max(known * batch.waits / max(earlier.waits, 1), batch.equal_stalls)
        is_full = stalls >= min(max(known, _FEWEST_STALLS), _BATCH_STALLS) or age_ns > _BATCH_NS
        # A young spell may be only the burst at a flood's start, so the memory grows with it.
        memory_stalls = min(1.5 * known + 1, _MEMORY_STALLS)
        kept = 0 if has_changed else math.exp(-age_ns / MEMORY_NS - stalls / memory_stalls)
        both = [kept * before + since for before, since in zip(old, new, strict=True)]
        if has_changed:
            cells[CHANGED_AT] = now
        if has_changed or is_full:
            cells[_BEGAN_AT], cells[_LAST_HARM] = now, 0
            cells[_WAITS_AT_STALL] = 0 if has_changed else -calm
            for cell, each in enumerate(both, _BATCH):
                cells[cell], cells[cell + _SIZE] = 0, each
        return _counts(both)

    def forget(self) -> None:
        self.cells[STALLED_AT] = 0


def _counts(cells: Sequence[float]) -> Counts:
    return Counts(cells[0], cells[1], cells[2], cells[3], cells[4:])
