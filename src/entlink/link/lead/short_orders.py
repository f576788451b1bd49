"""How long the software takes over a stored order that has little time, and how much that varies.

Such an order's chance depends less on photons than on two steps, which the lead times as wholes:

    opening   from the admission until the station binds pairs that are ready
    closing   from the last binding until the holder knows that the order is complete

The delays of single messages and syncs follow a change at once, but rest on too few samples to show
a spread. So a step is their sum, plus what many orders have taken beyond that sum.
journal/short-orders.md has the measurements.
"""

import math
from dataclasses import dataclass

from entlink.model.delays import Delay, Delays
from entlink.model.names import flow_of
from entlink.model.orders import Reason
from entlink.model.recent import Recent
from entlink.model.time import MS, SECOND, US
from entlink.policy.entries import Entry
from entlink.wire.records import Record, Ticket
from entlink.wire.station_messages import Herald

SHORT_MS, SHORT_IN_DELAYS = 30, 6
"""An order is short if it has under this time, or under so many times the sum of its delays."""
_ORDERS, _GUESS_ORDERS = 128, 8
"""A step's figures rest on about so many orders. A guess counts as the second number."""
_UNSURE, _MOST_UNSURE_NS = 2.3, 3 * MS
"""A guess rests on a few samples, and tight orders get in when those err. So its spread is wide.

That doubt is about the software, so it does not grow with a long path's delay.
"""
_LEAST_SPREADS, _MOST_SPREADS = -3, 6
"""One stall counts for no more than this."""
_FADING_NS, _STEP_NS = 10 * SECOND, MS // 4
_REMEMBERED = 256
_Figures = tuple[float, float]
"""A step's mean beyond the sum of its delays, and its spread."""


class _Step:
    """A constant time and an exponential wait, whose mean is the spread."""

    __slots__ = ("_at", "_beyond_ns", "_count", "_excess_ns", "_is_slow", "_sum_ns")

    def __init__(self) -> None:
        self._count = self._beyond_ns = self._excess_ns = 0.0
        self._sum_ns = self._at = 0
        self._is_slow = False  # compared with the last guess

    def figures(self, sum_ns: int, guess: _Figures) -> _Figures:
        """Such a wait exceeds its mean by 1/e of that on average, which one stall hardly moves.

        A sum that is lower than usual is mostly luck, so only orders can show that it helps.
        """
        known = self._count / (self._count + _GUESS_ORDERS) * self._applies_to(sum_ns)
        own = self._beyond_ns + max(self._sum_ns - sum_ns, 0), self._excess_ns * math.e
        self._is_slow = own[0] + 2 * own[1] > guess[0] + 2 * guess[1]
        return known * own[0] + (1 - known) * guess[0], known * own[1] + (1 - known) * guess[1]

    def add(self, ns: float, sum_ns: int, planned: Delay, now: int, *, is_over: bool) -> None:
        """If the step `is_over`, it took so long. Otherwise it was given up by then."""
        mean_ns, spread_ns = planned.usual_ns, planned.spread_ns
        if not is_over:
            ns = max(ns, mean_ns - spread_ns) + spread_ns
        ns = mean_ns + min(max(ns - mean_ns, _LEAST_SPREADS * spread_ns), _MOST_SPREADS * spread_ns)
        self._count = min(self._count * self._applies_to(sum_ns) + 1, _ORDERS)
        self._sum_ns += int((sum_ns - self._sum_ns) / self._count)
        error_ns = ns - sum_ns - self._beyond_ns
        excess_ns = max(error_ns, 0) if self._count > 1 else spread_ns / math.e
        self._beyond_ns += error_ns / self._count
        self._excess_ns += (excess_ns - self._excess_ns) / self._count
        self._at = now

    def doubt(self, now: int) -> None:
        """Refused orders cannot show that a slow spell is over, so the guess slowly returns."""
        self._count *= math.exp(min(self._at - now, 0) / _FADING_NS * self._is_slow)
        self._at = now

    def _applies_to(self, sum_ns: int) -> bool:
        return self._sum_ns < 2 * sum_ns + MS and sum_ns < 2 * self._sum_ns + MS


@dataclass(slots=True)
class _Trial:
    """The times are on the link's clock."""

    entry: Entry
    admitted_at: int
    is_first: bool
    is_stocked: bool
    """Whether a warm memory was all but sure to have its pairs."""
    bound_at: int = 0


class ShortOrders:
    def __init__(self) -> None:
        self.trials: dict[str, _Trial] = {}
        """The short orders that have yet to be decided, by name."""
        self._opening, self._closing = _Step(), _Step()
        self._closings = Recent[tuple[str, str], _Step](_REMEMBERED)  # by requester and receiver

    def with_steps(self, delays: Delays, ticket: Ticket) -> Delays:
        """The guess at a closing comes from other applications' orders, and is bounded by the
        opening, in which they have no part. So a slow or lying one does others little harm.
        """
        sync, herald, taking = delays.sync, delays.herald, delays.taking
        opening_ns, closing_ns = _opening_ns(delays), _closing_ns(delays)
        least_ns = max(sync.spread_ns / 2, delays.queueing_ns / 2)
        # The order's sync may have to wait for the one before.
        spread_ns = math.hypot(sync.spread_ns, sync.slow_ns / 4, herald.spread_ns)
        guess = 0, min(_UNSURE * spread_ns, spread_ns + _MOST_UNSURE_NS)
        opening = self._opening.figures(opening_ns, guess)
        others = self._closing.figures(closing_ns, (0, min(opening[1], closing_ns)))
        closing = min(others[0], max(opening[0], 0), closing_ns), min(others[1], opening[1])
        if own := self._closings.get(applications_of(ticket)):
            closing = own.figures(closing_ns, closing)
        return delays._replace(
            opening=_delay(opening_ns, opening, least_ns),
            closing=_delay(closing_ns, closing, max(herald.spread_ns, taking.spread_ns)),
        )

    def doubt(self, ticket: Ticket, now: int) -> None:
        for step in self._opening, self._closings.get(applications_of(ticket)):
            if step:
                step.doubt(now)

    def admitted(
        self, name: str, entry: Entry, at: int, needs_ns: float, *, is_first: bool
    ) -> None:
        """If it `is_first`, its pairs need so long on average, given what the memory has."""
        if len(self.trials) >= _REMEMBERED:  # Their holders are gone.
            del self.trials[next(iter(self.trials))]
        is_first &= entry.job.starts is None
        self.trials[name] = _Trial(entry, at, is_first, needs_ns < _STEP_NS)

    def left(self, name: str, herald: Herald | None, at: int, now: int) -> None:
        """The order has had its last pairs, or has left the queue without them.

        Its opening shows only if luck with photons had little part in that time.
        """
        if (trial := self.trials.get(name)) is None or trial.bound_at:
            return
        entry, plan, delays = trial.entry, trial.entry.plan, trial.entry.job.delays
        if herald:
            trial.bound_at = at
            is_whole = bool(herald.spare) and len(herald.halves) == plan.pairs
        else:
            is_whole = trial.is_stocked and at >= entry.expires
            at = min(at, entry.expires + plan.closing_spread_ns)
            del self.trials[name]
        was_ready = is_whole and plan.recipe and not plan.recipe.empties
        mean_ns, variance, _ = plan.alone.time
        if trial.is_first and (was_ready or variance < max(delays.opening.spread_ns, MS / 2) ** 2):
            link_ns = 0 if was_ready else max(plan.opening_ns + mean_ns - plan.arming_ns, 0)
            took_ns = at - trial.admitted_at - link_ns
            if herald or took_ns > delays.opening.usual_ns:
                sum_ns = _opening_ns(delays)
                self._opening.add(took_ns, sum_ns, delays.opening, now, is_over=bool(herald))

    def decided(self, record: Record, now: int) -> None:
        trial = self.trials.pop(record.ticket.name, None)
        if not (trial and trial.bound_at and record.verdict and record.decided_after_us):
            return
        job, is_over = trial.entry.job, record.verdict.state == "fulfilled"
        if is_over or record.verdict.reason is Reason.DEADLINE:
            at = job.submitted + job.terms.verdict_margin_ns + record.decided_after_us * US
            own = self._closings.get(key := applications_of(record.ticket)) or _Step()
            self._closings.put(key, own, now)
            for step in own, self._closing:
                sum_ns, planned = _closing_ns(job.delays), job.delays.closing
                step.add(at - trial.bound_at, sum_ns, planned, now, is_over=is_over)


def applications_of(ticket: Ticket) -> tuple[str, str]:
    """The requester and the receiver. A quote names no receiver, so it counts as a namesake."""
    flow = flow_of(ticket.name)
    return flow, ticket.receiver or flow.partition("/")[2]


def _opening_ns(delays: Delays) -> int:
    """Both disks sync between two trips, and then the arm goes to the station."""
    return delays.sync.usual_ns + delays.peer_ns + delays.herald.usual_ns


def _closing_ns(delays: Delays) -> int:
    """The receiver gets the pairs and says so, and the holder hears that."""
    return delays.herald.usual_ns + delays.taking.usual_ns + delays.answer_ns + delays.peer_ns // 2


def _delay(sum_ns: int, figures: _Figures, least_spread_ns: float) -> Delay:
    """The figures are rounded, so that plans can be reused."""
    times = max(sum_ns + figures[0], sum_ns / 4), 1.5 * max(figures[1], least_spread_ns)
    usual_ns, more_ns = (max(round(ns / _STEP_NS), 1) * _STEP_NS for ns in times)
    return Delay(usual_ns, usual_ns + more_ns)
