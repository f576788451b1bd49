"""What one end can truthfully say about an order."""

from entlink.link.end import End
from entlink.link.history import deadlines
from entlink.link.order import Order
from entlink.model.orders import Reason
from entlink.model.time import MS
from entlink.wire.client_messages import State, Status


def outcome(end: End, order: Order) -> tuple[State, Reason | None]:
    """Only a verdict is final: two old disks can undo a failure that the holder has not heard."""
    record = order.record
    if record.verdict:
        return record.verdict.state, record.verdict.reason
    if record.failure and order.name not in end.book.open:
        return "failed", record.failure  # it was filed with none, past its deadline
    return "running", None


def status(
    end: End,
    order: Order,
    now: int,
    *,
    ref: int | None = None,
    holding: bool = False,
) -> Status:
    record = order.record
    state, reason = outcome(end, order)
    return Status(
        order.name,
        state,
        ref,
        reason,
        holding,
        end.config.peer,
        record.ticket.receiver,
        record.ticket.terms,
        order.bases,
        record.chance,
        deadlines.remaining_ns(order, now) / MS,
        max(record.committed, order.heralded, order.cursor.through, order.far_cursor.through),
        (record.cursors[0].through, record.cursors[1].through),
        order.cursor.lost,
        order.far_cursor.lost,
        doubted=record.doubted,
        settled=record.settled.position,
        settled_lost=record.settled.lost,
        period=order.cursor.period,
    )
