"""What one end can truthfully say about an order."""

from entlink.link import stages
from entlink.link.end import End
from entlink.link.history import deadlines
from entlink.link.order import LinkOrder
from entlink.model.orders import Reason
from entlink.model.time import MS
from entlink.node.service import losses, statements
from entlink.wire.client_messages import State, Status


def outcome(end: End, order: LinkOrder) -> tuple[State, Reason | None]:
    is_open = order.name in end.book.open
    return stages.report(order.record, end.replica.safe_verdict(order), is_open=is_open)


def status(
    end: End, order: LinkOrder, now: int, *, ref: int | None = None, holding: bool = False
) -> Status:
    found = described(end.link, end.config.peer, order, *outcome(end, order), ref)
    found.holding, found.remaining_ms = holding, deadlines.remaining_ns(order, now) / MS
    is_unknown = order.expires is None or order.uncertainty_ns > 0
    found.guessed = is_unknown and found.state == "running"
    return found


def described(
    link: str, peer: str, order: LinkOrder, state: State, reason: Reason | None, ref: int | None
) -> Status:
    record, void = order.record, losses.void(link, order)
    return Status(
        order.name,
        state,
        ref,
        reason,
        False,
        peer,
        record.ticket.receiver,
        record.ticket.terms,
        order.bases,
        record.chance,
        0.0,
        max(record.committed, order.heralded, order.cursor.through, order.far_cursor.through),
        (record.cursors[0].through, record.cursors[1].through),
        statements.own_losses(link, order, order.cursor.lost),
        void,
        doubted=record.both_ends_restarted,
        settled=record.settled.position,
        settled_lost=record.settled.lost,
        period=order.cursor.period,
        opened=record.opened,
        void_in_doubt=losses.in_doubt(order, void),
    )
