"""Arithmetic on runs of lost pairs, which are kept sorted and merged."""

from collections.abc import Iterable, Iterator

from entlink.model.orders import Lost

Runs = tuple[Lost, ...]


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
    for other in known:
        if other.position >= end:
            break
        if other.position > start:
            yield range(start, other.position)
        start = max(start, other.end)
    if start < end:
        yield range(start, end)


def covers(runs: Runs, position: int) -> bool:
    return any(run.position <= position < run.end for run in runs)
