"""Deadlines are recorded on the link's clock, so that they outlive the nodes.

When the station's machine is rebooted or replaced, the link gets a new clock, which is set from
the wall clock and so may have jumped. Each record names its clock. A deadline on an earlier one is
corrected by whoever still knows it: an end that has kept running, or the holder. Until then it is
a guess, for which no order is failed.
"""

from collections.abc import Iterable

from entlink.link.order import LinkOrder
from entlink.model.orders import Terms
from entlink.model.time import MAX_DRIFT, NEVER, US
from entlink.wire.client_clock import ClientClock
from entlink.wire.clock import RemoteClock


def note(order: LinkOrder, clock: RemoteClock, now: int) -> None:
    """Bring the order's times up to date with its record, and with the link's clock."""
    record = order.record
    if not clock.known:
        return
    if record.clock in (clock.name, 0):  # An old record names none.
        order.due = record.deadline
        order.expires, order.uncertainty_ns = clock.local_before(record.deadline), 0
        return
    if order.expires is None:
        latest = _latest(record.ticket.terms, now)
        order.expires = min(clock.local_before(record.deadline), latest - 1)
        order.uncertainty_ns = latest - order.expires
    order.due = clock.at_most(order.expires + order.uncertainty_ns)


def refine(order: LinkOrder, clock: RemoteClock) -> None:
    """The first reading of the link's clock can be poor, as when its station was paused."""
    if clock.known and order.record.clock == clock.name and order.expires is not None:
        order.expires = max(order.expires, clock.local_before(order.record.deadline))


def note_removed(order: LinkOrder, clock: RemoteClock, now: int) -> None:
    """An end that never read the removed link's clock knows only how late the deadline can be."""
    if order.expires is None:
        note(order, clock, now)
    if order.expires is None:
        order.expires, order.uncertainty_ns = now, _latest(order.terms, now) - now


def note_reopened(order: LinkOrder) -> None:
    """An order with no sure verdict is archived only past its deadline."""
    order.expires = -NEVER


def restate(order: LinkOrder, deadline: int, client_clock: ClientClock, now: int) -> bool:
    """A client says when the deadline is, on its own clock. Returns whether that is news."""
    if order.expires is not None and not order.uncertainty_ns:
        return False
    order.expires = gives_up(order.terms, deadline, client_clock, now)
    order.uncertainty_ns = 0
    return True


def gives_up(terms: Terms, deadline: int, client_clock: ClientClock, now: int) -> int:
    """When a client with this deadline will have declared failure, on this node's clock."""
    at = client_clock.expected_at(deadline - terms.verdict_margin_ns)
    return at if at - now <= terms.deadline_ns else min(at, _latest(terms, now))


def corrections(orders: Iterable[LinkOrder], clock: RemoteClock) -> dict[str, int]:
    """The deadlines that this end is sure of, and that are recorded on an earlier clock."""
    return {
        order.name: clock.carried_over(order.expires)
        for order in orders
        if is_outdated(order, clock) and order.expires is not None and not order.uncertainty_ns
    }


def is_outdated(order: LinkOrder, clock: RemoteClock) -> bool:
    """Whether a running order's deadline is on an earlier clock, or names no clock at all."""
    return not order.record.ended and clock.name not in (0, order.record.clock)


def remaining_ns(order: LinkOrder, now: int) -> int:
    """A lower bound on the time until the holder gives up, on any clock, unless it is a guess."""
    drift_ns = _drift_ns(order.terms)
    return 0 if order.expires is None else max(0, order.expires - now - drift_ns)


def age_us(order: LinkOrder, now: int) -> int:
    """About how long ago the order was submitted, up to its deadline, or 0 if that is not known."""
    if order.expires is None or order.uncertainty_ns:
        return 0
    terms = order.terms
    left_ns = max(order.expires + terms.verdict_margin_ns - now, 0)
    return max(terms.deadline_ns - left_ns, 0) // US


def passed_at(order: LinkOrder) -> int:
    """When the deadline has surely passed."""
    if order.expires is None:
        return NEVER
    terms = order.terms
    return order.expires + order.uncertainty_ns + terms.verdict_margin_ns + _drift_ns(terms)


def passed_by(order: LinkOrder, submitted_by: int) -> int:
    """The same, even at an end that has yet to read the link's clock."""
    terms = order.terms
    return _latest(terms, submitted_by) if order.expires is None else passed_at(order)


def _latest(terms: Terms, now: int) -> int:
    """The latest that the deadline can be, given that the order was submitted before now."""
    return now + terms.deadline_ns + _drift_ns(terms)


def _drift_ns(terms: Terms) -> int:
    return int(3 * MAX_DRIFT * terms.deadline_ns)
