"""Parsers for single cells. Each raises ValueError with the rest of a sentence about the cell."""

import math
import re
from collections.abc import Collection
from typing import TypeVar

from entlink.model.names import NAME_PATTERN
from entlink.scenario.table import Table

Word = TypeVar("Word", bound=str)

_NAME = re.compile(NAME_PATTERN)
_PLAIN = re.compile(r"[-+]?(\d+[.,]?\d*|[.,]\d+)([eE][-+]?\d+)?", re.ASCII)
_EITHER_WAY = re.compile(r"[-+]?[1-9]\d{0,2}([.,])\d{3}", re.ASCII)
_GROUPED = re.compile(r"([-+]?[1-9]\d{0,2}([., '’\xa0\u202f])\d{3}(?:\2\d{3})*)(?!\2)([.,]\d+)?")
_TRUTH = {"true": True, "yes": True, "1": True, "false": False, "no": False, "0": False}


def name(cell: str) -> str:
    if not _NAME.match(cell):
        raise ValueError("is not a name: use 1 to 64 letters, digits, '-' or '_'")
    return cell


def word(choices: Collection[Word], cell: str) -> Word:
    for choice in choices:
        if cell.casefold() == choice:
            return choice
    raise ValueError(f"is not one of {', '.join(choices)}")


def truth(cell: str) -> bool:
    try:
        return _TRUTH[cell.casefold()]
    except KeyError:
        raise ValueError("is neither true nor false") from None


def number(table: Table, low: float, high: float, cell: str) -> float:
    """A number from `low` to `high`. One that is a fraction may be written as a percentage."""
    cell = cell.replace("−", "-")
    if cell.endswith("%") and high == 1:
        value = float(f"{_magnitude(table, cell[:-1].rstrip()) / 100:.15g}")
    else:
        value = _magnitude(table, cell)
    if not (low <= value <= high and math.isfinite(value)):
        raise ValueError(f"is not between {low:.10g} and {high:.10g}")
    return value


def count(table: Table, high: int, cell: str) -> int:
    value = number(table, 1, high, cell)
    if not value.is_integer():
        raise ValueError("is not a whole number")
    return int(value)


def _magnitude(table: Table, cell: str) -> float:
    if match := _EITHER_WAY.fullmatch(cell):
        mark = match[1]
        decimal, thousands = cell.replace(mark, "."), cell.replace(mark, "")
        if table.decimal_mark is None:
            raise ValueError(f"is ambiguous: write {thousands} or {decimal}0")
        return float(decimal if mark == table.decimal_mark else thousands)
    if _PLAIN.fullmatch(cell):
        return float(cell.replace(",", "."))
    if match := _GROUPED.fullmatch(cell):
        return float(match[1].replace(match[2], "") + (match[3] or "").replace(",", "."))
    raise ValueError("is not a number")
