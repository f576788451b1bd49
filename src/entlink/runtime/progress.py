"""Tells the operator how far a command has come, if it works through very many things."""

import sys
import time
from collections.abc import Collection, Iterator
from typing import TypeVar

T = TypeVar("T")

_EVERY_S = 2.0
_told_at_s = time.monotonic()


def counted(what: str, things: Collection[T], many: int = 2000) -> Iterator[T]:
    global _told_at_s
    for done, thing in enumerate(things):
        if len(things) >= many and (now_s := time.monotonic()) > _told_at_s + _EVERY_S:
            _told_at_s = now_s
            print(f"{what}: {done:,} of {len(things):,}", file=sys.stderr)
        yield thing
