"""How often a machine keeps its processes from their CPUs, and for how long.

A link has too few hand-overs to learn that from them before it has cost orders. So a machine's
nodes pool the lateness of their timers, which no slow application or fibre can swell.
"""

import math
from collections.abc import MutableSequence

from entlink.model.delays import LEAST_STALL_NS, NO_STALLS, Stalls, coarse
from entlink.model.machine import CAPACITY_CELLS, SHARED_CELLS
from entlink.model.time import MS, SECOND

_TIMERS, _STALLS, _STALLED_NS, _PUNCTUAL, _FADED_AT = range(CAPACITY_CELLS, SHARED_CELLS)
_PAUSE_NS, _FORGIVEN = 100 * MS, 1
"""Neither so long a wait nor one lone stall foretells another."""
_MEMORY_NS, _MOST_TIMERS = 2 * SECOND, 512
_USUAL_NS = MS // 4
"""With CPU to spare, stalls add less than this to the mean timer. Margins cover that anyway."""
_UNLIKELY = 6
"""A spell is over once so many stalls should have come, and none has."""
_WOBBLE = 1.5


class StallMeter:
    __slots__ = ("_cells", "stalls")

    def __init__(self, cells: MutableSequence[float]) -> None:
        self._cells = cells
        self.stalls = NO_STALLS

    def timer_ran(self, late_ns: int) -> None:
        cells = self._cells
        cells[_TIMERS] += 1
        if late_ns < LEAST_STALL_NS:
            cells[_PUNCTUAL] += 1
        elif late_ns < _PAUSE_NS:
            cells[_PUNCTUAL] = 0
            cells[_STALLS] += 1
            cells[_STALLED_NS] += late_ns

    def review(self, now: int) -> bool:
        """Returns whether `stalls` has changed. Each change costs the links new plans."""
        cells, old = self._cells, self.stalls
        timers, stalls, stalled_ns = cells[_TIMERS], cells[_STALLS], cells[_STALLED_NS]
        kept = math.exp(min(cells[_FADED_AT] - now, 0) / _MEMORY_NS)
        kept = min(kept, _MOST_TIMERS / max(timers, 1))
        if cells[_PUNCTUAL] * stalls > _UNLIKELY * timers:
            stalls = stalled_ns = 0
        timers, stalls, stalled_ns = timers * kept, stalls * kept, stalled_ns * kept
        cells[_TIMERS], cells[_STALLS], cells[_STALLED_NS] = timers, stalls, stalled_ns
        cells[_FADED_AT] = now
        new = NO_STALLS
        if stalls > _FORGIVEN:
            share, mean_ns = (stalls - _FORGIVEN) / max(timers, stalls), stalled_ns / stalls
            if share * mean_ns > _USUAL_NS:
                new = Stalls(coarse(1000 * share), coarse(mean_ns))
        if new != old and any(
            max(pair) > _WOBBLE * min(pair) for pair in zip(old, new, strict=True)
        ):
            self.stalls = new
        return self.stalls is not old
