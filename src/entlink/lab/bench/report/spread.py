"""Percentiles of times."""

import statistics
from collections.abc import Iterable

from msgspec import Struct


class Spread(Struct, frozen=True):
    """Of some times, in milliseconds. All are None if there were none."""

    p50: float | None = None
    p90: float | None = None
    p99: float | None = None
    max: float | None = None


def spread(times_ms: Iterable[float | None]) -> Spread:
    times = [float(time) for time in times_ms if time is not None]
    if not times:
        return Spread()
    cuts = statistics.quantiles(times, n=100, method="inclusive") if times[1:] else times * 99
    return Spread(*(round(time, 3) for time in (cuts[49], cuts[89], cuts[98], max(times))))
