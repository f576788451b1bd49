"""Whether an end knows enough about an order to answer for it, or to say that there is none."""

from entlink.link.end import End
from entlink.link.history import deadlines
from entlink.link.order import LinkOrder
from entlink.model.names import origin_of


def is_timed(end: End, order: LinkOrder) -> bool:
    """Whether this end has the order's deadline, or a guess that the peer cannot better."""
    may_move = order.uncertainty_ns and deadlines.is_outdated(order, end.clock)
    is_final = not may_move or end.deadlines_moved_to == end.clock.name
    return order.expires is not None and is_final


def is_unanswered(end: End, name: str) -> bool:
    """Whether an order of this name has been asked for here, and may yet be admitted."""
    return name not in end.book.open and end.host.link_of_request.get(name) == end.link


def must_wait(end: End, name: str) -> bool:
    """Whether this end cannot yet answer for an order, or check what is said of it."""
    if name in end.fences.inherited or name in end.awaits_stores or not end.replica.caught_up:
        return True
    return name not in end.book.open and (
        end.book.is_damaged(name) or is_unanswered(end, name) or _may_be_restored(end, name)
    )


def _may_be_restored(end: End, name: str) -> bool:
    """The receiver of a ticket in doubt waits for its holder, and that for the lead."""
    if (doubt := end.tickets.doubt_of(name)) and origin_of(name) == end.config.peer:
        return not doubt.is_given_up
    return doubt is not None and name in end.tickets.restoring


def lacks_word(end: End, name: str, since: int, opened: int = 0) -> bool:
    """Whether an order that this end lacks may have existed at that time all the same.

    A removed link may have no peer to ask, and admits no orders that this end could miss. But
    an order that was `opened` after all that this disk has shows that the disk is old, unless its
    ticket is in doubt. The network file may then be old too, and the link serving.
    """
    if end.book.may_lack(name):
        return True
    if end.book.removed.is_in_force:
        is_unseen = opened > end.book.last_stamp and not end.peer_word.is_since(since)
        return (is_unseen and not end.tickets.is_barred(name)) or not end.replica.caught_up
    return end.book.has_gaps or not end.peer_word.is_since(since)
