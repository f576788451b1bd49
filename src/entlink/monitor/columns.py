"""Tables for a terminal."""

import re
from collections.abc import Sequence

_NUMBER = re.compile(r"[-?]|[\d.,e+-]+( [a-zA-Z]+|%)?")


def columns(headings: Sequence[str], rows: Sequence[Sequence[str]]) -> list[str]:
    """Words to the left and numbers to the right. Nothing at all if there are no rows."""
    padded = []
    for heading, *cells in zip(headings, *rows, strict=True) if rows else ():
        pad = str.rjust if all(map(_NUMBER.fullmatch, cells)) else str.ljust
        width = max(map(len, (heading, *cells)))
        padded.append([pad(cell, width) for cell in (heading, *cells)])
    return ["  ".join(line).rstrip() for line in zip(*padded, strict=True)]
