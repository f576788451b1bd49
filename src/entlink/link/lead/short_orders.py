"""How long the software takes over a stored order that has little time, and how much that varies.

Such an order's chance depends less on photons than on two steps, which are timed as wholes:

    opening   from the admission until the station has both ends' arms
    closing   from the last binding until the holder knows that the order is complete

The delays of single messages and syncs follow a change at once, but rest on too few samples to show
a spread. So they give only the first guess, and tell when a step has clearly changed.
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
_ORDERS, _LATEST, _GUESS_ORDERS = 1024, 32, 8
"""A steady step's figures rest on the first number of orders, and a changing one's on the second.
A guess counts as the third."""
_CHANGE = 0.45
"""Luck seldom puts the latest orders' mean so many spreads from that of all."""
_DOUBT, _MOST_DOUBTED_NS = 1.5, 3 * MS // 2
"""Tight orders get in just when a spread is too low by luck. So one that rests on n orders is
taken to be wider by this part over √n, which is about its standard error. A slow reader gets no
more than the software would, or it would be refused orders that it is owed."""
_UNSURE, _MOST_UNSURE_NS = 2.3, 3 * MS
"""The same for a guess. That doubt is about the software, so a long path does not add to it."""
_LEAST_SPREADS, _MOST_SPREADS = -3, 6
"""One stall counts for no more than this, and for less while it would outweigh all other orders."""
_FADING_NS, _STEP_NS = 10 * SECOND, MS // 8
_REMEMBERED = 256
_Figures = tuple[float, float]
"""A step's mean beyond the sum of its delays, and its spread."""


class Step:
    """A constant time and an exponential wait, whose mean is the spread."""

    __slots__ = ("_at", "_count", "_excess_ns", "_is_slow", "_latest_ns", "_mean_ns", "_sum_ns")

    def __init__(self) -> None:
        self._count = self._mean_ns = self._latest_ns = self._excess_ns = self._sum_ns = 0.0
        self._at = 0
        self._is_slow = False  # compared with the last guess

    def figures(self, sum_ns: int, guess: _Figures) -> _Figures:
        """Such a wait exceeds its mean by 1/e of that on average, which one stall hardly moves.

        A sum that is lower than usual, or only a little higher, is mostly luck.
        """
        if not (count := self._count * self._applies_to(sum_ns)):
            return guess
        spread_ns = self._excess_ns * math.e
        spread_ns += min(spread_ns, _MOST_DOUBTED_NS) * _DOUBT / math.sqrt(max(count, _LATEST))
        beyond_ns = self._mean_ns - min(sum_ns, self._sum_ns + spread_ns)
        self._is_slow = beyond_ns + 2 * spread_ns > guess[0] + 2 * guess[1]
        unknown = _GUESS_ORDERS / (count + _GUESS_ORDERS)
        beyond_ns += unknown * (guess[0] + max(self._sum_ns - sum_ns, 0) - beyond_ns)
        return beyond_ns, spread_ns + unknown * (guess[1] - spread_ns)

    def add(self, ns: float, sum_ns: int, planned: Delay, now: int, *, is_over: bool) -> None:
        """If the step `is_over`, it took so long. Otherwise it was given up by then."""
        mean_ns, spread_ns = planned.usual_ns, planned.spread_ns
        if not is_over:
            ns = max(ns, mean_ns - spread_ns) + spread_ns
        most_spreads = min(2 + self._count / 4, _MOST_SPREADS)
        ns = mean_ns + min(max(ns - mean_ns, _LEAST_SPREADS * spread_ns), most_spreads * spread_ns)
        has_changed = abs(self._latest_ns - self._mean_ns) > _CHANGE * spread_ns
        most = _LATEST if has_changed else _ORDERS
        self._count = count = min(self._count * self._applies_to(sum_ns) + 1, most)
        excess_ns = max(ns - (self._mean_ns if count > _GUESS_ORDERS else mean_ns), 0)
        self._excess_ns += (excess_ns - self._excess_ns) / count
        self._mean_ns += (ns - self._mean_ns) / count
        self._latest_ns += (ns - self._latest_ns) / min(count, _LATEST)
        self._sum_ns += (sum_ns - self._sum_ns) / count
        self._at = now

    def doubt(self, now: int) -> None:
        """Refused orders cannot show that a slow spell is over, so the guess slowly returns."""
        if self._is_slow and now - self._at > SECOND:
            self._count = min(self._count, 4 * _LATEST) * math.exp((self._at - now) / _FADING_NS)
            self._at = now

    def _applies_to(self, sum_ns: int) -> bool:
        return self._sum_ns < 2 * sum_ns + MS and sum_ns < 2 * self._sum_ns + MS


@dataclass(slots=True)
class _Trial:
    """The times are on the link's clock."""

    entry: Entry
    granted_at: int | None
    """When it was admitted, if it had its only grant then."""
    is_stocked: bool
    """Whether it was all but sure to have its pairs as soon as it was armed."""
    bound_at: int = 0


class ShortOrders:
    def __init__(self) -> None:
        self.trials: dict[str, _Trial] = {}
        """The short orders that have yet to be decided, by name."""
        self._openings = Step(), Step()  # without a sync, and with one
        self._closing = Step()
        self._closings = Recent[tuple[str, str], Step](_REMEMBERED)  # by requester and receiver

    def with_steps(self, delays: Delays, ticket: Ticket, syncs: int) -> Delays:
        """The guess at a closing comes from other applications' orders, and is bounded by the
        opening, in which they have no part. So a slow or lying one does others little harm.

        The disk has been timed by so many `syncs`, of which a first few may all be lucky.
        """
        sync, herald, taking = delays.sync, delays.herald, delays.taking
        opening_ns, closing_ns = _opening_ns(delays), _closing_ns(delays)
        # The order's sync may have to wait for the one before.
        untimed_ns = 2 * min(sync.usual_ns, MS) / math.sqrt(syncs + 1)
        spread_ns = math.hypot(max(sync.spread_ns, untimed_ns), sync.slow_ns / 4, herald.spread_ns)
        guess = 0, min(_UNSURE * spread_ns, spread_ns + _MOST_UNSURE_NS)
        opening = self._opening(delays).figures(opening_ns, guess)
        guess = 0, max(herald.spread_ns, taking.spread_ns, min(opening[1], closing_ns))
        others = self._closing.figures(closing_ns, guess)
        most_ns = max(opening[1], guess[1])
        closing = min(others[0], opening[1]), min(others[1], most_ns)
        if own := self._closings.get(applications_of(ticket)):
            closing = own.figures(closing_ns, closing)
        return delays._replace(
            opening=_delay(opening_ns, opening, sync.spread_ns / 2),
            closing=_delay(closing_ns, closing, max(herald.spread_ns, taking.spread_ns) / 2),
        )

    def doubt(self, ticket: Ticket, now: int) -> None:
        for step in *self._openings, self._closing, self._closings.get(applications_of(ticket)):
            if step:
                step.doubt(now)

    def admitted(self, name: str, entry: Entry, at: int, needs_ns: float) -> None:
        """Once it is armed, its pairs need so long on average."""
        if len(self.trials) >= _REMEMBERED:  # Their holders are gone.
            del self.trials[next(iter(self.trials))]
        is_stocked = needs_ns < max(entry.job.delays.opening.spread_ns, MS / 2)
        self.trials[name] = _Trial(entry, None if entry.ungranted else at, is_stocked)

    def left(self, name: str, herald: Herald | None, was_answered: bool, at: int, now: int) -> None:
        """The order has had its last pairs, or has left the queue without them.

        Then its opening shows only if luck with photons cannot be to blame. An order that a cut or
        a stall left unanswered was told no chance, and must not shut out those that come after.
        """
        if (trial := self.trials[name]).bound_at:
            return
        entry, delays = trial.entry, trial.entry.job.delays
        if herald:
            trial.bound_at, armed_at = herald.bound_at, herald.bound_at - herald.queued_ns
        else:
            armed_at = min(at, entry.expires + entry.plan.closing_spread_ns)
            del self.trials[name]
        was_late = was_answered and trial.is_stocked and at >= entry.expires
        if trial.granted_at is not None and (herald or was_late):
            took = armed_at - trial.granted_at, _opening_ns(delays), delays.opening
            self._opening(delays).add(*took, now, is_over=bool(herald))

    def decided(self, record: Record, now: int) -> None:
        trial = self.trials.pop(record.ticket.name, None)
        if not (trial and trial.bound_at and record.verdict and record.decided_after_us):
            return
        job, is_over = trial.entry.job, record.verdict.state == "fulfilled"
        if is_over or record.verdict.reason is Reason.DEADLINE:
            at = job.submitted + job.terms.verdict_margin_ns + record.decided_after_us * US
            own = self._closings.get(key := applications_of(record.ticket)) or Step()
            self._closings.put(key, own, now)
            for step in own, self._closing:
                sum_ns, planned = _closing_ns(job.delays), job.delays.closing
                step.add(at - trial.bound_at, sum_ns, planned, now, is_over=is_over)

    def _opening(self, delays: Delays) -> Step:
        return self._openings[delays.sync.usual_ns > 0]


def applications_of(ticket: Ticket) -> tuple[str, str]:
    """The requester and the receiver. A quote names no receiver, so it counts as a namesake."""
    flow = flow_of(ticket.name)
    return flow, ticket.receiver or flow.partition("/")[2]


def _opening_ns(delays: Delays) -> int:
    """Both disks sync between two trips, or a ticket needs just one. Then the arm has its hop."""
    sync_ns, peer_ns = delays.sync.usual_ns, delays.peer_ns
    return (sync_ns + peer_ns if sync_ns else peer_ns // 2) + delays.herald.usual_ns


def _closing_ns(delays: Delays) -> int:
    """The receiver gets the pairs and says so, and the holder hears that."""
    return delays.herald.usual_ns + delays.taking.usual_ns + delays.answer_ns + delays.peer_ns // 2


def _delay(sum_ns: int, figures: _Figures, least_spread_ns: float) -> Delay:
    """The figures are rounded up, so that plans can be reused."""
    times = max(sum_ns + figures[0], sum_ns / 4), 1.5 * max(figures[1], least_spread_ns, 1)
    usual_ns, more_ns = (math.ceil(ns / _STEP_NS) * _STEP_NS for ns in times)
    return Delay(usual_ns, usual_ns + more_ns)
