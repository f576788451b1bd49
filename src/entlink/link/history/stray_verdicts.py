"""Holders' failures of orders that both ends lacked, as an old disk can bring such an order back.

Each end keeps them all, and tells its peer at the start of every session.
"""

from collections import Counter

from entlink.model.names import flow_of
from entlink.model.orders import Reason
from entlink.wire.records import STAMP_BITS, Record, StrayVerdict

MAX_STRAYS = 256
"""Past this, the application that has the most loses its oldest."""


def joined(
    known: tuple[StrayVerdict, ...], more: tuple[StrayVerdict, ...]
) -> tuple[StrayVerdict, ...]:
    kept = sorted(dict.fromkeys(known + more), key=lambda each: each.epoch)
    while len(kept) > MAX_STRAYS:
        ((greatest, _),) = Counter(flow_of(each.name) for each in kept).most_common(1)
        kept.remove(next(each for each in kept if flow_of(each.name) == greatest))
    return tuple(kept)


def unexpired(known: tuple[StrayVerdict, ...], forgotten_through: int) -> tuple[StrayVerdict, ...]:
    """Once a later order has expired, a catch-up no longer takes the earlier ones back."""
    return tuple(each for each in known if each.epoch > forgotten_through >> STAMP_BITS)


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
