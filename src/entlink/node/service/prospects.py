"""Whether an order can still come to anything, as far as its readers are to be told."""

from entlink.link import stages
from entlink.link.end import End
from entlink.link.order import LinkOrder
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Calibration
from entlink.model.refusals import GIVEN_UP
from entlink.model.time import MS, SECOND
from entlink.wire.records import Ticket

_SLACK = 2
"""An order can count on about half of its link."""


def is_patient(ticket: Ticket) -> bool:
    """Whether it is the try of a call that waits. A group's leg is a try too, but cannot wait."""
    return ticket.waited_us is not None and ticket.terms.round is None


def last_answer_ns(terms: Terms, link: Calibration) -> int:
    """An admitted try is given up so long before its deadline, as its chance no longer holds.

    Its client must also still be listening. A standing order's periods do not wait at all.
    """
    if terms.periods:
        return terms.deadline_ns
    work_ns = int(terms.pairs / (link.emitter_rate * link.emitters) * SECOND)
    return max(min(terms.deadline_ns // 2, 100 * MS), _SLACK * work_ns)


def is_called_off(end: End, order: LinkOrder) -> bool:
    """Whether the order is a leg whose set has been sent, but can no longer be chosen."""
    record = order.record
    if record.ticket.terms.round is None:
        return False
    hold = end.qubits.sent_set(order)
    if hold is None or record.notes.cancelled:
        return True
    return hold.is_orphaned or hold.is_outdated or hold.clock != end.clock.name


def why_given_up(order: LinkOrder) -> Reason | None:
    if order.cancelled in GIVEN_UP:
        return order.cancelled
    return order.record.failure if order.record.failure in GIVEN_UP else None


def is_accepted(order: LinkOrder) -> bool:
    """The acceptance can be late, or lost with a disk. A stored pair that was made shows it."""
    record = order.record
    if record.receiver_bases is not None:
        return True
    return order.stored and (order.is_shared or any(not c.in_doubt for c in record.commits))


def may_be_served(order: LinkOrder) -> bool:
    """Whether the receiver may have pairs. A lead arms a ticket without its peer's word."""
    record = order.record
    is_armed = record.book and record.grant and not why_given_up(order)
    return bool(record.committed or order.was_streamed or is_armed)


def reason_to_give_up(order: LinkOrder) -> Reason | None:
    """Why the holder of a sealed order need wait no longer. Its verdict makes it so."""
    if order.is_spoilt:
        return Reason.HANDOVER_MISSED
    return None if stages.is_complete(order) else order.cancelled
