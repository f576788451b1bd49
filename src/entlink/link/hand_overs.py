"""A machine's record of its hand-overs: how many of them stall, and for how long."""

import math
from zlib import crc32

from entlink.link import wait_counts
from entlink.link.wait_counts import MEMORY_NS, STALLED_AT, WAITS, Counts, WaitCounts, X
from entlink.model.delays import NO_STALLS, STALL_LENGTHS_NS, STALL_NS, Stalls
from entlink.model.machine import RECORD_CELLS, Machine
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MS, SECOND

_LATE_AT, _NODE, _LINK, _FADED_AT, *_FADING = range(-RECORD_CELLS, -wait_counts.CELLS)
_FAILED, _STATED, _READ_LATE, _TAKEN_LATE = _FADING
_CALM_ONES = X("CALM", 100)
_ENDS, _APPLICATIONS_SHARE = X("ENDS", 1), 2
_SHARPNESS = X("SHARP", 4)
_NEGLIGIBLE = 5e-4
_BY_LUCK, _MOST_EXCESS = X("LUCK", 2), X("MOST", 2)
_SAMPLE_NS = X("C", 7) * MS
_TW = X("TW", 1)
_OUTAGE_NS = 400 * MS
_REVIEW_EVERY_NS = 20 * MS
_OWN = X("OWN", 5)
_G, _AIM, _LO, _HI = X("G", .1), X("AIM", 1), math.log(X("LO", .5)), math.log(X("HI", 6))
_N1, _GW, _GP, _GUESS = X("N1", 1), X("GW", 0), X("GP", .5), (1, .99, .83, .24, .02, .001)


class HandOvers:
    def __init__(self, machine: Machine) -> None:
        self.cells, self.stalls, self.own_stalls = machine.cells, NO_STALLS, NO_STALLS
        self.links = 1
        self.eased_at = 0
        self._machine = WaitCounts(machine.cells)
        self._own = WaitCounts([0.0] * wait_counts.CELLS)
        self._is_shared, self._stands_out = machine.nodes > 2, False
        self._watched, self._review_at, self._key, self._counted_at = 0.5, 0, 0, 0
        self._shared = NO_STALLS

    def heralded(self, late_ns: int, link: str, now: int) -> None:
        cells = self.cells
        if STALL_NS < late_ns < _OUTAGE_NS and cells[_LATE_AT] and now - cells[_LATE_AT] < MEMORY_NS:
            key = crc32(link.encode())
            is_again = cells[_LINK] == key and now - late_ns > self._own.cells[STALLED_AT]
            cells[_LINK] = key
            if not is_again:
                cells[_READ_LATE] += 1
                self._stalled(late_ns, 1, now)
                return
        self._punctual(1)

    def timer_ran(self, late_ns: int, since_ns: int, now: int) -> None:
        if STALL_NS < late_ns < _OUTAGE_NS:
            self.cells[_LATE_AT] = now
            self._stalled(late_ns, _TW * _SAMPLE_NS / max(min(since_ns - late_ns, late_ns), _SAMPLE_NS), now)
        else:
            self._punctual(_TW * min(since_ns, _SAMPLE_NS) / _SAMPLE_NS)

    def _punctual(self, waits: float) -> None:
        self._own.cells[WAITS] += waits
        self.cells[WAITS] += waits

    def _stalled(self, late_ns: int, waits: float, now: int) -> None:
        longer = [
            waits / (1 + (ns / late_ns) ** _SHARPNESS * (ns > STALL_NS))
            for ns in STALL_LENGTHS_NS
        ]
        self._own.add(late_ns, waits, longer, now)
        is_again = self._is_shared and self.cells[_NODE] == self._key and now - late_ns > self._counted_at
        self._key = self.cells[_NODE] = float(now)
        if not (is_again and self.cells[STALLED_AT]) and not self._stands_out:
            self._counted_at = now
            self._machine.add(late_ns, waits, longer, now)
        self._review_at = 0

    def taken(self, late_ns: int) -> None:
        if STALL_NS < late_ns < HANDOVER_LIMIT_NS:
            self.cells[_TAKEN_LATE] += 1

    def admitted(self, chance: float) -> None:
        self.cells[_FAILED] = max(self.cells[_FAILED] - _G * _AIM * (1 - chance), _LO)

    def failed(self) -> None:
        self.cells[_FAILED] = min(self.cells[_FAILED] + _G, _HI)

    @property
    def is_live(self):
        return self.cells[STALLED_AT] or self._own.cells[STALLED_AT]

    def review(self, now: int) -> bool:
        if now < self._review_at:
            return False
        self._review_at, cells = now + _REVIEW_EVERY_NS, self.cells
        fading, cells[_FADED_AT] = math.exp(min(cells[_FADED_AT] - now, 0) / MEMORY_NS), now
        for cell in _FADING:
            cells[cell] *= fading
        own, shared = self._own.review(now), self._machine.review(now)
        self._stands_out = self._is_shared and own.stalls > 3 and own.surprise(shared._replace(waits=shared.waits + 10 * _CALM_ONES * (shared.stalls < 2))) > _OWN / (1 + self._stands_out)
        old, new = self.stalls, self._estimate(own if self._stands_out else shared)
        is_near = all(abs(a - b) < b / 3 + _NEGLIGIBLE for a, b in zip(new, old, strict=True))
        self.stalls = old if is_near and old.part and new.part else new
        self.own_stalls = self.stalls if self._stands_out else NO_STALLS
        return self.stalls != old

    def _estimate(self, counts: Counts) -> Stalls:
        if counts.stalls <= _N1 or min(counts.longer) <= 0:
            return NO_STALLS
        failed, stated, read, taken = self.cells[_FAILED : _TAKEN_LATE + 1]
        excess = (failed + _BY_LUCK) / (stated + _BY_LUCK)
        times = _ENDS * (1 + min((taken + X("AP", 2)) / (read + 4), _APPLICATIONS_SHARE))
        times *= math.exp(failed)
        times *= (1 - _N1 / counts.stalls) / (counts.waits + _CALM_ONES)
        return Stalls(*[-math.expm1(-(each + _GW * guess / counts.stalls ** _GP) * times) for each, guess in zip(counts.longer, _GUESS)])
