"""Parsers for single cells. Each raises ValueError with the rest of a sentence about the cell."""

import math
import re
from collections.abc import Collection
from typing import TypeVar

from entlink.lab.scenario import numerals
from entlink.lab.scenario.table import CsvTable
from entlink.model.names import NAME_PATTERN

Word = TypeVar("Word", bound=str)

_NAME = re.compile(NAME_PATTERN)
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


def number(table: CsvTable, low: float, high: float, cell: str) -> float:
    """A number from `low` to `high`. One that is a fraction may be written as a percentage."""
    value = numerals.magnitude(numerals.digits_of(cell), table.decimal_mark)
    if cell.endswith("%"):
        if high != 1:
            raise ValueError("is not a number")
        value = float(f"{value / 100:.15g}")
    if not (low <= value <= high and math.isfinite(value)):
        raise ValueError(f"is not between {low:.10g} and {high:.10g}")
    return value


def count(table: CsvTable, high: int, cell: str) -> int:
    value = number(table, 1, high, cell)
    if not value.is_integer():
        raise ValueError("is not a whole number")
    return int(value)
