"""Adds what users and operators do to a case: close, detach, use an ID again, remove a link."""

from collections.abc import Callable, Iterator
from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.injector import CLOSES, DETACHES, NODE_KILLS, ON_TIME
from entlink.lab.virtual.search.case import Case, Meddling, Strike
from entlink.lab.virtual.search.strikes import both_disks_lost, draw_moment, log_uniform, some_of
from entlink.runtime.faults import Fault
from entlink.runtime.setup import DEFAULT_RETENTION_S


def with_lifecycle(rng: Random, case: Case) -> Case:
    """Some cases keep none of their other faults, so that the audit excuses less."""
    if rng.random() < 0.4:
        case = replace(case, strikes=())
    for step in some_of(rng, _STEPS):
        case = step(rng, case)
    return case


def _closing(rng: Random, case: Case) -> Case:
    """An application closes or detaches, and a second client carries on."""
    strikes = []
    for request in rng.choices(case.requests, k=rng.randint(1, 3)):
        who = f"{rng.choice((request.node, request.peer))}/{request.app}"
        at_s, manner = _soon_after(rng, request.at_s), rng.choice((CLOSES, DETACHES))
        fault = Fault(at_s, "kill_app", who, _length_s(rng), manner)
        strikes.append(Strike(fault, draw_moment(rng, "kill_app")))
    hands_in = Random(f"hand-in/{case.seed}").random() < 0.5
    habits = {who: replace(each, hands_in=hands_in) for who, each in case.habits.items()}
    return replace(case, strikes=(*case.strikes, *strikes), habits=habits)


def _repeating(rng: Random, case: Case) -> Case:
    """A second client uses the IDs of orders that have ended, while the links remember them."""
    if any(both_disks_lost(case.strikes, link.name) for link in case.links):
        return case
    requests = []
    for request in case.requests:
        after_s = round(log_uniform(rng, 0.01, 5), 5)
        repeat = Meddling(after_s, "repeat", "second_client")
        requests.append(replace(request, meddling=(*request.meddling, repeat)))
    return replace(case, requests=tuple(requests), retention_s=DEFAULT_RETENTION_S)


def with_removal(rng: Random, case: Case) -> Case:
    """A link is removed at one end or both, and added again. Its peer may go with it."""
    link, at_s = rng.choice(case.links), _soon_after(rng, rng.choice(case.requests).at_s)
    faults = []
    for node, peer in some_of(rng, ((link.a, link.b), (link.b, link.a))):
        fault = Fault(_soon_after(rng, at_s), "unlink", f"{node}>{peer}", _length_s(rng))
        faults.append(fault)
    with_peer = int(rng.random() < 0.3)
    strikes = (Strike(replace(fault, value=with_peer), ON_TIME) for fault in faults)
    return replace(case, strikes=(*case.strikes, *strikes))


def _failing_reads(rng: Random, case: Case) -> Case:
    """A disk is read as its node starts, so they fall on restarts."""
    link, at_s = rng.choice(case.links), _soon_after(rng, rng.choice(case.requests).at_s)
    for_s = _length_s(rng)
    kills = [Fault(at_s, "kill", node, for_s) for node in some_of(rng, (link.a, link.b))]
    strikes = (*case.strikes, *(Strike(kill, ON_TIME) for kill in kills))
    return replace(case, strikes=(*strikes, *_read_errors(rng, strikes)))


def _read_errors(rng: Random, strikes: tuple[Strike, ...]) -> Iterator[Strike]:
    for fault in (strike.fault for strike in strikes if strike.fault.action in NODE_KILLS):
        for_s = round(fault.for_s + log_uniform(rng, 0.07, 1), 4)
        reads = rng.choice((1, 3, 6, 1000))
        yield Strike(Fault(fault.at_s, "read_error", fault.target, for_s, reads), ON_TIME)


def _soon_after(rng: Random, at_s: float) -> float:
    return round(at_s + log_uniform(rng, 0.0001, 0.5), 5)


def _length_s(rng: Random) -> float:
    return round(log_uniform(rng, 0.001, 5), 4)


_STEPS: tuple[Callable[[Random, Case], Case], ...] = (
    _closing,
    _repeating,
    _failing_reads,
)
