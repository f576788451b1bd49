"""What became of an order. Only its application at this end, or an operator, is told."""

from functools import reduce

from entlink.link import knowledge, stages
from entlink.link.history import rules
from entlink.link.history.owners import Owners
from entlink.link.order import LinkOrder
from entlink.model.names import ends_of, origin_of
from entlink.model.orders import Quote
from entlink.model.refusals import refusal
from entlink.model.time import SECOND
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.wire.client_messages import Ack, Cancel, Error, GetOrders, LookUp, Orders, Status
from entlink.wire.recording import Copy
from entlink.wire.records import RECEIVER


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
        if _is_unknown(found) and _may_have_lost_orders(links, clients, now):
            asks_all = _has_lost(links, clients, request, now)
            links.recording.find(request.order, stores_said, now, asks_all=asks_all)
        else:
            connection.send(found)

    def stores_said(copies: list[Copy] | None, now: int) -> None:
        found = look_up(links, clients, connection, request, now)
        if _is_unknown(found) and copies:
            found = _recorded(clients, connection, request, copies) or found
        elif _is_unknown(found) and copies is None and _has_lost(links, clients, request, now):
            found = Status(request.order, "catching_up", request.ref)
        connection.send(found)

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
            if not operator and _has_unasked_terms(order):
                found.terms = None
            return found
        if order is None and link.end.book.is_damaged(name):
            if link.end.link in link.end.book.lacking and not link.end.config.is_peer_gone:
                return Status(name, "catching_up", ref)
            return Error("busy", "both nodes' records of this order cannot be read", ref)
        return Status(name, "catching_up" if link.end.book.may_lack(name) else "unknown", ref)

    possible = [link for link in links if origin_of(name) in (node, link.end.config.peer)]
    sure = [link for link in possible if not _awaits_order(link, name)]
    if operator or connection.may_place(name):
        app = clients.config.applications.get(connection.app)
        for link in sure:
            asked = link.placing.asked.get(name)
            refused = link.tally.refusal_to_explain(name)
            is_visible = refused and (operator or (app and app.owns(refused.app_id)))
            if refused and is_visible and not (asked and asked.connection):
                peer, terms, quote = link.end.config.peer, refused.terms, refused.answer.quote
                return Status(name, "unknown", ref, peer=peer, terms=terms, refusal=quote)
    return Status(name, "unknown" if sure == possible else "catching_up", ref)


def _is_unknown(found: Status | Error) -> bool:
    return isinstance(found, Status) and found.state == "unknown" and not found.refusal


def _may_have_lost_orders(links: NodeLinks, clients: Clients, now: int) -> bool:
    """Whether the record stores may have an order that has not expired, and that no disk has."""
    doubted_at = max([links.inquiries.started_at, *(link.end.replica.cold_at for link in links)])
    return links.recording.has_stores and now < doubted_at + clients.config.retention_s * SECOND


def _has_lost(links: NodeLinks, clients: Clients, request: LookUp, now: int) -> bool:
    """Whether this node knows that it lacks finished orders of a link that the name could be on."""
    since, node = now - clients.config.retention_s * SECOND, clients.config.name
    return any(
        end.replica.lost_at > since or (end.config.is_peer_gone and not end.book.epoch)
        for end in (link.end for link in links)
        if origin_of(request.order) in (node, end.config.peer)
    )


def _recorded(
    clients: Clients, connection: ClientConnection, request: LookUp, copies: list[Copy]
) -> Status | None:
    """The outcome that the stores have of the name's last order. They keep none of its pairs."""
    node, owners = clients.config.name, Owners()
    owners.configure(clients.config)
    named = [copy for copy in copies if request.peer in ends_of(copy.link)] or copies
    last = max(named, key=lambda copy: (copy.record.admitted_ms, copy.record.opened))
    same = [c for c in named if (c.link, c.record.opened) == (last.link, last.record.opened)]
    record = reduce(rules.merge, (copy.record for copy in same))
    state, reason = stages.report(record, record.verdict, is_open=all(c.is_open for c in same))
    order = owners.label(LinkOrder.at(node, record))
    is_visible = clients.is_operator(connection) or (
        order.app == connection.app and not _has_unasked_terms(order)
    )
    if not is_visible or state == "running" or (record.verdict and record.verdict.refused):
        return None
    (peer,), ticket = {*ends_of(last.link)} - {node}, record.ticket
    found = Status(order.name, state, request.ref, reason, False, peer, ticket.receiver)
    found.terms, found.chance, found.opened = ticket.terms, record.chance, record.opened
    found.committed, found.doubted = record.committed, record.both_ends_restarted
    found.acknowledged = record.cursors[0].through, record.cursors[1].through
    return found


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
        if order.app == connection.app and not _has_unasked_terms(order):
            found = link.holders.status(order, now)
            has_unread = not order.stored and order.cursor.through < found.committed
            if found.state == "running" or has_unread:
                listed.append(qualified(link, order, found, now))
    return Orders(request.ref, listed)


def qualified(link: ServedLink, order: LinkOrder, found: Status, now: int) -> Status:
    """A client that asks what became of an order is told `running` only while that is known."""
    is_unsure = order.name in link.end.awaits_stores
    if found.state == "running" and (
        is_unsure or stages.cannot_tell(order, link.verdicts.listening_since, now)
    ):
        found.state = "catching_up"
    return found


def _has_unasked_terms(order: LinkOrder) -> bool:
    """Anyone can name a receiver, whose client may not know the terms that need its consent."""
    terms = order.record.ticket.terms
    is_timed = terms.fresh or terms.start_ms is not None or terms.round is not None
    return is_timed and order.side == RECEIVER and order.record.receiver_bases is None


def _awaits_order(link: ServedLink, name: str) -> bool:
    end, book = link.end, link.end.book
    has_gaps = end.link in book.unread_links if end.config.is_peer_gone else book.has_gaps
    return has_gaps or book.may_lack(name) or not end.replica.caught_up


def _found(
    link: ServedLink, order: LinkOrder, connection: ClientConnection, ref: int, now: int
) -> Status:
    record, found = order.record, link.holders.status(order, now, ref)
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
