"""Holders' failures of orders that both ends lacked, as an old disk can bring such an order back.

Each end keeps them all, and tells its peer at the start of every session.
"""

from bisect import bisect_right, insort
from collections import Counter
from operator import attrgetter

from entlink.model.names import flow_of
from entlink.model.orders import Reason
from entlink.wire.records import STAMP_BITS, Record, StrayVerdict

MAX_STRAYS = 256
"""Past this, the application that has the most loses its oldest."""
_epoch_of, _name_of = attrgetter("epoch"), attrgetter("name")


def joined(
    known: tuple[StrayVerdict, ...], more: tuple[StrayVerdict, ...]
) -> tuple[StrayVerdict, ...]:
    """`known` and the result are in the order of their epochs."""
    kept = [*known]
    for each in more:
        if each not in kept:
            insort(kept, each, key=_epoch_of)
    if len(kept) > MAX_STRAYS:
        counts = Counter(flows := [*map(flow_of, map(_name_of, kept))])
        for _ in range(len(kept) - MAX_STRAYS):
            at = flows.index(max(counts, key=counts.__getitem__))
            counts[flows[at]] -= 1
            del kept[at], flows[at]
    return tuple(kept)


def unexpired(known: tuple[StrayVerdict, ...], forgotten_through: int) -> tuple[StrayVerdict, ...]:
    """Once a later order has expired, a catch-up no longer takes the earlier ones back."""
    return known[bisect_right(known, forgotten_through >> STAMP_BITS, key=_epoch_of) :]


def failure_of(record: Record, known: tuple[StrayVerdict, ...]) -> Reason | None:
    return next((each.reason for each in known if _is_about(each, record)), None)


def _is_about(stray: StrayVerdict, record: Record) -> bool:
    if (stray.name, stray.client) != (record.ticket.name, record.holder.client):
        return False
    if stray.opened:
        return stray.opened == record.opened
    if stray.submitted is not None:
        return stray.submitted == record.submitted
    return record.opened >> STAMP_BITS < stray.epoch
