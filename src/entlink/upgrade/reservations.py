"""Gives each open order of an earlier release a reservation, from what its record kept."""

from collections import defaultdict

from msgspec.structs import replace

from entlink.link.history import rules
from entlink.link.history.entries import Entry
from entlink.model.config import DEFAULT_RESERVE
from entlink.model.delays import Delay, Delays, Lag
from entlink.model.reservation import Place, Reservation, pack
from entlink.model.time import MS, US
from entlink.policy.margins import TIGHT
from entlink.upgrade import released as old
from entlink.wire.records import Change, Forgotten, OrderArchived, OrderOpened, Record

_HOP = Delay(200 * US, 400 * US)
_USUAL = Delays(_HOP, Lag().taking, Lag().overstay, 400 * US, Delay(MS // 2, MS), grace_ns=MS)
"""No record kept its delays. On a link that is far slower, each grant allows for that."""


def of_record(record: old.Record) -> Reservation | None:
    """The record alone cannot show whether the order still has its place."""
    if record.ended:
        return None
    terms, part = record.ticket.terms, None
    reserve = DEFAULT_RESERVE if terms.periods else 1.0
    if terms.mode == "measure":
        part = record.allotted
    elif record.allotted is not None:
        reserve = 1 - record.allotted
    keep = round(100 * DEFAULT_RESERVE)
    delays = _USUAL._replace(taking=Delay(*record.taking)) if record.taking else _USUAL
    return Reservation(pack(delays), round(100 * reserve), TIGHT, record.behind_ns, keep, part=part)


def find_places(released: list[tuple[str, old.Entry]], log: list[tuple[str, Entry]]) -> None:
    """Changes the converted `log`, so that each reservation has the place that the log leads to.

    Each admission named the newest stored order that it had not allowed for. That order has lapsed
    unless it has a grant, and so may any older one.
    """
    last: dict[tuple[str, str], tuple[Record, Record, int]] = {}
    """Each open order as it was logged, as it became, and what its admission overlooked."""
    for (link, was), (_, entry) in zip(released, log, strict=True):
        if isinstance(entry, OrderOpened) and isinstance(was, old.Known):
            last[link, entry.name] = entry.record, replace(entry.record), was.record.overlooked
        elif isinstance(entry, OrderArchived | Forgotten):
            last.pop((link, entry.name), None)
        elif isinstance(entry, Change) and (order := last.get((link, entry.name))):
            opened, record, _ = order
            if isinstance(was, old.Granted) and was.behind_ns is not None and opened.reservation:
                opened.reservation = replace(opened.reservation, behind_ns=was.behind_ns)
            rules.apply(record, entry)
    overlooked = defaultdict[str, int](int)
    for (link, _), (*_, stamp) in last.items():
        overlooked[link] = max(overlooked[link], stamp)
    for (link, _), (opened, record, _) in last.items():
        terms = record.ticket.terms
        is_waiting = terms.mode == "keep" and not (terms.periods or record.grant)
        if opened.reservation and is_waiting and record.opened <= overlooked[link]:
            opened.reservation = replace(opened.reservation, place=Place.LAPSED)
