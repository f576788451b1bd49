"""How times, names and figures are written in tables and in CSV."""

import re
from collections import Counter
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from functools import lru_cache

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_MONTHS = "jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec"
_NO_TEXT = re.compile(rf"[^a-z_]|(true|false|({_MONTHS})[a-z]*-?\d[\d-]*)\Z", re.IGNORECASE)
"""A spreadsheet may take a name that starts so for a formula, a number, a truth value or a date."""


def moment(seconds: float, timespec: str = "seconds") -> str:
    time = _EPOCH + timedelta(seconds=seconds)
    return time.isoformat(timespec=timespec).replace("+00:00", "Z")


@lru_cache(maxsize=1 << 16)
def as_text(name: str) -> str:
    return f"'{name}" if _NO_TEXT.match(name) else name


def cell(value: str | int | float) -> str:
    if isinstance(value, str):
        return value
    return f"{value:,}" if isinstance(value, int) else f"{value:,.3f}"


def names_of(apps: Sequence[tuple[str, str, int | None]]) -> list[str]:
    """Each comes as its node, name and ID. The ID is shown only beside a namesake."""
    ids = Counter(each[:2] for each in set(apps))
    return [
        app and f"{node}/{app}{f' (ID {app_id})' if ids[node, app] > 1 else ''}"
        for node, app, app_id in apps
    ]
