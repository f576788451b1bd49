"""Writes links' usage as a table, as CSV or as JSON. Each form names what is not known."""

import csv
import re
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from functools import cache
from itertools import islice
from typing import Literal, NamedTuple, TextIO

import msgspec

from entlink.monitor.columns import columns
from entlink.monitor.usage import ALL_HOURS, LinkState, LinkUsage
from entlink.runtime.errors import NetworkError
from entlink.wire.usage import DAY_S, HOUR_S, HOURS_A_DAY, Figures, Gap

VERSION = 1
MAX_TABLE_ROWS = 100_000
_MAX_NAMED = 8
_LOST = "both ends may have lost orders of that time, or no longer keep it"
_WRONG_CLOCK_S = 300
_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MONTHS = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
_NO_TEXT = re.compile(rf"[^a-z_]|(true|false|({_MONTHS})[a-z]*-?\d[\d-]*)\Z", re.IGNORECASE)
"""A spreadsheet may take a name that starts so for a formula, a number, a truth value or a date."""

Per = Literal["hour", "day", "month", "total"]


class UsageRow(msgspec.Struct):
    period: str
    link: str
    node: str
    app: str
    receiver: str
    state: LinkState
    fulfilled: int
    failed: int
    unconfirmed: int
    running: int
    failed_or_refused: int
    pairs: int
    pairs_in_doubt: int
    pairs_lost: int
    qubit_s_booked: float
    qubit_s_held: float
    qubits_untimed: int


_FIELDS = UsageRow.__struct_fields__
_FIRST_FIGURE = _FIELDS.index(Figures._fields[0])


class UsageReport(NamedTuple):
    links: list[LinkUsage]
    per: Per
    is_wanted: Callable[[str, str], bool]
    """Whether to show this requester's orders from this receiver."""

    @property
    def state(self) -> LinkState:
        """What can be said of all the figures together."""
        states = {usage.state for usage in self.links} - {"complete"}
        return "incomplete" if states - {"presumed"} else "presumed" if states else "complete"

    def rows(self, usage: LinkUsage) -> Iterator[UsageRow]:
        period_of, link = _PERIOD_OF[self.per], usage.link
        sound: LinkState = "complete" if usage.is_verified else "unverified"
        doubts = [
            (period_of(a // HOUR_S), max(a, b - 1) // HOUR_S, state)
            for (a, b), state in _doubts(usage)
        ]

        @cache
        def state_of(hour: int) -> LinkState:
            return next((state for a, b, state in doubts if a <= hour <= b), sound)

        for (hour, flow, receiver), amount in sorted(usage.amounts(period_of).items()):
            if self.is_wanted(flow, receiver):
                node, _, app = flow.partition("/")
                names = _period(hour, self.per), link, node, app, receiver, state_of(hour)
                each = Figures(*amount)
                # An end can time a running order's qubits before its record has their pairs.
                times = each.booked_us / 1e6, each.held_us / 1e6, max(each.qubits_untimed, 0)
                yield UsageRow(*names, *each[:-3], *times)

    def write_table(self, out: TextIO) -> None:
        every = (row for usage in self.links for row in self.rows(usage))
        rows = list(map(msgspec.structs.astuple, islice(every, MAX_TABLE_ROWS + 1)))
        if len(rows) > MAX_TABLE_ROWS:
            raise NetworkError(
                f"the table would have over {MAX_TABLE_ROWS:,} rows: "
                "add --per month, --since or another filter, or use --csv"
            )
        if len(rows) > 1:
            sums = map(sum, list(zip(*rows, strict=True))[_FIRST_FIGURE:])
            rows.append(("all", "", "", "", "", self.state, *sums))
        headings = [name.replace("_", " ").upper() for name in _FIELDS]
        lines = columns(headings, [list(map(_cell, row)) for row in rows])
        print("\n".join(lines) or "No recorded order matches.", file=out)

    def write_csv(self, out: TextIO) -> None:
        """A link or a time with unknown use gets a row whose figures are empty."""
        writer = csv.writer(out, lineterminator="\n")
        writer.writerow((*_FIELDS, "records_since"))
        for usage in self.links:
            since = "" if usage.since_s is None else moment(usage.since_s)
            for period, *cells in map(msgspec.structs.astuple, self.rows(usage)):
                cells[:4] = map(_as_text, cells[:4])
                cells[-3:-1] = f"{cells[-3]:.6f}", f"{cells[-2]:.6f}"
                writer.writerow((period, *cells, since))
            unknown = [(f"{moment(a)}/{moment(b)}", state) for (a, b), state in _doubts(usage)]
            for period, state in unknown if usage.is_verified else [*unknown, ("", usage.state)]:
                blanks = [""] * len(Figures._fields)
                writer.writerow((period, _as_text(usage.link), "", "", "", state, *blanks, since))

    def write_json(self, out: TextIO) -> None:
        """The rows are written link by link, as there can be millions."""
        head = {
            "version": VERSION,
            "per": self.per,
            "complete": self.state == "complete",
            "links": list(map(_described, self.links)),
            "rows": [],
        }
        out.write(msgspec.json.encode(head).decode().removesuffix("]}"))
        separator = ""
        for usage in self.links:
            if rows := list(self.rows(usage)):
                out.write(separator + msgspec.json.encode(rows).decode()[1:-1])
                separator = ","
        out.write("]}\n")

    def notes(self) -> Iterator[str]:
        """What a reader must know before trusting the figures."""
        young: dict[str, int] = {}
        for usage in self.links:
            link = usage.link
            if (since_s := usage.since_s) is not None and since_s > usage.hours.start * HOUR_S:
                young[link] = since_s
            if usage.why:
                yield f"{link} is {usage.state} ({usage.why})."
            for start, end in usage.gaps:
                yield f"{link} is incomplete from {moment(start)} to {moment(end)}: {_LOST}."
            if abs(usage.clock_error_s) > _WRONG_CLOCK_S:
                yield f"{link}: {usage.node}'s clock is {usage.clock_error_s:+,} s from this one."
            if days := [moment(day * DAY_S)[:10] for day in usage.misdated_days]:
                yield f"{link} also has orders that a wrong clock has dated {some(days)}."
        if restarted := {usage.link: times for usage in self.links if (times := usage.restarts)}:
            when = _when([end for times in restarted.values() for _, end in times])
            yield (
                f"Both ends restarted {when} on {some([*restarted])}. Rows that say `presumed` "
                "are complete unless old disks were put back, which the nodes cannot tell."
            )
        if young:
            when = _when([*young.values()])
            yield f"Records begin {when} for {some([*young])}. Any earlier use is not known."


def _doubts(usage: LinkUsage) -> Iterator[tuple[Gap, LinkState]]:
    """The times whose rows have a worse state than the link's other rows, the worst first."""
    for gap in usage.gaps:
        yield gap, "incomplete"
    for gap in usage.restarts if usage.is_verified else ():
        yield gap, "presumed"


def _when(times_s: list[int]) -> str:
    first, last = moment(min(times_s)), moment(max(times_s))
    return f"at {first}" if first == last else f"between {first} and {last}"


def moment(seconds: int) -> str:
    return (_EPOCH + timedelta(seconds=seconds)).isoformat().replace("+00:00", "Z")


@cache
def _first_of_month(hour: int) -> int:
    day = (_EPOCH + timedelta(hours=hour)).day
    return (hour // HOURS_A_DAY - day + 1) * HOURS_A_DAY


_PERIOD_OF: dict[Per, Callable[[int], int]] = {
    "hour": int,
    "day": lambda hour: hour - hour % HOURS_A_DAY,
    "month": _first_of_month,
    "total": lambda _: ALL_HOURS.start,
}


@cache
def _period(hour: int, per: Per) -> str:
    return per if per == "total" else moment(hour * HOUR_S)[: {"day": 10, "month": 7}.get(per)]


@cache
def _as_text(name: str) -> str:
    return f"'{name}" if _NO_TEXT.match(name) else name


def _cell(value: str | int | float) -> str:
    if isinstance(value, str):
        return value
    return f"{value:,}" if isinstance(value, int) else f"{value:,.3f}"


def some(names: list[str]) -> str:
    more = len(names) - _MAX_NAMED
    return ", ".join(names[:_MAX_NAMED]) + (f" and {more:,} more (see --json)" if more > 0 else "")


def _described(usage: LinkUsage) -> dict[str, object]:
    return {
        "link": usage.link,
        "state": usage.state,
        "asked": usage.node,
        "why": usage.why,
        "since": None if usage.since_s is None else moment(usage.since_s),
        "gaps": [{"from": moment(start), "to": moment(end)} for start, end in usage.gaps],
        "presumed": [{"from": moment(start), "to": moment(end)} for start, end in usage.restarts],
        "misdated": [moment(day * DAY_S)[:10] for day in usage.misdated_days],
    }
