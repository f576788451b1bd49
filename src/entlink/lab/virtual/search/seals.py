"""Draws faults at the steps of brief measured orders, whose openings wait for no disk."""

from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import Moment
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.case import Case, CaseOrder, Meddler, Meddling, Strike
from entlink.lab.virtual.search.moves import outlasting
from entlink.lab.virtual.search.strikes import PATIENCE_NS, log_uniform
from entlink.model.orders import Terms
from entlink.model.time import MS, US
from entlink.runtime.faults import Fault
from entlink.runtime.setup import DEFAULT_RETENTION_S

_CUES = records.Submitted, records.Acknowledged, records.Measured, records.Outcome, records.Outcome
_CRASHES = "kill", "power_cut"
_ENDS: tuple[Meddler, ...] = "requester", "receiver"
_CALM_S = 4


def with_brief_streams(rng: Random, case: Case) -> Case:
    """The case keeps one link, which is quick, and only one node ever loses its disk."""
    link = replace(case.links[0], attempt_hz=100_000, success_prob=0.06 / case.links[0].emitters)
    app, fragile = case.requests[0].app, rng.choice((link.a, link.b))
    requests, strikes, at_s = list[CaseOrder](), list[Strike](), 0.0
    for _ in range(rng.randint(1, 4)):
        at_s = round(at_s + rng.uniform(0.05, 0.5), 5)
        node, peer = rng.sample((link.a, link.b), 2)
        for _ in range(rng.choice((1, 1, 3))):
            deadline_ms = rng.choice((40, 150, 500, 20_000))
            terms = Terms("measure", rng.choice((1, 12, 48, 400)), 0.25, deadline_ms, confidence=0)
            cancel = Meddling(round(rng.uniform(0, 0.03), 5), "cancel", rng.choice(_ENDS))
            meddling = (cancel,) * (rng.random() < 0.15)
            requests.append(
                CaseOrder(at_s, str(len(requests)), app, node, peer, terms, False, meddling)
            )
        lag_ns = rng.choice((0, round(log_uniform(rng, 10 * US, 15 * MS))))
        moment = Moment(rng.choice(_CUES), lag_ns, None, PATIENCE_NS)
        faults = list(_faults(rng, link, fragile, f"{node}/{app}", f"{peer}/{app}", at_s))
        strikes += (Strike(fault, moment) for fault in faults)
        at_s = max(fault.until_s for fault in faults) + _CALM_S
    own = {who: each for who, each in case.habits.items() if who[0] in (link.a, link.b)}
    plain = rng.choice((Habits(), Habits(saves_outcomes=False, saves_cursors=False)))
    habits = rng.choice((own, dict.fromkeys(own, plain), dict.fromkeys(own, plain)))
    case = replace(case, links=(link,), requests=tuple(requests), habits=habits)
    return outlasting(replace(case, retention_s=DEFAULT_RETENTION_S), strikes)


def _faults(
    rng: Random, link: Link, fragile: str, requester: str, receiver: str, at_s: float
) -> Iterator[Fault]:
    """They strike together, so that neither a client nor a peer has the time to pass news on."""

    def fault(action: str, target: str) -> Fault:
        return Fault(at_s - 0.001, action, target, round(log_uniform(rng, 0.002, 2), 4))

    ends = rng.sample((link.a, link.b), 2)
    is_blackout = rng.random() < 0.25
    for node in ends if is_blackout else ends[: rng.choice((0, 1, 1, 1, 2))]:
        action = rng.choice((*_CRASHES, "wipe" if node == fragile else "pause"))
        yield fault("power_cut" if is_blackout else action, node)
    for action, chance in ("cut", 0.5), ("unlink", 0.1):
        if rng.random() < chance:
            yield fault(action, ">".join(rng.sample(ends, 2)))
    yield fault(rng.choice(("kill_app", "kill_app", "pause_app", "disconnect")), requester)
    if rng.random() < 0.3:
        yield fault(rng.choice(("kill_app", "pause_app", "disconnect")), receiver)
