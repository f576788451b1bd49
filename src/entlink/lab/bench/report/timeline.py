"""A replay minute by minute, which shows whether anything grows with time."""

import math
from collections.abc import Sequence

from msgspec import Struct

from entlink.lab.bench.footprint import SAMPLE_EVERY_S, Footprint, add_footprints
from entlink.lab.bench.report.results import OrderResult
from entlink.lab.bench.report.spread import Spread, spread
from entlink.lab.bench.usage import Usage


class Minute(Struct, frozen=True):
    """The orders that were due in it, and the service at its end, or at the last order."""

    from_s: int
    orders: int
    fulfilled: int
    answer_ms: Spread
    handover_ms: Spread
    cores: float | None
    footprint: Footprint | None
    """None, like `cores`, unless every machine took its sample."""


def timeline(
    results: Sequence[OrderResult], usages: Sequence[Usage], seconds: float
) -> list[Minute]:
    due: list[list[OrderResult]] = [[] for _ in range(max(math.ceil(seconds / SAMPLE_EVERY_S), 1))]
    for result in results:
        due[min(int(result.order.at_s / SAMPLE_EVERY_S), len(due) - 1)].append(result)
    return [_minute(index, members, usages) for index, members in enumerate(due)]


def _minute(index: int, results: list[OrderResult], usages: Sequence[Usage]) -> Minute:
    samples = [usage.samples[index] for usage in usages if index in usage.samples]
    whole = len(samples) == len(usages)
    return Minute(
        from_s=index * SAMPLE_EVERY_S,
        orders=len(results),
        fulfilled=sum(result.outcome == "fulfilled" for result in results),
        answer_ms=spread(result.answer_ms for result in results),
        handover_ms=spread(result.handover_ms for result in results),
        cores=round(sum(sample.cores for sample in samples), 3) if whole else None,
        footprint=add_footprints([sample.footprint for sample in samples]) if whole else None,
    )
