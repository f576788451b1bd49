"""Reads a date or a time of an option. It refuses what could mean something else."""

import re
from datetime import datetime

_ZONE = r"Z|[+-]\d\d:?[0-5]\d|\+\d\d"
"""`T09-12` could be a range of hours."""
_DAY, _CLOCK = r"\d{4}-\d\d-\d\d|\d{8}", r"\d\d(:?\d\d(:?\d\d([.,]\d+)?)?)?"
_TIME = re.compile(f"({_DAY})([T ]{_CLOCK}({_ZONE})?)?")
_MONTH = re.compile(r"\d{4}-\d\d")


def read_time(text: str) -> datetime:
    """Raises `ValueError`. Python alone would take the offset of `2027-01-08+01:00` for 1 a.m."""
    whole = f"{text}-01" if _MONTH.fullmatch(text) else text.upper()
    if not _TIME.fullmatch(whole):
        raise ValueError(text)
    return datetime.fromisoformat(whole)
