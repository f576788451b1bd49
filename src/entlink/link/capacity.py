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
    harmless_share: float = 0
    """So much more than the least share causes little lateness, unless CPU time is withheld."""
    most_share: float = 0.9


PROCESS = Aims(1500 * US, 0.3, 0.9, 20 * MS, 2500 * US, 1, 0.4, 0.95)
CROWDED_MACHINE = Aims(600 * US, 0.25, 0.45, 10 * MS, 7 * MS, 2)
MACHINE = CROWDED_MACHINE._replace(late_ns=1200 * US)

_LATE, _CPU, _ORDERS, _FLOWS, _REVIEWED_AT, _SHARE, _RATE, _EXCUSED_TO, _TIMED_AT = range(9)
_HANDED, _ALLOWED, _COST, _BOOKED_TO, _ASKED_TO, _PRICE, _BURST, _NAME = range(9, SHARED_CELLS)
_REVIEW_EVERY_NS, _WINDOW_NS = 20 * MS, 60 * MS
_REVIEW_CPU_NS, _IDLE_REVIEW_EVERY_NS = 5 * MS, 200 * MS
_FOLLOWING_NS, _FORGETTING_NS = 100 * MS, 5 * SECOND
_LEARNING_NS, _SLACK_FILL, _SLACK_NS = 2500 * MS, 0.7, 100 * MS
_STALE_NS, _TIMING_NS, _FEWEST_TIMERS = 500 * MS, 100 * MS, 32
_GENTLY, _SWAMPED, _MOST_ERROR = 0.15, 1.5, 8
_BURST_ORDERS, _MOST_COST_NS = 6, 24 * MS
"""Forty orders a second cannot be what fills a core, and refusing them would not help."""
_FEW_CORES = 8
"""A larger machine that runs very late may go down to the orders of so many cores."""
_USUAL_LOAD, _DRAINING_LOAD = 0.9, 0.75
"""The gap holds the bookings to this part of the time, and to less while any order has to wait."""
_EXCESS_NS, _EXCESS_ORDERS = 100 * MS, 20
_UNIT_GAP_NS, WIDEST_GAP_NS, _SURELY = 250 * MS, 16 * SECOND, 2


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
    __slots__ = ("_aims", "_cells", "_cores", "_most_cost_ns", "_most_late_ns")

    def __init__(self, aims: Aims, cores: float, cells: MutableSequence[float]) -> None:
        """The `cells` hold all of the state, so that a machine's nodes can share it."""
        self._aims = aims
        self._cores = cores
        self._cells = cells
        self._most_cost_ns = _MOST_COST_NS / aims.ends / cores
        self._most_late_ns = _MOST_ERROR * aims.late_ns

    @property
    def name(self) -> int:
        """All who share the capacity know it by the time of its first use."""
        return int(self._cells[_NAME])

    @property
    def share(self) -> float:
        """How much of the cores has been used lately."""
        return self._cells[_SHARE]

    @property
    def late_ns(self) -> float:
        return max(self._cells[_LATE], self._cells[_HANDED])

    def timer_ran(self, late_ns: int, weight: float) -> None:
        self._cells[_LATE] += (min(late_ns, self._most_late_ns) - self._cells[_LATE]) * weight

    def weight_of_timer(self, now: int) -> float:
        """Few timers count for more, or one stall would hold orders back long after it."""
        pause_ns, self._cells[_TIMED_AT] = now - self._cells[_TIMED_AT], now
        return min(max(pause_ns, 0) / _TIMING_NS, 1 / _FEWEST_TIMERS)

    def handed_over(self, late_ns: int, weight: float) -> None:
        self._cells[_HANDED] += (min(late_ns, self._most_late_ns) - self._cells[_HANDED]) * weight

    def excuse(self, until: int) -> None:
        """Until then, work that will not recur fills the cores, and shows nothing about orders.

        They keep their cost and still wait for their turns, but their backlog makes no gap.
        """
        self._cells[_EXCUSED_TO] = until

    def spend(self, cpu_ns: int, now: int) -> int:
        """Count CPU time that has been used. Returns the gap."""
        cells = self._cells
        cells[_CPU] += cpu_ns
        if not cells[_COST]:
            cells[_PRICE] = cells[_COST] = self._aims.first_guess_ns / self._cores
            cells[_NAME] = cells[_REVIEWED_AT] = now
            cells[_ALLOWED], cells[_BURST] = self._aims.first_share, self._burst_ns()
        elif (span_ns := now - cells[_REVIEWED_AT]) >= _REVIEW_EVERY_NS and (
            cells[_CPU] + cells[_ORDERS] * MS >= _REVIEW_CPU_NS or span_ns >= _IDLE_REVIEW_EVERY_NS
        ):
            self._review(span_ns, now)
        return self.gap_ns(now)

    def gap_ns(self, now: int) -> int:
        """The time that each flow must leave between its orders, for all of them to fit."""
        if (excess_ns := self._cells[_ASKED_TO] - now) <= _EXCESS_NS / 2:
            return 0
        return int(_UNIT_GAP_NS * max(excess_ns / self._unit_ns() - 0.5, 0) ** 3)

    def ask(self, pause_ns: int, weight: float, now: int) -> int:
        """Count an order's time, whether or not it will get any. Returns its wait for a turn.

        The excess sets the gap. The order's flow has paused for `pause_ns`, and those pauses add up
        to the flows' weights. A gap in which every flow can be served is wide enough, so the excess
        grows no further.
        """
        cells = self._cells
        cells[_FLOWS] += weight if pause_ns > _FORGETTING_NS else weight * pause_ns / _FORGETTING_NS
        wait_ns = self.wait_ns(0, now)
        asked_ns = cells[_PRICE] / (_DRAINING_LOAD if wait_ns > 0 else _USUAL_LOAD)
        now = max(now, int(cells[_REVIEWED_AT]))  # This process may have been kept from its CPU.
        if (excess_ns := max(cells[_ASKED_TO] - now, 0) + asked_ns) > _EXCESS_NS / 2:
            widest = min(_SURELY * cells[_FLOWS] * asked_ns, WIDEST_GAP_NS) / _UNIT_GAP_NS
            excess_ns = min(excess_ns, (0.5 + widest ** (1 / 3)) * self._unit_ns())
        cells[_ASKED_TO] = now + excess_ns
        return wait_ns

    def book(self, ends: int, now: int) -> None:
        """Book the time that an order takes at so many of its ends."""
        cells = self._cells
        cells[_BOOKED_TO] = max(cells[_BOOKED_TO], now) + ends * cells[_PRICE]

    def is_calm(self, now: int) -> bool:
        return self._cells[_SHARE] < self._aims.least_share / 2 and not self._is_wanted(now)

    def begin(self) -> None:
        self._cells[_ORDERS] += 1

    def wait_ns(self, orders_ahead: int, now: int) -> int:
        """How long an order would wait for its turn. It is below 0 if there is time to spare."""
        cells = self._cells
        return int(max(cells[_BOOKED_TO] - now, 0) + orders_ahead * cells[_COST] - cells[_BURST])

    def _burst_ns(self) -> float:
        return max(self._aims.burst_ns, _BURST_ORDERS * self._aims.ends * self._cells[_COST])

    def _unit_ns(self) -> float:
        """The unit of the excess spans enough orders that chance alone hardly makes a gap."""
        return max(_EXCESS_NS, _EXCESS_ORDERS * self._cells[_COST])

    def _review(self, span_ns: float, now: int) -> None:
        cells, aims = self._cells, self._aims
        share, rate = min(cells[_CPU] / span_ns / self._cores, 1), cells[_ORDERS] / span_ns
        cells[_REVIEWED_AT], cells[_CPU], cells[_ORDERS] = now, 0, 0
        if now - span_ns < cells[_EXCUSED_TO]:
            cells[_LATE] = cells[_HANDED] = 0
            cells[_ASKED_TO] = min(cells[_ASKED_TO], cells[_BOOKED_TO])
            return
        weight = span_ns / (span_ns + _WINDOW_NS)
        cells[_SHARE] += (share - cells[_SHARE]) * weight
        cells[_RATE] += (rate - cells[_RATE]) * weight
        cells[_HANDED] *= _STALE_NS / (span_ns + _STALE_NS)
        cells[_FLOWS] *= _FORGETTING_NS / (span_ns + _FORGETTING_NS)
        error = max(self.late_ns / aims.late_ns, 1 / _MOST_ERROR)
        self._follow_cost(error, span_ns, now)
        # The cost follows gently, so very late work raises what an order books at once.
        is_to_blame = max(cells[_SHARE], share) > self._least(error)
        surge = max(error / _SWAMPED, 1) ** 2 if is_to_blame else 1
        most_ns = self._most_cost_ns * max(self._cores / _FEW_CORES, 1)
        cells[_PRICE], cells[_BURST] = min(cells[_COST] * surge, most_ns), self._burst_ns()

    def _is_wanted(self, now: int) -> bool:
        """Whether orders ask for about all of the time."""
        return self._cells[_ASKED_TO] > now + self._aims.burst_ns / 2

    def _least(self, error: float) -> float:
        """The share that is left however long work runs `error` times too late.

        A host that withholds CPU time makes even an idle process late, so fewer orders need not
        help. But a process that is full gets ever later, and so gives up the rest.
        """
        aims = self._aims
        return aims.least_share + aims.harmless_share * (1 - error / _MOST_ERROR)

    def _allowed(self, error: float, span_ns: float, now: int) -> float:
        """The share of the cores that the nodes may use, if work runs `error` times too late.

        It moves slowly, as lateness is noisy.
        """
        cells, least = self._cells, self._least(error)
        allowed = cells[_ALLOWED]
        if error > 1 and cells[_SHARE] > least and cells[_RATE] * cells[_COST] > 0.1:
            allowed = min(allowed, max(1.25 * cells[_SHARE], 0.97 * allowed))
            allowed /= error ** (min(span_ns, _WINDOW_NS) / _LEARNING_NS)
        elif self._is_wanted(now) and 1.25 * cells[_SHARE] > allowed:
            allowed /= error ** (min(span_ns, _WINDOW_NS) / _LEARNING_NS)
        elif allowed < self._aims.first_share:
            allowed += (self._aims.first_share - allowed) * span_ns / (span_ns + _FORGETTING_NS)
        cells[_ALLOWED] = allowed = min(max(allowed, least), self._aims.most_share)
        return min(max(allowed / error**_GENTLY, least), self._aims.most_share)

    def _follow_cost(self, error: float, span_ns: float, now: int) -> None:
        """Move towards the cost at which orders would use just the allowed share.

        That is measured for each order, so it does not depend on how many are let in. A cost that
        followed the share alone would swing, together with the gap.
        """
        cells, cost_ns, within_ns = self._cells, self._cells[_COST], _FOLLOWING_NS
        fill = cells[_SHARE] / self._allowed(error, span_ns, now)
        is_booked_up = cells[_BOOKED_TO] - now > cells[_BURST] / 2
        due_ns = (1 if is_booked_up else _USUAL_LOAD) * fill / max(cells[_RATE], 1 / _FORGETTING_NS)
        if fill <= 1 and self._is_wanted(now):
            due_ns = min(due_ns, cost_ns, cost_ns * fill / _SLACK_FILL)
            span_ns = min(span_ns, _WINDOW_NS / 2)  # Any more passed before the orders came.
        elif fill <= 1:
            # With time to spare, much of the CPU may be no order's, so the measure is only a bound.
            due_ns = min(due_ns, self._aims.first_guess_ns / self._cores)
            within_ns = _FOLLOWING_NS if due_ns < cost_ns else _FORGETTING_NS
        least_ns = max(cost_ns * _WINDOW_NS / (2 * _WINDOW_NS + span_ns), US)
        due_ns = min(max(due_ns, least_ns), self._most_cost_ns)
        change = (due_ns / cost_ns) ** (span_ns / (span_ns + within_ns))
        unit_ns, cells[_COST] = self._unit_ns(), cost_ns * change
        kept = min(self._unit_ns() / unit_ns, 1)
        if fill < _SLACK_FILL and not is_booked_up:  # Whatever widened the gap is over.
            kept *= _SLACK_NS / (span_ns * (1 - fill / _SLACK_FILL) + _SLACK_NS)
        cells[_ASKED_TO] = now + max(cells[_ASKED_TO] - now, 0) * kept
        if change < 1:  # The orders so far have booked too much.
            cells[_BOOKED_TO] = now + max(cells[_BOOKED_TO] - now, 0) * change
