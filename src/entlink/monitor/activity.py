"""Rates, from the growth of a node's counters between two of its reports."""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from msgspec import Struct

from entlink.model.names import link_name
from entlink.monitor.events import has_restarted
from entlink.monitor.overview import by_reason
from entlink.wire.client_messages import WAIT_BUCKETS, WAIT_EDGES_MS, Report

WINDOW_S = 30
"""A link's rates are means over this time, as measured pairs come in batches seconds apart."""

Rates = dict[str, float]
"""Events a second, by counter or by bucket. Zeros are left out."""


@dataclass(frozen=True)
class Activity:
    """What the orders placed at one node did between its last two reports."""

    by_link: dict[str, Rates] = field(default_factory=dict)
    waits: Rates = field(default_factory=dict)
    long_wait_ms: float = 0
    """One of those waits was at least so long."""
    seconds: float = 0


class Window:
    """One node's latest activities, which together cover `WINDOW_S` once it has run so long."""

    def __init__(self) -> None:
        self._activities: deque[Activity] = deque()
        self._seconds = 0.0

    @property
    def latest(self) -> Activity:
        return self._activities[-1]

    def add(self, activity: Activity) -> None:
        self._activities.append(activity)
        self._seconds += activity.seconds
        while self._seconds - self._activities[0].seconds >= WINDOW_S:
            self._seconds -= self._activities.popleft().seconds

    def weighted(self) -> Iterable[tuple[Activity, float]]:
        """Each activity, with its share of the window's time."""
        return ((each, each.seconds / self._seconds) for each in self._activities if each.by_link)


def mean_rates(windows: Iterable[Window]) -> dict[str, Rates]:
    """By link, with its two ends added up."""
    rates: dict[str, Rates] = defaultdict(lambda: defaultdict(float))
    for activity, share in (each for window in windows for each in window.weighted()):
        for link, own in activity.by_link.items():
            for counter, rate in own.items():
                rates[link][counter] += share * rate
    return {link: dict(own) for link, own in rates.items()}


class ActivitySample(Struct, frozen=True):
    """The whole network at one moment. Counts are per second."""

    time_s: float
    """Since 1970."""
    known: bool
    """False if no node gave a rate."""
    fulfilled: float
    pairs: float
    refused: Rates
    failed: Rates
    wait_ms: tuple[float, float, float] | None
    """The median, and the 90th and 99th percentiles, of fulfilled stored orders.

    They are estimates, but none is above the longest real wait.
    """
    left_out: int = 0
    """The watched nodes that gave no rate."""
    broken: float = 0.0
    """The failed orders that broke a promise."""


def between(old: Report, new: Report, apart_s: float = 0) -> Activity:
    """The node's own clock times the interval, so a late answer does not distort a rate.

    Across a restart only the monitor's clock can, by which the reports came `apart_s` apart.
    """
    restarted = has_restarted(old, new)
    seconds = max(new.uptime_s, apart_s) if restarted else new.uptime_s - old.uptime_s
    earlier = {} if restarted else {link.peer: link for link in old.links}
    by_link, waits, long_wait_ms = {}, [], 0.0
    for link in new.links if seconds > 0 else ():
        before = earlier.get(link.peer)
        if before is None and not restarted:
            continue  # One that is added again brings its old counts.
        if before and link.wait_ms_sum < before.wait_ms_sum:
            before = None  # the link alone has restarted
        if before is None or before.counters != link.counters:
            counts = _growth(before.counters if before else {}, link.counters)
            by_link[link_name(new.node, link.peer)] = {k: n / seconds for k, n in counts.items()}
            if buckets := _growth(before.wait_ms_buckets if before else {}, link.wait_ms_buckets):
                waits.append({edge: n / seconds for edge, n in buckets.items()})
                sum_ms = link.wait_ms_sum - (before.wait_ms_sum if before else 0)
                long_wait_ms = max(long_wait_ms, _longest_at_least(buckets, sum_ms))
    return Activity(by_link, add_up(waits), long_wait_ms, seconds)


def _longest_at_least(buckets: Mapping[str, int], sum_ms: float) -> float:
    """The waits of the top bucket must make up what the others cannot."""
    *others, top = sorted(buckets, key=float)
    rest_ms = sum_ms - sum(float(edge) * buckets[edge] for edge in others)
    return max((0, *WAIT_EDGES_MS)[WAIT_BUCKETS.index(top)], rest_ms / buckets[top])


def add_up(parts: Iterable[Rates]) -> Rates:
    whole: Counter[str] = Counter()
    for rates in parts:
        whole.update(rates)
    return dict(whole)


def sample(time_s: float, activities: Iterable[Activity], left_out: int = 0) -> ActivitySample:
    activities = list(activities)
    rates = add_up(rates for activity in activities for rates in activity.by_link.values())
    waits = add_up(activity.waits for activity in activities)
    buckets = [(float(edge), waits.get(edge, 0.0)) for edge in WAIT_BUCKETS]
    reached_ms = max((activity.long_wait_ms for activity in activities), default=0)
    estimates = (quantile(buckets, share, reached_ms) for share in (0.5, 0.9, 0.99))
    p50, p90, p99 = (min(estimate, reached_ms) for estimate in estimates)
    return ActivitySample(
        time_s,
        bool(activities),
        rates.get("fulfilled", 0.0),
        rates.get("pairs", 0.0),
        by_reason(rates, "refused"),
        by_reason(rates, "failed"),
        (p50, p90, p99) if waits else None,
        left_out,
        rates.get("broken", 0.0),
    )


def quantile(buckets: list[tuple[float, float]], fraction: float, reached: float = 0) -> float:
    """From (upper edge, weight) in rising order, spread evenly within each bucket.

    The last bucket has no upper edge, so what falls in it is given what is known to be `reached`.
    """
    wanted, lower = fraction * sum(weight for _, weight in buckets), 0.0
    for upper, weight in buckets[:-1]:
        if weight >= wanted and weight > 0:
            return lower + (upper - lower) * wanted / weight
        wanted, lower = wanted - weight, upper
    return max(lower, reached)


def _growth(old: Mapping[str, int], new: Mapping[str, int]) -> dict[str, int]:
    """A counter that has fallen has started again from zero."""
    growth = {}
    for key, count in new.items():
        before = old.get(key, 0)
        if grown := count - before if count >= before else count:
            growth[key] = grown
    return growth
