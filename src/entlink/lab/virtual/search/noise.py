"""Moves a case to the end of a long spell in which its first link is noisy."""

from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.search.case import Case, Strike
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.runtime.faults import Fault

_PAIRS_TO_NOTICE = 5000
"""Of a loss of 0.17, at the median."""


def usual_notice_s(link: Link, loss: float) -> float:
    pairs = _PAIRS_TO_NOTICE * max(0.17 / loss, 1) ** 2
    return pairs / (link.emitters * link.calibration.emitter_rate)


def with_noise(rng: Random, case: Case) -> Case:
    """Its orders and faults come about when that is noticed, or long after, or as it ends."""
    link, loss = case.links[0], rng.choice((0.08, 0.17, 0.17, 0.4, 0.9))
    later_s = round(usual_notice_s(link, loss) * rng.choice((rng.uniform(0.2, 1.5), 7)), 3)
    last_s = later_s + max(request.at_s for request in case.requests)
    until_s = round(max(last_s + rng.choice((-1, 1, 1)) * log_uniform(rng, 0.01, 10), 0.1), 3)
    strikes = [
        replace(strike, fault=replace(strike.fault, at_s=strike.fault.at_s + later_s))
        for strike in case.strikes
    ]
    # No order is sure to outlast the spell.
    requests = [replace(r, at_s=r.at_s + later_s, patient=False) for r in case.requests]
    noise = Strike(Fault(0, "noisy", link.name, until_s, loss), ON_TIME)
    return replace(case, requests=tuple(requests), strikes=(*strikes, noise))
