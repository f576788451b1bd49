"""What share of the orders was fulfilled, and of what the links' photons allow."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence

from msgspec import Struct
from msgspec.structs import replace

from entlink.lab.bench.report.results import OrderResult
from entlink.lab.scenario import Order, Scenario
from entlink.lab.scenario.capacity import physical_limit

MAX_KINDS_OF_LINK = 16
"""Each kind of hardware and set takes a simulation of its own."""


class FulfilledShares(Struct, frozen=True):
    orders: int
    fulfilled: int
    failed: int
    """Leaving out those cancelled at the end."""
    cancelled: int
    refused: int
    refused_with_counter_offer: int
    unanswered: int
    fulfilled_share: float | None
    kept_share: float | None
    """Of the acknowledged orders that were not cancelled at the end."""
    admitted_share: float | None
    on_pace_share: float | None
    """Fulfilled, or on pace for the deadline when cancelled at the end."""


class Capacity(Struct, frozen=True):
    orders_per_s: float
    """The most that the links with stored orders could fulfil, with no protocol delay."""
    offered_share: float
    fulfilled_share: float
    by_link: dict[str, float]
    """Each link's `fulfilled_share`."""


def count_shares(results: Sequence[OrderResult]) -> FulfilledShares:
    counts = Counter("cancelled" if r.cancelled else r.outcome for r in results)
    fulfilled, failed, cancelled = counts["fulfilled"], counts["failed"], counts["cancelled"]
    return FulfilledShares(
        orders=len(results),
        fulfilled=fulfilled,
        failed=failed,
        cancelled=cancelled,
        refused=counts["refused"],
        refused_with_counter_offer=sum(result.has_counter_offer for result in results),
        unanswered=counts["unanswered"],
        fulfilled_share=_share(fulfilled, len(results)),
        kept_share=_share(fulfilled, fulfilled + failed),
        admitted_share=_share(fulfilled + failed + cancelled, len(results)),
        on_pace_share=_share(sum(result.on_pace for result in results), len(results)),
    )


def shares_by(
    key: Callable[[Order], str], results: Iterable[OrderResult]
) -> dict[str, FulfilledShares]:
    return {name: count_shares(group) for name, group in _grouped(key, results).items()}


def serving_s(scenario: Scenario, stored: Iterable[OrderResult]) -> float:
    """Until the last order, or the last fulfilment if that is later."""
    ends_s = (r.order.at_s + (r.outcome_ms or 0) / 1000 for r in stored if r.outcome == "fulfilled")
    return max(scenario.last_order_s, max(ends_s, default=0))


def capacity(scenario: Scenario, stored: Sequence[OrderResult]) -> Capacity | None:
    """Only where all of each link's stored orders ask for the same `together` set."""
    on_link = _grouped(lambda order: order.link, stored)
    hardware = {link.name: replace(link.calibration, km=0) for link in scenario.links}
    kinds = {}
    for link, results in on_link.items():
        orders = [result.order for result in results]
        shapes = {(o.together, o.pairs, o.min_fidelity, o.hold_ms) for o in orders}
        if len(shapes) != 1 or not orders[0].together:
            return None
        kinds[link] = hardware[link], replace(orders[0].terms, deadline_ms=0)
    if len(set(kinds.values())) > MAX_KINDS_OF_LINK:
        return None
    seconds = serving_s(scenario, stored)
    possible = {link: physical_limit(*kind).sets_per_s * seconds for link, kind in kinds.items()}
    if (total := sum(possible.values())) < 1:
        return None
    fulfilled = Counter(result.order.link for result in stored if result.outcome == "fulfilled")
    return Capacity(
        round(total / seconds, 2),
        round(len(stored) / total, 4),
        round(fulfilled.total() / total, 4),
        {link: round(fulfilled[link] / sets, 4) for link, sets in possible.items() if sets},
    )


def _grouped(
    key: Callable[[Order], str], results: Iterable[OrderResult]
) -> dict[str, list[OrderResult]]:
    groups: defaultdict[str, list[OrderResult]] = defaultdict(list)
    for result in results:
        groups[key(result.order)].append(result)
    return dict(sorted(groups.items()))


def _share(part: int, whole: int) -> float | None:
    return round(part / whole, 5) if whole else None
