"""A machine's record of its hand-overs: how many of them stalled, and for how long.

Stalls are too rare to show in one link's delays, yet each can fail an order. So a machine's nodes
pool their hand-overs, made or missed. journal/one-record.md has the measurements.
"""

import math
from zlib import crc32

from entlink.model.delays import NO_STALLS, STALL_LENGTHS_NS, STALL_NS, Stalls
from entlink.model.machine import RECORD_CELLS, Machine
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MS, SECOND

_CELLS = range(-RECORD_CELLS, 0)
_LONG_AT, _LONG_GAP, STALLED_AT, _LATE_AT, _NODE, _LINK, _SINCE, _FAILED, _STATED = _CELLS[:9]
_STALLS, _SPAN, _SEEN, _CREDIT, _LONGEST, *_LONGER = _FADING = _CELLS[9:]
_MEMORY_NS, _MEMORY_STALLS = 8 * SECOND, 256
"""The figures rest on at most about so long a time, or so many stalls."""
_CALM_ONES = 100
"""The record begins with so many punctual hand-overs, so that its first few do not decide all."""
_GUESS_NS, _GUESS_SPAN_NS = 24 * MS, SECOND
"""If two nodes' timers run late, an empty record begins with one stall of this length."""
_OVERDUE, _LULL_NS = 8, SECOND // 2
"""A spell is over once so many stalls are overdue, and the timers have had at least such a lull."""
_LONG_NS, _GRAVE, _LONG_GAPS = 32 * MS, 0.02, 8
"""If that part of the hand-overs stall so long, few orders get in to show that this has ended."""
_ENDS, _APPLICATIONS_SHARE = 2, 2
_SHARPNESS = 4
"""The next stall will not be just as long as the last, so each also counts a little as longer."""
_NEGLIGIBLE = 5e-4
_BY_LUCK, _MOST_EXCESS = 2, 2
"""Failures and stated risks are compared with so many added to each, and up to this ratio."""


class HandOvers:
    __slots__ = ("_is_shared", "_late_at", "cells", "eased_at", "links", "stalls")

    def __init__(self, machine: Machine) -> None:
        self.cells, self.stalls = machine.cells, NO_STALLS
        self.links = 1
        """How many this node has."""
        self.eased_at = 0
        """When an overload last ended. Its stalls are then not expected to return."""
        self._is_shared, self._late_at = machine.nodes > 2, 0.0

    def heralded(self, late_ns: int, node: str, link: str, now: int) -> None:
        """A node has read a herald so much later than a round trip to the station would take."""
        cells = self.cells
        is_for_cpu = cells[_LATE_AT] and now - cells[_LATE_AT] < _MEMORY_NS
        if late_ns <= STALL_NS or not is_for_cpu or self._is_local(node, link, late_ns, now):
            cells[_SINCE] += 1
            return
        gap_ns = max(now - cells[STALLED_AT], 0)  # Another node may have read the clock later.
        if not cells[STALLED_AT] or gap_ns > _MEMORY_NS:
            self._begin(1, 0, now)
        elif gap_ns > late_ns:  # Otherwise it is the same stall, which has held up many heralds.
            fading = math.exp(-gap_ns / self._memory_ns() - 1 / _MEMORY_STALLS)
            for cell in _FADING:
                cells[cell] *= fading
            for cell in _FAILED, _STATED:
                cells[cell] *= math.exp(-gap_ns / _MEMORY_NS)
            cells[_STALLS] += 1
            cells[_SPAN] += gap_ns
            cells[STALLED_AT] = now
        if not cells[_SEEN]:  # Only a guess has come before.
            cells[_SPAN] = min(cells[_SPAN], gap_ns)
        cells[_SEEN] += cells[_SINCE] + 1
        cells[_SINCE] = 0
        cells[_LONGEST] = max(cells[_LONGEST], late_ns)
        cells[_CREDIT] += _APPLICATIONS_SHARE * late_ns
        self._count(late_ns)

    def taken(self, late_ns: int) -> None:
        """An application may be slow or lie, so it counts only as far as the nodes stall too."""
        if STALL_NS < late_ns < min(self.cells[_CREDIT], HANDOVER_LIMIT_NS):
            self.cells[_CREDIT] -= late_ns
            self._count(min(late_ns, max(int(self.cells[_LONGEST]), STALL_NS)))

    def admitted(self, chance: float) -> None:
        self.cells[_STATED] += 1 - chance

    def failed(self) -> None:
        """Stalls harm orders in more ways than plans know, so they then count for more."""
        self.cells[_FAILED] += 1

    def timer_ran_late(self, late_ns: int, now: int) -> None:
        """Only late timers tell stalls from slow messages, which are each link's own matter.

        They also show that the stalls go on, while those have all orders refused.
        """
        cells = self.cells
        is_another = cells[_LATE_AT] not in (0, self._late_at) and now - cells[_LATE_AT] < SECOND
        if is_another and self._is_shared and not cells[STALLED_AT]:
            self._begin(2, _GUESS_SPAN_NS, now)
            self._count(_GUESS_NS)
        cells[_LATE_AT] = self._late_at = float(now)
        if min(late_ns, gap_ns := now - cells[_LONG_AT]) > _LONG_NS:  # and not the same stall
            is_new = gap_ns > _MEMORY_NS
            change_ns = (gap_ns - cells[_LONG_GAP]) / (_LONG_GAPS if cells[_LONG_GAP] else 1)
            cells[_LONG_GAP], cells[_LONG_AT] = 0 if is_new else cells[_LONG_GAP] + change_ns, now

    def review(self, now: int) -> bool:
        """Returns whether `stalls` has changed by more than a wobble. One stall foretells none."""
        cells, old = self.cells[STALLED_AT:], self.stalls
        stalled_at, late_at, _, _, since, failed, stated, count, span_ns, seen, *rest = cells
        longer = rest[-len(_LONGER) :]
        self.stalls = NO_STALLS
        overdue_ns = _OVERDUE * span_ns / max(count - 1, 1) * (self.eased_at < stalled_at)
        is_lull = now - max(late_at, stalled_at) > max(_LULL_NS, overdue_ns)
        is_lull = is_lull or (old.part > _GRAVE and self._have_long_ones_ended(old, now))
        if now - stalled_at > _MEMORY_NS or (count > 1 and is_lull):
            self._forget(STALLED_AT, _NODE, _LINK, *_FADING)
        elif count > 1 and min(longer):  # Another node may be clearing the cells.
            left = math.exp(min(stalled_at - now, 0) / self._memory_ns())
            weight = _ENDS * (1 - 1 / count) * left / (seen * left + since + _CALM_ONES)
            excess = (failed * left + _BY_LUCK) / (stated * left + _BY_LUCK)
            weight *= min(max(excess, 1), _MOST_EXCESS) ** 2
            new = Stalls(*[min(each * weight, 1) for each in longer])
            is_near = all(abs(a - b) < b / 3 + _NEGLIGIBLE for a, b in zip(new, old, strict=True))
            self.stalls = old if is_near and old.part else new
        return self.stalls != old

    def _have_long_ones_ended(self, stalls: Stalls, now: int) -> bool:
        """Refusals make the stalls seem rare, so the timers say when a long one is overdue."""
        cells = self.cells
        lull_ns, gap_ns = now - max(cells[_LONG_AT], cells[STALLED_AT]), cells[_LONG_GAP]
        is_overdue = gap_ns > 0 and lull_ns > max(_LULL_NS, _OVERDUE * gap_ns)
        return is_overdue and stalls.later_than(_LONG_NS) > _GRAVE

    def _begin(self, stalls: int, span_ns: int, now: int) -> None:
        self._forget(_SINCE, _FAILED, _STATED, *_FADING)
        self.cells[STALLED_AT], self.cells[_STALLS], self.cells[_SPAN] = now, stalls, span_ns

    def _memory_ns(self) -> float:
        """A spell that began a moment ago may be a burst, so the memory grows with the spell."""
        count, span_ns = self.cells[_STALLS], self.cells[_SPAN]
        if count < 2:
            return _MEMORY_NS
        return min(span_ns * max(1.5, _OVERDUE / count) + _LULL_NS / 2, _MEMORY_NS)

    def _count(self, late_ns: int) -> None:
        for cell, ns in zip(_LONGER, STALL_LENGTHS_NS, strict=True):
            self.cells[cell] += 1 / (1 + (ns / late_ns) ** _SHARPNESS) if ns > STALL_NS else 1

    def _is_local(self, node: str, link: str, late_ns: int, now: int) -> bool:
        """The stalls of one node or link alone are not those of all the others."""
        cells, node_key, link_key = self.cells, crc32(node.encode()), crc32(link.encode())
        is_same_stall = now - cells[STALLED_AT] <= late_ns
        is_again = cells[_LINK] == link_key and (self._is_shared or self.links > 1 or is_same_stall)
        is_again |= cells[_NODE] == node_key and self._is_shared
        cells[_NODE], cells[_LINK] = node_key, link_key
        return is_again

    def _forget(self, *cells: int) -> None:
        for cell in cells:
            self.cells[cell] = 0
