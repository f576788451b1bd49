"""The orders that a session knows of, and which of them next needs the clock."""

import heapq
from collections import OrderedDict
from collections.abc import Iterator

from entlink.client.order import Order
from entlink.model.time import NEVER

MAX_UNRECORDED = 16_384
"""Verdicts that wait for a dead node. Past this the oldest is left `unconfirmed`."""
MAX_FINISHED = 256
"""Finished orders that are remembered, because a restarted node may repeat their pairs."""


class OrderBook:
    def __init__(self) -> None:
        self.open: dict[str, Order] = {}
        self.unrecorded: OrderedDict[str, Order] = OrderedDict()
        self.finished: OrderedDict[str, Order] = OrderedDict()
        self._timers: list[tuple[int, int, Order]] = []
        self._timers_set = 0

    def find(self, name: str) -> Order | None:
        return self.open.get(name) or self.unrecorded.get(name) or self.finished.get(name)

    def add(self, order: Order) -> None:
        self.finished.pop(order.name, None)
        self.open[order.name] = order

    def remove(self, order: Order) -> None:
        if self.open.get(order.name) is order:
            del self.open[order.name]
        order.scheduled_at = NEVER

    def review(self, order: Order) -> None:
        """Call after anything that may have changed the order."""
        if order.is_over:
            self._file(order)
        elif (wake_at := order.wake_at) != order.scheduled_at:
            order.scheduled_at = wake_at
            if wake_at < NEVER:
                self._set_timer(wake_at, order)

    @property
    def wake_at(self) -> int:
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
        if len(self._timers) > 4 * len(self.open) + 64:
            live = {t[2].name: t for t in self._timers if t[0] == t[2].scheduled_at}
            self._timers = sorted(live.values())
        self._timers_set += 1
        heapq.heappush(self._timers, (wake_at, self._timers_set, order))

    def _file(self, order: Order) -> None:
        name = order.name
        if self.open.get(name) is order:
            self.remove(order)
            if order.unrecorded:
                _keep(self.unrecorded, order, MAX_UNRECORDED)
            elif order.may_be_admitted:
                _keep(self.finished, order, MAX_FINISHED)
        elif not order.unrecorded and self.unrecorded.get(name) is order:
            del self.unrecorded[name]
            _keep(self.finished, order, MAX_FINISHED)


def _keep(orders: OrderedDict[str, Order], order: Order, limit: int) -> None:
    orders[order.name] = order
    if len(orders) > limit:
        orders.popitem(last=False)
