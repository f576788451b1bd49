"""Adds up the usage that one end of a link has reported, and says what is not known of it."""

import time
from collections.abc import Callable, Iterator
from typing import Literal, NamedTuple

from msgspec import Struct

from entlink.link.usage import sheets
from entlink.link.usage.amounts import plus
from entlink.link.usage.gaps import span_of
from entlink.wire.usage import (
    DAY_S,
    EVER,
    HOUR_S,
    HOURS_A_DAY,
    Amount,
    Gap,
    Row,
    UsagePage,
)

ALL_HOURS = range(-HOURS_A_DAY << 24, HOURS_A_DAY << 24)

LinkState = Literal["complete", "presumed", "incomplete", "unverified", "unavailable"]
Use = tuple[int, str, str]
"""The first hour of a period, a requester as `node/application`, and a receiver."""


class Question(NamedTuple):
    hours: range = ALL_HOURS
    is_hourly: bool = True
    """If not, each whole day may come as one total."""

    @property
    def days(self) -> range:
        return range(self.hours[0] // HOURS_A_DAY, self.hours[-1] // HOURS_A_DAY + 1)

    @property
    def needs_hours(self) -> bool:
        splits_a_day = self.hours.start % HOURS_A_DAY or self.hours.stop % HOURS_A_DAY
        return self.is_hourly or bool(splits_a_day)


class LinkUsage(Struct):
    link: str
    hours: range
    node: str | None = None
    """The end that answered."""
    pages: list[UsagePage] = []
    why: str | None = None
    """Why neither end could give verified figures."""
    clock_error_s: int = 0
    """How far that end's wall clock is ahead of this machine's."""
    first_began_s: int | None = None
    """The earliest `began_s` that the link is known to have had."""

    @property
    def is_verified(self) -> bool:
        return bool(self.pages) and all(page.is_verified for page in self.pages)

    @property
    def state(self) -> LinkState:
        if not self.is_verified:
            return "unverified" if self.pages else "unavailable"
        return "incomplete" if self.gaps else "presumed" if self.restarts else "complete"

    @property
    def began_s(self) -> int | None:
        """When the link's ends began their present records, of which days may have been dropped."""
        return self.pages[-1].gaps[0][1] if self.pages and self.pages[-1].gaps else None

    @property
    def since_s(self) -> int | None:
        """When the link's records begin. It was new then, or nothing is known of earlier use."""
        if (since_s := self.began_s) is None:
            return None
        page = self.pages[-1]
        for start_s, end_s in page.dropped:
            if any(since_s // DAY_S <= day < start_s // DAY_S for day in page.days):
                break
            since_s = max(since_s, end_s)
        return since_s

    @property
    def gaps(self) -> list[Gap]:
        """The times that were asked for, and whose orders may be missing."""
        gaps = [span_of(day) for page in self.pages for day in page.unreadable_days]
        for page in self.pages[-1:]:
            gaps += *page.gaps[1:], *(gap for gap in page.dropped if gap[0] < page.wall_s)
        first_s, began_s = self.first_began_s, self.began_s
        if self.hours.start != ALL_HOURS.start and first_s and began_s and first_s < began_s:
            gaps.append((first_s, began_s))
        return self._asked_for(gaps)

    @property
    def restarts(self) -> list[Gap]:
        """The times that were asked for, and that lack orders if both disks were rolled back."""
        return self._asked_for([gap for page in self.pages[-1:] for gap in page.restarts])

    def _asked_for(self, gaps: list[Gap]) -> list[Gap]:
        """A question that names no first hour is about the time that the records cover."""
        if (since_s := self.since_s) is None:
            return []
        page, first_s, end_s = self.pages[-1], self.hours.start * HOUR_S, self.hours.stop * HOUR_S
        earliest_s = min([since_s, *(day * DAY_S for day in page.days)])
        if self.hours.start == ALL_HOURS.start and page.dropped:
            first_s = earliest_s
        gaps = [(earliest_s if start == EVER else start, end) for start, end in gaps]
        return sorted((a, b) for a, b in gaps if a <= b and first_s < b and a < end_s)

    @property
    def misdated_days(self) -> list[int]:
        """The days that were not asked for, and that only a wrong clock can have given orders."""
        if (began_s := self.began_s) is None:
            return []
        possible = range(began_s // DAY_S, int(time.time() + HOUR_S) // DAY_S + 1)
        asked = Question(self.hours).days
        return [day for day in self.pages[-1].days if not (day in possible or day in asked)]

    def amounts(self, period_of: Callable[[int], int] = int) -> dict[Use, Amount]:
        """`period_of` gives the first hour of an hour's period."""
        sums: dict[Use, Amount] = {}
        for page in self.pages:
            for hour, flow, receiver, amount in _amounts_in(page):
                if hour in self.hours:
                    use = period_of(hour), flow, receiver
                    sums[use] = plus(sums[use], amount) if use in sums else amount
        return {use: amount for use, amount in sums.items() if max(amount) > 0}


def _amounts_in(page: UsagePage) -> Iterator[tuple[int, str, str, Amount]]:
    recent: dict[int, list[Row]] = {}
    for row in page.recent:
        recent.setdefault(row[0][0] // HOURS_A_DAY, []).append(row)
    days = {sheet.day: sheets.rows_of(sheet) for sheet in page.sheets if sheet.rows}
    for day, rows in recent.items():
        sheets.merge(days.setdefault(day, {}), rows)
    for of_day in days.values():
        for (hour, flow, receiver, _), (_, amount) in of_day.items():
            yield hour, flow, receiver, amount
    for sheet in page.sheets:
        for (flow, receiver), amount in () if sheet.rows else sheets.totals_of(sheet):
            yield sheet.day * HOURS_A_DAY, flow, receiver, amount
    yield from page.uncounted
