"""Makes empty ends copy even the smallest archive late and slowly, and strikes while they do."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.injector import IS_PAUSED, ON_TIME, REBOOTS, RUNS_ON
from entlink.lab.virtual.search.case import Case, Meddler, Meddling, Strike, Verb
from entlink.lab.virtual.search.moves import outlasting
from entlink.lab.virtual.search.strikes import both_disks_lost, log_uniform, some_of
from entlink.link.history.deferral import CopyBounds
from entlink.model.time import SECOND
from entlink.runtime.faults import Fault
from entlink.runtime.setup import DEFAULT_RETENTION_S

_BLOWS = "kill", "power_cut", "rollback", "wipe", "pause", "rekey", "cut", "disk_full"
_QUESTIONS: tuple[tuple[Verb, Meddler], ...] = (
    *(("repeat", "second_client"),) * 3,
    ("look_up", "requester"),
    ("look_up", "receiver"),
    ("look_up", "far_operator"),
    ("cancel", "requester"),
    ("cancel", "receiver"),
    ("cancel", "operator"),
)
_BRIEF_COPY_S = 0.1
"""Even a busy node then ends its copy before the audit takes it to have caught up."""


def with_slow_copies(rng: Random, case: Case) -> Case:
    is_brief = any(both_disks_lost(case.strikes, link.name) for link in case.links)
    if is_brief:  # An ID makes a new order once both disks have lost it.
        requests = (
            replace(each, meddling=tuple(m for m in each.meddling if m.verb != "repeat"))
            for each in case.requests
        )
        case = replace(case, requests=tuple(requests))
    longest_s = _BRIEF_COPY_S / (len(case.requests) + 1) if is_brief else 2
    pause_s = log_uniform(rng, longest_s / (2 if is_brief else 200), longest_s)
    return replace(case, copying=CopyBounds(1, rng.choice((1, 1, 3)), round(pause_s * SECOND)))


def with_emptied_end(rng: Random, case: Case) -> Case:
    """An end loses its disk after the orders. New orders, questions and more faults follow."""
    link = rng.choice(case.links)
    node, peer = rng.sample((link.a, link.b), 2)
    at_s = round(max(each.at_s for each in case.requests) + log_uniform(rng, 0.05, 4), 5)
    action, fate = rng.choice((("wipe", 0), ("move", rng.choice((REBOOTS, IS_PAUSED, RUNS_ON)))))
    faults = [Fault(at_s, action, node, round(log_uniform(rng, 0.001, 0.3), 4), fate)]
    back_s, blows, is_peer_fragile = faults[0].until_s, some_of(rng, _BLOWS), rng.random() < 0.3
    for _ in range(rng.choice((0, 1, 2, 4))):
        action, target, age_s = rng.choice(blows), rng.choice((node, peer)), 0.0
        soon_s = round(faults[-1].until_s + log_uniform(rng, 0.03, 1), 5)
        if action in ("rollback", "wipe") and not is_peer_fragile:
            target = node
        if action == "rollback":
            age_s = round(log_uniform(rng, 0.001, soon_s), 5)
        for_s = round(log_uniform(rng, 0.001, 0.5), 4)
        faults.append(Fault(soon_s, action, link.name if action == "cut" else target, for_s, age_s))
    strikes = [*rng.choice((case.strikes, (), ())), *(Strike(each, ON_TIME) for each in faults)]

    def during_copy_s() -> float:
        return round(rng.uniform(back_s, faults[-1].until_s + 1), 5)

    requests = []
    for each in case.requests:
        questions = [
            Meddling(round(during_copy_s() - each.at_s, 5), verb, by)
            for verb, by in rng.sample(_QUESTIONS, rng.randint(0, 2))
        ]
        requests.append(replace(each, meddling=(*each.meddling, *questions)))
        if rng.random() < 0.5 and not each.terms.periods:
            requests.append(replace(each, at_s=during_copy_s(), id=f"{each.id}-later"))
    case = replace(case, requests=tuple(requests), retention_s=DEFAULT_RETENTION_S)
    return outlasting(case, strikes)
