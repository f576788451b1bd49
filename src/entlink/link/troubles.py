"""Why an end would refuse an order now, whatever the policy thinks of it."""

from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.history.replica import SERVING
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.orders import Cause, Quote, Reason, Terms
from entlink.model.refusals import NO_FAULT, refusal


def of_link(end: End, now: int, deadline_ns: int = 0) -> Reason | None:
    """Why this end would refuse any order now. One with a long deadline can outwait a stall."""
    if end.is_removed and end.replica.caught_up:  # Until then it may be a repeat.
        return Reason.NO_SUCH_LINK
    if end.disks.stop_orders(now):  # which also keep a link from catching up
        return Reason.DISK_TROUBLE
    if not end.replica.caught_up:
        is_under_way = end.peer.session and not end.replica.awaits_operator
        return Reason.CATCHING_UP if is_under_way else Reason.LINK_DOWN
    is_stalled = end.peer.is_stalled(now)
    is_down = is_stalled and end.peer.is_down(now, 4 * end.ration.strain.waits.slow_ns)
    if end.replica.state is not SERVING or is_down:
        return Reason.LINK_DOWN
    if end.leads and end.book.has_gaps:  # It cannot tell a repeat from a new order.
        return Reason.CATCHING_UP
    own, theirs = of_own_end(end, now), end.role.trouble()
    if not (own or theirs or is_stalled):
        return None
    for reason in own, theirs:
        if reason not in NO_FAULT:
            return reason
    if Reason.DRAINING in (own, theirs):
        return Reason.DRAINING
    return Reason.OVERLOADED if deadline_ns <= ANSWER_PATIENCE_NS else None


def of_own_end(end: End, now: int) -> Reason | None:
    if end.host.log.trouble:
        return Reason.DISK_TROUBLE
    trouble = end.hardware.trouble(now)
    if (end.host.draining or end.drain.refuses) and trouble in NO_FAULT:
        return Reason.DRAINING
    return trouble


def objection(end: End, terms: Terms, now: int) -> Quote | None:
    """The refusal that the link's trouble earns these terms."""
    if (reason := of_link(end, now, terms.deadline_ns)) is None:
        return None
    if end.drain.is_on and reason is not Reason.NO_SUCH_LINK:
        return refusal(Reason.DRAINING)  # Any other trouble may be the planned work itself.
    if reason is Reason.OVERLOADED:
        return replace(refusal(reason), cause=cause_of_delay(end, now))
    return refusal(reason)


def cause_of_delay(end: End, now: int) -> Cause:
    """A stall and a brief cut look alike, and `delay` is true of both."""
    strain = end.ration.strain
    is_silent = end.peer.is_stalled(now) or end.hardware.trouble(now) or end.role.trouble()
    # Only long waits for a CPU can explain a silence.
    is_busy = strain.waits.slow_ns or (not is_silent and (strain.gap_ns or strain.was_late))
    return end.disks.cause_of_delay(now) or (Cause.CPU if is_busy else Cause.DELAY)
