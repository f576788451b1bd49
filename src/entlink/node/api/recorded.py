"""Asks the record stores for a finished order that both ends' disks may have lost."""

from collections.abc import Callable
from functools import reduce
from typing import NamedTuple

from entlink.link import stages
from entlink.link.history import rules
from entlink.link.history.owners import Owners
from entlink.link.order import LinkOrder
from entlink.model.names import ends_of, link_name, may_name_an_order, origin_of
from entlink.model.orders import Reason
from entlink.model.time import SECOND
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.links import NodeLinks
from entlink.node.recording.service import Found
from entlink.node.service.status import described
from entlink.wire.client_messages import State, Status
from entlink.wire.recording import Copy
from entlink.wire.records import RECEIVER


class Recalled(NamedTuple):
    """The stores keep none of its pairs."""

    peer: str
    order: LinkOrder
    state: State
    reason: Reason | None

    @property
    def is_decided(self) -> bool:
        """Otherwise the order was open when its disks were lost."""
        return self.order.record.verdict is not None or self.state == "failed"


def ask_stores(
    links: NodeLinks,
    clients: Clients,
    connection: ClientConnection,
    name: str,
    peer: str | None,
    then: Callable[[Recalled | None, bool, int], None],
    now: int,
) -> None:
    """`then` gets the name's last order if this client may see it, and the time, perhaps at once.

    Its second argument says that the stores have not ruled out a later one.
    """
    since, node = now - clients.config.retention_s * SECOND, clients.config.name
    doubted_at = max([links.inquiries.started_at, *(link.end.replica.cold_at for link in links)])
    if not links.recording.has_stores or doubted_at <= since or not may_name_an_order(name):
        then(None, False, now)
        return
    ends = [link.end for link in links if origin_of(name) in (node, link.end.config.peer)]
    lossy = (end for end in ends if end.third_copy.lost.are_recent(now))
    bounds = {end.link: end.third_copy.lost.needs_of_store(now) for end in lossy}
    needs = {link: bound or {} for link, bound in bounds.items()}
    # If no store need have the lost orders yet, any of them may be the one that has.
    needs_all = not all(bounds.values()) or any(
        (end.config.is_peer_gone and not end.book.epoch)
        or (end.replica.cold_at > since and end.third_copy.is_unwitnessed)
        for end in ends
        if end.link not in bounds
    )
    # Two old disks may lack a billed ticket. Any store will do, as a doubt denies nothing.
    needs = {end.link: {} for end in ends if end.tickets.doubt_of(name)} | needs

    def answered(found: Found, now: int) -> None:
        last = _last(clients, connection, peer, found.copies) if found.copies else None
        then(last, not found.is_whole, now)

    wanted = needs if needs or needs_all else None
    links.recording.find(name, connection.app, answered, now, wanted, needs_all=needs_all)


def status_of(node: str, recalled: Recalled, ref: int | None) -> Status:
    peer, order, state, reason = recalled
    found = described(link_name(node, peer), peer, order, state, reason, ref)
    found.opened = 0 if order.record.is_restored else found.opened
    return found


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
    if state == "running" and any(copy.has_lapsed for copy in same):
        state, reason = "unconfirmed", Reason.HISTORY_LOST
    order = owners.label(LinkOrder.at(node, record))
    is_visible = clients.is_operator(connection) or (
        order.app == connection.app and not has_unasked_terms(order)
    )
    if not is_visible or (record.verdict and record.verdict.refused):
        return None
    return Recalled(min({*ends_of(last.link)} - {node}), order, state, reason)
