"""Merges the lists of times for which figures may be missing, and keeps them bounded."""

from entlink.wire.usage import DAY_S, Gap

MAX_GAPS = 64


def span_of(day: int) -> Gap:
    return day * DAY_S, (day + 1) * DAY_S


def joined(gaps: tuple[Gap, ...], more: tuple[Gap, ...]) -> tuple[Gap, ...]:
    """Past the limit, the earliest gaps become one, which claims to know less."""
    every = sorted({*gaps, *more})
    while len(every) > MAX_GAPS:
        every[1:3] = [(every[1][0], max(every[1][1], every[2][1]))]
    return tuple(every)


def fused(gaps: tuple[Gap, ...], more: tuple[Gap, ...]) -> tuple[Gap, ...]:
    """The same, but gaps that touch become one."""
    every: list[Gap] = []
    for start, end in sorted(gaps + more):
        if every and start <= every[-1][1]:
            every[-1] = every[-1][0], max(end, every[-1][1])
        else:
            every.append((start, end))
    return joined(tuple(every), ())
