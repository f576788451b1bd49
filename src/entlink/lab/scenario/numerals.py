"""Numbers as each locale writes them: with a decimal point or comma, and grouped or not."""

import re

_PLAIN = re.compile(r"[-+]?(?=[.,]?\d)\d*([.,]?)\d*([eE][-+]?\d+)?", re.ASCII)
_EITHER_WAY = re.compile(r"[-+]?[1-9]\d{0,2}([.,])\d{3}", re.ASCII)
_GROUPED = re.compile(r"([-+]?[1-9]\d{0,2}([., '’\xa0\u202f])\d{3}(?:\2\d{3})*)(?!\2)([.,]\d+)?")
_OTHER_MARK = {".": ",", ",": "."}


def digits_of(cell: str) -> str:
    """Without a percent sign, and with a plain minus."""
    return cell.strip().replace("−", "-").removesuffix("%").rstrip()


def is_numeral(digits: str) -> bool:
    return bool(_PLAIN.fullmatch(digits) or _GROUPED.fullmatch(digits))


def decimal_mark_shown(digits: str) -> str | None:
    """The decimal mark that a number's writer must have had, if it shows."""
    if _EITHER_WAY.fullmatch(digits):
        return None
    if match := _PLAIN.fullmatch(digits):
        return match[1] or None
    if match := _GROUPED.fullmatch(digits):
        return match[3][0] if match[3] else _OTHER_MARK.get(match[2])
    return None


def magnitude(digits: str, decimal_mark: str | None) -> float:
    """Raises ValueError with the rest of a sentence about the cell."""
    if match := _EITHER_WAY.fullmatch(digits):
        mark = match[1]
        decimal, thousands = digits.replace(mark, "."), digits.replace(mark, "")
        if decimal_mark is None:
            raise ValueError(f"is ambiguous: write {thousands} or {decimal}0")
        return float(decimal if mark == decimal_mark else thousands)
    if _PLAIN.fullmatch(digits):
        return float(digits.replace(",", "."))
    if match := _GROUPED.fullmatch(digits):
        return float(match[1].replace(match[2], "") + (match[3] or "").replace(",", "."))
    raise ValueError("is not a number")
