"""Orders and quotes that this end has put to the lead, until they are answered."""

from dataclasses import dataclass
from functools import partial

from entlink.model.orders import Quote, Reason
from entlink.node.alarms import Ring
from entlink.node.end import End
from entlink.node.history.order import Order
from entlink.node.limits import ANSWER_PATIENCE_NS, MAX_OPEN_PER_LINK
from entlink.node.refusals import refusal
from entlink.node.service.connection import Connection
from entlink.node.service.readers import Readers
from entlink.node.service.tally import Tally
from entlink.wire.client_messages import Quoted
from entlink.wire.peer_messages import Request


@dataclass(slots=True)
class _Asked:
    request: Request
    connection: Connection | None
    """None once the client has been refused for want of an answer."""
    ref: int | None
    """The client's reference, for a quote."""
    give_up: Ring
    deadline: int
    """On the client's clock."""


class Placing:
    def __init__(self, end: End, readers: Readers, tally: Tally) -> None:
        self.asked: dict[str, _Asked] = {}
        self._end = end
        self._readers = readers
        self._tally = tally

    def connections(self) -> list[Connection]:
        return [asked.connection for asked in self.asked.values() if asked.connection]

    def ask(
        self, request: Request, connection: Connection, ref: int | None, deadline: int, now: int
    ) -> None:
        ticket = request.ticket
        give_up_at = now + min(ANSWER_PATIENCE_NS, 3 * ticket.terms.deadline_ns // 4)
        asked = _Asked(request, connection, ref, partial(self._give_up, ticket.name), deadline)
        if earlier := self.asked.get(ticket.name):
            if (earlier.request.holder, earlier.request.ticket) != (request.holder, ticket):
                self._tell(asked, refusal(Reason.ID_IN_USE), now)
            else:
                earlier.connection = connection
                self._end.alarms[earlier.give_up] = give_up_at
        elif len(self.asked) >= MAX_OPEN_PER_LINK:
            self._tell(asked, refusal(Reason.TOO_MANY_ORDERS), now)
        else:
            self.asked[ticket.name] = asked
            self._end.alarms[asked.give_up] = give_up_at
            self._end.to_lead.append(request)

    def reconnect(self, order: Order, connection: Connection) -> None:
        """The holder has placed its order again, not having heard the answer."""
        if asked := self.asked.get(order.name):
            asked.connection = connection
        self._readers.attach(order, connection)

    def answered(self, name: str, quote: Quote, now: int) -> None:
        if name in self.asked:
            self._tell(self._close(name), quote, now)

    def ask_again(self) -> None:
        """A new session has caught up, so what is still unknown was never admitted."""
        for name, asked in list(self.asked.items()):
            if name in self._end.book.open:
                continue
            if asked.connection is None:
                self._close(name)
            else:
                self._end.to_lead.append(asked.request)

    def review(self, order: Order, now: int) -> None:
        """The lead has admitted an order. Connect it to the client that asked."""
        asked = self.asked.get(order.name)
        if asked is None:
            return
        end, connection = self._end, asked.connection
        order.stated_deadline = asked.deadline
        # Once the lead might be making pairs for it, the order can no longer be refused.
        if not end.leads or order.record.opened <= end.replica.safe_stamp or connection is None:
            self._close(order.name)
        if connection is None:
            end.cancel(order, Reason.LINK_DOWN)
        elif connection.closed:
            self._readers.detach(order, now)
        elif order not in self._readers:
            self._readers.attach(order, connection)

    def _give_up(self, name: str, now: int) -> None:
        asked = self.asked[name]
        self._tell(asked, refusal(Reason.LINK_DOWN), now)
        asked.connection = None
        if asked.ref is not None:
            self._close(name)
        elif order := self._end.book.open.get(name):
            self._readers.detach(order, now)

    def _close(self, name: str) -> _Asked:
        asked = self.asked.pop(name)
        self._end.alarms.pop(asked.give_up, None)
        return asked

    def _tell(self, asked: _Asked, quote: Quote, now: int) -> None:
        if asked.connection is None:
            return
        if asked.ref is None:
            self._tally.refuse(asked.connection, asked.request.ticket, quote, now)
        else:
            asked.connection.send(Quoted(asked.ref, quote))
