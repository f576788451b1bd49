"""How many orders a link has recorded, which a store must match before it says `complete`.

The lead numbers the orders of each *series*: those that it admits in a row, in one epoch and hour.
Facts become safe in their order, so a safe order's number counts all before it. An end keeps only
the highest, and so neither a replayed log nor a merge with any other disk can count an order twice.
"""

from collections.abc import Iterable
from typing import TypeVar

from entlink.link.usage.amounts import amount_of
from entlink.wire.records import STAMP_BITS, Counts, Record
from entlink.wire.usage import Figures

MAX_ENTRIES = 400
"""Of each kind. An hour usually has one series, so these last for over two weeks."""

_K = TypeVar("_K")
_V = TypeVar("_V", int, tuple[int, int, int])


class Counting:
    def __init__(self) -> None:
        self.counts = Counts()
        """Those of the filed orders."""
        self.last: Record | None = None
        """The last order that this process has admitted."""
        self.refusals = 0
        """How many this process has counted."""

    def number(self, record: Record) -> None:
        """The lead calls this for each new order, before anybody else has it."""
        last, self.last = self.last, record
        if last and last.hour == record.hour and not (last.opened ^ record.opened) >> STAMP_BITS:
            record.after_first = record.opened - last.opened + last.after_first
            record.ordinal = last.ordinal + 1
        else:
            record.ordinal = 1

    def filed(self, record: Record) -> None:
        counts = self.counts
        if _count(counts, record) and len(counts.series) > MAX_ENTRIES:
            self._trim()
        if counts.revised and record.opened in counts.revised:
            _raise(counts.revised, {record.opened: _progress(record)})

    def reopened(self, filed: Record) -> None:
        """Late news has come of this order. If that can change its bill, a store must have it."""
        _, is_decided, _ = progress = _progress(filed)
        if filed.ordinal and (not is_decided or Figures(*amount_of(filed, False)).pairs_in_doubt):
            _raise(self.counts.revised, {filed.opened: progress})
            self._trim()

    def replace(self, record: Record, by: Record) -> None:
        """An open order gives way to a namesake. Later orders of its series may have counted it."""
        is_one_request = record.submitted is not None and record.submitted == by.submitted
        if record.ordinal and is_one_request:
            self.counts.replaced[record.opened] = record.hour or 0, record.series, record.ordinal
            self._trim()

    def refused(self, hour: int, run: int, more: int) -> None:
        refused = self.counts.refused
        self.refusals += more
        refused[hour, run] = refused.get((hour, run), 0) + more
        self._trim()

    def merge(self, other: Counts) -> None:
        counts = self.counts
        _raise(counts.series, other.series)
        _raise(counts.revised, other.revised)
        _raise(counts.refused, other.refused)
        _raise(counts.replaced, other.replaced)
        counts.since_ms = max(counts.since_ms, other.since_ms)
        self._trim()

    def with_open(self, still_open: Iterable[Record]) -> Counts:
        """A copy that counts these orders too. They must be safe before anybody relies on it."""
        counts = self.counts
        copy = Counts(dict(counts.series), dict(counts.revised), dict(counts.refused))
        copy.since_ms, copy.replaced = counts.since_ms, dict(counts.replaced)
        for record in still_open:
            _count(copy, record)
        return copy

    def _trim(self) -> None:
        counts, series = self.counts, self.counts.series
        while len(series) > MAX_ENTRIES:
            *_, last_ms = series.pop(min(series))
            *_, newest_ms = series[max(series)]  # A wrong clock may have dated the oldest ahead.
            counts.since_ms = max(counts.since_ms, min(last_ms, newest_ms) + 1)
        for by_stamp in counts.revised, counts.replaced:
            while len(by_stamp) > MAX_ENTRIES:
                del by_stamp[min(by_stamp)]
        while len(counts.refused) > MAX_ENTRIES:
            del counts.refused[next(iter(counts.refused))]


def news_since(counts: Counts, earlier: Counts) -> Counts:
    return Counts(
        dict(counts.series.items() - earlier.series.items()),
        dict(counts.revised.items() - earlier.revised.items()),
        dict(counts.refused.items() - earlier.refused.items()),
        replaced=dict(counts.replaced.items() - earlier.replaced.items()),
    )


def _count(counts: Counts, record: Record) -> bool:
    """Returns whether the order was news. One that an earlier release admitted has no number."""
    known = counts.series.get(series := record.opened - record.after_first)
    if is_news := record.ordinal > (known[0] if known else 0):
        counts.series[series] = record.ordinal, record.opened, record.admitted_ms
    return is_news


def _progress(record: Record) -> tuple[int, int, int]:
    figures = Figures(*amount_of(record, False))
    is_decided = not (figures.unconfirmed or figures.failed_or_refused)
    return record.hour or 0, int(is_decided), figures.pairs


def _raise(values: dict[_K, _V], others: dict[_K, _V]) -> None:
    values |= {key: new for key, new in others.items() if key not in values or new > values[key]}
