"""Stored pairs that no client is left to report. The node voids them at the other end itself."""

from entlink.link.end import End
from entlink.link.order import Order
from entlink.model.limits import SILENT_HOLDER_NS
from entlink.node.service import statements
from entlink.wire.channel import Pace
from entlink.wire.records import REQUESTER, Noted, Notes


def forsake(end: End, order: Order, unread_since: int, now: int) -> None:
    """Call for a stored order that has no reader. A client that comes later still gets their IDs.

    One that was sent pairs and is only cut off or paused may have them, and will say so.
    """
    record, start = order.record, order.cursor.through
    if record.committed <= max(start, record.notes.forsaken[order.side]):
        return
    if statements.is_whole(record) or not end.replica.is_safe(order):
        return
    may_have_them = start < order.witnessed_from or any(run.end > start for run in order.sent)
    if may_have_them and not _is_gone(end, order, now - unread_since):
        return
    forsaken = (record.committed, 0) if order.side == REQUESTER else (0, record.committed)
    end.replica.publish(Noted(order.name, Notes(forsaken=forsaken)), Pace.URGENT)


def _is_gone(end: End, order: Order, silent_ns: int) -> bool:
    is_alive = end.host.is_alive(order.record.lifeline) if order.side == REQUESTER else None
    return order.is_released or (
        silent_ns >= SILENT_HOLDER_NS if is_alive is None else not is_alive
    )
