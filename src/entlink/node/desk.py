"""Clients' requests: who may ask what, and which link each request concerns."""

import math
from collections.abc import Iterable

from entlink.model.names import link_name, order_name
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Basis
from entlink.node.history.order import Order
from entlink.node.limits import MAX_PARKED
from entlink.node.link import Link
from entlink.node.links import Links
from entlink.node.refusals import refusal
from entlink.node.service.clients import Clients
from entlink.node.service.connection import Connection
from entlink.node.service.status import status
from entlink.wire import client_messages as client
from entlink.wire.peer_messages import Request
from entlink.wire.records import REQUESTER, Ticket

_AboutAnOrder = client.Order | client.Ack | client.Resume | client.Verdict | client.Cancel


class Desk:
    def __init__(self, node: str, links: Links, clients: Clients) -> None:
        self._node = node
        self._links = links
        self._clients = clients
        self.parked: dict[str, tuple[Link, list[tuple[Connection, _AboutAnOrder]]]] = {}
        self._quotes = 0

    def handle(self, connection: Connection, request: client.Request, now: int) -> None:
        match request:
            case client.Ack() | client.Verdict() | client.Resume() | client.Cancel():
                self._about(request.order, connection, request, now)
            case client.Release(pairs=pairs):
                for name, group in _by_link(pairs).items():
                    if link := self._links.use(name):
                        link.end.memory.release(connection.app, group, now)
            case client.Order():
                if _bases_are_valid(connection, request.bases, None):
                    name = order_name(self._node, connection.app, request.id)
                    self._about(name, connection, request, now)
            case client.Pong():
                self._pong(connection)
            case client.Operate():
                self._operate(connection, request)
            case client.GetQuote():
                self._quote(connection, request, now)
            case client.LookUp():
                connection.send(self._look_up(connection, request, now))
            case client.Accept():
                self._accept(connection, request)
            case _:
                connection.reject(client.Error("invalid", "`hello` comes only once"))

    def unpark(self, link: Link, now: int) -> None:
        """Handle the requests that were waiting for this link, if they need wait no longer."""
        for name, (waited_for, requests) in list(self.parked.items()):
            if waited_for is link and not self._must_wait(link, name):
                del self.parked[name]
                for connection, request in requests:
                    connection.parked -= 1
                    self._about(name, connection, request, now)

    def hang_up(self, connection: Connection, now: int) -> None:
        """The orders of a closed connection wait for their clients to come back."""
        for name, link_of_order in list(connection.reading.items()):
            link = self._links.use(link_of_order)
            if link and (order := link.end.book.open.get(name)):
                link.readers.detach(order, now)
        for name, (_, requests) in list(self.parked.items()) if connection.parked else ():
            requests[:] = [parked for parked in requests if parked[0] is not connection]
            if not requests:
                del self.parked[name]

    def _pong(self, connection: Connection) -> None:
        """Hand-overs may have been waiting for it, but only if it was asked for."""
        for name, link_of_order in connection.reading.items() if connection.owes_pong else ():
            link = self._links.use(link_of_order)
            if link and (order := link.end.book.open.get(name)):
                link.end.replica.touched[order] = None
        connection.owes_pong = False

    def _about(self, name: str, connection: Connection, request: _AboutAnOrder, now: int) -> None:
        if isinstance(request, client.Ack | client.Cancel):
            parked = self.parked.get(name)
            link = parked[0] if parked else self._links.of_order(name)
            if link is None and isinstance(request, client.Cancel):
                link = next((k for k in self._links if name in k.placing.asked), None)
        else:
            link = self._links.use(link_name(self._node, request.peer))
        if isinstance(request, client.Order) and not self._is_retry(connection, request, link):
            return self._place(name, connection, request, link, now)
        if link and self._must_wait(link, name):
            return self._park(name, link, connection, request)
        if isinstance(request, client.Order):
            return self._place(name, connection, request, link, now)

        order = link.end.book.find(name) if link else None
        if link is None or order is None or not self._may(connection, order, request):
            return _answer_unknown(connection, request)
        match request:
            case client.Ack():
                link.progress.acknowledge(order, request.through, request.lost)
            case client.Verdict():
                link.progress.decide(order, connection, request, now)
            case client.Resume():
                link.progress.resume(order, connection, request, now)
            case client.Cancel():
                link.end.cancel(order, Reason.CANCELLED)
                connection.send(client.Ok(request.ref))
        return None

    @staticmethod
    def _is_retry(connection: Connection, request: client.Order, link: Link | None) -> bool:
        """Whether an earlier process of this node may have admitted it, so that it must wait."""
        earlier = request.submitted < connection.greeted_at
        return earlier and link is not None and not link.end.replica.caught_up

    @staticmethod
    def _must_wait(link: Link, name: str) -> bool:
        unanswered = name in link.placing.asked and name not in link.end.book.open
        return unanswered or not link.end.replica.caught_up

    def _park(self, name: str, link: Link, connection: Connection, request: _AboutAnOrder) -> None:
        connection.parked += 1
        self.parked.setdefault(name, (link, []))[1].append((connection, request))
        if connection.parked > MAX_PARKED:
            connection.reject(client.Error("busy", f"over {MAX_PARKED} requests are waiting"))

    def _may(self, connection: Connection, order: Order, request: _AboutAnOrder) -> bool:
        if isinstance(request, client.Cancel):
            return self._may_see(connection, order)
        if isinstance(request, client.Verdict) and (
            order.side != REQUESTER or order.record.holder != connection.client
        ):
            return False
        return order.app == connection.app

    def _may_see(self, connection: Connection, order: Order) -> bool:
        return order.app == connection.app or self._clients.is_operator(connection)

    def _place(
        self, name: str, connection: Connection, request: client.Order, link: Link | None, now: int
    ) -> None:
        if link is None:
            return connection.send(client.Refused(name, refusal(Reason.NO_SUCH_LINK)))
        end = link.end
        ticket = self._ticket(name, connection, request.receiver, request.terms, request.bases)
        used_on = self._links.of_order(name)
        if used_on is link and end.replica.caught_up and (order := end.book.find(name)):
            placed = order.record.ticket
            if (placed.receiver, placed.terms) != (ticket.receiver, ticket.terms):
                connection.send(client.Refused(name, refusal(Reason.ID_IN_USE)))
            elif order.record.holder != connection.client:
                connection.send(status(end, order, now))
            else:
                link.placing.reconnect(order, connection)
        elif used_on is not None and used_on is not link:
            connection.send(client.Refused(name, refusal(Reason.ID_IN_USE)))
        elif name not in link.placing.asked and (reason := link.readiness.trouble(now)):
            link.tally.refuse(connection, ticket, refusal(reason), now)
        else:
            deadline = _deadline(link, connection, request.terms, request.submitted)
            link.placing.ask(Request(ticket, deadline, connection.client), connection, None, now)
        return None

    def _quote(self, connection: Connection, request: client.GetQuote, now: int) -> None:
        link = self._links.use(link_name(self._node, request.peer))
        reason = link.readiness.trouble(now) if link else Reason.NO_SUCH_LINK
        if reason:
            connection.send(client.Quoted(request.ref, refusal(reason)))
        elif link:
            self._quotes += 1
            name = order_name(self._node, connection.app, f"?{self._quotes}")
            ticket = self._ticket(name, connection, "", request.terms, ())
            deadline = _deadline(link, connection, request.terms, request.now)
            link.placing.ask(Request(ticket, deadline, None), connection, request.ref, now)

    def _ticket(
        self,
        name: str,
        connection: Connection,
        receiver: str,
        terms: Terms,
        bases: tuple[Basis, ...],
    ) -> Ticket:
        weight = self._clients.config.applications[connection.app].weight
        return Ticket(name, receiver, terms, bases if terms.mode == "measure" else (), weight)

    def _look_up(self, connection: Connection, request: client.LookUp, now: int) -> client.Status:
        name, ref = request.order, request.ref
        if (link := self._links.of_order(name)) and link.end.replica.caught_up:
            order = link.end.book.find(name)
            if order and self._may_see(connection, order):
                return status(link.end, order, now, ref=ref)
            return client.Status(name, "unknown", ref)
        origin = name.partition("/")[0]
        links = [k for k in self._links if origin in (self._node, k.end.config.peer)]
        own = name.startswith(order_name(self._node, connection.app, ""))
        for link in links if own or self._clients.is_operator(connection) else ():
            if refused := link.tally.refusals.get(name):
                ticket, quote = refused
                peer, terms = link.end.config.peer, ticket.terms
                if link.end.replica.caught_up and name not in link.placing.asked:
                    return client.Status(
                        name, "unknown", ref, peer=peer, terms=terms, refusal=quote
                    )
        sure = all(link.end.replica.caught_up for link in links)
        return client.Status(name, "unknown" if sure else "catching_up", ref)

    def _accept(self, connection: Connection, request: client.Accept) -> None:
        if _bases_are_valid(connection, request.bases, request.ref):
            connection.accept(request)
            connection.send(client.Ok(request.ref))
            for link in self._links:
                if link.end.book.open and link.end.replica.caught_up:
                    self._links.use(link.end.link)
                    link.receiving.adopt_orphans()

    def _operate(self, connection: Connection, request: client.Operate) -> None:
        ref, (name, *others) = request.ref, _by_link(action.pair for action in request.actions)
        if others:
            connection.send(client.Error("invalid", "one request acts on one link's pairs", ref))
        elif (link := self._links.use(name)) is None:
            connection.send(client.Results(ref, [None] * len(request.actions)))
        elif not link.end.memory.operate(
            (connection.app, connection.client, ref),
            request.actions,
            lambda results: connection.send(client.Results(ref, results)),
        ):
            connection.send(client.Error("busy", "the device has too many actions waiting", ref))


def _deadline(link: Link, connection: Connection, terms: Terms, submitted: int) -> int:
    """When the client will give up, on the link's clock."""
    gives_up = submitted + terms.deadline_ns - terms.verdict_margin_ns
    return link.end.clock.at_least(connection.clock.local_after(gives_up))


def _by_link(pairs: Iterable[str]) -> dict[str, list[str]]:
    groups: dict[str, list[str]] = {}
    for pair in pairs:
        groups.setdefault(pair.partition("/")[0], []).append(pair)
    return groups


def _bases_are_valid(connection: Connection, bases: tuple[Basis, ...], ref: int | None) -> bool:
    if all(basis.weight > 0 for basis in bases) and math.isfinite(sum(b.weight for b in bases)):
        return True
    error = client.Error("invalid", "each basis needs a positive, finite weight", ref)
    connection.reject(error) if ref is None else connection.send(error)
    return False


def _answer_unknown(connection: Connection, request: _AboutAnOrder) -> None:
    """Another application's order gets the same answers as one that does not exist."""
    match request:
        case client.Resume():
            connection.send(client.Status(request.order, "unknown"))
        case client.Verdict():
            connection.send(client.Recorded(request.order))
        case client.Cancel():
            connection.send(client.Error("invalid", "there is no such order here", request.ref))
