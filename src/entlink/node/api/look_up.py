"""What became of an order. Only its application at this end, or an operator, is told."""

from entlink.link import knowledge, stages
from entlink.link.order import LinkOrder
from entlink.model.names import origin_of
from entlink.model.orders import Quote, Reason
from entlink.model.refusals import refusal
from entlink.model.tickets import parse_ticket
from entlink.node.api.recorded import Recalled, ask_stores, has_unasked_terms, status_of
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.wire.client_messages import Ack, Cancel, Error, GetOrders, LookUp, Orders, Status
from entlink.wire.records import Record


def link_of(
    links: NodeLinks, connection: ClientConnection, request: Ack | Cancel | LookUp
) -> ServedLink | None:
    """Two links can have orders of one name, so the client's own comes first."""
    name = request.order
    if name in connection.reading:
        return links.use(connection.reading[name])
    if not isinstance(request, Ack) and (link := _named_link(links, request)):
        return link
    return links.of_order(name)


def link_for(
    links: NodeLinks, connection: ClientConnection, request: Ack | Cancel
) -> ServedLink | None:
    """The link for which the connection's earlier requests on the order wait, or its own."""
    may_wait = links.parking.orders and request.order not in connection.reading
    end = links.parking.end_of(request.order, connection) if may_wait else None
    link = links.use(end.link) if end else link_of(links, connection, request)
    return if_meant(link, request) or (link and _named_link(links, request))


def if_meant(link: ServedLink | None, request: Ack | Cancel) -> ServedLink | None:
    """A request that names a `peer` changes no order on another link."""
    return link if link and request.peer in (None, link.end.config.peer) else None


def _named_link(links: NodeLinks, request: Ack | Cancel | LookUp) -> ServedLink | None:
    """The link to the request's `peer`, if that may have the order."""
    if not (request.peer and (link := links.to(request.peer))):
        return None
    name, book = request.order, link.end.book
    may_have = knowledge.must_wait(link.end, name) or book.has(name) or book.may_lack(name)
    return link if may_have else None


def answer_look_up(
    links: NodeLinks, clients: Clients, connection: ClientConnection, request: LookUp, now: int
) -> None:
    """Peers whose archives this node has yet to copy are asked first, and the stores last."""

    def then(now: int) -> None:
        found = look_up(links, clients, connection, request, now)
        if _is_unknown(links, found):
            ask_stores(links, clients, connection, request.order, request.peer, stores_said, now)
        else:
            connection.send(_or_in_doubt(links, clients, connection, found))

    def stores_said(recorded: Recalled | None, is_unsure: bool, now: int) -> None:
        found = look_up(links, clients, connection, request, now)
        if _is_unknown(links, found) and recorded and recorded.state != "running":
            found = status_of(clients.config.name, recorded, request.ref)
        elif _is_unknown(links, found) and (recorded or is_unsure):
            found = Status(request.order, "catching_up", request.ref)
        connection.send(_or_in_doubt(links, clients, connection, found))

    inquiries = links.inquiries
    link = link_of(links, connection, request) if links.copying else None
    should_ask = links.copying and not (link and request.order in link.end.book.open)
    if not (should_ask and inquiries.has_room and inquiries.ask(request.order, then, now)):
        then(now)


def look_up(
    links: NodeLinks, clients: Clients, connection: ClientConnection, request: LookUp, now: int
) -> Status | Error:
    name, ref, node = request.order, request.ref, clients.config.name
    operator = clients.is_operator(connection)
    if (link := link_of(links, connection, request)) and link.end.replica.caught_up:
        order = link.end.book.find(name)
        if order and (operator or order.app == connection.app):
            found = _found(link, order, connection, ref, now)
            if not operator and has_unasked_terms(order):
                found.terms = None
            return found
        if order is None and link.end.book.is_damaged(name):
            if link.end.link in link.end.book.lacking and not link.end.config.is_peer_gone:
                return Status(name, "catching_up", ref)
            return Error("busy", "both nodes' records of this order cannot be read", ref)
        return Status(name, "catching_up" if link.end.book.may_lack(name) else "unknown", ref)

    peer = _only_peer(name, node)
    possible = [link for link in links if peer in (None, link.end.config.peer)]
    sure = [link for link in possible if not _awaits_order(link, name)]
    if operator or connection.may_place(name):
        app = clients.config.applications.get(connection.app)
        for link in sure:
            asked = link.placing.asked.get(name)
            refused = link.tally.refusal_to_explain(name)
            is_visible = refused and (operator or (app and app.owns(refused.app_id)))
            if refused and is_visible and not (asked and asked.connection):
                peer, terms, quote = link.end.config.peer, refused.terms, refused.answer.quote
                if links.waiting.was_called_off(name, refused.submitted):
                    quote = refusal(Reason.CANCELLED)
                found = Status(name, "unknown", ref, peer=peer, terms=terms, refusal=quote)
                found.waits = links.waiting.may_try_again(name, quote, now)
                return found
    return Status(name, "unknown" if sure == possible else "catching_up", ref)


def _only_peer(name: str, node: str) -> str | None:
    """The one neighbour with which this node can have an order of this name, if the name tells."""
    if (origin := origin_of(name)) != node:
        return origin
    return ticket.peer if (ticket := parse_ticket(name)) else None


def link_in_doubt(links: NodeLinks, clients: Clients, name: str) -> ServedLink | None:
    """The link on which this is a ticket in doubt."""
    link = links.by_peer.get(_only_peer(name, clients.config.name) or "")
    return link if link and link.end.replica.caught_up and link.end.tickets.doubt_of(name) else None


def _or_in_doubt(
    links: NodeLinks, clients: Clients, connection: ClientConnection, found: Status | Error
) -> Status | Error:
    """A ticket in doubt is `unconfirmed` only once its holder has been waited for."""
    if isinstance(found, Error) or found.state != "unknown":
        return found
    link = link_in_doubt(links, clients, found.order)
    if not (link and (in_doubt := link.doubts.status(connection, found.order))):
        return found
    doubt, in_doubt.ref = link.end.tickets.doubt_of(found.order), found.ref
    return (
        in_doubt if doubt and doubt.is_given_up else Status(found.order, "catching_up", found.ref)
    )


def _is_unknown(links: NodeLinks, found: Status | Error) -> bool:
    """After a loss, a refused request may have been the repeat of a lost order."""
    if isinstance(found, Error) or found.state != "unknown":
        return False
    link = links.by_peer.get(found.peer or "")
    return not found.refusal or bool(link and link.end.third_copy.lost.exist)


def _opened(record: Record) -> int:
    """A restored order has lost the one that its clients know, and a ticket has no namesakes."""
    return 0 if record.is_restored else record.opened


def open_orders(
    links: NodeLinks, connection: ClientConnection, request: GetOrders, now: int
) -> Orders | Error:
    link = links.to(request.peer)
    if link is None:
        return Error("invalid", f"{request.peer} is not a neighbour", request.ref)
    if not link.end.replica.caught_up:
        return Error("busy", f"the link to {request.peer} is catching up", request.ref)
    listed = []
    for order in link.end.book.open.values():
        if order.app == connection.app and not has_unasked_terms(order):
            found = link.holders.status(order, now)
            has_unread = not order.stored and order.cursor.through < found.committed
            if found.state == "running" or has_unread:
                listed.append(qualified(link, order, found, now))
    return Orders(request.ref, listed)


def qualified(link: ServedLink, order: LinkOrder, found: Status, now: int) -> Status:
    """A client that asks what became of an order is told `running` only while that is known."""
    is_unsure = order.name in link.end.awaits_stores or order.record.is_restored
    if found.state == "running" and (
        is_unsure or stages.cannot_tell(order, link.verdicts.listening_since, now)
    ):
        found.state = "catching_up"
    return found


def _awaits_order(link: ServedLink, name: str) -> bool:
    end, book = link.end, link.end.book
    has_gaps = end.link in book.unread_links if end.config.is_peer_gone else book.has_gaps
    return has_gaps or book.may_lack(name) or not end.replica.caught_up


def _found(
    link: ServedLink, order: LinkOrder, connection: ClientConnection, ref: int, now: int
) -> Status:
    record, found = order.record, link.holders.status(order, now, ref)
    found.opened = _opened(record)
    if found.state != "running" and record.verdict and record.verdict.refused:
        quote = refusal(found.reason) if found.reason else Quote(0.0)
        return Status(order.name, "unknown", ref, peer=found.peer, terms=found.terms, refusal=quote)
    if record.verdict and connection in link.verdicts.unrecorded.get(order.name, ()):
        found.state, found.reason = record.verdict.state, record.verdict.reason  # It said so.
    awaits_verdict = record.failure and not (record.verdict or record.both_ends_restarted)
    if awaits_verdict and link.readers.has_told_the_end(order, connection):  # It is the holder.
        found.state, found.reason = "failed", record.failure
    clock = link.end.hardware.clock
    if found.state == "unconfirmed" and stages.may_yet_be_confirmed(record, clock, now):
        found.state, found.reason = "catching_up", None
    return qualified(link, order, found, now)
