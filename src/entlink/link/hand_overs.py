"""A machine's record of its hand-overs: how many of them stall, and for how long.

Stalls are too rare to show in one link's delays, yet each can fail an order. So a machine's nodes
pool their waits. A timer waits just as a herald does, and counts too: timers meet far more stalls,
and go on while orders are refused. The orders that fail then set how much the stalls count.
journal/steady-record.md has the measurements.
"""

import math
from zlib import crc32

from entlink.link import wait_counts
from entlink.link.wait_counts import (
    CHANGED_AT,
    LONGER,
    MEMORY_NS,
    STALLED_AT,
    WAITS,
    Counts,
    WaitCounts,
)
from entlink.model.delays import BRIEF_LENGTHS, NO_STALLS, STALL_NS, WAIT_LENGTHS_NS, Stalls
from entlink.model.machine import RECORD_CELLS, Machine
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MS, SECOND

_CELLS = range(-RECORD_CELLS, -wait_counts.CELLS)
_LATE_AT, _LAST_MET, _LINK, _TAKEN_AT, _ADMITTED_AT, _FADED_AT, *_FADING = _CELLS
_EXCESS, _READ_LATE, _TAKEN_LATE = _FADING
_OPEN_NS = 7 * MS
"""A hand-over is open to a new stall for about so long, so that much time counts as one wait."""
_OUTAGE_NS = 400 * MS
"""So long a wait is no stall, and foretells none."""
_CALM_ONES, _GUESSED_ONES, _GUESS_NS = 300, 3, 24 * MS
"""So that its first few stalls do not decide all, the record begins with so many punctual waits,
and so many of that length."""
_PER_WAIT = 0.6
"""The risk of a hand-over at both nodes, over that of one wait. The timers meet more stalls."""
_APPLICATIONS_SHARE, _FEW = 2, 4
"""An application may be slow or lie, so all together add at most so many times the nodes' risk."""
_PER_FAILURE, _PER_STATED_FAILURE, _MOST_EXCESS = 0.1, -0.08, math.log(6)
"""Failures beyond those stated raise the log of the risk by these steps, and so far."""
_NONE_ADMITTED_NS, _EXCESS_FADING = 100 * MS, 6
"""Refused orders cannot lower that. So it fades so many times as quickly while none gets in."""
_STANDS_OUT = 5
"""The surprise at which a node's stalls are its own, and not its machine's."""
_NEGLIGIBLE, _REVIEW_EVERY_NS, _LULL_NS = 5e-4, 20 * MS, SECOND // 2


def _outlasted(late_ns: int, weight: float) -> list[float]:
    """The next stall will not be just as long as the last, so each counts in part as longer."""
    return [weight / (1 + (ns / late_ns) ** 2 * (ns > STALL_NS)) for ns in WAIT_LENGTHS_NS]


_GUESS = _outlasted(_GUESS_NS, _GUESSED_ONES)


class HandOvers:
    __slots__ = (
        "_changed_at", "_counted_at", "_eased_at", "_is_shared", "_last_taken", "_machine",
        "_met_at", "_own", "_review_at", "_stands_out", "cells", "is_live", "stalls",
    )  # fmt: skip

    def __init__(self, machine: Machine) -> None:
        self.cells, self.stalls = machine.cells, NO_STALLS
        self.is_live = False
        """Whether there are stalls on record. Until then, only late timers need be counted."""
        self._machine, self._own = WaitCounts(machine.cells), WaitCounts([0.0] * wait_counts.CELLS)
        self._is_shared, self._stands_out = machine.nodes > 2, False
        self._review_at = self._counted_at = self._eased_at = 0
        self._met_at, self._changed_at, self._last_taken = -1.0, 0.0, ("", 0.0)

    @property
    def own_stalls(self) -> Stalls:
        """Those that the machine's other nodes do not know of."""
        return self.stalls if self._stands_out else NO_STALLS

    def heralded(self, late_ns: int, link: str, now: int) -> None:
        """A node has read a herald so much later than a round trip to the station would take.

        Slow messages are each link's own matter, so this counts only beside late timers.
        """
        cells = self.cells
        if late_ns <= STALL_NS:
            self._waited(late_ns, 1)
        elif late_ns < _OUTAGE_NS and cells[_LATE_AT] and now - cells[_LATE_AT] < MEMORY_NS:
            last, cells[_LINK] = cells[_LINK], crc32(link.encode())
            if last != cells[_LINK] or now - late_ns < self._own.cells[STALLED_AT]:
                cells[_READ_LATE] += 1
                self._stalled(late_ns, 1, now)

    def timer_ran(self, late_ns: int, since_last_ns: int, now: int) -> None:
        if late_ns <= STALL_NS:
            self._waited(late_ns, min(since_last_ns / _OPEN_NS, 1))
        elif late_ns < _OUTAGE_NS:  # A long stall is likelier to meet one of a few timers.
            self.cells[_LATE_AT] = now
            self._stalled(
                late_ns, _OPEN_NS / max(min(since_last_ns - late_ns, late_ns), _OPEN_NS), now
            )

    def taken(self, late_ns: int, app: str, now: int) -> None:
        """An application has taken pairs so late. That of one alone is only its own lag."""
        cells, is_the_nodes = self.cells, now - late_ns < self._own.cells[STALLED_AT]
        if STALL_NS < late_ns < HANDOVER_LIMIT_NS and self.is_live and not is_the_nodes:
            cells[_TAKEN_LATE] += self._last_taken != (app, cells[_TAKEN_AT])
            self._last_taken, cells[_TAKEN_AT] = (app, float(now)), now

    def admitted(self, chance: float) -> None:
        self.cells[_ADMITTED_AT] = self.cells[_FADED_AT]
        self._add_excess(_PER_STATED_FAILURE * (1 - chance))

    def failed(self) -> None:
        """Stalls harm orders in more ways than plans know, so they then count for more."""
        if self.is_live:
            self._add_excess(_PER_FAILURE)

    def eased(self, now: int) -> None:
        """An overload or a spell of lateness has ended, so its stalls will hardly return."""
        self._eased_at = now

    def review(self, now: int) -> bool:
        """Returns whether `stalls` has changed by more than a wobble."""
        if not (self.is_live or self.cells[STALLED_AT]) or now < self._review_at:
            return False
        self._review_at, cells = now + _REVIEW_EVERY_NS, self.cells
        fading, cells[_FADED_AT] = math.exp(min(cells[_FADED_AT] - now, 0) / MEMORY_NS), now
        for cell in _FADING:
            cells[cell] *= fading
        if now - cells[_ADMITTED_AT] > _NONE_ADMITTED_NS:
            cells[_EXCESS] *= fading**_EXCESS_FADING
        for each in self._own, self._machine:
            if each.cells[STALLED_AT] <= min(self._eased_at, now - _LULL_NS):
                each.forget()
        shared = self._machine.review(now)
        if cells[CHANGED_AT] > self._changed_at and not self._stands_out:
            self._own.forget()  # A node's few waits would show the machine's change far later.
        own, self._changed_at = self._own.review(now), cells[CHANGED_AT]
        self.is_live = bool(cells[STALLED_AT] or self._own.cells[STALLED_AT])
        others = shared if shared.stalls > 1 else Counts(3 * own.waits)
        stood_out, old = self._stands_out, self.stalls
        self._stands_out = self._is_shared and own.surprise(others) > _STANDS_OUT / (1 + stood_out)
        new = self._estimate(own if self._stands_out else shared)
        is_near = all(abs(a - b) < b / 4 + _NEGLIGIBLE for a, b in zip(new, old, strict=True))
        self.stalls = old if is_near and old.part and new.part else new
        return self.stalls != old or self._stands_out != stood_out

    def _estimate(self, counts: Counts) -> Stalls:
        """One late wait foretells none. Another node may be clearing the counts."""
        if counts.longer[BRIEF_LENGTHS] <= 1 or min(counts.stalls, *counts.longer) <= 0:
            return NO_STALLS
        excess, read, taken = [self.cells[cell] for cell in _FADING]
        times = 1 + min((taken + _FEW / 2) / (read + _FEW), _APPLICATIONS_SHARE)
        times *= _PER_WAIT * math.exp(excess) / (counts.waits + _CALM_ONES)
        doubt = 1 / math.sqrt(max(counts.stalls, 1))
        longer = [each + doubt * more for each, more in zip(counts.longer, _GUESS, strict=True)]
        return Stalls(*[-math.expm1(-each * times) for each in longer])

    def _waited(self, late_ns: int, weight: float) -> None:
        for cells in self.cells, self._own.cells:
            cells[WAITS] += weight
            if late_ns > WAIT_LENGTHS_NS[0]:
                for n in range(BRIEF_LENGTHS):
                    cells[LONGER + n] += weight * (late_ns > WAIT_LENGTHS_NS[n])

    def _stalled(self, late_ns: int, weight: float, now: int) -> None:
        """The stalls of one node alone are not those of all the others."""
        cells, longer = self.cells, _outlasted(late_ns, weight)
        self._own.add_stall(late_ns, longer, now)
        is_again = cells[_LAST_MET] == self._met_at and now - late_ns > self._counted_at
        cells[_LAST_MET] = self._met_at = float(now)
        if not (self._stands_out or (is_again and self._is_shared and cells[STALLED_AT])):
            self._counted_at = now
            self._machine.add_stall(late_ns, longer, now)
        self.is_live, self._review_at = True, 0

    def _add_excess(self, step: float) -> None:
        self.cells[_EXCESS] = min(max(self.cells[_EXCESS] + step, 0), _MOST_EXCESS)
