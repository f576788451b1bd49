"""How soon links served again after each fault, as far as the scenario's own traffic shows."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from entlink.lab.bench.report.results import OrderResult
from entlink.lab.scenario import Fault, Link, Scenario
from entlink.model.orders import Reason

LEAVES_LINKS_SERVING = frozenset(
    {"loss", "duplicate", "reorder", "delay", "skew", "disk_slow", "dim", "noisy"}
)
OUT_OF_SERVICE = frozenset({Reason.LINK_DOWN, Reason.LINK_DARK, Reason.CATCHING_UP})
SLOW_ANSWER_MS = 50
"""An order that waited longer than this for its answer found the link out of service..."""
BLAME_S = 1.0
"""...if it was placed no later than this after the fault. Later, it only found it slow."""


class Recovery(Struct, frozen=True):
    """Times run from the fault's end. Links that another fault held down then are left out."""

    at_s: float
    action: str
    target: str
    for_s: float
    links: int
    served_again_ms: float | None
    """Until the first of its links acknowledged an order or delivered a pair."""
    last_unserved_ms: float | None
    """Until the last sign that one of them was still out of service; None if there was none."""


def recoveries(
    scenario: Scenario, results: Iterable[OrderResult], deliveries_s: Mapping[str, Sequence[float]]
) -> list[Recovery]:
    outages = [fault for fault in scenario.faults if fault.action not in LEAVES_LINKS_SERVING]
    if not outages:
        return []
    served = defaultdict(list, {link: list(times) for link, times in deliveries_s.items()})
    unserved: defaultdict[str, list[float]] = defaultdict(list)
    slow: defaultdict[str, list[tuple[float, float]]] = defaultdict(list)
    for result in results:
        at_s, link = result.order.at_s, result.order.link
        if result.answer_ms is None:
            unserved[link].append(at_s)
            continue
        answered_s = at_s + result.answer_ms / 1000
        if result.acknowledged:
            served[link].append(answered_s)
        if result.outcome == "refused" and result.reason in OUT_OF_SERVICE:
            unserved[link].append(answered_s)
        elif result.answer_ms > SLOW_ANSWER_MS:
            slow[link].append((at_s, answered_s))
    for times in served.values():
        times.sort()

    links_hit = {fault: [n.name for n in scenario.links if _hits(fault, n)] for fault in outages}
    faults_on: defaultdict[str, list[Fault]] = defaultdict(list)
    for fault, links in links_hit.items():
        for link in links:
            faults_on[link].append(fault)

    found = []
    for fault in outages:
        end_s = fault.until_s
        firsts: list[float] = []
        lasts: list[float] = []
        for link in links_hit[fault]:
            next_s = min((f.at_s for f in faults_on[link] if f.until_s > end_s), default=math.inf)
            index = bisect_left(served[link], end_s)
            first_s = served[link][index] if index < len(served[link]) else math.inf
            if first_s < next_s:
                firsts.append(first_s - end_s)
            signs = [*unserved[link], *(t for at_s, t in slow[link] if at_s <= end_s + BLAME_S)]
            lasts += (t - end_s for t in signs if end_s <= t <= first_s and t < next_s)
        found.append(
            Recovery(
                fault.at_s,
                fault.action,
                fault.target,
                fault.for_s,
                len(links_hit[fault]),
                round(1000 * min(firsts), 1) if firsts else None,
                round(1000 * max(lasts), 1) if lasts else None,
            )
        )
    return found


def _hits(fault: Fault, link: Link) -> bool:
    return {link.a, link.b, "*"}.issuperset(fault.target.replace(">", ":").split(":"))
