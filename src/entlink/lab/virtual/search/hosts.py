"""Adds outages of whole hosts to a case. Each node starts on its own, and one more stands by."""

from random import Random

from msgspec.structs import replace

from entlink.lab.bench.host_faults import HOST_ACTIONS
from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.search.case import Case, Strike
from entlink.lab.virtual.search.moves import outlasting
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.runtime.faults import Fault


def with_host_outages(rng: Random, case: Case) -> Case:
    """Many end just as their host counts as lost, and many begin during another's take-over."""
    is_late = case.seed % 3 == 0
    case = replace(case, timing=replace(case.timing, late_wardens=is_late))
    pace = 1 if is_late else 0.4
    at_s, strikes = rng.choice(case.requests).at_s, list(rng.choice((case.strikes, ())))
    free_at_s = {end: 0.0 for link in case.links for end in (link.a, link.b)}
    for _ in range(rng.choice((1, 2, 2, 3, 4))):
        node = rng.choice(sorted(free_at_s))
        at_s = round(max(at_s, free_at_s[node]) + log_uniform(rng, 0.0001, 0.3), 5)
        for_s = round(rng.choice((pace * rng.uniform(1.5, 3.5), rng.uniform(3, 9))), 4)
        fault = Fault(at_s, rng.choice(sorted(HOST_ACTIONS)), node, for_s)
        strikes.append(Strike(fault, ON_TIME))
        free_at_s[node] = fault.until_s
        take_overs = pace * rng.uniform(1.8, 3), pace * rng.uniform(1.8, 3)
        at_s += rng.choice((0, *take_overs, for_s, for_s + 4))
    if rng.random() < 0.3:
        outages = [strike.fault for strike in strikes if strike.fault.action in HOST_ACTIONS]
        strikes += _upgrade(rng, rng.choice(outages).at_s, sorted(free_at_s))
    return outlasting(case, strikes)


def _upgrade(rng: Random, outage_s: float, nodes: list[str]) -> list[Strike]:
    """Every node restarts cleanly before the take-over, and one may then get an old disk."""
    at_s = round(outage_s + rng.uniform(0, 1.5), 5)
    faults = [Fault(at_s, "restart", node, round(rng.uniform(0.05, 1), 4)) for node in nodes]
    if rng.random() < 0.3:
        at_s = round(at_s + rng.uniform(0.01, 1), 5)
        faults.append(Fault(at_s, "rollback", rng.choice(nodes), 0.1, at_s * rng.random()))
    return [Strike(fault, ON_TIME) for fault in faults]
