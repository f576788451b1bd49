"""Turns some of a case's orders into standing ones, which run through its faults."""

import math
from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.search import amnesia
from entlink.lab.virtual.search.case import Case, CaseOrder
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.model.orders import MIN_PERIOD_MS, Terms
from entlink.model.physics import werner_fidelity
from entlink.model.time import MS

_MOST_PERIODS = 200
_LONGEST_S = 60


def with_standing(rng: Random, case: Case, patience_s: float) -> Case:
    healed_s = max((strike.fault.until_s for strike in case.strikes), default=0)
    requests = list(case.requests)
    chosen = {0, *rng.choices(range(len(requests)), k=rng.randint(0, 3))}
    chosen |= {i for i, each in enumerate(requests) if each.app == amnesia.APP}
    for index in sorted(chosen):
        request = requests[index]
        ends = {request.node, request.peer}
        link = next(link for link in case.links if {link.a, link.b} == ends)
        requests[index] = _standing(rng, link, request, max(healed_s - request.at_s, 0), patience_s)
    settle_at = rng.choice((2, 3, 8))
    few_runs = (settle_at, settle_at + rng.choice((3, 3, 4))) if rng.random() < 0.3 else None
    return replace(case, requests=tuple(requests), listed_runs=case.listed_runs or few_runs)


def _standing(
    rng: Random, link: Link, request: CaseOrder, faults_s: float, patience_s: float
) -> CaseOrder:
    """It ends among the faults, or well after them."""
    pair_ms = 1000 / (link.emitters * link.calibration.emitter_rate)
    pairs = rng.randint(1, max(min(link.qubits // 2, 8), 1))
    length_s = min(rng.choice((faults_s * rng.random(), faults_s + 4 * rng.random())), _LONGEST_S)
    period_ms = max(pairs * pair_ms * log_uniform(rng, 2.5, 15), MIN_PERIOD_MS)
    if rng.random() < 0.7:
        period_ms = max(period_ms, length_s * 1000 / _MOST_PERIODS)
    periods = min(math.ceil(length_s * 1000 / period_ms + 1e-9), _MOST_PERIODS)
    hold_ms = min(rng.choice((0, 1, 5, 5, 50)), period_ms // 2)
    use_ms = hold_ms * rng.choice((0, 0.5, 1)) or None
    life_ms = log_uniform(rng, 5, 400) + pairs * pair_ms * rng.uniform(0.5, 3) + (use_ms or 0)
    fidelity = math.floor(werner_fidelity(link.fidelity, link.decay_ms, life_ms * MS) * 1e4) / 1e4
    terms = Terms.standing(
        *(pairs, fidelity, round(period_ms, 1), periods),
        use_within_ms=use_ms,
        hold_ms=hold_ms,
        confidence=rng.choice((0.95, 0.8, 0.5, 0)),
    )
    if patient := request.app != amnesia.APP and rng.random() < 0.5:
        terms = replace(terms, deadline_ms=terms.deadline_ms + (faults_s + patience_s) * 1000)
    return replace(request, terms=terms, patient=patient)
