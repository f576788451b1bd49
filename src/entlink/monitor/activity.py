"""Rates, from the growth of a node's counters between two of its reports."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec import Struct

from entlink.model.names import link_name
from entlink.monitor.overview import by_reason
from entlink.wire.client_messages import WAIT_BUCKETS, Report

Rates = dict[str, float]
"""Events a second, by counter or by bucket. Zeros are left out."""


@dataclass(frozen=True)
class Activity:
    """What the orders placed at one node did between its last two reports."""

    by_link: dict[str, Rates] = field(default_factory=dict)
    waits: Rates = field(default_factory=dict)


class Sample(Struct, frozen=True):
    """The whole network at one moment. Counts are per second."""

    time_s: float
    """Since 1970."""
    fulfilled: float
    pairs: float
    refused: Rates
    failed: Rates
    wait_ms: tuple[float, float, float] | None
    """The median, and the 90th and 99th percentiles, of fulfilled stored orders."""


def between(old: Report, new: Report) -> Activity:
    """The node's own clock times the interval, so a late answer does not distort a rate."""
    restarted = new.uptime_s <= old.uptime_s
    seconds = new.uptime_s if restarted else new.uptime_s - old.uptime_s
    earlier = {} if restarted else {link.peer: link for link in old.links}
    by_link, waits = {}, []
    for link in new.links if seconds > 0 else ():
        before = earlier.get(link.peer)
        if before is None or before.counters != link.counters:
            rates = _growth(before.counters if before else {}, link.counters, seconds)
            by_link[link_name(new.node, link.peer)] = rates
            buckets = before.wait_ms_buckets if before else {}
            waits.append(_growth(buckets, link.wait_ms_buckets, seconds))
    return Activity(by_link, add_up(waits))


def add_up(parts: Iterable[Rates]) -> Rates:
    whole: Counter[str] = Counter()
    for rates in parts:
        whole.update(rates)
    return dict(whole)


def sample(time_s: float, activities: Iterable[Activity]) -> Sample:
    activities = list(activities)
    rates = add_up(rates for activity in activities for rates in activity.by_link.values())
    waits = add_up(activity.waits for activity in activities)
    buckets = [(float(edge), waits.get(edge, 0.0)) for edge in WAIT_BUCKETS]
    return Sample(
        time_s,
        rates.get("fulfilled", 0.0),
        rates.get("pairs", 0.0),
        by_reason(rates, "refused"),
        by_reason(rates, "failed"),
        (quantile(buckets, 0.5), quantile(buckets, 0.9), quantile(buckets, 0.99))
        if waits
        else None,
    )


def quantile(buckets: list[tuple[float, float]], fraction: float) -> float:
    """From (upper edge, weight) in rising order, spread evenly within each bucket.

    The last bucket has no upper edge, so what falls in it is given its lower one.
    """
    wanted, lower = fraction * sum(weight for _, weight in buckets), 0.0
    for upper, weight in buckets[:-1]:
        if weight >= wanted and weight > 0:
            return lower + (upper - lower) * wanted / weight
        wanted, lower = wanted - weight, upper
    return lower


def _growth(old: Mapping[str, int], new: Mapping[str, int], seconds: float) -> Rates:
    """A counter that has fallen has started again from zero."""
    rates = {}
    for key, count in new.items():
        before = old.get(key, 0)
        if grown := count - before if count >= before else count:
            rates[key] = grown / seconds
    return rates
