"""How long a measured order's step may wait for a sync that the node would make anyway.

Measured pairs do not decay, and a node that sheds load syncs often. So a batch or a seal shares the
next sync, for a small part of the order's spare time. Nobody hears of it before that sync.
"""

from entlink.link.end import End
from entlink.link.history import deadlines, rules
from entlink.link.history.replica import Leeway
from entlink.model.limits import WINDOW
from entlink.model.time import MS

_LONGEST_NS = 250 * MS
_SHORTEST_NS = 10 * MS
"""A shorter wait would seldom meet a sync, and costs a timer."""
_PARTS = 8
"""The last batch and the seal each wait at both ends, which leaves over half of the spare time."""
_RESERVE_NS, _RESERVED_STEPS = 200 * MS, 8
"""No step waits within this time of the deadline, plus so many slow syncs and round trips."""


def leeway_of(end: End, name: str, now: int) -> Leeway | None:
    """Without one, the step is synced at once."""
    if not sheds_load(end):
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
    return Leeway(ns, now + ns) if ns >= _SHORTEST_NS else None


def sheds_load(end: End) -> bool:
    return bool(end.host.load.strain.gap_ns or end.ration.theirs.gap_ns)
