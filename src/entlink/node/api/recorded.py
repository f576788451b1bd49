"""Asks the record stores for a finished order that both ends' disks may have lost."""

from collections.abc import Callable
from functools import reduce
from typing import NamedTuple

from entlink.link import stages
from entlink.link.history import rules
from entlink.link.history.owners import Owners
from entlink.link.order import LinkOrder
from entlink.model.names import ends_of, may_name_an_order, origin_of
from entlink.model.orders import Reason
from entlink.model.time import SECOND
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.links import NodeLinks
from entlink.wire.client_messages import Cancel, LookUp, Resume, State
from entlink.wire.recording import Copy
from entlink.wire.records import RECEIVER


class Recalled(NamedTuple):
    """The stores keep none of its pairs."""

    peer: str
    order: LinkOrder
    state: State
    reason: Reason | None


def ask_stores(
    links: NodeLinks,
    clients: Clients,
    connection: ClientConnection,
    request: LookUp | Resume | Cancel,
    then: Callable[[Recalled | None, bool, int], None],
    now: int,
) -> None:
    """`then` gets the name's last order if this client may see it, and the time, perhaps at once.

    Its second argument says that no store has answered, and that they are too busy for this
    application, or that this node has lost orders.
    """
    since, node = now - clients.config.retention_s * SECOND, clients.config.name
    doubted_at = max([links.inquiries.started_at, *(link.end.replica.cold_at for link in links)])
    if (
        not links.recording.has_stores
        or doubted_at <= since
        or not may_name_an_order(request.order)
    ):
        then(None, False, now)
        return
    has_lost = any(
        end.replica.lost_at > since
        or (end.config.is_peer_gone and not end.book.epoch)
        or end.tickets.doubt_of(request.order)  # Two old disks may lack one that is billed.
        for end in (link.end for link in links)
        if origin_of(request.order) in (node, end.config.peer)
    )

    def answered(copies: list[Copy] | None, is_busy: bool, now: int) -> None:
        found = _last(clients, connection, request.peer, copies) if copies else None
        then(found, (has_lost or is_busy) and copies is None, now)

    links.recording.find(request.order, connection.app, answered, now, asks_all=has_lost)


def has_unasked_terms(order: LinkOrder) -> bool:
    """Anyone can name a receiver, whose client may not know the terms that need its consent."""
    terms = order.record.ticket.terms
    is_timed = terms.fresh or terms.start_ms is not None or terms.round is not None
    return is_timed and order.side == RECEIVER and order.record.receiver_bases is None


def _last(
    clients: Clients, connection: ClientConnection, peer: str | None, copies: list[Copy]
) -> Recalled | None:
    node, owners = clients.config.name, Owners()
    owners.configure(clients.config)
    named = [copy for copy in copies if peer in ends_of(copy.link)] or copies
    last = max(named, key=lambda copy: (copy.record.admitted_ms, copy.record.opened))
    same = [c for c in named if (c.link, c.record.opened) == (last.link, last.record.opened)]
    record = reduce(rules.merge, (copy.record for copy in same))
    state, reason = stages.report(record, record.verdict, is_open=all(c.is_open for c in same))
    order = owners.label(LinkOrder.at(node, record))
    is_visible = clients.is_operator(connection) or (
        order.app == connection.app and not has_unasked_terms(order)
    )
    if not is_visible or state == "running" or (record.verdict and record.verdict.refused):
        return None
    return Recalled(min({*ends_of(last.link)} - {node}), order, state, reason)
