"""The steps that wait to share a sync while a node sheds load.

Measured pairs do not decay, and such a node syncs often. So a batch or a seal shares the next sync,
for a small part of the order's spare time. So does the second copy of any order's fulfilment.
Nobody hears of a step before that sync.
"""

from entlink.link.end import End
from entlink.link.history import deadlines, rules
from entlink.link.history.replica import Leeway
from entlink.model.limits import WINDOW
from entlink.model.time import MS
from entlink.wire.records import Decided

_LONGEST_NS = 250 * MS
_SHORTEST_NS = 10 * MS
"""A shorter wait would seldom meet a sync, and costs a timer."""
_PARTS = 8
"""The last batch and the seal each wait at both ends, which leaves over half of the spare time."""
_RESERVE_NS, _RESERVED_STEPS = 200 * MS, 8
"""No step waits within this time of the deadline, plus so many slow syncs and round trips."""
_STORED_VERDICT_NS = 100 * MS
"""A stored order's receiver may hear so much later that it is fulfilled."""
_ORDINARY_SYNC_NS = 10 * MS
"""A verdict with a leeway leaves its node only after the first sync, so that must not be slow."""


def leeway_of(end: End, name: str, now: int) -> Leeway | None:
    """Without one, the step is synced at once."""
    if not end.ration.sheds_load:
        return None
    if (order := end.book.open.get(name)) is None or order.stored:
        return None
    record = order.record
    is_plain = rules.has_lost_nothing(record) and not (order.uncertainty_ns or end.replica.is_alone)
    if not is_plain or record.committed - rules.acknowledged(record) > WINDOW // 4:
        return None
    sync_ns = max(end.host.load.syncs.delay.slow_ns, end.disks.slowest_sync_ns(now))
    step_ns = sync_ns + end.peer.usual_rtt_ns
    spare_ns = deadlines.remaining_ns(order, now) - _RESERVE_NS - _RESERVED_STEPS * step_ns
    ns = min(spare_ns // _PARTS, _LONGEST_NS)
    return _leeway(end, ns, now) if ns >= _SHORTEST_NS else None


def leeway_of_verdict(end: End, decided: Decided, now: int) -> Leeway | None:
    """It is only for the receiver's disk. The holder's node syncs a verdict at once."""
    if not end.ration.sheds_load or decided.verdict.state != "fulfilled":
        return None
    if (order := end.book.open.get(decided.name)) is None or not order.stored:
        return leeway_of(end, decided.name, now)
    is_plain = order.terms.round is None and not (order.standing or end.replica.is_alone)
    if not is_plain or end.host.load.syncs.delay.usual_ns > _ORDINARY_SYNC_NS:
        return None
    return _leeway(end, _STORED_VERDICT_NS, now)


def _leeway(end: End, ns: int, now: int) -> Leeway:
    """A calm node may have no sync to share. It only allows for the wait of its busy peer."""
    is_peers_alone = end.ration.theirs.gap_ns and not end.host.load.strain.gap_ns
    return Leeway(ns, now if is_peers_alone else now + ns)
