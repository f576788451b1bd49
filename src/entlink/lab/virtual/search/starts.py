"""Gives a case sets that are fresh or name their start, and standing orders that name theirs.

Groups are made of such sets.
"""

from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.case import Case, CaseGroup, Strike
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.model.orders import MAX_START_MS, Terms
from entlink.model.physics import werner_fidelity
from entlink.model.time import MS
from entlink.runtime.faults import Fault


def with_starts(rng: Random, case: Case) -> Case:
    requests = (
        replace(request, terms=_timed(rng, request.terms))
        if request.terms.mode == "keep" and rng.random() < 0.7
        else request
        for request in case.requests
    )
    return replace(case, requests=tuple(requests))


def with_groups(rng: Random, case: Case) -> Case:
    """One node gets one more link, and orders groups on all its links just before the faults."""
    first = case.links[0]
    hub, apps = rng.choice((first.a, first.b)), sorted({r.app for r in case.requests})
    links = (*case.links, replace(first, a=hub, b="z"))
    own = [link for link in links if hub in (link.a, link.b)]
    peers = tuple(link.b if link.a == hub else link.a for link in own)
    pair_ms = max(1000 / (link.emitters * link.calibration.emitter_rate) for link in own)
    groups = []
    for at_s in (case.requests[0].at_s, *(strike.fault.at_s for strike in case.strikes[:6])):
        pairs = rng.randint(1, max(min(link.qubits for link in own) // 2, 1))
        life_ms = pairs * pair_ms * log_uniform(rng, 1, 6) + log_uniform(rng, 5, 50)
        fidelity = min(werner_fidelity(k.fidelity, k.decay_ms, life_ms * MS) for k in own)
        deadline_ms, hold_ms = round(life_ms * rng.uniform(1, 6) + 10), rng.choice((1, 20, 200))
        holding = True, hold_ms, rng.choice((0, 0, 0.5, 0.95)), rng.choice((None, None, 1))
        terms = Terms("keep", pairs, round(fidelity - 1e-4, 4), deadline_ms, *holding)
        before_s = round(max(at_s - rng.uniform(0, life_ms / 1000), 0), 4)
        groups.append(CaseGroup(before_s, rng.choice(apps), hub, peers, terms))
    habits = case.habits | {f"z/{app}": case.habits[f"{hub}/{app}"] for app in apps}
    habits = {who: replace(h, reads_legs=rng.choice((0, 0, 0.5, 1))) for who, h in habits.items()}
    case = replace(case, links=links, habits=habits, groups=tuple(groups))
    return _with_long_rounds(rng, case) if rng.random() < 0.5 else case


def _with_long_rounds(rng: Random, case: Case) -> Case:
    """A slow link keeps the other links' sets waiting through whole faults, and through cancels."""
    hub = case.groups[0].node
    slow = Link(hub, "y", 8, 1, 10, 100_000, rng.choice((3e-5, 1e-4)), 0.98, 60_000)
    groups = []
    for group in case.groups[-2:]:
        terms = replace(group.terms, pairs=min(group.terms.pairs, 3), deadline_ms=2500)
        terms = replace(terms, min_fidelity=0.25, confidence=0)
        cancel_after_s = rng.choice((None, None, round(log_uniform(rng, 0.01, 1), 4)))
        peers = *group.peers, slow.b
        groups.append(replace(group, peers=peers, terms=terms, cancel_after_s=cancel_after_s))
    return replace(case, links=(*case.links, slow), groups=(*case.groups, *groups))


def with_waiting_set(rng: Random, case: Case) -> Case:
    """A group's set has waited past its first T when it is reset, or its leg is cancelled."""
    fast, app = replace(case.links[0], qubits=8, emitters=8, decay_ms=60_000), case.requests[0].app
    hub, peer = rng.sample((fast.a, fast.b), 2)
    slow = Link(hub, "y", 8, 1, 10, 100_000, 3e-5, 0.98, 60_000)
    group = CaseGroup(1, app, hub, (peer, "y"), Terms("keep", 4, 0.8, 8000, True, 50, 0))
    blows = [
        *[("kill", hub), ("kill", peer), ("kill_app", f"{peer}/{app}")],
        *[("power_cut_station", fast.name), ("move_station", fast.name)],
    ]
    after_s, strikes = rng.uniform(0.3, 0.8), list[Strike]()
    if rng.random() < 0.3:
        group = replace(group, cancel_after_s=after_s)
    else:
        strikes.append(Strike(Fault(group.at_s + after_s, *rng.choice(blows), 0.1), ON_TIME))
    habits = {f"{node}/{app}": Habits(reads_legs=rng.choice((0, 1))) for node in (hub, peer, "y")}
    case = replace(case, links=(fast, slow), habits=habits, groups=(group,))
    return replace(case, requests=(), strikes=tuple(strikes))


def _timed(rng: Random, terms: Terms) -> Terms:
    if not terms.periods:
        terms = replace(terms, together=True, fresh=rng.random() < 0.5)
        if terms.fresh and rng.random() < 0.4:
            return terms
    start_ms = rng.choice((0, rng.randint(1, MAX_START_MS), round(log_uniform(rng, 1, 300), 1)))
    return replace(terms, start_ms=start_ms, deadline_ms=terms.deadline_ms + start_ms)
