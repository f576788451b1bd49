"""Percentiles of times."""

from collections.abc import Iterable

import numpy as np
from msgspec import Struct


class Spread(Struct, frozen=True):
    """Of some times, in milliseconds. All are None if there were none."""

    p50: float | None = None
    p90: float | None = None
    p99: float | None = None
    max: float | None = None


def spread(times_ms: Iterable[float | None]) -> Spread:
    return spread_of(np.array([time for time in times_ms if time is not None]))


def spread_of(times_ms: "np.typing.NDArray[np.float64]") -> Spread:
    if not len(times_ms):
        return Spread()
    return Spread(*(round(float(x), 3) for x in np.percentile(times_ms, (50, 90, 99, 100))))
