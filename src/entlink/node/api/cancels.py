"""Requests to cancel an order. `ok` says that the order will not go on, after any fault."""

from entlink.link import knowledge
from entlink.link.order import LinkOrder
from entlink.model.names import app_of, flow_of, origin_of
from entlink.model.orders import Reason
from entlink.node.api.absences import answer_cancel, deny_cancel, is_about, refused_on, unasked
from entlink.node.api.look_up import if_meant, link_for, link_in_doubt
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.node.service.seat import is_abandoned
from entlink.wire.client_messages import Cancel, Error, Ok


def handle(
    links: NodeLinks,
    clients: Clients,
    connection: ClientConnection,
    request: Cancel,
    now: int,
    arrived: int | None = None,
) -> None:
    name, ref = request.order, request.ref
    is_own = connection.may_place(name)
    is_operator = clients.is_operator(connection)
    doubted = link_in_doubt(links, clients, name)
    if doubted and if_meant(doubted, request) and doubted.doubts.status(connection, name):
        connection.send(Ok(ref))  # The ticket's order, if it had one, cannot go on.
        return
    if arrived is None and (is_own or (is_operator and _may_be_placed_here(clients, name))):
        links.waiting.cancel(request, now)
    link = link_for(links, connection, request)
    if link is None and (is_own or is_operator):
        link = if_meant(links.asked_on(name), request) or refused_on(links, request)
    incoming_on = if_meant(links.to(origin_of(name)), request)
    if link is None and incoming_on and not incoming_on.end.replica.caught_up:
        link = incoming_on  # This disk may have lost the order.
    if link and link is not doubted and knowledge.must_wait(link.end, name):
        asked = link.placing.asked.get(name)
        if not (asked and asked.connection is None and (is_own or is_operator)):
            links.parking.park(name, link.end, connection, request, arrived or now)
        elif connection.is_first_with(name, asked.request.submitted):
            connection.send(Ok(ref))  # The order was refused, or is cancelled later.
        else:
            connection.send(unasked([link.end.config.peer], ref))
        return

    order = link.end.book.find(name) if link else None
    is_visible = order and (is_operator or order.app == connection.app)
    askable = links if is_operator else filter(None, [incoming_on])
    may_be_uncopied = any(each.end.book.may_lack(name) for each in askable)
    if link and order and is_visible and is_about(order, request):
        if request.if_abandoned and not is_abandoned(
            connection.client, request.gone, order, link.holders.status(order, now)
        ):
            connection.send(Error("busy", "its holder is there, or may be back", ref))
        else:
            _cancel(link, order, connection, ref, now)
    elif is_own or is_visible or (is_operator and link) or may_be_uncopied:
        answer_cancel(links, clients, connection, request, arrived or now, now)
    else:
        denial = Error("invalid", "there is no such order here", ref)
        deny_cancel(links, clients, connection, request, denial, now)


def _may_be_placed_here(clients: Clients, name: str) -> bool:
    config = clients.config
    return origin_of(name) == config.name and app_of(flow_of(name)) in config.applications


def _cancel(
    link: ServedLink, order: LinkOrder, connection: ClientConnection, ref: int, now: int
) -> None:
    """No restart or lost disk undoes a cancel that was answered `ok`."""
    end = link.end

    def has_ended(order: LinkOrder) -> bool:
        """A leg that has its set goes on until its holder has decided the round."""
        record = order.record
        is_over = record.ended and (record.ticket.terms.round is None or bool(record.failure))
        is_safe = is_over and end.replica.is_safe(order)
        return is_safe or bool(end.replica.safe_verdict(order)) or order.name not in end.book.open

    def answer(in_time: bool, _: int) -> None:
        is_recorded = order.record.ended and end.replica.is_safe(order)
        who = "the order's holder" if is_recorded else f"node {end.config.peer}"
        trouble = f"{who} has yet to record the cancel: ask again"
        connection.send(Ok(ref) if in_time else Error("busy", trouble, ref))

    end.cancel(order, Reason.CANCELLED, now)
    link.waits.add(order, connection, has_ended, answer, now)
