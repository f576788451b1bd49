"""Has an operator drain some of a case's links, among its orders and its faults."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.injector import FOLLOWER_ONLY, LEAD_ONLY, ON_TIME
from entlink.lab.virtual.search.case import Case, Strike
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.model.names import link_name
from entlink.runtime.faults import Fault


def with_drains(rng: Random, case: Case) -> Case:
    """Some drains are undone at once, some just as the link comes to rest, and some long after."""
    times = [each.at_s for each in case.requests] + [each.fault.at_s for each in case.strikes]
    strikes = []
    for request in rng.choices(case.requests, k=rng.randint(1, 3)):
        for_s = rng.choice((log_uniform(rng, 0.001, 1), rng.uniform(0.5, 0.51), rng.uniform(1, 6)))
        at_s = rng.choice(times) + rng.choice((log_uniform(rng, 1e-4, 0.3), -for_s * rng.random()))
        link, told = (
            link_name(request.node, request.peer),
            rng.choice((0, LEAD_ONLY, FOLLOWER_ONLY)),
        )
        fault = Fault(round(max(at_s, 0), 5), "drain_link", link, round(for_s, 4), told)
        strikes.append(Strike(fault, ON_TIME))
    return replace(case, strikes=(*case.strikes, *strikes))
