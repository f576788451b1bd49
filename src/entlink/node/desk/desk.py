"""Checks each request of a client, and takes it to the link that it concerns."""

from collections.abc import Iterable

from entlink.model.names import flow_of, link_name, link_of, order_name, origin_of
from entlink.model.orders import Reason
from entlink.model.physics import Basis, can_be_drawn
from entlink.node.desk import reports
from entlink.node.desk.console import Console
from entlink.node.desk.look_up import look_up, open_orders
from entlink.node.desk.ordering import Ordering
from entlink.node.desk.parking import Parking, must_wait
from entlink.node.history.order import Order
from entlink.node.link import Link
from entlink.node.links import Links
from entlink.node.service.clients import Clients
from entlink.node.service.connection import Connection
from entlink.wire import client_messages as client
from entlink.wire.records import REQUESTER

_AboutPairs = client.Ack | client.Resume | client.Verdict


class Desk:
    def __init__(self, links: Links, clients: Clients, console: Console) -> None:
        self.parking = Parking()
        self._node = clients.config.name
        self._links = links
        self._clients = clients
        self._console = console
        self._ordering = Ordering(links, clients)

    def handle(self, connection: Connection, request: client.Request, now: int) -> None:
        if not connection.app:
            if replaced := self._clients.greet(connection, request):
                self.hang_up(replaced, now)
            if connection.app:  # its pongs also say more of its clock than a `hello` that waited
                self._clients.reaches.begin(connection, now)
            return
        match request:
            case client.Ack() | client.Verdict() | client.Resume():
                self._follow_up(connection, request, now)
            case client.Cancel():
                self._cancel(connection, request)
            case client.Release(pairs=pairs):
                for name, group in _by_link(pairs).items():
                    if link := self._links.use(name):
                        link.end.memory.release(connection.app, group, now)
            case client.Order():
                self._order(connection, request, now)
            case client.Pong():
                self._pong(connection)
                self._clients.reaches.answered(connection, now)
            case client.Operate():
                self._operate(connection, request, now)
            case client.GetQuote():
                if _is_valid(connection, request.terms.objection, request.ref):
                    self._ordering.quote(connection, request, now)
            case client.LookUp():
                connection.send(look_up(self._links, self._clients, connection, request, now))
            case client.GetOrders():
                connection.send(open_orders(self._links, self._node, connection, request, now))
            case client.Accept():
                self._accept(connection, request)
            case client.GetLinks():
                neighbours = [reports.neighbour(link, now) for link in self._links]
                connection.send(client.Links(request.ref, neighbours))
            case client.Inspect() | client.Drain():
                self._console.handle(connection, request, now)
            case client.Hello():
                connection.reject(client.Error("invalid", "`hello` comes only once"))

    def unpark(self, link: Link, now: int) -> None:
        """Handle the requests that were waiting for this link, if they need wait no longer."""
        for connection, request in self.parking.take_ready(link):
            if not connection.closed:  # a reload may have taken its application away
                self.handle(connection, request, now)

    def hang_up(self, connection: Connection, now: int) -> None:
        """The orders of a closed connection wait for their clients to come back."""
        left = self.parking.forget(connection)
        for link, order in self._orders_read_by(connection):
            link.readers.detach(order, now)
            left.append(order)
        for order in left:
            if order.record.holder == connection.client:
                order.holder_left, order.left_at = not connection.rejected, now

    def _order(self, connection: Connection, request: client.Order, now: int) -> None:
        objection = request.terms.objection or _objection_to(request.bases)
        if not _is_valid(connection, objection, None):
            return
        name = order_name(self._node, connection.app, request.id)
        link = self._links.use(link_name(self._node, request.peer))
        is_retry = request.submitted < connection.greeted_at
        if link and (
            link.end.book.is_damaged(name) or (is_retry and not link.end.replica.caught_up)
        ):
            # It may have been admitted before.
            self.parking.park(name, link, connection, request)
        else:
            self._ordering.place(name, link, connection, request, now)

    def _follow_up(self, connection: Connection, request: _AboutPairs, now: int) -> None:
        name = request.order
        if isinstance(request, client.Ack):
            link = self._link_of(name)
        else:
            link = self._links.use(link_name(self._node, request.peer))
        if link and must_wait(link, name) and self._could_be_its_own(connection, name, link):
            self.parking.park(name, link, connection, request)
            return

        order = link.end.book.find(name) if link else None
        if link is None or order is None or not _may(connection, order, request):
            _answer_unknown(connection, request)
            return
        match request:
            case client.Ack():
                link.progress.acknowledge(order, connection.client, request)
            case client.Verdict():
                link.verdicts.decide(order, connection, request, now)
            case client.Resume():
                holds = request.take_over or order.record.holder == connection.client
                if request.deadline is not None and order.side == REQUESTER and holds:
                    link.restate(order, request.deadline, connection.clock, now)
                link.progress.resume(order, connection, request, now)

    def _cancel(self, connection: Connection, request: client.Cancel) -> None:
        """`ok` says that the order will not go on, which is also true of one that was refused."""
        name, ref = request.order, request.ref
        operator = self._clients.is_operator(connection)
        own = self._placed_by(connection, name)
        link = self._link_of(name)
        if link is None and (own or operator):
            link = self._link_asked_for(name)
        incoming_on = self._links.use(link_name(self._node, origin_of(name)))
        if link is None and incoming_on and not incoming_on.end.replica.caught_up:
            link = incoming_on  # this disk may have lost the order
        if link and must_wait(link, name):
            asked = link.placing.asked.get(name)
            if asked and asked.connection is None and (own or operator):
                connection.send(client.Ok(ref))  # refused, and cancelled if it turns out admitted
            else:
                self.parking.park(name, link, connection, request)
            return

        order = link.end.book.find(name) if link else None
        if link and order and (operator or order.app == connection.app):
            link.end.cancel(order, Reason.CANCELLED)
            connection.send(client.Ok(ref))
        elif not own and not (operator and link):
            connection.send(client.Error("invalid", "there is no such order here", ref))
        elif link or all(each.end.replica.caught_up for each in self._links):
            connection.send(client.Ok(ref))
        else:
            connection.send(client.Error("busy", "it may be on a link that is catching up", ref))

    def _could_be_its_own(self, connection: Connection, name: str, link: Link) -> bool:
        """A request that waits draws those about the same order to its link, whoever sends them."""
        comes_over_link = origin_of(name) == link.end.config.peer
        return comes_over_link or self._placed_by(connection, name)

    def _placed_by(self, connection: Connection, name: str) -> bool:
        return flow_of(name) == f"{self._node}/{connection.app}"

    def _link_of(self, name: str) -> Link | None:
        parked = self.parking.orders.get(name)
        return parked.link if parked else self._links.of_order(name)

    def _link_asked_for(self, name: str) -> Link | None:
        """The link that has yet to answer this order, or else one that has refused it."""
        refused_on = (link for link in self._links if name in link.tally.refusals)
        return self._links.asked_on(name) or next(refused_on, None)

    def _pong(self, connection: Connection) -> None:
        """Hand-overs may have been waiting for it, but only if it was asked for."""
        if connection.owes_pong:
            connection.owes_pong = False
            for link, order in self._orders_read_by(connection):
                link.end.replica.touched[order] = None

    def _orders_read_by(self, connection: Connection) -> list[tuple[Link, Order]]:
        return [
            (link, order)
            for name, link_of_order in connection.reading.items()
            if (link := self._links.use(link_of_order)) and (order := link.end.book.open.get(name))
        ]

    def _accept(self, connection: Connection, request: client.Accept) -> None:
        if not _is_valid(connection, _objection_to(request.bases), request.ref):
            return
        connection.accept(request)
        connection.send(client.Ok(request.ref))
        for link in self._links:
            if link.end.book.open and link.end.replica.caught_up:
                self._links.stirred[link] = None
                link.receiving.adopt_orphans()

    def _operate(self, connection: Connection, request: client.Operate, now: int) -> None:
        ref = request.ref
        name, *others = _by_link(action.pair for action in request.actions)
        if others:
            connection.send(client.Error("invalid", "one request acts on one link's pairs", ref))
        elif (link := self._links.use(name)) is None:
            connection.send(client.Results(ref, [None] * len(request.actions)))
        elif error := link.end.memory.operate(
            (connection.app, connection.client, ref),
            request.actions,
            lambda results: connection.send(client.Results(ref, results)),
            now,
        ):
            connection.send(error)


def _by_link(pairs: Iterable[str]) -> dict[str, list[str]]:
    groups: dict[str, list[str]] = {}
    for pair in pairs:
        groups.setdefault(link_of(pair), []).append(pair)
    return groups


def _objection_to(bases: tuple[Basis, ...]) -> str | None:
    return None if can_be_drawn(bases) else "each basis needs a positive, finite weight"


def _is_valid(connection: Connection, objection: str | None, ref: int | None) -> bool:
    """If not, the client is told; with no `ref` to answer, by closing."""
    if objection is None:
        return True
    error = client.Error("invalid", objection, ref)
    if ref is None:
        connection.reject(error)
    else:
        connection.send(error)
    return False


def _may(connection: Connection, order: Order, request: _AboutPairs) -> bool:
    own = order.app == connection.app
    if isinstance(request, client.Verdict) and order.side == REQUESTER:
        return own and order.record.holder == connection.client
    return own


def _answer_unknown(connection: Connection, request: _AboutPairs) -> None:
    """Another application's order gets the same answers as one that does not exist."""
    match request:
        case client.Resume():
            connection.send(client.Status(request.order, "unknown"))
        case client.Verdict():
            connection.send(client.Recorded(request.order))
