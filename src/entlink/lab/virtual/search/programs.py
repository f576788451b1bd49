"""Draws applications that compute on perfect pairs, while the processors' process fails too."""

from random import Random

from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.injector import PROCESSOR_ACTIONS, Moment
from entlink.lab.virtual.search.case import Case, CaseOrder, Strike
from entlink.lab.virtual.search.strikes import PATIENCE_NS, draw_moment, log_uniform
from entlink.model.orders import Terms
from entlink.model.processor import ProcessorSettings
from entlink.model.time import MS, US
from entlink.runtime.faults import EVERYTHING, Fault


def with_programs(rng: Random, case: Case, perfect_decay_ms: float) -> Case:
    """Orders for pairs to compute on come shortly before each fault."""
    links = tuple(replace(link, fidelity=1.0, decay_ms=perfect_decay_ms) for link in case.links)
    habits = {
        who: replace(each, compute=rng.choice((0, 0.5, 1, 1)), measure=1)
        for who, each in case.habits.items()
    }
    strikes = list(case.strikes)
    for _ in range(rng.choice((0, 1, 1, 2, 4))):
        action = rng.choice(sorted(PROCESSOR_ACTIONS))
        at_s = rng.choice(case.requests).at_s + log_uniform(rng, 0.001, 0.3)
        fault = Fault(round(at_s, 5), action, EVERYTHING, round(log_uniform(rng, 0.001, 4), 4))
        strikes.append(Strike(fault, draw_moment(rng, action)))
    requests, app = list(case.requests), case.requests[0].app
    for at_s in (requests[0].at_s, *(strike.fault.at_s for strike in strikes)):
        for link in links:
            terms = Terms("keep", rng.randint(2, 12), 0.9, 2000, hold_ms=rng.choice((5, 50, 300)))
            node, peer = rng.sample((link.a, link.b), 2)
            before_s = round(max(at_s - log_uniform(rng, 0.002, 0.1), 0), 4)
            requests.append(CaseOrder(before_s, f"p{len(requests)}", app, node, peer, terms))
    for _ in range(rng.choice((0, 2, 6))):  # These fall between a program and its answer.
        near = rng.choice(requests[len(case.requests) :])
        targets = [
            ("disconnect", near.node),
            ("disconnect", near.peer),
            ("kill_processor", EVERYTHING),
        ]
        fault = Fault(near.at_s, *rng.choice(targets), round(log_uniform(rng, 0.001, 0.05), 4))
        moment = Moment(
            records.Released, round(log_uniform(rng, 50 * US, 8 * MS)), None, PATIENCE_NS
        )
        strikes.append(Strike(fault, moment))
    quota = rng.choice((3, 8, 32))
    settings = ProcessorSettings(2 * quota, quota, rng.choice((0.05, 2)), decay_ms=None)
    return replace(
        case,
        links=links,
        habits=habits,
        requests=tuple(requests),
        strikes=tuple(strikes),
        processor=settings,
    )
