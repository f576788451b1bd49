"""Sets of time, as stretches in order, each from one millisecond to another."""

from itertools import pairwise

from entlink.model.time import NEVER

Times = tuple[tuple[int, int], ...]
_MAX_STRETCHES = 256


def widened(doubts: Times, more: Times) -> Times:
    """Past the limit the closest become one, which claims to know less."""
    every = fused(doubts + more)
    while len(every) > _MAX_STRETCHES:
        n = min(range(1, len(every)), key=lambda n: every[n][0] - every[n - 1][1])
        every = (*every[: n - 1], (every[n - 1][0], every[n][1]), *every[n + 1 :])
    return every


def longest(spans: Times, more: Times) -> Times:
    """Past the limit the shortest are forgotten, but for the first and the last."""
    every = fused(spans + more)
    if len(every) > _MAX_STRETCHES:
        inner = sorted(every[1:-1], key=lambda span: span[0] - span[1])[: _MAX_STRETCHES - 2]
        return every[0], *sorted(inner), every[-1]
    return every


def fused(times: Times) -> Times:
    every: list[tuple[int, int]] = []
    for start, end in sorted(times):
        if every and start <= every[-1][1]:
            every[-1] = every[-1][0], max(end, every[-1][1])
        elif start < end:
            every.append((start, end))
    return tuple(every)


def within(times: Times, since: int, until: int) -> Times:
    cut = ((max(start, since), min(end, until)) for start, end in times)
    return tuple((start, end) for start, end in cut if start < end)


def without(times: Times, others: Times) -> Times:
    edges = (-NEVER, -NEVER), *others, (NEVER, NEVER)
    between = (within(times, one[1], other[0]) for one, other in pairwise(edges))
    return tuple(part for parts in between for part in parts)
