"""Pairs that no client is left to report. The node voids them at the other end itself."""

from entlink.link.end import End
from entlink.link.order import LinkOrder
from entlink.node.service import statements
from entlink.wire.channel import Pace
from entlink.wire.records import REQUESTER, Noted, Notes


def void_through(
    end: End, order: LinkOrder, *, is_last_chance: bool, has_client: bool = False
) -> None:
    """Call for a stored order that has no reader, and for any that is about to be filed.

    A client that was sent pairs and is only cut off or paused may have them, and will say so. So it
    is waited for until it is surely gone. One that comes later still gets their IDs.
    """
    record, start = order.record, order.cursor.through
    if record.committed <= max(start, record.notes.voided_through[order.side]):
        return
    if statements.is_whole(record) or not end.replica.is_safe(order):
        return
    if start < order.witnessed_from:  # A restart may have lost their acknowledgement.
        # One end of a removed link lets its client finish, which then repeats nothing.
        may_be_saved = record.notes.removed and (has_client or not order.recalls_removal)
        if record.both_ends_restarted or may_be_saved or not is_last_chance:
            return
    elif any(run.end > start for run in order.sent) and not (
        is_last_chance or _is_gone(end, order)
    ):
        return
    voided_through = (record.committed, 0) if order.side == REQUESTER else (0, record.committed)
    end.replica.publish(Noted(order.name, Notes(voided_through=voided_through)), Pace.URGENT)


def _is_gone(end: End, order: LinkOrder) -> bool:
    """The successor of a standing order's client may have a cursor, which says what that had."""
    has_no_successor = order.side == REQUESTER and not order.standing
    is_dead = has_no_successor and end.host.is_alive(order.record.lifeline) is False
    return is_dead or order.is_released
