"""The incoming orders that wait until the application asks for them."""

from collections.abc import Iterator

from entlink.client.conversation import logger
from entlink.client.leg import Leg
from entlink.client.live_order import live
from entlink.client.order import ClientOrder
from entlink.client.session import Session

MAX_FINISHED = 4_096
"""So many finished orders are kept. The node's limits bound the others."""
_THINNED_EVERY = 256


class Inbox:
    def __init__(self) -> None:
        self._orders: dict[ClientOrder, None] = {}
        self._full_at = MAX_FINISHED + _THINNED_EVERY

    def __iter__(self) -> Iterator[ClientOrder]:
        """The oldest comes first."""
        return iter(self._orders)

    def add(self, order: ClientOrder, session: Session) -> None:
        self._orders[order] = None
        if len(self._orders) >= self._full_at:
            self._thin(session)

    def remove(self, order: ClientOrder) -> None:
        del self._orders[order]

    def _thin(self, session: Session) -> None:
        """Legs go first, as every group leaves many that the application has no use for."""
        finished = [
            order
            for order in self._orders
            if not session.knows(order) or (order.is_over and not _may_have_pairs(order))
        ]
        finished.sort(key=lambda order: not isinstance(order, Leg))
        for order in (dropped := finished[:-MAX_FINISHED]):
            self.remove(order)
        if count := sum(not isinstance(order, Leg) for order in dropped):
            logger.warning("`receive` will not return %d old orders, which have ended", count)
        self._full_at = len(self._orders) + _THINNED_EVERY


def _may_have_pairs(order: ClientOrder) -> bool:
    """Measured pairs can still be read after their order's end."""
    return order.terms.mode == "measure" and bool(
        order.stream.waiting or live(order).more_may_follow
    )
