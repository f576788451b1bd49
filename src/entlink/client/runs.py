"""Arithmetic on runs of lost pairs, which are kept sorted and merged."""

from collections.abc import Iterable, Iterator

from entlink.model.orders import Lost

Runs = tuple[Lost, ...]


def end_of(run: Lost) -> int:
    return run.position + run.count


def union(runs: Runs, more: Iterable[Lost]) -> Runs:
    merged: list[Lost] = []
    for run in sorted([*runs, *more]):
        if not merged or run.position > end_of(merged[-1]):
            merged.append(run)
        elif end_of(run) > end_of(merged[-1]):
            first = merged[-1]
            count = end_of(run) - first.position
            merged[-1] = Lost(first.position, count, first.first_pair, run.last_pair)
    return tuple(merged)


def uncovered(run: Lost, known: Runs) -> Iterator[range]:
    """The positions of `run` that are in none of `known`."""
    start, end = run.position, end_of(run)
    for other in known:
        if other.position >= end:
            break
        if other.position > start:
            yield range(start, other.position)
        start = max(start, end_of(other))
    if start < end:
        yield range(start, end)
