"""What share of the orders was fulfilled, and of what the links' photons allow."""

from collections import Counter
from collections.abc import Sequence

from msgspec import Struct

from entlink.bench.report.results import Result
from entlink.scenario import Scenario
from entlink.scenario.capacity import physical_limit

MAX_KINDS_OF_HARDWARE = 8
"""Each one's capacity takes a simulation of its own."""


class Shares(Struct, frozen=True):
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


def count_shares(results: Sequence[Result]) -> Shares:
    counts = Counter("cancelled" if r.cancelled else r.outcome for r in results)
    fulfilled, failed, cancelled = counts["fulfilled"], counts["failed"], counts["cancelled"]
    return Shares(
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


def capacity(scenario: Scenario, stored: Sequence[Result]) -> Capacity | None:
    """Only where all stored orders ask for the same `together` set."""
    shapes = {(o.together, o.pairs, o.min_fidelity, o.hold_ms) for o in (r.order for r in stored)}
    if len(shapes) != 1 or not stored[0].order.together:
        return None
    used = {result.order.link for result in stored}
    hardware = Counter(link.calibration for link in scenario.links if link.name in used)
    if len({(c.qubits, c.emitters, c.emitter_rate, c.decay_ms) for c in hardware}) > (
        MAX_KINDS_OF_HARDWARE
    ):
        return None
    terms = stored[0].order.terms
    per_s = sum(physical_limit(link, terms).sets_per_s * count for link, count in hardware.items())
    possible = per_s * scenario.last_order_s
    if possible < 1:
        return None
    fulfilled = sum(result.outcome == "fulfilled" for result in stored)
    return Capacity(
        round(per_s, 2), round(len(stored) / possible, 4), round(fulfilled / possible, 4)
    )


def _share(part: int, whole: int) -> float | None:
    return round(part / whole, 5) if whole else None
