"""The part of a catch-up that makes both ends' usage equal.

Each end sends the sheets that its peer lacks or has in another form, and merges those that it gets.
So it does not matter which disk is old, by how much, or whether the orders have expired since.
"""

from collections import deque

from msgspec.structs import replace

from entlink.link.history.book import Book
from entlink.link.usage.meter import joined
from entlink.model.time import NEVER
from entlink.wire.records import Record
from entlink.wire.usage import EVER, HOUR_S, Gap, Sheet, UsageIndex, UsageSummary

_BYTES_A_MESSAGE = 32 << 10


class UsageExchange:
    def __init__(self, book: Book) -> None:
        self._book = book
        self._meter = meter = book.meter
        digests = meter.digests()
        unreadable = {day: label for day, label in meter.labels.items() if day not in digests}
        self.summary = UsageSummary(
            *(digests, meter.gaps, book.counted_through, book.wall_s, unreadable),
            restarts=meter.restarts,
            whole_before_s=_whole_before_s(book),
        )
        self._theirs = UsageSummary()
        span = book.lacks.uncopied
        self._uncopied_through = span.through if span and book.epoch else 0
        """This end was given every order up to this stamp, either open or within its usage."""
        self._were_open = set(book.open)  # A catch-up may drop an order for the peer's copy.
        self.unsent_days: deque[int] = deque()

    def begin(self, theirs: UsageSummary) -> None:
        self._theirs, mine = theirs, self.summary.digests
        self.unsent_days += sorted(day for day in mine if mine[day] != theirs.digests.get(day))

    def next_sheets(self) -> list[Sheet]:
        """As many as fit in one message."""
        part, size = [], 0
        while self.unsent_days and size < _BYTES_A_MESSAGE:
            if sheet := self._meter.sheet(self.unsent_days.popleft()):
                part.append(sheet)
                size += len(sheet.rows) + len(sheet.totals)
        return part

    def counted_once(self, record: Record, *, may_be_lost: bool) -> Record:
        """An order that only the peer has open may be counted here, with no entry to show it."""
        book = self._book
        is_damaged = book.link in book.lacking or book.link in book.unread_links
        # An end that has archived nothing since the order was opened cannot have counted it.
        may_be_lost &= record.opened <= max(book.marks.filed_through, book.removed.through)
        may_be_filed = may_be_lost or is_damaged or book.is_damaged(record.ticket.name)
        is_counted = may_be_filed and self._meter.has_counted_since(record, self._theirs.stamp)
        is_uncopied = record.opened <= self._uncopied_through
        if is_counted or (is_uncopied and record.ticket.name not in self._were_open):
            return replace(record, hour=None)
        return record

    def new_gaps(self, *, have_both_restarted: bool, are_disks_old: bool) -> UsageIndex | None:
        """What to save once the peer's sheets are here. Both ends go by the lead's wall clock."""
        meter, theirs = self._meter, self._theirs
        now_s = (self.summary if self._book.leads else theirs).wall_s
        gaps, restarts = joined(meter.gaps, theirs.gaps), joined(meter.restarts, theirs.restarts)
        if not gaps:
            gaps = ((EVER, now_s),)
        elif are_disks_old and (self.summary.stamp or theirs.stamp):  # The link has served.
            gaps = joined(gaps, (self._unwitnessed(gaps[0][1], now_s),))
        elif have_both_restarted:
            restarts = joined(restarts, (self._unwitnessed(gaps[0][1], now_s),))
        missing = {day: each for day, each in theirs.unreadable.items() if day not in meter.labels}
        is_news = missing or (gaps, restarts) != (meter.gaps, meter.restarts)
        return UsageIndex(missing, gaps, restarts) if is_news else None

    def _unwitnessed(self, began_s: int, now_s: int) -> Gap:
        """The time whose orders two old disks would lack, wholly or in part.

        If the lead's clock is behind all that the disks show, it runs up to their first record.
        """
        times = (each.whole_before_s for each in (self.summary, self._theirs))
        start_s = max((time for time in times if EVER < time <= now_s), default=began_s)
        return min(start_s, now_s), max(start_s, now_s)


def _whole_before_s(book: Book) -> int:
    """An open order goes on adding to the hour of its admission."""
    if not book.meter.gaps or book.lacks.opened_after != NEVER:  # A catch-up has broken off.
        return EVER
    hours = (order.record.hour for order in book.open.values())
    starts_s = (hour * HOUR_S for hour in hours if hour is not None)
    return min([book.meter.last_known_s(book.wall_s), *starts_s])
