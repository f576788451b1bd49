"""Additions to a case that drawing one fault, or one ordinary order, at a time would not make."""

import math
from collections.abc import Callable
from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.search.case import Case, CaseOrder, Meddler, Meddling, Strike
from entlink.lab.virtual.search.strikes import MIN_REBOOT_S, draw_moment, log_uniform, some_of
from entlink.model.orders import MIN_DEADLINE_MS, Terms
from entlink.model.physics import werner_fidelity
from entlink.model.time import MS
from entlink.runtime.faults import Fault

_OPERATORS: tuple[Meddler, ...] = ("operator", "far_operator")


def _blackout(rng: Random, case: Case) -> Case:
    """Several parts of a link go down together, and come back in any order."""
    link, request = _pick(rng, case)
    parts = [("power_cut_station", link.name)]
    for node in (link.a, link.b):
        parts += [(rng.choice(("kill", "power_cut")), node), ("kill_app", f"{node}/{request.app}")]
    at_s, moment = _soon_after(rng, request), replace(draw_moment(rng, "kill"), step=None)
    strikes = [
        Strike(Fault(at_s, action, target, round(log_uniform(rng, MIN_REBOOT_S, 2), 4)), moment)
        for action, target in rng.sample(parts, rng.randint(2, len(parts)))
    ]
    return replace(case, strikes=(*case.strikes, *strikes))


def _flapping(rng: Random, case: Case) -> Case:
    """One thing fails again and again, often before it has recovered."""
    link, request = _pick(rng, case)
    node = rng.choice((link.a, link.b))
    app = f"{node}/{request.app}"
    targets = {"kill": node, "rekey": node, "kill_station": link.name, "disconnect": app}
    action, at_s, strikes = rng.choice(list(targets)), _soon_after(rng, request), []
    for _ in range(rng.randint(4, 12)):
        for_s = round(log_uniform(rng, 0.001, 0.05), 4)
        strikes.append(Strike(Fault(at_s, action, targets[action], for_s), ON_TIME))
        at_s = round(at_s + for_s + log_uniform(rng, 0.001, 0.4), 5)
    return replace(case, strikes=(*case.strikes, *strikes))


def _planned_changes(rng: Random, case: Case) -> Case:
    strikes = []
    for action in some_of(rng, ("recalibrate", "recalibrate", "drain", "stop_accepting")):
        link, request = _pick(rng, case)
        target = rng.choice((link.a, link.b)) + f"/{request.app}" * (action == "stop_accepting")
        fault = Fault(
            _soon_after(rng, request), action, target, round(log_uniform(rng, 1e-3, 1), 4)
        )
        strikes.append(Strike(fault, replace(draw_moment(rng, action), step=None)))
    return replace(case, strikes=(*case.strikes, *strikes))


def _slews(rng: Random, case: Case) -> Case:
    """Time daemons correct the system clocks, which the applications read in most such cases."""
    strikes = []
    for _ in range(rng.randint(1, 4)):
        link, request = _pick(rng, case)
        for_s, rate = round(log_uniform(rng, 0.01, 10), 4), rng.choice((-0.1, -0.0833, -0.01, 0.1))
        at_s = round(max(_soon_after(rng, request) - rng.uniform(0, 1.5 * for_s), 0), 5)
        fault = Fault(at_s, "slew", rng.choice((link.a, link.b)), for_s, rate)
        strikes.append(Strike(fault, ON_TIME))
    timing = replace(case.timing, steady_clients=rng.random() < 0.2)
    return replace(case, strikes=(*case.strikes, *strikes), timing=timing)


def _burst(rng: Random, case: Case) -> Case:
    """Many copies of one order, from both ends at once."""
    _, first = _pick(rng, case)
    copies = []
    for number in range(rng.randint(5, 40)):
        node, peer = rng.sample((first.node, first.peer), 2)
        copies.append(CaseOrder(first.at_s, f"burst{number}", first.app, node, peer, first.terms))
    return replace(case, requests=(*case.requests, *copies))


def _odd_orders(rng: Random, case: Case) -> Case:
    requests = []
    for number in range(rng.randint(1, 3)):
        link, near = _pick(rng, case)
        pair_ms = 1000 / (link.emitters * link.calibration.emitter_rate)
        instant_ms, many = round(log_uniform(rng, MIN_DEADLINE_MS, 12), 2), rng.randint(250, 300)
        terms = rng.choice((
            Terms("keep", 1, 0.5, instant_ms, confidence=0),
            Terms("measure", 1, 0.5, instant_ms, confidence=0),
            Terms("keep", many, 0.5, min(4 * many * pair_ms, 5000), confidence=0),
            Terms("keep", link.qubits, 0.25, 3000, together=True, hold_ms=500, confidence=0.5),
            Terms("keep", 2, link.fidelity, 500, confidence=0),
        ))  # fmt: skip
        at_s = _soon_after(rng, near)
        requests.append(CaseOrder(at_s, f"odd{number}", near.app, near.node, near.peer, terms))
    return replace(case, requests=(*case.requests, *requests))


def _long_grants(rng: Random, case: Case) -> Case:
    """Stored orders that need several grants, or one very large one, and blows as they go."""
    link, near = _pick(rng, case)
    pair_ms, at_s = 1000 / (link.emitters * link.calibration.emitter_rate), _soon_after(rng, near)
    if rng.random() < 0.3:  # a set that no one datagram can herald
        pairs, rate = rng.randint(257, 300), 1000 / link.calibration.attempt_hz / 400
        large = replace(link, qubits=400, emitters=400, success_prob=rate, decay_ms=2e4)
        case = replace(case, links=tuple(large if each is link else each for each in case.links))
        terms, takes_s = Terms("keep", pairs, 0.8, 5000, True, rng.choice((0, 5)), 0.5), 0.5
    else:
        takes_s = rng.uniform(0.6, 5)
        pairs = min(round(takes_s * 1000 / pair_ms), 700)
        deadline_ms, takes_s = round(4 * pairs * pair_ms + 5000), pairs * pair_ms / 1000
        terms = Terms("keep", pairs, 0.6, deadline_ms, False, rng.choice((0, 1, 30)), 0.5)
    app = f"{rng.choice((link.a, link.b))}/{near.app}"
    targets = {"kill": link.a, "power_cut": link.b, "rekey": app[0], "kill_station": link.name}
    targets |= {"disconnect": app, "cut": f"*>{app[0]}", "pause": app[0]}
    strikes = []
    for action in rng.choices(list(targets), k=rng.randint(0, 2)):
        for_s, when_s = round(log_uniform(rng, 0.001, 0.3), 4), at_s + rng.uniform(0, takes_s)
        fault = Fault(round(when_s, 5), action, targets[action], for_s)
        strikes.append(Strike(fault, draw_moment(rng, action)))
    request = CaseOrder(at_s, "long", near.app, near.node, near.peer, terms)
    return replace(case, requests=(*case.requests, request), strikes=(*case.strikes, *strikes))


def _crowded_queue(rng: Random, case: Case) -> Case:
    """Stored orders whose pairs have very different lives, and which a key order may interrupt."""
    link, near = _pick(rng, case)
    pair_ms, requests = 1000 / (link.emitters * link.calibration.emitter_rate), []
    if rng.random() < 0.6:
        terms = Terms(
            "measure", round(rng.uniform(2000, 4000) / pair_ms), 0.9, 6000, confidence=0.5
        )
        requests.append(CaseOrder(near.at_s, "booking", near.app, near.node, near.peer, terms))
    at_s = near.at_s + rng.choice((0, 1.5))
    for number in range(rng.randint(4, 24)):
        life_ms, pairs = log_uniform(rng, 3, 3000), rng.randint(1, min(link.qubits, 4))
        fidelity = math.floor(werner_fidelity(link.fidelity, link.decay_ms, life_ms * MS) * 1e4)
        deadline_ms = round(pairs * pair_ms * log_uniform(rng, 3, 40) + 20)
        terms = Terms("keep", pairs, fidelity / 1e4, deadline_ms, rng.random() < 0.5, 1, 0.5)
        at_s = round(at_s + rng.expovariate(1000 / pair_ms / pairs), 5)
        node, peer = rng.sample((link.a, link.b), 2)
        requests.append(CaseOrder(at_s, f"mixed{number}", near.app, node, peer, terms))
    return replace(case, requests=(*case.requests, *requests))


def _used_later(rng: Random, case: Case) -> Case:
    """Stored pairs must stay good for a part of their hold."""

    def changed(request: CaseOrder) -> CaseOrder:
        use_ms = request.terms.hold_ms * rng.choice((0.2, 1)) or None
        return replace(request, terms=replace(request.terms, use_within_ms=use_ms))

    return replace(case, requests=tuple(map(changed, case.requests)))


def _meddling_operators(rng: Random, case: Case) -> Case:
    def meddled(request: CaseOrder) -> CaseOrder:
        after_s, by = round(log_uniform(rng, 0.0001, 1), 5), rng.choice(_OPERATORS)
        meddling = Meddling(after_s, rng.choice(("cancel", "look_up")), by)
        return replace(request, meddling=(*request.meddling, meddling))

    return replace(case, requests=tuple(map(meddled, case.requests)))


def _tunable(rng: Random, case: Case) -> Case:
    """The links trade rate against fidelity, and some orders ask for much less or much more."""

    def tuned(link: Link) -> Link:
        best = rng.choice((1.0, 1.0, (1 + link.fidelity) / 2, link.fidelity))
        # With nothing to lose, a link would run as fast as a node can, which takes long to play.
        hz = link.attempt_hz * link.success_prob * 4 if best == link.fidelity else link.attempt_hz
        chance = link.success_prob * link.attempt_hz / hz
        return replace(link, attempt_hz=hz, success_prob=chance, best_fidelity=best)

    def varied(request: CaseOrder) -> CaseOrder:
        if request.patient or rng.random() < 0.6:
            return request
        least = rng.choice((0, 0.6, 0.8, 0.95, 0.985))
        return replace(request, terms=replace(request.terms, min_fidelity=least))

    links, requests = map(tuned, case.links), map(varied, case.requests)
    return replace(case, links=tuple(links), requests=tuple(requests))


def _pick(rng: Random, case: Case) -> tuple[Link, CaseOrder]:
    request = rng.choice(case.requests)
    ends = {request.node, request.peer}
    return next(link for link in case.links if {link.a, link.b} == ends), request


def _soon_after(rng: Random, request: CaseOrder) -> float:
    return round(request.at_s + log_uniform(rng, 0.0001, 0.3), 5)


TWISTS: tuple[Callable[[Random, Case], Case], ...] = (
    _burst, _odd_orders, _meddling_operators, _blackout, _flapping, _planned_changes, _slews,
    _long_grants, _crowded_queue, _used_later, _tunable,
)  # fmt: skip
