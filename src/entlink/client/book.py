"""The orders that a session knows of, with their timers and what a new connection is told."""

import heapq
from collections import OrderedDict
from collections.abc import Iterator

from entlink.client.backlog import ReconnectBacklog
from entlink.client.failures import HeardFailures
from entlink.client.lanes import Lanes
from entlink.client.leavings import Leavings
from entlink.client.leg import Leg
from entlink.client.live_order import LiveOrder
from entlink.client.outbox import Outbox
from entlink.client.past import MAX_PAST, PackedVerdicts, Past
from entlink.client.stages import (
    AWAITS_RECORD,
    AWAITS_STATUS,
    DETACHED,
    ENDED,
    NEW,
)
from entlink.client.standing import SetStream, StandingOrder
from entlink.client.stream import PairStream
from entlink.model.orders import Reason, Terms
from entlink.model.recent import Recent
from entlink.model.time import NEVER, SECOND

MAX_UNRECORDED = 16_384
"""Verdicts that wait for a dead node. Past this the oldest is left `unconfirmed`."""
MIN_FOLLOW_NS = 30 * SECOND
"""A closed order is remembered for this long, or for the retention time if that is longer."""
MAX_FINISHED = 256
"""Finished orders that are remembered, because a restarted node may repeat their pairs."""
MAX_VOIDABLE = 16_384
"""Those that may yet hear of a void. Past this, one that its node has closed goes first."""


def kind_of(terms: Terms) -> type[LiveOrder]:
    return StandingOrder if terms.periods else LiveOrder if terms.round is None else Leg


class OrderBook:
    def __init__(self, out: Outbox, owner: str, client_id: str, clock: str) -> None:
        self.known: dict[str, LiveOrder] = {}
        """Each is in one of the next four too."""
        self.open: dict[str, LiveOrder] = {}
        self.unrecorded: OrderedDict[str, LiveOrder] = OrderedDict()
        self.finished: OrderedDict[str, LiveOrder] = OrderedDict()
        self.voidable: OrderedDict[str, LiveOrder] = OrderedDict()
        self.failures = HeardFailures()
        self.leavings = Leavings(out)
        self.lanes = Lanes(out, client_id)
        self.past = Recent[str, Past](MAX_PAST)
        """Those that `finished` and `voidable` have no room for."""
        self.past_verdicts = PackedVerdicts()
        self.follow_ns = MIN_FOLLOW_NS
        self.requests = ReconnectBacklog(lambda order: order.is_unanswered)
        self.verdicts = ReconnectBacklog(lambda order: self.unrecorded.get(order.name) is order)
        self.endings = ReconnectBacklog(self._awaits_status)
        self.has_backlog = False
        self.wake_at = NEVER
        """Call `set_timers` first if there are any `untimed`. It may be sooner than need be."""
        self.untimed: dict[LiveOrder, None] = {}
        """Those that may need an earlier timer. Pairs that are taken at once never get one."""
        self._timers: list[tuple[int, int, LiveOrder]] = []
        self._timers_set = self._last_claim = 0
        self._out, self._owner, self._clock = out, owner, clock

    @property
    def is_repeating(self) -> bool:
        """Whether a new connection has yet to be told of some orders that are over."""
        return bool(self.endings.by_peer or self.verdicts.by_peer)

    def repeat_all(self, disconnected_at: int, now: int) -> None:
        """Tell a new connection where the orders stand. Most of them wait in a backlog."""
        ended = list(self.unsettled(active_since=disconnected_at - self.follow_ns))
        for order in ended:
            order.ask_what_followed()
        self.endings.restart(ended)
        for order in self.endings.take():
            order.repeat(now)
        for order in self.open.values():
            if not order.is_unanswered:
                _repeat_with_cancel(order, now)
        self.requests.restart(self.open.values())
        self.verdicts.restart(self.unrecorded.values())
        self.work_off_backlogs(now)

    def work_off_backlogs(self, now: int) -> None:
        for order in self.endings.take():
            order.repeat(now)
        for order in self.requests.take():
            _repeat_with_cancel(order, now)
        for order in self.verdicts.take():
            order.repeat(now)
            order.send_verdict(now)
        self.lanes.retire_due(self.open, self.unrecorded, now)
        self.has_backlog = bool(self.requests.by_peer or self.lanes.old) or self.is_repeating

    def unsettled(self, active_since: int) -> Iterator[LiveOrder]:
        """The finished orders whose last acknowledgement, or a void, may still be owed."""
        for order in (*self.voidable.values(), *self.finished.values()):
            is_recent = order.more_may_follow or order.active_at > active_since
            is_fulfilled = order.outcome and order.outcome.fulfilled
            if is_recent and (order.may_be_voided or not is_fulfilled):
                yield order

    def new(self, name: str, peer: str, is_requester: bool, kind: type[LiveOrder]) -> LiveOrder:
        """An order that is not yet in the book."""
        self._last_claim += 1
        stream = (SetStream if kind is StandingOrder else PairStream)(is_requester, self._owner)
        return kind(name, peer, is_requester, stream, self._clock, self._out, self._last_claim)

    def add(self, name: str, peer: str, is_requester: bool, kind: type[LiveOrder]) -> LiveOrder:
        order = self.new(name, peer, is_requester, kind)
        if self.leavings:
            self.leavings.pop(name, None)
        if name in self.known:
            for earlier in (self.unrecorded, self.finished, self.voidable):
                earlier.pop(name, None)
        if not order.is_requester:
            self.failures.discard(name)
        self.known[name] = self.open[name] = order
        return order

    def remove(self, order: LiveOrder) -> None:
        """Forget it, unless its verdict may have to be repeated."""
        name = order.name
        if self.open.get(name) is order:
            self._close(order)
            del self.known[name]  # This comes last, because `mend` goes by it.
        elif self.known.get(name) is order and not order.is_requester:
            del self.known[name]
            self.finished.pop(name, None)
            self.voidable.pop(name, None)

    def review(self, order: LiveOrder) -> None:
        """Call after anything that may have changed the order."""
        if order.is_over:
            self._file(order)
        elif order.stream.waiting or order.fail_at < order.scheduled_at:
            self.untimed[order] = None
        elif type(order) is not StandingOrder:
            self.untimed.pop(order, None)
        elif order.wake_at != order.scheduled_at:
            self._stop_timer(order)  # or each period that was served would wake the client
            self.untimed[order] = None

    def restore(self, name: str, opened: int) -> LiveOrder | None:
        """Bring back an order that was put away, if it may be the one that the node speaks of."""
        past = self.past.get(name)
        if past is None or (past.opened != opened and past.submitted_ns is None):
            return None
        is_own = name.startswith(f"{self._owner}/")
        order = self.known[name] = self.new(name, past.peer, is_own, kind_of(past.terms))
        order.restore(past)
        self._finish(order)
        return order

    def declines_as_earlier(self, name: str, opened: int) -> bool:
        """Whether old disks offer an order from before one of that name which has ended here.

        If so, the later one is put away, or it would get the earlier one's pairs and voids.
        """
        later = self.known.get(name) or self.past.get(name)
        if later is None or later.opened <= opened:
            return False
        if isinstance(later, LiveOrder):
            self.remove(later)
            self._put_away(later)
        return True

    def mend(self) -> None:
        """An interrupt has broken off a step. File every order, and set every timer, anew."""
        self._timers.clear()
        self.untimed.clear()
        self.wake_at = NEVER
        for name, order in list(self.known.items()):
            if not (name in self.unrecorded or name in self.finished or name in self.voidable):
                self.open[name], order.scheduled_at = order, NEVER
                order.mend()
                (self.remove if order.stage in (NEW, DETACHED) else self.review)(order)

    def set_timers(self) -> None:
        for order in self.untimed:
            if (wake_at := order.wake_at) < order.scheduled_at:
                order.scheduled_at = wake_at
                self._timers_set += 1
                heapq.heappush(self._timers, (wake_at, self._timers_set, order))
                if wake_at < self.wake_at:
                    self.wake_at = wake_at
        self.untimed.clear()
        if len(self._timers) > 4 * len(self.open) + 64:
            self._timers = sorted(t for t in self._timers if t[0] == t[2].scheduled_at)

    def due(self, now: int) -> Iterator[LiveOrder]:
        """The caller reviews each."""
        self.set_timers()
        while self.wake_at <= now:
            order = self._timers[0][2]
            self._stop_timer(order)
            yield order
            self.set_timers()

    def _awaits_status(self, order: LiveOrder) -> bool:
        is_asking = order.awaits is AWAITS_STATUS and order.stage is ENDED
        return is_asking and self.known.get(order.name) is order

    def _stop_timer(self, order: LiveOrder) -> None:
        order.scheduled_at, timers = NEVER, self._timers
        while timers and timers[0][0] != timers[0][2].scheduled_at:
            heapq.heappop(timers)
        self.wake_at = timers[0][0] if timers else NEVER

    def _close(self, order: LiveOrder) -> None:
        del self.open[order.name]
        self.untimed.pop(order, None)
        if order.scheduled_at < NEVER:
            self._stop_timer(order)

    def _file(self, order: LiveOrder) -> None:
        name = order.name
        if self.open.get(name) is order:
            self._close(order)
            if not order.is_requester and (outcome := order.outcome) and _is_stopped(order):
                failure = order.stream.terms, outcome.reason, outcome.at_ns, order.opened
                self.failures.add(name, order.peer, *failure)
            if order.awaits is AWAITS_RECORD:
                self.unrecorded[name] = order
                if len(self.unrecorded) > MAX_UNRECORDED:
                    self._finish(oldest := next(iter(self.unrecorded.values())))
                    self.lanes.never_retire(oldest.name)
            elif order.may_be_admitted:
                self._finish(order)
            else:
                del self.known[name]
        elif order.awaits is not AWAITS_RECORD and self.unrecorded.get(name) is order:
            self._finish(order)

    def _finish(self, order: LiveOrder) -> None:
        self.unrecorded.pop(order.name, None)
        if order.may_be_voided:
            self.voidable[order.name] = order
            self._thin_voidable(order.active_at)
            return
        self.finished[order.name] = order
        if len(self.finished) > MAX_FINISHED:
            self._put_away(self.known.pop(self.finished.popitem(last=False)[0]))

    def _thin_voidable(self, now: int) -> None:
        """An order goes once its node has closed it, and has had the time to forget it."""
        kept = self.voidable
        while len(kept) > MAX_FINISHED:
            closed = (order for order in kept.values() if not order.more_may_follow)
            order = next(closed, None) or next(iter(kept.values()))
            is_followed = order.more_may_follow or order.active_at > now - self.follow_ns
            if is_followed and len(kept) <= MAX_VOIDABLE:
                return
            del kept[order.name], self.known[order.name]
            self._put_away(order)

    def _put_away(self, order: LiveOrder) -> None:
        stream, outcome = order.stream, order.outcome
        if outcome and stream.terms and order.opened and order.holding == order.is_requester:
            place = stream.acknowledged, stream.saved_lost, stream.settled, stream.last_seen
            past = Past(order.peer, order.opened, order.submitted_ns, order.terms, outcome, *place)
            self.past.forget_before(outcome.at_ns - self.follow_ns)
            self.past.put(order.name, past, outcome.at_ns)
            if order.holding:
                self.past_verdicts.add(order.name, order.opened, outcome, self.follow_ns)


def _is_stopped(order: LiveOrder) -> bool:
    """An order that the nodes lack counts only with its `opened`, which spares its namesakes."""
    assert order.outcome
    is_lost = order.outcome.reason is Reason.HISTORY_LOST and order.opened > 0
    return is_lost or order.outcome.state == "failed"


def _repeat_with_cancel(order: LiveOrder, now: int) -> None:
    order.repeat(now)
    if order.cancelling:
        order.send_cancel(now)
