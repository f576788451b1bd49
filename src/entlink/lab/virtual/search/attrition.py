"""One more key order, which loses run after run, on nodes that list very few of them."""

from collections.abc import Iterator
from contextlib import contextmanager
from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.search.case import Case, CaseOrder, Strike
from entlink.lab.virtual.search.strikes import LOSES_DISK, draw_moment, log_uniform, some_of
from entlink.link.history import deferral
from entlink.model import runs
from entlink.model.orders import Terms
from entlink.model.time import SECOND
from entlink.policy.bookings import MAX_BATCH_NS
from entlink.runtime.faults import Fault

_BATCH_S = MAX_BATCH_NS / SECOND + 0.05
"""By when the link has made more pairs for a patient order."""
_SIDE_BLOWS = ("kill", "power_cut", "kill_app", "pause_app", "kill_station", "blackout")


def with_attrition(rng: Random, case: Case, patience_s: float) -> Case:
    first = rng.choice(case.requests)
    ends = first.node, first.peer
    link = next(link for link in case.links if {link.a, link.b} == {*ends})
    fragile = [s.fault.target for s in case.strikes if s.fault.action in LOSES_DISK]
    loser = rng.choice([node for node in fragile if node in ends] or ends)
    side_blows, victim = some_of(rng, _SIDE_BLOWS), f"{loser}/{first.app}"
    strikes, at_s = list(case.strikes), first.at_s

    def strike(at_s: float, action: str, target: str, for_s: float, value: float = 0) -> None:
        aimed = action in ("kill", "power_cut") and rng.random() < 0.3
        fault = Fault(round(at_s, 5), action, target, round(for_s, 4), value)
        strikes.append(Strike(fault, draw_moment(rng, action) if aimed else ON_TIME))

    for _ in range(rounds := rng.randint(3, 7)):
        at_s += rng.uniform(0.9, 1.6)  # in which an epoch's short first batch comes
        strike(at_s, "pause_app", victim, _BATCH_S + 0.01)
        strike(at_s, "disconnect", victim, 2 * _BATCH_S)
        at_s += _BATCH_S
        loss, age_s = rng.choice((("wipe", 0), ("rollback", _BATCH_S + 0.5)))
        strike(at_s, loss, loser, log_uniform(rng, 0.001, 0.1), age_s)
        action, node = rng.choice(side_blows), rng.choice(ends)
        soon_s = at_s + rng.choice((0, 0.5)) + log_uniform(rng, 0.02, 0.5)
        if action == "blackout":
            for each in ends:
                strike(soon_s, "power_cut", each, 0.01)
            strike(soon_s, "kill_app", f"{node}/{first.app}", 0.01)
        elif action == "pause_app":  # through several losses
            strike(soon_s, action, f"{node}/{first.app}", log_uniform(rng, 0.5, 15))
        else:
            target = {"kill_app": f"{node}/{first.app}", "kill_station": link.name}.get(
                action, node
            )
            strike(soon_s, action, target, log_uniform(rng, 0.001, 0.3))

    pairs = round(rounds * link.emitters * link.calibration.emitter_rate)
    healed_s = max(strike.fault.until_s for strike in strikes)
    terms = Terms("measure", pairs, 0.9, round((2 * healed_s + patience_s) * 1000))
    request = CaseOrder(first.at_s, "worn", first.app, *ends, terms, patient=True)
    settle_at = rng.choice((2, 2, 3))
    return replace(
        case,
        requests=(*(replace(each, patient=False) for each in case.requests), request),
        strikes=tuple(strikes),
        listed_runs=(settle_at, settle_at + rng.choice((3, 3, 4))),
    )


@contextmanager
def bounds_of(case: Case) -> Iterator[None]:
    """Every node and client in this process goes by the case's own bounds."""
    usual, copying = (runs.SETTLE_AT, runs.MAX_LISTED), deferral.BOUNDS
    deferral.BOUNDS = case.copying or copying
    runs.SETTLE_AT, runs.MAX_LISTED = case.listed_runs or usual
    try:
        yield
    finally:
        runs.SETTLE_AT, runs.MAX_LISTED = usual
        deferral.BOUNDS = copying
