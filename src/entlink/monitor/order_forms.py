"""Writes orders' rows as a table, as CSV or as lines of JSON."""

import csv
import sys
from collections.abc import Iterable

import msgspec
from msgspec.structs import asdict, astuple

from entlink.model.orders import Terms
from entlink.monitor.columns import columns
from entlink.monitor.forms import as_text, moment
from entlink.wire.queries import OrderRow

_NAMES = "order", "link", "node", "app", "receiver"
_COLUMNS = (
    "admitted",
    *(name for name in OrderRow.__struct_fields__ if name not in ("terms", "app_id")),
    *(f"terms_{name}" for name in Terms.__struct_fields__),
    "app_id",
)
_HEADINGS = "ADMITTED", "ORDER", "LINK", "RECEIVER", "OUTCOME", "PAIRS", "PERIODS", "WAIT", "TERMS"


def admitted(row: OrderRow) -> str:
    return moment(row.admitted_ms / 1000, "milliseconds") if row.admitted_ms else ""


def table(rows: list[OrderRow]) -> str:
    lines = columns(_HEADINGS, sorted(map(_line, rows)))
    return "\n".join(lines) or "No recorded order matches."


def _line(row: OrderRow) -> list[str]:
    return [
        *(admitted(row) or "-", row.order, row.link, row.receiver),
        f"{row.outcome}: {row.reason}" if row.reason else row.outcome,
        f"{row.pairs:,}",
        f"{row.periods_served:,} of {row.periods_due:,}" if row.terms.periods else "-",
        f"{row.wait_ms:,.1f} ms" if row.wait_ms else "-",
        str(row.terms),
    ]


class Writer:
    def __init__(self, *, is_csv: bool, is_feed: bool = False) -> None:
        self._csv = csv.writer(sys.stdout, lineterminator="\n") if is_csv else None
        self._heading = (*_COLUMNS, *["cursor"] * is_feed)

    def write(self, rows: Iterable[OrderRow], cursor: str | None = None) -> None:
        """A feed that goes on from `cursor` misses nothing that comes after any of these rows."""
        more = {"cursor": cursor} if cursor else {}
        if self._csv:
            self._csv.writerows([self._heading] if self._heading else [])
            self._csv.writerows([*_cells(row), *more.values()] for row in rows)
            self._heading = ()
        else:
            lines = (msgspec.json.encode(asdict(row) | more).decode() + "\n" for row in rows)
            sys.stdout.writelines(lines)
        sys.stdout.flush()


def _cells(row: OrderRow) -> tuple[object, ...]:
    fields = asdict(row) | {name: as_text(getattr(row, name)) for name in _NAMES}
    del fields["terms"], fields["app_id"]
    return admitted(row), *fields.values(), *astuple(row.terms), row.app_id
