"""The figures that a benchmark reports, taken from what the audit has already read."""

from array import array
from bisect import bisect_left, bisect_right
from collections.abc import Sequence

from msgspec import structs

from entlink.lab.audit.evidence.clocks import Clocks
from entlink.lab.audit.evidence.history import History
from entlink.lab.audit.evidence.stories import Story
from entlink.lab.audit.evidence.truth import LinkTruth
from entlink.lab.audit.promises.progress import stored_order_spells
from entlink.lab.audit.records import Fault
from entlink.lab.audit.report import OrderFacts


def order_facts(story: Story, clocks: Clocks) -> OrderFacts:
    assert story.terms is not None
    verdict, estimate = story.verdict, clocks.estimate
    answered = story.refusal.at if story.refusal else story.acknowledged_at
    deliveries = [estimate(at) for end in story.ends if (at := end.last_handed_at) is not None]
    facts = OrderFacts(
        name=story.name,
        row=story.row,
        link=story.link,
        app=story.requester.app,
        terms=story.terms,
        submitted=estimate(story.submitted),
        outcome="open",
        reason=verdict.reason if verdict else None,
        chance=story.chance,
        answered=None if answered is None else estimate(answered),
        ended=estimate(verdict.at) if verdict else None,
        pairs=story.shared,
        one_sided=story.one_sided,
        handover_ns=None,
        counter_offers=story.counter_offers,
        last_delivery=max(deliveries, default=None),
    )
    if story.refusal:
        facts.outcome, facts.reason = "refused", story.refusal.reason
        facts.cause = story.refusal.cause
    elif facts.answered is None:
        facts.outcome = "unanswered"
    elif verdict and verdict.state == "failed":
        facts.outcome = "failed"
    elif verdict and verdict.state == "fulfilled":
        facts.outcome = "fulfilled"
        if (born := story.requester.last_born) is not None and not story.is_standing:
            facts.handover_ns = max(deliveries) - max(estimate(born), facts.answered)
    return facts


def heralds_for_orders(
    link: LinkTruth, admitted: Sequence[Story], start: int, until: int, clocks: Clocks
) -> int:
    """Heralds in a span of the reference clock, but for stored pairs that no order waited for."""
    count = 0
    for first_stamp, last_stamp, size in link.batches:
        first, last = clocks.estimate(first_stamp), clocks.estimate(last_stamp)
        if start <= first <= until:
            count += size if last <= until else round(size * (until - first) / (last - first))
    wanted = stored_order_spells(admitted, clocks, held=False).within(start, until)
    for origin, births in link.births.items():
        times = [clocks.estimate(origin + born) for born in births]
        count += sum(bisect_right(times, b) - bisect_left(times, a) for a, b in wanted)
    return count


def delivery_times(admitted: Sequence[Story], clocks: Clocks) -> "array[int]":
    stamps: list[int] = []
    for story in admitted:
        if story.requester.progress:
            stamps += (at for at, _ in story.requester.progress)
        elif story.requester.periods:
            stamps += (report.at for report in story.requester.periods if report.pairs)
        elif story.requester.first_handed_at is not None:
            stamps.append(story.requester.first_handed_at)
    return array("q", sorted(map(clocks.estimate, stamps)))


def injected_faults(history: History, clocks: Clocks) -> list[Fault]:
    estimate = clocks.estimate
    return [
        structs.replace(fault, t=estimate(origin + fault.t), until=estimate(origin + fault.until))
        for origin, fault in history.faults
    ]
