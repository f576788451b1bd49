"""A machine's record of its hand-overs: how many of them stalled, and for how long.

Stalls are too rare to show in one link's delays, yet each can fail an order. So a machine's nodes
pool their hand-overs, made or missed. journal/one-record.md has the measurements.
"""

import math
from zlib import crc32

from entlink.model.delays import STALL_LENGTHS_NS, STALL_NS, Stalls
from entlink.model.machine import RECORD_CELLS, Machine
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import SECOND
from entlink.link.capacity import X

_CELLS = range(-RECORD_CELLS, 0)
STALLED_AT, _LATE_AT, _NODE, _LINK, _IN_A_ROW, _SINCE = _CELLS[:6]
_STALLS, _SPAN, _SEEN, _CREDIT, *_LONGER = _FADING = _CELLS[6:]
_MEMORY_NS, _MEMORY_STALLS = X("MEM", 8) * SECOND, X("MEMS", 256)
"""The figures rest on about so long a time, or on so many stalls."""
_PAUSES = X("PAUSES", 1)
"""So many stalls foretell nothing."""
_OVERDUE, _LULL_NS = X("OVERDUE", 8), SECOND // 2
"""A spell is over once so many stalls are overdue. With no hand-overs, that takes at least a lull."""
_ENDS, _APPLICATIONS_SHARE = X("ENDS", 2), 2
_SHARPNESS = X("SHARP", 4)
"""The next stall will not be just as long as the last, so each also counts a little as a longer."""


class HandOvers:
    __slots__ = ("_is_shared", "cells", "links", "stalls")

    def __init__(self, machine: Machine) -> None:
        self.cells, self.stalls = machine.cells, Stalls()
        self.links = 1
        """How many the node has."""
        self._is_shared = machine.nodes > 2

    def heralded(self, late_ns: int, node: str, link: str, now: int) -> None:
        """A node has read a herald so much later than is usual on its link."""
        cells = self.cells
        if late_ns <= STALL_NS or self._is_local(node, link):
            cells[_SINCE] += cells[STALLED_AT] > 0
            return
        gap_ns = now - cells[STALLED_AT] if cells[STALLED_AT] else 0
        if gap_ns > late_ns or not cells[STALLED_AT]:  # One stall can hold up many heralds.
            fading = math.exp(-gap_ns / self._memory_ns() - 1 / _MEMORY_STALLS)
            for cell in _FADING:
                cells[cell] *= fading
            cells[_STALLS] += 1
            cells[_SPAN] += gap_ns
            cells[STALLED_AT] = cells[_LATE_AT] = now
        cells[_SEEN] += cells[_SINCE] + 1
        cells[_SINCE] = 0
        cells[_CREDIT] += _APPLICATIONS_SHARE * late_ns
        self._count(late_ns)

    def taken(self, late_ns: int) -> None:
        """An application may be slow or lie, so it counts only as far as the nodes stall too."""
        if STALL_NS < late_ns < min(self.cells[_CREDIT], HANDOVER_LIMIT_NS):
            self.cells[_CREDIT] -= late_ns
            self._count(late_ns)

    def timer_ran_late(self, now: int) -> None:
        """If stalls have all orders refused, only the timers show that they go on."""
        self.cells[_LATE_AT] = now

    def review(self, now: int) -> bool:
        """Returns whether `stalls` has changed by more than a wobble."""
        cells, old = self.cells, self.stalls
        stalled_at, late_at, _, _, _, since, count, span_ns, seen, _, *longer = cells[_CELLS[0] :]
        left = math.exp(min(stalled_at - now, 0) / self._memory_ns())
        is_lull = now - late_at > max(_LULL_NS, _OVERDUE * span_ns / count if count > 2 else _MEMORY_NS)
        self.stalls = Stalls()
        if is_lull or left < 0.01 or (count > 2 and since * count > 2 * _OVERDUE * seen):
            for cell in _CELLS:
                cells[cell] = 0
        elif count > _PAUSES and seen * longer[-1]:  # Another node may be clearing the cells.
            weight = _ENDS * (1 - _PAUSES / count) * left / (seen * left + since + 100)
            new = Stalls(*[min(each * weight, 1) for each in longer])
            is_near = all(abs(a - b) < a / 4 + 2e-4 for a, b in zip(new, old, strict=True))
            self.stalls = old if is_near else new
        return self.stalls != old

    def _memory_ns(self) -> float:
        """A spell that began a moment ago may be a burst, so the memory grows with the spell."""
        count, span_ns = self.cells[_STALLS], self.cells[_SPAN]
        if count < 2:
            return _MEMORY_NS
        return min(span_ns * max(1.5, _OVERDUE / count) + _LULL_NS / 2, _MEMORY_NS)

    def _count(self, late_ns: int) -> None:
        for cell, ns in zip(_LONGER, STALL_LENGTHS_NS, strict=True):
            self.cells[cell] += 1 / (1 + (ns / late_ns) ** _SHARPNESS) if ns > STALL_NS else 1

    def _is_local(self, node: str, link: str) -> bool:
        """The stalls of one node or link alone are not those of all the others."""
        cells, node_key, link_key = self.cells, crc32(node.encode()), crc32(link.encode())
        is_again = cells[_LINK] == link_key and (self._is_shared or self.links > 1)
        is_again |= cells[_NODE] == node_key and self._is_shared
        cells[_IN_A_ROW] = cells[_IN_A_ROW] + 1 if is_again else 1
        cells[_NODE], cells[_LINK] = node_key, link_key
        return cells[_IN_A_ROW] > 2
