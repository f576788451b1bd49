"""A new order whose ID is another's, which perhaps only the record stores still have."""

from msgspec.structs import replace

from entlink.model.orders import Reason
from entlink.model.refusals import refusal
from entlink.node.api.recorded import Recalled, ask_stores, status_of
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.link import ServedLink
from entlink.node.links import NodeLinks
from entlink.node.service.placing import is_same_order
from entlink.wire.client_messages import Order, Refused
from entlink.wire.records import Ticket


def answer_repeat(
    links: NodeLinks,
    clients: Clients,
    link: ServedLink,
    connection: ClientConnection,
    request: Order,
    ticket: Ticket,
    now: int,
) -> None:
    """It gets the answer that a repeat gets from the disks, and never makes an order."""
    name = ticket.name

    def stores_said(found: Recalled | None, is_unsure: bool, now: int) -> None:
        if found is None or found.state == "running":
            may_exist = found is not None or is_unsure
            if not may_exist:  # It has expired, so the next try is a new order.
                link.end.third_copy.lost.note_unused(name)
            refuse_id(link, connection, ticket, now, Reason.CATCHING_UP, is_in_doubt=may_exist)
        elif not is_same_order(found.order.record.ticket, _as_stored(ticket, found)):
            refuse_id(link, connection, ticket, now)
        else:
            connection.send(status_of(clients.config.name, found, None))

    ask_stores(links, clients, connection, name, request.peer, stores_said, now)


def refuse_id(
    link: ServedLink,
    connection: ClientConnection,
    ticket: Ticket,
    now: int,
    reason: Reason = Reason.ID_IN_USE,
    *,
    is_in_doubt: bool = False,
) -> None:
    """It is counted, but the tally must not remember it, as the name may be another order's."""
    connection.send(Refused(ticket.name, quote := refusal(reason), id_may_be_in_use=is_in_doubt))
    if ticket.waited_us is None:
        link.end.host.totals.refused(link.end.link, connection.flow, ticket, quote, now)


def _as_stored(ticket: Ticket, found: Recalled) -> Ticket:
    """The row of a plainly fulfilled order does not say which window it used."""
    return replace(ticket, window=found.order.record.ticket.window)
