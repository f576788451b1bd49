"""Answers that decide an outcome from an order's absence.

They are `unknown` to a `resume`, `recorded` to a `verdict`, and `ok` to a `cancel`. This node may
be out of date, so each needs its peer's word from after the request came: see `link/peer_word.py`.
Another application's order gets the same answers as one that does not exist.
"""

from entlink.link import knowledge
from entlink.link.order import LinkOrder
from entlink.model.names import origin_of
from entlink.model.orders import Reason
from entlink.node.api.look_up import if_meant
from entlink.node.api.parking import held_order
from entlink.node.api.recorded import Recalled, ask_stores
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.node.service.statements import is_placing
from entlink.wire.client_messages import Ack, Cancel, Error, Ok, Recorded, Resume, Status, Verdict

_UNASKED = "this node has no such order, but cannot ask"


def answer(
    links: NodeLinks,
    clients: Clients,
    connection: ClientConnection,
    request: Resume | Verdict,
    arrived: int,
    now: int,
) -> None:
    name, link = request.order, links.by_peer.get(request.peer)
    if link and isinstance(request, Resume) and link.last_words.recall(connection, request):
        return
    if link and isinstance(request, Verdict) and link.doubts.restore(connection, request, now):
        links.parking.park(name, link.end, connection, request, arrived)
        return
    may_be_own = origin_of(name) == request.peer or connection.may_place(name)
    if may_exist := may_be_own and not made_no_order(link, connection, request):
        if link is None:
            connection.await_link(request.peer)
            if isinstance(request, Resume):
                connection.send(Status(name, "catching_up", claim=request.claim))
            return
        if isinstance(request, Verdict) and connection.may_place(name):
            link.last_words.hear_holder(connection, request, now)
            link.verdicts.keep_stray(connection, request)
        if knowledge.lacks_word(link.end, name, arrived, held_order(request)):
            links.parking.await_word(link.end, connection, request, arrived, now)
            return
    if isinstance(request, Verdict):
        connection.send(Recorded(name))
        return
    is_old = link and 0 < request.opened <= link.end.book.marks.forgotten_through
    reason = Reason.FORGOTTEN if is_old else None
    unknown = Status(name, "unknown", None, reason, claim=request.claim)

    def stores_said(found: Recalled | None, _: bool, now: int) -> None:
        """A client that hears `unknown` gives an outcome that is true whatever the stores have."""
        assert link is not None
        if link.end.book.has(name) and not connection.closed:  # It has come meanwhile.
            links.parking.handle(connection, request, now, arrived)
        elif found and _is_resumed(found, connection, request):
            connection.send(link.last_words.outcome(connection, found.order, request.claim))
        elif in_doubt := link.doubts.status(connection, name):
            in_doubt.claim = unknown.claim
            connection.send(in_doubt)
        else:
            connection.send(unknown)

    if link and may_exist and not link.end.book.has(name):
        ask_stores(links, clients, connection, request.order, request.peer, stores_said, now)
    else:
        connection.send(unknown)


def _is_resumed(found: Recalled, connection: ClientConnection, request: Resume) -> bool:
    """One that was open when its disks were lost still awaits its holder's own verdict."""
    order, submitted = found.order, request.submitted
    if found.peer != request.peer or not found.is_decided:
        return False
    is_placed = submitted is None or is_placing(order.record, connection.client, submitted)
    return is_placed and is_about(order, request) and order.app == connection.app


def answer_cancel(
    links: NodeLinks,
    clients: Clients,
    connection: ClientConnection,
    request: Cancel,
    arrived: int,
    now: int,
) -> None:
    """Ask the peer that the request or a refusal names, or else every peer.

    A node with an old network file may not know of every link, so it says whom it has asked.
    """
    name, ref = request.order, request.ref
    named = refused_on(links, request)
    refusal = named.tally.refusal_of(name) if named else None
    if refusal and connection.is_first_with(name, refusal.submitted):
        connection.send(Ok(ref))
        return
    if request.peer and not (named := links.by_peer.get(request.peer)):
        connection.send(unasked([request.peer], ref))
        connection.await_link(request.peer)
        return
    possible, opened = ([named], request.opened) if named else ([*links], 0)
    unsure = [link for link in possible if knowledge.lacks_word(link.end, name, arrived, opened)]
    awaited = [link for link in unsure if link.end.peer_word.can_come(now)]
    for link in awaited:
        links.stirred[link] = None
        link.end.peer_word.want(arrived, now)
    if awaited:
        links.parking.await_word(awaited[0].end, connection, request, arrived, now)
    elif unsure:
        connection.send(unasked([link.end.config.peer for link in unsure], ref))
    else:
        ends = (link.end for link in possible if not link.end.book.has_gaps)
        asked = sorted(end.config.peer for end in ends if end.peer_word.is_since(arrived))
        deny_cancel(links, clients, connection, request, Ok(ref, (), True, tuple(asked)), now)


def deny_cancel(
    links: NodeLinks,
    clients: Clients,
    connection: ClientConnection,
    request: Cancel,
    denial: Ok | Error,
    now: int,
) -> None:
    """Say that there is no such order, unless the record stores know it to be over."""

    def stores_said(found: Recalled | None, is_unsure: bool, _: int) -> None:
        if found and request.peer in (None, found.peer) and is_about(found.order, request):
            connection.send(Ok(request.ref))
        elif is_unsure:
            connection.send(unasked(["a record store"], request.ref))
        else:
            links.waiting.confirm(connection, denial)

    ask_stores(links, clients, connection, request.order, request.peer, stores_said, now)


def is_about(order: LinkOrder, request: Ack | Resume | Verdict | Cancel) -> bool:
    """Whether the request means this order, and not an earlier or later one of its name."""
    return request.opened in (0, order.record.opened) or order.record.is_restored


def made_no_order(
    link: ServedLink | None, connection: ClientConnection, request: Resume | Verdict
) -> bool:
    """Whether the request is about an `order` that this process alone was sent, and refused."""
    name, submitted = request.order, request.submitted
    is_relayed = isinstance(request, Verdict) and request.client not in (None, connection.client)
    if submitted is None or submitted < connection.greeted_at or is_relayed:
        return False
    if link is None:
        return True
    order = link.end.book.find(name)
    is_admitted = order and order.app == connection.app and order.record.submitted == submitted
    return not (is_admitted or link.placing.is_asking(name, connection.client, submitted))


def refused_on(links: NodeLinks, request: Cancel) -> ServedLink | None:
    meant = (link for link in links if if_meant(link, request))
    return next((link for link in meant if link.tally.refusal_of(request.order)), None)


def unasked(peers: list[str], ref: int) -> Error:
    return Error("busy", f"{_UNASKED} {' or '.join(peers)}", ref)


def is_unasked(error: Error) -> bool:
    return error.message.startswith(_UNASKED)
