"""Answers an operator's question about one link's usage.

An answer has only a few days, in the form in which they are stored, so it delays no order.
"""

from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.usage.amounts import amount_of, minus
from entlink.wire.usage import HOURS_A_DAY, NOTHING, Amount, UsagePage

_DAYS_A_PAGE = 32
_BYTES_A_PAGE = 48 << 10


def page_of(end: End, first_day: int, last_day: int, *, is_hourly: bool) -> UsagePage:
    end.hold_times.save()
    end.peer.probe()  # An idle link's ends then exchange their last hold times.
    book, meter, uncounted = end.book, end.book.meter, _uncounted(end)
    if meter.has_too_many_days:  # A catch-up can bring dropped days back.
        meter.tidy(book.open.values())
    changing = {key[0] // HOURS_A_DAY for key in (*meter.recent, *uncounted)}
    every = sorted({*meter.labels, *changing})
    page = UsagePage(
        is_verified=end.replica.has_merged or (book.removed.is_in_force and _is_whole(end)),
        wall_s=book.wall_s,
        gaps=meter.gaps,
        days=every,
        dropped=meter.dropped,
        restarts=meter.restarts,
    )
    days, size = set[int](), 0
    for day in (day for day in every if first_day <= day <= last_day):
        if len(days) >= _DAYS_A_PAGE or size >= _BYTES_A_PAGE:
            page.next_day = day
            break
        days.add(day)
        if sheet := meter.sheet(day):
            if not (is_hourly or day in changing):
                sheet = replace(sheet, rows=b"")
            page.sheets.append(sheet)
            size += len(sheet.rows) + len(sheet.totals)
        elif day in meter.labels:
            page.unreadable_days.append(day)
    page.recent = [row for row in meter.recent.items() if row[0][0] // HOURS_A_DAY in days]
    page.uncounted = [each for each in uncounted if each[0] // HOURS_A_DAY in days]
    return page


def _uncounted(end: End) -> list[tuple[int, str, str, Amount]]:
    """What each order that is open or set aside has used beyond what its row holds."""
    found = [(*key[:3], minus(e.amount, e.held)) for key, e in end.book.meter.aside.items()]
    for order in end.book.open.values():
        record = order.record
        may_be_refused = end.replica.caught_up and record.opened > end.replica.safe_stamp
        if record.hour is not None and not may_be_refused:
            counted = record.counted.amount if record.counted else NOTHING
            amount = minus(amount_of(record, is_open=True), counted)
            found.append((record.hour, order.flow, record.ticket.receiver, amount))
    return found


def _is_whole(end: End) -> bool:
    """Whether a removed link's end has every order, though it may have no peer left to ask."""
    removed = end.book.removed
    return removed.is_whole and not (removed.is_outwaited or end.book.lacks.is_restored)
