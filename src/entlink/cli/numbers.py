"""Numbers in options, which say what they want when they get something else, and in output."""

import argparse
import math
import re
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

Number = TypeVar("Number", int, float)

SHORTEST_S = 0.05
_UNITS_S = {"ms": 0.001, "s": 1, "min": 60, "m": 60, "h": 3600, "d": 86_400}


def _checked(
    parse: Callable[[str], Number], fits: Callable[[Number], bool], wanted: str
) -> Callable[[str], Number]:
    def convert(text: str) -> Number:
        with suppress(ValueError):
            if fits(value := parse(text)):
                return value
        raise argparse.ArgumentTypeError(f"{text!r} is not {wanted}")

    return convert


count = _checked(int, lambda n: n >= 1, "a whole number, 1 or more")
port = _checked(int, lambda n: 0 <= n <= 65535, "between 0 and 65535")
positive = _checked(float, lambda x: 0 < x < math.inf, "a positive number")
not_negative = _checked(float, lambda x: 0 <= x < math.inf, "a number, 0 or more")
share = _checked(float, lambda x: 0 < x <= 1, "above 0 and at most 1, as 0.3 is")
seconds = _checked(
    float, lambda x: SHORTEST_S <= x < math.inf, f"a number of seconds, {SHORTEST_S} or more"
)


def duration_s(text: str) -> float:
    if (form := re.fullmatch(r"(\d{1,9}(?:\.\d+)?) ?([a-z]+)", text)) and form[2] in _UNITS_S:
        return positive(form[1]) * _UNITS_S[form[2]]
    raise argparse.ArgumentTypeError(f"{text!r} is no length of time such as 90s, 15min, 2h or 7d")


def plain(value: float | None) -> str:
    return "-" if value is None else f"{value:.12g}"


def counted(**counts: int) -> str:
    """As in "2 nodes, 1 link"."""
    return ", ".join(f"{n} {noun}{'' if n == 1 else 's'}" for noun, n in counts.items())
