"""Writes links' usage as a table, as CSV or as JSON. Each form names what is not known."""

import csv
import heapq
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import groupby, islice
from operator import attrgetter
from typing import TextIO

import msgspec

from entlink.model.names import ends_of
from entlink.monitor.columns import columns
from entlink.monitor.forms import as_text, cell, moment
from entlink.runtime.errors import NetworkError, first_of
from entlink.wire.queries import Certainty, Coverage, GetUsage, Period, UsageAnswer, UsageRow
from entlink.wire.usage import DAY_S, HOUR_S

VERSION = 1
MAX_TABLE_ROWS = 100_000
_MAX_NAMED = 8
_WRONG_CLOCK_S = 300
_LOST = "orders of that time may have been lost before the store had them, or are no longer kept"
_FIELDS = UsageRow.__struct_fields__[:-1]
"""All but `app_id`, which comes last in each form."""
_FIRST_FIGURE = _FIELDS.index("fulfilled")
_DOUBTS = "incomplete", "unverified", "presumed"
_LINK = attrgetter("link")

Links = Iterator[tuple[Coverage, list[UsageRow]]]


class UsageReport:
    """Rows are written link by link, as there can be millions. `state` and `notes` come after."""

    def __init__(
        self,
        question: GetUsage,
        recorder: str,
        unanswered: Mapping[str, str],
        trouble: str | None = None,
    ) -> None:
        """`unanswered` says why each of some nodes may have more, and `trouble` is the store's."""
        self._question = question
        self._recorder = recorder
        self._unanswered = unanswered
        self._trouble = trouble
        self._links: list[Coverage] = []
        self.ids = defaultdict[tuple[str, str], set[int]](set)
        """Those of the applications in its rows, by node and name."""

    def links_in(
        self, pages: Iterable[UsageAnswer], expected: list[str], is_chosen: Callable[[str], bool]
    ) -> Links:
        """An `expected` link of which the store knows nothing is `unavailable`."""

        def in_order(page: UsageAnswer) -> list[Coverage | UsageRow]:
            return sorted([*page.links, *page.rows], key=_LINK)

        stored = (each for page in pages for each in in_order(page))
        unknown = (Coverage(link, "unavailable") for link in expected)
        for link, (coverage, *rest) in groupby(heapq.merge(stored, unknown, key=_LINK), _LINK):
            if is_chosen(link) and isinstance(coverage, Coverage):
                self._links.append(coverage)
                rows = [row for row in rest if isinstance(row, UsageRow)]
                for row in rows:
                    self.ids[row.node, row.app].add(row.app_id)
                yield coverage, rows

    @property
    def state(self) -> Certainty:
        """What can be said of all the figures together."""
        states = {link.state for link in self._links} - {"complete"}
        return "incomplete" if states - {"presumed"} else "presumed" if states else "complete"

    def write_table(self, links: Links, out: TextIO) -> None:
        every = (row for _, rows in links for row in rows)
        rows = list(map(msgspec.structs.astuple, islice(every, MAX_TABLE_ROWS + 1)))
        if len(rows) > MAX_TABLE_ROWS:
            raise NetworkError(
                f"the table would have over {MAX_TABLE_ROWS:,} rows: "
                "add --per month, --since or another filter, or use --csv"
            )
        if len(rows) > 1:
            sums = map(sum, list(zip(*rows, strict=True))[_FIRST_FIGURE:-1])
            rows.append(("all", "", "", "", "", self.state, *sums, ""))
        headings = [name.replace("_", " ").upper() for name in _FIELDS]
        table = [list(map(cell, row[:-1])) for row in rows]
        if any(len(ids) > 1 for ids in self.ids.values()):
            headings.append("APP ID")
            table = [[*cells, str(row[-1])] for cells, row in zip(table, rows, strict=True)]
        lines = columns(headings, table)
        print("\n".join(lines) or "No recorded order matches.", file=out)

    def write_csv(self, links: Links, out: TextIO) -> None:
        """A link or a time with unknown use gets a row whose figures are empty."""
        writer = csv.writer(out, lineterminator="\n")
        writer.writerow((*_FIELDS, "records_since", "app_id"))
        for link, rows in links:
            since = "" if link.since_s is None else moment(link.since_s)
            for period, *cells, app_id in map(msgspec.structs.astuple, rows):
                cells[:4] = map(as_text, cells[:4])
                cells[-3:-1] = f"{cells[-3]:.6f}", f"{cells[-2]:.6f}"
                writer.writerow((period, *cells, since, app_id))
            doubts = dict(zip(_DOUBTS, (link.gaps, link.unverified, link.presumed), strict=True))
            unknown = [(f"{moment(a)}/{moment(b)}", s) for s in doubts for a, b in doubts[s]]
            for period, state in [("", link.state)] if link.since_s is None else unknown:
                blanks = [""] * len(_FIELDS[_FIRST_FIGURE:])
                writer.writerow((period, as_text(link.link), "", "", "", state, *blanks, since, ""))

    def write_json(self, links: Links, out: TextIO) -> None:
        out.write(f'{{"version":{VERSION},"per":"{self._question.per}","rows":[')
        for number, rows in enumerate(rows for _, rows in links if rows):
            out.write("," * bool(number) + msgspec.json.encode(rows).decode()[1:-1])
        rest = {"complete": self.state == "complete", "links": [*map(self._described, self._links)]}
        out.write(f"],{msgspec.json.encode(rest).decode()[1:]}\n")

    def notes(self, ahead_s: Mapping[str, int]) -> Iterator[str]:
        """What a reader must know before trusting the figures. `ahead_s` has the parts' clocks."""
        parts = {self._recorder, *(end for each in self._links for end in ends_of(each.link))}
        for part in sorted(part for part in parts if abs(ahead_s.get(part, 0)) > _WRONG_CLOCK_S):
            yield f"{part}'s clock is {ahead_s[part]:+,} s from this one."
        if self._trouble:
            yield f"{self._recorder} takes no new records, as {self._trouble}."
        young: dict[str, int] = {}
        for each in self._links:
            link, since_s = each.link, each.since_s
            if since_s is not None and since_s > self._question.of.since * HOUR_S:
                young[link] = since_s
            if since_s is None:
                yield f"{link} is unavailable ({self._why(each)})."
            for start, _ in each.unverified:
                if since_s is not None and start < since_s:
                    yield f"{link} is unverified before {moment(since_s)} ({self._no_twin})."
                else:
                    yield f"{link} is unverified since {moment(start)} ({self._why(each)})."
            for start, end in each.gaps:
                yield f"{link} is incomplete from {moment(start)} to {moment(end)}: {_LOST}."
            if days := _dates(each.misdated_days):
                yield f"{link} also has orders that a wrong clock has dated {some(days)}."
        if restarted := {each.link: each.presumed for each in self._links if each.presumed}:
            when = _when([at for times in restarted.values() for period in times for at in period])
            yield (
                f"Both ends restarted on {some([*restarted])}, so usage {when} is `presumed`. "
                "It is complete unless old disks were put back, which the nodes cannot tell."
            )
        if young:
            when = _when([*young.values()])
            yield f"Records begin {when} for {some([*young])}. Any earlier use is not known."

    @property
    def _no_twin(self) -> str:
        return f"{self._recorder} has yet to hear from its twin, which may have earlier orders"

    def _why(self, link: Coverage) -> str | None:
        if link.since_s is not None and not link.unverified:
            return None
        ends = (end for end in ends_of(link.link) if end in self._unanswered)
        whys = "; ".join(f"{end}: {self._unanswered[end]}" for end in ends)
        if link.unverified and link.unverified[0][0] < (link.since_s or 0):
            return whys or self._no_twin
        return whys or "neither end can vouch that the store has all its orders"

    def _described(self, link: Coverage) -> dict[str, object]:
        return {
            "link": link.link,
            "state": link.state,
            "asked": None if link.since_s is None else self._recorder,
            "why": self._why(link),
            "since": None if link.since_s is None else moment(link.since_s),
            "gaps": _periods(link.gaps),
            "presumed": _periods(link.presumed),
            "unverified": _periods(link.unverified),
            "misdated": _dates(link.misdated_days),
        }


def _periods(times: list[Period]) -> list[dict[str, str]]:
    return [{"from": moment(start), "to": moment(end)} for start, end in times]


def _dates(days: list[int]) -> list[str]:
    return [moment(day * DAY_S)[:10] for day in days]


def _when(times_s: list[int]) -> str:
    first, last = moment(min(times_s)), moment(max(times_s))
    return f"at {first}" if first == last else f"between {first} and {last}"


def some(names: list[str]) -> str:
    return first_of(names, _MAX_NAMED, " (see --json)")
