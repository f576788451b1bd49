"""How many orders a node's process, or a whole machine, has the time for.

An order's work comes long after its admission, so waiting for lateness would admit far too many.
Each order therefore books its time in advance, and the next one waits for its turn. The time that
an order books, its *cost*, follows the CPU that orders really take and the waits that they cause.
docs/protocol.md has the whole rule, and journal/booking-time.md has the reasons for the numbers.
"""

from collections.abc import MutableSequence
from typing import NamedTuple

from entlink.model.machine import SHARED_CELLS
from entlink.model.time import MS, NEVER, SECOND, US


class Aims(NamedTuple):
    late_ns: float
    """The cores are full once timers, or the steps of hand-overs, run so late on average."""
    least_share: float
    """Nodes that use less of the cores are not the cause of any lateness."""
    first_share: float
    """They may use so much of the cores, until lateness shows what is right."""
    burst_ns: float
    """So much time may be booked ahead before an order has to wait."""
    first_guess_ns: float
    """An order's cost on one core, before any load has shown it. Too high is the safe side."""
    ends: int
    """So many of an order's ends count here, and each has the cost."""


PROCESS = Aims(1500 * US, 0.3, 0.9, 20 * MS, 2500 * US, 1)
CROWDED_MACHINE = Aims(700 * US, 0.25, 0.45, 10 * MS, 7 * MS, 2)
MACHINE = CROWDED_MACHINE._replace(late_ns=1200 * US)

_LATE, _CPU, _ORDERS, _FLOWS, _REVIEWED_AT, _SHARE, _RATE = range(7)
_HANDED, _ALLOWED, _COST, _BOOKED_TO, _ASKED_TO = range(7, SHARED_CELLS)
_REVIEW_EVERY_NS, _WINDOW_NS = 20 * MS, 60 * MS
_REVIEW_CPU_NS, _IDLE_REVIEW_EVERY_NS = 5 * MS, 200 * MS
_FOLLOWING_NS, _FORGETTING_NS = 100 * MS, 5 * SECOND
_LEARNING_NS, _IN_USE = 2500 * MS, 0.7
_MOST_COUNTED_NS, _STALE_NS = 8 * MS, 500 * MS
_MOST_SHARE, _GENTLY, _SWAMPED, _MOST_ERROR = 0.9, 0.15, 1.5, 8
_BURST_ORDERS, _MOST_COST_NS = 6, 24 * MS
"""Forty orders a second cannot be what fills a core, and refusing them would not help."""
_USUAL_LOAD, _DRAINING_LOAD = 0.9, 0.75
"""The gap holds the bookings to this part of the time, and to less while any order has to wait."""
_EXCESS_NS, _EXCESS_ORDERS = 100 * MS, 20
_UNIT_GAP_NS, _WIDEST_GAP_NS, _SURELY = 250 * MS, 16 * SECOND, 2


class Excess:
    """Tells a path's waits from its length, which is about its least delay of late."""

    __slots__ = ("_least_ns",)

    def __init__(self) -> None:
        self._least_ns = NEVER

    def of(self, delay_ns: int) -> int:
        if (excess_ns := delay_ns - self._least_ns) <= 0:
            self._least_ns = delay_ns
            return 0
        self._least_ns += excess_ns >> 4
        return excess_ns


class Capacity:
    def __init__(self, aims: Aims, cores: float, cells: MutableSequence[float]) -> None:
        """The `cells` hold all of the state, so that a machine's nodes can share it."""
        self._aims = aims
        self._cores = cores
        self._cells = cells
        self._most_cost_ns = _MOST_COST_NS / aims.ends / cores

    def timer_ran(self, late_ns: int, weight: float) -> None:
        counted_ns = min(late_ns, _MOST_ERROR * self._aims.late_ns)
        self._cells[_LATE] += (counted_ns - self._cells[_LATE]) * weight

    def handed_over(self, late_ns: int, weight: float) -> None:
        self._cells[_HANDED] += (min(late_ns, _MOST_COUNTED_NS) - self._cells[_HANDED]) * weight

    def spend(self, cpu_ns: int, now: int) -> int:
        """Returns the gap that each flow must leave between its orders, for all of them to fit."""
        cells = self._cells
        cells[_CPU] += cpu_ns
        if not cells[_COST]:
            cells[_REVIEWED_AT], cells[_COST] = now, self._aims.first_guess_ns / self._cores
            cells[_ALLOWED] = self._aims.first_share
        elif (span_ns := now - cells[_REVIEWED_AT]) >= _REVIEW_EVERY_NS and (
            cells[_CPU] + cells[_ORDERS] * MS >= _REVIEW_CPU_NS or span_ns >= _IDLE_REVIEW_EVERY_NS
        ):
            self._review(span_ns, now)
        if (excess_ns := cells[_ASKED_TO] - now) <= _EXCESS_NS / 2:
            return 0
        return int(_UNIT_GAP_NS * max(excess_ns / self._unit_ns() - 0.5, 0) ** 3)

    def ask(self, pause_ns: int, weight: float, now: int) -> None:
        """Count an order's time, whether or not it will get any. The excess sets the gap.

        The order's flow has paused for `pause_ns`, and those pauses add up to the flows' weights.
        A gap in which every flow can be served is wide enough, so the excess grows no further.
        """
        cells = self._cells
        now = max(now, int(cells[_REVIEWED_AT]))  # This process may have been kept from its CPU.
        cells[_FLOWS] += weight * min(pause_ns / _FORGETTING_NS, 1)
        asked_ns = self._price_ns() / (_DRAINING_LOAD if self.wait_ns(0, now) > 0 else _USUAL_LOAD)
        widest = min(_SURELY * cells[_FLOWS] * asked_ns, _WIDEST_GAP_NS) / _UNIT_GAP_NS
        most = now + (0.5 + widest ** (1 / 3)) * self._unit_ns()
        cells[_ASKED_TO] = min(max(cells[_ASKED_TO], now) + asked_ns, most)

    def book(self, ends: int, now: int) -> None:
        """Book the time that an order takes at so many of its ends."""
        booked_ns = ends * self._price_ns()
        self._cells[_BOOKED_TO] = max(self._cells[_BOOKED_TO], now) + booked_ns

    def is_calm(self, now: int) -> bool:
        return self._cells[_SHARE] < self._aims.least_share / 2 and not self._is_wanted(now)

    def begin(self) -> None:
        self._cells[_ORDERS] += 1

    def wait_ns(self, orders_ahead: int, now: int) -> int:
        """How long an order would wait for its turn. It is below 0 if there is time to spare."""
        cost_ns = self._cells[_COST]
        booked_ns = max(self._cells[_BOOKED_TO] - now, 0) + orders_ahead * cost_ns
        return int(booked_ns - max(self._aims.burst_ns, _BURST_ORDERS * self._aims.ends * cost_ns))

    def _error(self) -> float:
        """How many times too late work runs."""
        cells = self._cells
        return max(max(cells[_LATE], cells[_HANDED]) / self._aims.late_ns, 1 / _MOST_ERROR)

    def _price_ns(self) -> float:
        """The cost follows gently, so very late timers raise what an order books at once."""
        cells, aims = self._cells, self._aims
        lateness = self._error() / _SWAMPED
        if lateness <= 1 or cells[_SHARE] <= aims.least_share:
            return cells[_COST]
        return min(cells[_COST] * lateness**2, self._most_cost_ns)

    def _unit_ns(self) -> float:
        """The unit of the excess spans enough orders that chance alone hardly makes a gap."""
        return max(_EXCESS_NS, _EXCESS_ORDERS * self._cells[_COST])

    def _review(self, span_ns: float, now: int) -> None:
        cells, cores = self._cells, self._cores
        cpu_ns, orders, cost_ns = cells[_CPU], cells[_ORDERS], cells[_COST]
        cells[_REVIEWED_AT], cells[_CPU], cells[_ORDERS] = now, 0, 0
        weight = span_ns / (span_ns + _WINDOW_NS)
        cells[_SHARE] += (min(cpu_ns / span_ns / cores, 1) - cells[_SHARE]) * weight
        cells[_RATE] += (orders / span_ns - cells[_RATE]) * weight
        cells[_HANDED] *= _STALE_NS / (span_ns + _STALE_NS)
        cells[_FLOWS] *= _FORGETTING_NS / (span_ns + _FORGETTING_NS)
        due_ns, within_ns = self._due_cost(cost_ns, self._allowed(span_ns, now), now)
        due_ns = min(
            max(due_ns, cost_ns * _WINDOW_NS / (2 * _WINDOW_NS + span_ns), US), self._most_cost_ns
        )
        change = (due_ns / cost_ns) ** (span_ns / (span_ns + within_ns))
        cells[_COST] = cost_ns * change
        if change < 1:  # The orders so far have counted for too much.
            for cell in _BOOKED_TO, _ASKED_TO:
                cells[cell] = now + max(cells[cell] - now, 0) * change

    def _is_wanted(self, now: int) -> bool:
        """Whether orders ask for about all of the time."""
        return self._cells[_ASKED_TO] > now + self._aims.burst_ns / 2

    def _allowed(self, span_ns: float, now: int) -> float:
        """The share of the cores that the nodes may use. It moves slowly, as lateness is noisy."""
        cells, least = self._cells, self._aims.least_share
        error, allowed = self._error(), cells[_ALLOWED]
        if error > 1 and cells[_SHARE] > least and cells[_RATE] * cells[_COST] > 0.1:
            allowed = min(allowed, max(1.25 * cells[_SHARE], 0.9 * allowed))
            allowed /= error ** (min(span_ns, _WINDOW_NS) / _LEARNING_NS)
        elif self._is_wanted(now) and 1.25 * cells[_SHARE] > allowed:
            allowed /= error ** (min(span_ns, _WINDOW_NS) / _LEARNING_NS)
        elif allowed < self._aims.first_share:
            allowed += (self._aims.first_share - allowed) * span_ns / (span_ns + _FORGETTING_NS)
        cells[_ALLOWED] = allowed = min(max(allowed, least), _MOST_SHARE)
        return min(max(allowed / error**_GENTLY, least), _MOST_SHARE)

    def _due_cost(self, cost_ns: float, allowed: float, now: int) -> tuple[float, float]:
        """The cost that would just fill the cores, and how soon the present one should follow."""
        fill = self._cells[_SHARE] / allowed
        each_ns = 1 / max(self._cells[_RATE], 1 / _FORGETTING_NS)
        if fill > 1:
            return max(cost_ns, _IN_USE * each_ns) * fill, _FOLLOWING_NS
        if self._is_wanted(now):
            return min(cost_ns, max(cost_ns, _IN_USE * each_ns) * fill), _FOLLOWING_NS
        # With time to spare, much of the CPU may be no order's, so the measure is only a bound.
        due_ns = min(_USUAL_LOAD * each_ns * fill, self._aims.first_guess_ns / self._cores)
        return due_ns, _FOLLOWING_NS if due_ns < cost_ns else _FORGETTING_NS
