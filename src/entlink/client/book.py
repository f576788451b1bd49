"""The orders that a session knows of, and which of them next needs the clock."""

import heapq
from collections import OrderedDict, deque
from collections.abc import Iterator

from entlink.client.failures import Failures
from entlink.client.order import Order
from entlink.model.time import NEVER

MAX_UNRECORDED = 16_384
"""Verdicts that wait for a dead node. Past this the oldest is left `unconfirmed`."""
MAX_REPEATING = 256
"""Verdicts that are repeated at a time. A node hangs up on a client that sends all of them."""
MAX_FINISHED = 256
"""Finished orders that are remembered, because a restarted node may repeat their pairs.

As many again are kept of those that may yet hear of a void, so that no others crowd them out.
"""


class OrderBook:
    def __init__(self) -> None:
        self.open: dict[str, Order] = {}
        self.unrecorded: OrderedDict[str, Order] = OrderedDict()
        self.finished: OrderedDict[str, Order] = OrderedDict()
        self.voidable: OrderedDict[str, Order] = OrderedDict()
        self.failures = Failures()
        self.to_repeat: deque[Order] = deque()
        self._repeating: set[str] = set()
        self._timers: list[tuple[int, int, Order]] = []
        self._timers_set = 0
        self._changed: dict[Order, None] = {}  # their timers are set when next asked for

    def find(self, name: str) -> Order | None:
        live = self.open.get(name) or self.unrecorded.get(name)
        return live or self.finished.get(name) or self.voidable.get(name)

    def unfulfilled(self, active_since: int) -> Iterator[Order]:
        """The finished orders whose last acknowledgement, or a void, may still be owed."""
        for order in (*self.voidable.values(), *self.finished.values()):
            is_recent = order.more_may_follow or order.active_at > active_since
            if is_recent and not (order.outcome and order.outcome.fulfilled):
                yield order

    def add(self, order: Order) -> None:
        self.finished.pop(order.name, None)
        self.voidable.pop(order.name, None)
        self.failures.discard(order.name)
        self.unrecorded.pop(order.name, None)
        self._repeating.discard(order.name)
        self.open[order.name] = order

    def remove(self, order: Order) -> None:
        if self.open.get(order.name) is order:
            del self.open[order.name]
        order.scheduled_at = NEVER
        self._changed.pop(order, None)

    def review(self, order: Order) -> None:
        """Call after anything that may have changed the order."""
        if order.is_over:
            self._file(order)
        else:
            self._changed[order] = None

    def restart_verdicts(self) -> None:
        self.to_repeat = deque(self.unrecorded.values())
        self._repeating.clear()

    def verdicts_to_repeat(self) -> Iterator[Order]:
        """The next few since `restart_verdicts`, as earlier ones are recorded."""
        while self.to_repeat and len(self._repeating) < MAX_REPEATING:
            order = self.to_repeat.popleft()
            if order.name in self.unrecorded:
                self._repeating.add(order.name)
                yield order

    @property
    def wake_at(self) -> int:
        if self._changed:
            for order in self._changed:
                if (wake_at := order.wake_at) != order.scheduled_at:
                    self._set_timer(wake_at, order)
            self._changed.clear()
        timers = self._timers
        while timers and timers[0][0] != timers[0][2].scheduled_at:
            heapq.heappop(timers)
        return timers[0][0] if timers else NEVER

    def due(self, now: int) -> Iterator[Order]:
        while self.wake_at <= now:
            order = heapq.heappop(self._timers)[2]
            order.scheduled_at = NEVER
            yield order

    def _set_timer(self, wake_at: int, order: Order) -> None:
        order.scheduled_at = wake_at
        if wake_at == NEVER:
            return
        if len(self._timers) > 4 * len(self.open) + 64:
            live = {t[2].name: t for t in self._timers if t[0] == t[2].scheduled_at}
            self._timers = sorted(live.values())
        self._timers_set += 1
        heapq.heappush(self._timers, (wake_at, self._timers_set, order))

    def _file(self, order: Order) -> None:
        name = order.name
        if self.open.get(name) is order:
            self.remove(order)
            outcome = order.outcome
            if outcome and outcome.state == "failed" and not order.is_requester:
                self.failures.add(name, order.peer, order.terms, outcome.reason, outcome.at_ns)
            if order.unrecorded:
                self.unrecorded[name] = order
                if len(self.unrecorded) > MAX_UNRECORDED:
                    self._finish(next(iter(self.unrecorded.values())))
            elif order.may_be_admitted:
                self._finish(order)
        elif not order.unrecorded and self.unrecorded.get(name) is order:
            self._finish(order)

    def _finish(self, order: Order) -> None:
        self.unrecorded.pop(order.name, None)
        self._repeating.discard(order.name)
        kept = self.voidable if order.may_be_voided else self.finished
        kept[order.name] = order
        if len(kept) > MAX_FINISHED:
            kept.popitem(last=False)
