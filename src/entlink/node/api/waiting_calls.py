"""The names under which clients wait to place orders, so that a cancel reaches them.

Between two tries no order has such a name. So the node remembers when it was cancelled, and refuses
the next try of any call that began before. A call that begins later may use the name.
"""

from collections import defaultdict

from entlink.model.limits import MAX_OPEN_PER_APPLICATION
from entlink.model.names import flow_of
from entlink.model.orders import Quote, Reason
from entlink.model.recent import Recent
from entlink.node.connection import ClientConnection
from entlink.wire.client_messages import Cancel, Order

_ROUNDED_OFF = 16
"""A try asks for the time that its call has left, less at most this fraction."""


def _new_table() -> Recent[str, int]:
    return Recent(MAX_OPEN_PER_APPLICATION)


class WaitingCalls:
    """Each of the node's applications has its own tables, so a flood hides nobody else's names."""

    def __init__(self) -> None:
        self._waits_until = defaultdict[str, Recent[str, int]](_new_table)
        self._cancelled_at = defaultdict[str, Recent[str, int]](_new_table)

    def cancel(self, request: Cancel, now: int) -> None:
        """A request that names a link or an admission is about one try, and not about its call."""
        if not (request.peer or request.opened or request.if_abandoned):
            self._cancelled_at[flow_of(request.order)].put(request.order, now, now)

    def is_cancelled(self, connection: ClientConnection, order: Order, now: int) -> bool:
        """Call for each try of a call that waits."""
        assert order.called is not None
        name = f"{connection.flow}/{order.id}"
        left_ns = order.terms.deadline_ns + order.terms.deadline_ns // _ROUNDED_OFF
        self._waits_until[connection.flow].put(name, now + left_ns, now)
        cancelled_at = self._cancelled_at[connection.flow].get(name)
        return (
            cancelled_at is not None and connection.clock.expected_at(order.called) <= cancelled_at
        )

    def may_try_again(self, name: str, refusal: Quote, now: int) -> bool:
        table = self._waits_until.get(flow_of(name))
        is_final = (
            refusal.retry_after_ms is None and refusal.reason is not Reason.OVER_RECEIVER_LIMIT
        )
        return table is not None and not is_final and now < (table.get(name) or now)
