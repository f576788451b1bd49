"""Arithmetic on runs of lost pairs, which are kept sorted and merged."""

from bisect import bisect_left
from collections.abc import Iterable, Iterator

from entlink.model.orders import Lost

Runs = tuple[Lost, ...]
Span = tuple[int, int]
"""The positions from the first number to before the second."""
NO_SPAN = 0, 0

SETTLE_AT = 128
"""Once one application's list is this long, the nodes count its oldest runs and forget them."""
MAX_LISTED = 150
"""Even with the longest names, these fit in one request."""


def is_long(runs: Runs) -> bool:
    return len(runs) >= SETTLE_AT


def room_in(runs: Runs) -> int:
    """How many more runs may be listed."""
    return MAX_LISTED - len(runs)


def spare_room(runs: Runs) -> int:
    """How many more runs may be listed once a settlement is due. It is at least 1."""
    return max(min(room_in(runs), MAX_LISTED - SETTLE_AT), 1)


def least_so_far(runs: Runs, *, is_settled: bool) -> int:
    """How many runs an order must have lost, if these are still listed."""
    return max(len(runs), SETTLE_AT * is_settled)


def is_crowded(count: int) -> bool:
    """Whether a list of so many runs needs the rest of its room while it is being settled."""
    return 2 * count > SETTLE_AT + MAX_LISTED


def union(runs: Runs, more: Iterable[Lost]) -> Runs:
    merged: list[Lost] = []
    for run in sorted([*runs, *more]):
        if not merged or run.position > merged[-1].end:
            merged.append(run)
        elif run.end > merged[-1].end:
            first = merged[-1]
            count = run.end - first.position
            merged[-1] = Lost(first.position, count, first.first_pair, run.last_pair)
    return tuple(merged)


def uncovered(run: Lost, known: Runs) -> Iterator[range]:
    """The positions of `run` that are in none of `known`."""
    start, end = run.position, run.end
    for other in known[bisect_left(known, start, key=lambda other: other.end) :]:
        if other.position >= end:
            break
        if other.position > start:
            yield range(start, other.position)
        start = max(start, other.end)
    if start < end:
        yield range(start, end)


def reaching(runs: Runs, position: int) -> Runs:
    """Those that end at `position` or later. One that ends just there may yet grow."""
    return tuple(run for run in runs if run.end >= position)


def count_between(runs: Runs, start: int, end: int) -> int:
    """How many of the positions from `start` to before `end` are in merged runs."""
    return sum(max(0, min(run.end, end) - max(run.position, start)) for run in runs)


def covers(runs: Iterable[Lost], position: int) -> bool:
    return any(run.position <= position < run.end for run in runs)


def hull(*spans: Span) -> Span:
    """The least span that has every position of these."""
    starts = [start for start, end in spans if start < end]
    return (min(starts), max(end for start, end in spans if start < end)) if starts else NO_SPAN


def overlapping(runs: Iterable[Lost], span: Span) -> Runs:
    start, end = span
    return tuple(run for run in runs if run.position < end and start < run.end)
