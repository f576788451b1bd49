"""How many orders a node's process, or a whole machine, has the time for.

An order's work comes long after its admission, so waiting for lateness would admit far too many.
Each order therefore books its *cost* in advance, and the next one waits until that time is over.
Each also takes a place in a *calendar*, which says when its flow may order again.
docs/protocol.md has the rule, and journal/one-pace.md has the reasons for the numbers.
"""

from collections.abc import MutableSequence
from typing import NamedTuple

from entlink.model.delays import coarse
from entlink.model.machine import CAPACITY_CELLS
from entlink.model.time import MS, SECOND, US


class Aims(NamedTuple):
    late_ns: float
    """The cores are full once timers run so late on average."""
    least_share: float
    """Nodes that use less of the cores are not the cause of any lateness."""
    harmless_share: float
    """So much more causes little lateness, unless CPU time is withheld."""
    first_share: float
    """They may use so much of the cores, until lateness shows what is right."""
    burst_ns: float
    """So much time may be booked ahead before an order has to wait."""
    first_guess_ns: float
    """An order's cost on one core, before any load has shown it. Too high is the safe side."""
    ends: int
    """So many of an order's ends count here, and each has the cost."""
    unseen_ns: int
    """A flood's CPU time shows only after so long, as a node counts it when it next has work."""


PROCESS = Aims(1500 * US, 0.3, 0.4, 0.95, 20 * MS, 2500 * US, 1, 0)
MACHINE = Aims(1100 * US, 0.25, 0, 0.5, 10 * MS, 7 * MS, 2, 300 * MS)
_MISSES_AIMED_AT, _PER_MISS, _LEAST_LIMIT, _MOST_LIMIT = 0.002, 0.97, 0.6, 1.3
"""The same mean lateness can hide few long waits or many, as beside a busy disk. So the limit of
lateness moves, between these parts of `Aims.late_ns`, until that part of the orders miss their
hand-overs. journal/one-record.md has the measurements."""

_NAME, WATCHED_TO, _EXCUSED_TO, _REVIEWED_AT, _CPU, _ORDERS, _SHARE, _RATE, _LATE = range(9)
_ALLOWED, _COST, _PRICE, _BOOKED_TO, _TIMERS, _LATELY, _DELAY = range(9, 16)
_CALENDAR_TO, _GAPS, _FULL_SINCE, _FULL_TO, _HAS_GAP, _PLACE, _LIMIT = range(16, CAPACITY_CELLS)
_REVIEW_EVERY_NS, _WINDOW_NS, _FOLLOWING_NS = 20 * MS, 60 * MS, 100 * MS
_WATCH_NS, _LEARNING_NS, _FORGETTING_NS = SECOND, 2500 * MS, 5 * SECOND
_GENTLY, _SWAMPED, _MOST_ERROR, _DELAY_PER_LATENESS = 0.15, 1.5, 8, 3
_MOST_COST_NS, _FEW_CORES = 24 * MS, 4
"""Forty orders a second cannot be what fills a core, and refusing them would not help."""
_FULL_LOAD, _LEAST_LOAD = 0.95, 0.6
"""The calendar gives out the first part of the time. Below the second, an overload is over."""
_REFUSALS_PER_ORDER = 20
"""Even a refusal takes time, so few orders get in until a flood's flows know their turns."""
_BURST_ORDERS, _EXCESS_ORDERS, _LULL_ORDERS = 5, 10, 14
_EXCESS_NS, _LULL_NS = 50 * MS, 150 * MS
"""Chance alone seldom makes such an excess or such a lull, in time or in orders."""
_GRACE_NS, _LARGEST_BURST_NS = 100 * MS, 500 * MS
"""A new excess may be one burst. Until it is so old or so large, it only waits in line."""
WIDEST_GAP_NS = 16 * SECOND


class Capacity:
    __slots__ = ("_aims", "_cores", "_guess_ns", "_most_cost_ns", "cells")

    def __init__(self, aims: Aims, cores: float, cells: MutableSequence[float]) -> None:
        """The `cells` hold all of the state, so that a machine's nodes can share it."""
        self._aims = aims
        self._cores = cores
        self.cells = cells
        self._guess_ns = aims.first_guess_ns / cores
        self._most_cost_ns = _MOST_COST_NS / aims.ends / min(cores, _FEW_CORES)
        if not cells[_COST]:
            cells[_PLACE] = cells[_PRICE] = cells[_COST] = self._guess_ns
            cells[_LIMIT] = 1

    @property
    def name(self) -> int:
        """All who share the capacity know it by the time at which it was first watched."""
        return int(self.cells[_NAME])

    def book(self, ends: int, now: int) -> None:
        """Book the time that an order takes at so many of its ends. A calm node does only this."""
        cells = self.cells
        if (ahead_ns := cells[_BOOKED_TO] - now) < 0:
            ahead_ns = 0
        elif ahead_ns > self._aims.burst_ns / 2 and 1.5 * ahead_ns > self._burst_ns():
            self.watch(now)
            ahead_ns = cells[_BOOKED_TO] - now
        cells[_BOOKED_TO] = now + ahead_ns + ends * cells[_PRICE]

    def watch(self, now: int) -> None:
        """Keep accounts until `WATCHED_TO`. The methods below need be called only until then.

        What earlier accounts showed fades with the time since.
        """
        cells = self.cells
        if (calm_ns := now - cells[WATCHED_TO]) >= 0:
            faded = calm_ns / (calm_ns + _FORGETTING_NS) if cells[_NAME] else 1
            if cells[_PRICE] > self._guess_ns:  # The last orders have booked an old spell's price.
                ahead_ns = max(cells[_BOOKED_TO] - now, 0)
                cells[_BOOKED_TO] = now + ahead_ns * self._guess_ns / cells[_PRICE]
            cells[_COST] += (self._guess_ns - cells[_COST]) * faded
            cells[_PLACE] = cells[_PRICE] = cells[_COST] = min(cells[_COST], self._guess_ns)
            cells[_ALLOWED] += (self._aims.first_share - cells[_ALLOWED]) * faded
            cells[_LIMIT] += (1 - cells[_LIMIT]) * faded
            cells[_CPU] = cells[_ORDERS] = cells[_SHARE] = cells[_RATE] = cells[_TIMERS] = 0
            cells[_LATE] = 0
            cells[_NAME], cells[_REVIEWED_AT], cells[_GAPS] = cells[_NAME] or now, now, 1
            cells[_CALENDAR_TO], cells[_LATELY] = cells[_BOOKED_TO], self._aims.late_ns
            cells[_DELAY] = coarse(_DELAY_PER_LATENESS * self._aims.late_ns)
        cells[WATCHED_TO] = now + _WATCH_NS

    def excuse(self, until: int) -> None:
        """Until then, work that will not recur fills the cores, and shows nothing about orders.

        They keep their cost and still wait for their time, but their backlog makes no gap.
        """
        self.cells[_EXCUSED_TO] = until

    def timer_ran(self, late_ns: int, weight: float) -> None:
        """The first timers count for more, as a flood must be noticed at once."""
        cells = self.cells
        cells[_TIMERS] += 1
        change_ns = min(late_ns, _MOST_ERROR * self._aims.late_ns) - cells[_LATE]
        cells[_LATE] += change_ns * max(weight, 1 / (cells[_TIMERS] + 3))

    def begin(self) -> None:
        self.cells[_ORDERS] += 1

    def missed(self) -> None:
        """An order has failed, as a hand-over came too late."""
        self.cells[_LIMIT] = max(self.cells[_LIMIT] * _PER_MISS, _LEAST_LIMIT)

    def spend(self, cpu_ns: int, now: int) -> None:
        self.cells[_CPU] += cpu_ns
        if (span_ns := now - self.cells[_REVIEWED_AT]) >= _REVIEW_EVERY_NS:
            self._review(span_ns, now)

    def wait_ns(self, orders_ahead: int, now: int) -> int:
        """How long an order would wait for its time. It is below 0 if there is time to spare."""
        cells = self.cells
        return int(max(cells[_BOOKED_TO] - now, 0) + orders_ahead * cells[_COST] - self._burst_ns())

    def ask(self, gaps: float, now: int) -> None:
        """Take the calendar's next place, for an order whose flow must then wait so many `gaps`.

        A flow has one place at a time. So flows come back at the very pace that the cores can keep.
        """
        cells, cost_ns = self.cells, self.cells[_COST]
        now = max(now, int(cells[_REVIEWED_AT]))  # This process may have been kept from its CPU.
        cells[_GAPS] += (gaps - cells[_GAPS]) / 16
        if cells[_CALENDAR_TO] < now:
            cells[_CALENDAR_TO] = now
        place_ns = cells[_PLACE] / _FULL_LOAD * (cells[_CALENDAR_TO] < now + WIDEST_GAP_NS)
        cells[_CALENDAR_TO] += place_ns  # in one short step, as other nodes do it too
        excess_ns = self._excess_ns(now)
        lull_ends = now + max(_LULL_NS, _LULL_ORDERS * cost_ns)
        if now < cells[_FULL_TO]:
            cells[_FULL_TO] = min(cells[_FULL_TO] + cost_ns / _LEAST_LOAD, lull_ends)
            self.watch(now)
        elif cells[_FULL_TO]:  # The places that are still taken will not be used.
            cells[_FULL_TO] = cells[_HAS_GAP] = cells[_CALENDAR_TO] = 0
            return
        elif excess_ns > 0:
            cells[_FULL_SINCE], cells[_FULL_TO] = now, lull_ends
        if is_new := now < cells[_FULL_SINCE] + _GRACE_NS:
            cells[_BOOKED_TO] += cost_ns / _REFUSALS_PER_ORDER
        is_flood = not is_new or excess_ns > _LARGEST_BURST_NS
        if excess_ns > 0 and is_flood and not cells[_HAS_GAP]:  # No flow knows its place so far.
            cells[_HAS_GAP] = now > cells[_EXCUSED_TO]
            cells[_CALENDAR_TO] = now + self._free_ns()

    def pace(self, now: int) -> tuple[int, int, int]:
        """While it is full: the gap, the one delay, and how long at least it will stay full."""
        cells = self.cells
        if now >= cells[_FULL_TO]:
            return 0, 0, 0
        gap_ns = max(self._excess_ns(now) / cells[_GAPS], 1) * cells[_HAS_GAP]
        return int(gap_ns), int(cells[_DELAY]), int(cells[_FULL_TO])

    def _burst_ns(self) -> float:
        return max(self._aims.burst_ns, _BURST_ORDERS * self._aims.ends * self.cells[_COST])

    def _free_ns(self) -> float:
        return max(_EXCESS_NS, _EXCESS_ORDERS * self._aims.ends * self.cells[_COST])

    def _excess_ns(self, now: int) -> float:
        return max(self.cells[_CALENDAR_TO] - now, 0) - self._free_ns()

    def _review(self, span_ns: float, now: int) -> None:
        cells, aims = self.cells, self._aims
        share, rate = min(cells[_CPU] / span_ns / self._cores, 1), cells[_ORDERS] / span_ns
        allowed_misses = _MISSES_AIMED_AT * cells[_ORDERS] / aims.ends
        cells[_LIMIT] = min(cells[_LIMIT] / _PER_MISS**allowed_misses, _MOST_LIMIT)
        cells[_REVIEWED_AT], cells[_CPU], cells[_ORDERS] = now, 0, 0
        if now - span_ns < cells[_EXCUSED_TO]:
            cells[_LATE] = 0
            return
        weight = span_ns / (span_ns + _WINDOW_NS)
        cells[_SHARE] += (share - cells[_SHARE]) * weight
        cells[_RATE] += (rate - cells[_RATE]) * weight
        error = max(cells[_LATE] / aims.late_ns / cells[_LIMIT], 1 / _MOST_ERROR)
        # Withheld CPU time makes even an idle process late, but only a full one gets ever later.
        least = aims.least_share + aims.harmless_share * (1 - error / _MOST_ERROR)
        if cells[_SHARE] > least / 2:
            self.watch(now)
        self._follow_cost(self._allowed(error, least, span_ns, now), span_ns, now)
        # The cost follows gently, so very late work raises what an order books at once.
        surge = max(error / _SWAMPED, 1) ** 2 if max(cells[_SHARE], share) > least else 1
        cells[_PRICE] = min(cells[_COST] * surge, self._most_cost_ns)
        change_ns = max(cells[_LATE], aims.late_ns / 2) - cells[_LATELY]
        cells[_LATELY] += change_ns * (weight if change_ns > 0 else weight / 4)
        delay_ns = _DELAY_PER_LATENESS * cells[_LATELY]
        if not cells[_DELAY] / 2 < delay_ns < cells[_DELAY] * 1.5:  # A change needs new plans.
            cells[_DELAY] = coarse(delay_ns)

    def _allowed(self, error: float, least: float, span_ns: float, now: int) -> float:
        """The share of the cores that the nodes may use, if work runs `error` times too late.

        It moves slowly, as lateness is noisy, and only while the nodes are near it.
        """
        cells = self.cells
        allowed, near = cells[_ALLOWED], 1.2 * cells[_SHARE]
        if cells[_SHARE] > least if error > 1 else now < cells[_FULL_TO] and near > allowed:
            if now >= cells[_FULL_TO]:
                allowed = min(allowed, max(near, 0.97 * allowed))
            allowed /= error ** (min(span_ns, _WINDOW_NS) / _LEARNING_NS)
        cells[_ALLOWED] = allowed = min(max(allowed, least), _FULL_LOAD)
        return min(max(allowed / error**_GENTLY, least), _FULL_LOAD)

    def _follow_cost(self, allowed: float, span_ns: float, now: int) -> None:
        """Move towards the cost at which orders would use just the allowed share.

        That is measured for each order, so it does not depend on how many are let in. A cost that
        followed the share alone would swing, together with the gap.
        """
        cells, cost_ns = self.cells, self.cells[_COST]
        is_paced = cells[_BOOKED_TO] - now < self._burst_ns() / 2  # by the calendar alone
        due_ns = cells[_SHARE] / allowed / max(cells[_RATE], 1 / _FORGETTING_NS)
        due_ns *= _FULL_LOAD if is_paced else 1
        if due_ns > cost_ns < cells[_PRICE]:
            # A surge's price lets few orders begin, while the work of earlier ones goes on.
            due_ns = max(due_ns * cost_ns / cells[_PRICE], cost_ns)
        if cells[_SHARE] < allowed and now >= cells[_FULL_TO]:
            due_ns = min(due_ns, self._guess_ns)  # Much of the CPU time may be no order's.
        # Orders seem cheap while their work is yet to come, and while long delays get them refused.
        is_new = now < cells[_FULL_SINCE] + self._aims.unseen_ns
        least = 0.9 if is_new or cells[_LATELY] > 2 * self._aims.late_ns else 0.43
        due_ns = min(max(due_ns, least * cost_ns, US), self._most_cost_ns)
        span_ns = min(span_ns, _WINDOW_NS)
        cells[_COST] *= (change := (due_ns / cost_ns) ** (span_ns / (span_ns + _FOLLOWING_NS)))
        # Places are for a gap from now, when a burst of other work will be over. To refuse a few
        # orders then costs less than to leave the cores idle, so their length rises slowly.
        rise_ns, ahead_ns = cells[_COST] - cells[_PLACE], max(self._excess_ns(now), 0)
        cells[_PLACE] += min(rise_ns, rise_ns * span_ns / (span_ns + ahead_ns))
        if change < 1:  # The orders so far have booked too much.
            cells[_BOOKED_TO] = now + max(cells[_BOOKED_TO] - now, 0) * change
