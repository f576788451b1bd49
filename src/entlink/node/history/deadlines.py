"""Deadlines are recorded on the link's clock, so that they outlive the nodes.

That clock can jump, when the station's machine is rebooted or replaced. So a running node also
keeps each deadline on its own clock, and corrects the record if the two come apart.
"""

from collections.abc import Iterable

from entlink.model.time import MAX_DRIFT, MS
from entlink.node.history.order import Order
from entlink.wire.clock import RemoteClock

_JUMP_NS = 20 * MS


def note(order: Order, clock: RemoteClock) -> None:
    if order.timed_for != order.record.deadline and clock.known:
        order.timed_for = order.record.deadline
        order.expires = clock.local_before(order.record.deadline)


def corrections(orders: Iterable[Order], clock: RemoteClock) -> dict[str, int]:
    """New deadlines for the orders that a jump of the link's clock has moved."""
    moved = {}
    for order in orders:
        record = order.record
        if order.timed_for == record.deadline and not record.ended and clock.known:
            earliest, latest = clock.at_least(order.expires), clock.at_most(order.expires)
            slack_ns = _JUMP_NS + _drift_ns(order)
            if not earliest - slack_ns <= record.deadline <= latest + slack_ns:
                moved[order.name] = earliest
    return moved


def remaining_ns(order: Order, now: int) -> int:
    """A lower bound on the time until the holder gives up, on any clock."""
    return max(0, order.expires - now - _drift_ns(order)) if order.timed_for else 0


def overdue_ns(order: Order, now: int) -> int:
    """A lower bound on the time since the deadline; negative if it may not have passed."""
    margin_ns = order.record.ticket.terms.verdict_margin_ns + _drift_ns(order)
    return now - order.expires - margin_ns if order.timed_for else -1


def _drift_ns(order: Order) -> int:
    return int(3 * MAX_DRIFT * order.record.ticket.terms.deadline_ns)
