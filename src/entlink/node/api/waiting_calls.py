"""The names under which clients wait to place orders, so that a cancel reaches them.

Between two tries no order has such a name. So the node tells the clients that wait, whose calls
then end whatever becomes of the node. It also remembers when the name was cancelled, for the tries
that are on their way and the clients that are not connected. A call that begins later may use it.
"""

from collections import defaultdict
from dataclasses import dataclass

from entlink.model.limits import MAX_OPEN_PER_APPLICATION
from entlink.model.names import MADE_UP, app_of, flow_of
from entlink.model.orders import Quote
from entlink.model.recent import Recent
from entlink.model.refusals import can_pass
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.wire.client_messages import CalledOff, Cancel, Order, WatchCancels

_ROUNDED_OFF = 16
"""A try asks for the time that its call has left, less at most this fraction."""


@dataclass(slots=True)
class _Try:
    connection: ClientConnection
    submitted: int
    waits_until: int
    called_off_by: int = 0
    """The count of `pongs` that shows that its client has heard of a cancel."""


class WaitingCalls:
    """Each of the node's applications has its own tables, so a flood hides nobody else's names."""

    def __init__(self, clients: Clients) -> None:
        self._clients = clients
        most = MAX_OPEN_PER_APPLICATION
        self._last_try = defaultdict[str, Recent[str, _Try]](lambda: Recent(most))
        self._cancelled_at = defaultdict[str, Recent[str, int]](lambda: Recent(most))

    def watch(self, connection: ClientConnection, request: WatchCancels, now: int) -> None:
        if not connection.watches_cancels:
            connection.watches_cancels, since = True, connection.clock.expected_at(request.since)
            for name, at in self._cancelled_at[connection.flow].items():
                if at >= since:
                    connection.send(CalledOff(name, connection.clock.at_least(now) - (now - at)))

    def cancel(self, request: Cancel, now: int) -> None:
        """A request that names a link or an admission is about one try, and not about its call."""
        name = request.order
        if request.peer or request.opened or request.if_abandoned or MADE_UP in name:
            return
        self._cancelled_at[flow_of(name)].put(name, now, now)
        last = self._last_try_of(name)
        for connection in self._clients.of(app_of(flow_of(name))):
            if connection.watches_cancels:
                connection.send(CalledOff(name, connection.clock.at_least(now)))
                if last and last.connection is connection and not last.called_off_by:
                    last.called_off_by = connection.probe(now)

    def is_cancelled(self, connection: ClientConnection, order: Order, now: int) -> bool:
        """Call for each try of a call that waits."""
        assert order.called is not None
        name = f"{connection.flow}/{order.id}"
        until = now + order.terms.deadline_ns + order.terms.deadline_ns // _ROUNDED_OFF
        self._last_try[connection.flow].put(name, _Try(connection, order.submitted, until), now)
        cancelled_at = self._cancelled_at[connection.flow].get(name)
        return (
            cancelled_at is not None and connection.clock.expected_at(order.called) <= cancelled_at
        )

    def was_called_off(self, name: str, submitted: int | None) -> bool:
        """Whether a cancel has ended the call that made this try."""
        last = self._last_try_of(name)
        return bool(
            last and last.submitted == submitted and 0 < last.called_off_by <= last.connection.pongs
        )

    def may_try_again(self, name: str, refusal: Quote, now: int) -> bool:
        last = self._last_try_of(name)
        return last is not None and can_pass(refusal) and now < last.waits_until

    def _last_try_of(self, name: str) -> _Try | None:
        table = self._last_try.get(flow_of(name))
        return table.get(name) if table else None
