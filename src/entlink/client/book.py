"""The orders that a session knows of, and which of them next needs the clock."""

import heapq
from collections import OrderedDict
from collections.abc import Iterator
from operator import attrgetter

from entlink.client.backlog import ReconnectBacklog
from entlink.client.failures import HeardFailures
from entlink.client.order import Order
from entlink.client.past import MAX_PAST, Past
from entlink.client.standing import StandingOrder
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


class OrderBook:
    def __init__(self) -> None:
        self.known: dict[str, Order] = {}
        """Each is in one of the next four too."""
        self.open: dict[str, Order] = {}
        self.unrecorded: OrderedDict[str, Order] = OrderedDict()
        self.finished: OrderedDict[str, Order] = OrderedDict()
        self.voidable: OrderedDict[str, Order] = OrderedDict()
        self.failures = HeardFailures()
        self.past = Recent[str, Past](MAX_PAST)
        """Those that `finished` and `voidable` have no room for."""
        self.follow_ns = MIN_FOLLOW_NS
        self.requests = ReconnectBacklog(lambda order: order.is_unanswered and not order.detached)
        self.verdicts = ReconnectBacklog(lambda order: self.unrecorded.get(order.name) is order)
        self.endings = ReconnectBacklog(attrgetter("is_asking"))
        self.wake_at = NEVER
        """Call `set_timers` first if there are any `untimed`. It may be sooner than need be."""
        self.untimed: dict[Order, None] = {}
        """Those that may need an earlier timer. Pairs that are taken at once never get one."""
        self._timers: list[tuple[int, int, Order]] = []
        self._timers_set = 0

    def unfulfilled(self, active_since: int) -> Iterator[Order]:
        """The finished orders whose last acknowledgement, or a void, may still be owed."""
        for order in (*self.voidable.values(), *self.finished.values()):
            is_recent = order.more_may_follow or order.active_at > active_since
            if is_recent and (
                order.may_be_voided or not (order.outcome and order.outcome.fulfilled)
            ):
                yield order

    def add(self, order: Order) -> None:
        name = order.name
        if name in self.known:
            self.known[name].is_asking = False
            for earlier in (self.unrecorded, self.finished, self.voidable):
                earlier.pop(name, None)
        if not order.is_requester:
            self.failures.discard(name)
        self.known[name] = self.open[name] = order

    def remove(self, order: Order) -> None:
        """Forget it, unless its verdict may have to be repeated."""
        name = order.name
        if self.open.get(name) is order:
            del self.known[name]
            self._close(order)
        elif self.known.get(name) is order and not order.is_requester:
            del self.known[name]
            order.is_asking = False
            self.finished.pop(name, None)
            self.voidable.pop(name, None)

    def review(self, order: Order) -> None:
        """Call after anything that may have changed the order."""
        if order.is_over:
            self._file(order)
        elif order.stream.waiting or order.fail_at < order.scheduled_at:
            self.untimed[order] = None
        elif type(order) is StandingOrder and order.wake_at != order.scheduled_at:
            self._stop_timer(order)  # or each period that was served would wake the client
            self.untimed[order] = None

    def restore(self, order: Order, past: Past) -> None:
        order.restore(past)
        self.known[order.name] = order
        self._finish(order)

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

    def due(self, now: int) -> Iterator[Order]:
        """The caller reviews each."""
        self.set_timers()
        while self.wake_at <= now:
            order = self._timers[0][2]
            self._stop_timer(order)
            yield order
            self.set_timers()

    def _stop_timer(self, order: Order) -> None:
        order.scheduled_at, timers = NEVER, self._timers
        while timers and timers[0][0] != timers[0][2].scheduled_at:
            heapq.heappop(timers)
        self.wake_at = timers[0][0] if timers else NEVER

    def _close(self, order: Order) -> None:
        del self.open[order.name]
        self.untimed.pop(order, None)
        if order.scheduled_at < NEVER:
            self._stop_timer(order)

    def _file(self, order: Order) -> None:
        name = order.name
        if self.open.get(name) is order:
            self._close(order)
            if not order.is_requester and (outcome := order.outcome) and outcome.state == "failed":
                failure = order.terms, outcome.reason, outcome.at_ns, order.opened
                self.failures.add(name, order.peer, *failure)
            if order.unrecorded:
                self.unrecorded[name] = order
                if len(self.unrecorded) > MAX_UNRECORDED:
                    self._finish(next(iter(self.unrecorded.values())))
            elif order.may_be_admitted:
                self._finish(order)
            else:
                del self.known[name]
        elif not order.unrecorded and self.unrecorded.get(name) is order:
            self._finish(order)

    def _finish(self, order: Order) -> None:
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

    def _put_away(self, order: Order) -> None:
        stream, outcome, order.is_asking = order.stream, order.outcome, False
        if outcome and order.opened and order.holding == order.is_requester:
            place = stream.acknowledged, stream.saved_lost, stream.settled, stream.last_seen
            past = Past(order.peer, order.opened, order.terms, outcome, *place)
            self.past.forget_before(outcome.at_ns - self.follow_ns)
            self.past.put(order.name, past, outcome.at_ns)
