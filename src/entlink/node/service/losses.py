"""Which of an order's pairs are void, and which voids are in doubt.

A pair is void if the other application has reported it lost, or has not acknowledged it by the time
that its node stops waiting. A missing acknowledgement is no proof of a loss, and neither is the
word of a client whose predecessor may have had the pair. Such voids are in doubt.
"""

from entlink.link.end import End
from entlink.link.order import LinkOrder
from entlink.model.orders import Lost
from entlink.model.runs import NO_SPAN, Runs, Span, hull, overlapping, union
from entlink.node.service import statements
from entlink.wire.records import RECEIVER, REQUESTER, Notes, Record, Seat


def void(link: str, order: LinkOrder) -> Runs:
    """What the other application has lost, and what no client there is left to report."""
    record, far, far_side = order.record, order.far_cursor, 1 - order.side
    count = record.notes.voided_through[far_side] - far.through
    if count <= 0 or _is_whole(record):
        return far.lost
    return union(far.lost, [statements.named(link, record, Lost(far.through, count, "", ""))])


def in_doubt(order: LinkOrder, voids: Runs) -> Runs:
    return voids and overlapping(voids, order.record.notes.in_doubt[1 - order.side])


def is_fulfilled_as_recorded(record: Record) -> bool:
    """Whether the order is fulfilled, and by the very pairs that the record counts.

    A measured order replaces its lost pairs. If two old disks are from before its seal, its verdict
    says nothing about the pairs that they list.
    """
    if record.verdict is None or record.verdict.state != "fulfilled":
        return False
    return record.ticket.terms.mode == "keep" or (record.ended and record.failure is None)


def next_seat(end: End, order: LinkOrder, client: str, lifeline: str) -> Seat:
    """The seat of a client that comes to an order after its admission.

    A lost disk may have another first seat, whose client got no pair. Each has its epoch as its
    generation, so the later one prevails if that disk returns.
    """
    record = order.record
    last = record.notes.seats[order.side]
    may_have_had_pairs = (
        record.committed or record.both_ends_restarted or order.name in end.fences.inherited
    )
    if order.side == RECEIVER and not (last.client or may_have_had_pairs):
        return Seat(end.book.epoch, client, lifeline, is_first=True)
    return last.passed_to(client, lifeline, last.generation + 1)


def may_be_anothers(order: LinkOrder, client: str, start: int, end: int) -> bool:
    """Whether an earlier client at this end may have been sent some of these pairs."""
    return not _is_only_client(order, client) and _perhaps_sent(order, start, end) != NO_SPAN


def note_reported(
    end: End, order: LinkOrder, client: str, lost: Runs, *, is_unanswered: bool
) -> None:
    """Call before these new losses are published, so that no void comes ahead of its doubt.

    Measured pairs come again until they are acknowledged, so the same client may have had them
    before it let go, or another that only a lost disk knew. A stored pair is handed over once, to
    a client that both ends know of. A client whose order `is_unanswered` has handed over nothing.
    """
    start, record = order.cursor.through, order.record
    # Two old disks may have forgotten another client.
    may_forget = record.both_ends_restarted and start < order.witnessed_from
    may_repeat = not (order.stored or (is_unanswered and start >= order.witnessed_from))
    if may_forget or may_repeat or not _is_only_client(order, client):
        doubt = hull(*(_perhaps_sent(order, max(run.position, start), run.end) for run in lost))
        if doubt != NO_SPAN:
            end.replica.note(order, Notes.of_voids(order.side, 0, doubt))


def void_through(end: End, order: LinkOrder, *, is_last_chance: bool) -> None:
    """Call for a stored order that has no reader, and for any that is about to be archived.

    A client that was sent pairs and is only cut off or paused may have them, and will say so. So it
    is waited for until it is surely gone. One that comes later still gets their IDs.
    """
    record, side, start = order.record, order.side, order.cursor.through
    if record.committed <= max(start, record.notes.voided_through[side]):
        return
    if _is_whole(record) or not end.replica.is_firm(order):
        return
    doubt = _perhaps_sent(order, start, record.committed)
    if (
        doubt == NO_SPAN
        or is_last_chance
        or (start >= order.witnessed_from and _is_gone(end, order))
    ):
        end.replica.note(order, Notes.of_voids(side, record.committed, doubt))


def _perhaps_sent(order: LinkOrder, start: int, end: int) -> Span:
    """The part of these positions that this process has sent to a client, or cannot speak for."""
    sent = ((max(run.position, start), min(run.end, end)) for run in order.sent)
    return hull((start, min(order.witnessed_from, end)), *sent)


def _is_only_client(order: LinkOrder, client: str) -> bool:
    seat = order.seat
    return seat.client == client and (seat.is_first or not (seat.generation or seat.earlier))


def _is_whole(record: Record) -> bool:
    """Whether both applications have reported every pair, and the record has all their losses."""
    return is_fulfilled_as_recorded(record) and not record.ticket.terms.periods


def _is_gone(end: End, order: LinkOrder) -> bool:
    """The successor of a standing order's client may have a cursor, which says what that had."""
    has_no_successor = order.side == REQUESTER and not order.standing
    is_dead = has_no_successor and end.host.is_alive(order.record.holder.lifeline) is False
    return is_dead or order.is_released
