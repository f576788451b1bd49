"""Adds a fault that outlasts an order's deadline, and operators who keep asking about the order."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.search.case import Case, CaseOrder, Meddler, Meddling, Strike
from entlink.lab.virtual.search.strikes import log_uniform, some_of
from entlink.runtime.faults import Fault

_ASKERS: tuple[Meddler, ...] = ("operator", "far_operator")
_ASKS_EVERY_S = 4


def with_overdue_order(rng: Random, case: Case) -> Case:
    order = min(rng.choices(case.requests, k=2), key=lambda each: each.terms.deadline_ms)
    after_s = round(log_uniform(rng, 0.001, 1), 5)
    for_s = round(min(order.terms.deadline_ms / 1000, 30) + rng.uniform(8, 30), 4)
    faults = _faults(rng, order, round(order.at_s + after_s, 5), for_s)
    asking = (
        Meddling(after_s + wait_s, "look_up", asker)
        for wait_s in range(_ASKS_EVERY_S, int(for_s), _ASKS_EVERY_S)
        for asker in _ASKERS
    )
    asked = replace(order, meddling=(*order.meddling, *asking))
    kept = case.strikes if rng.random() < 0.6 else ()  # With fewer faults, the audit excuses less.
    return replace(
        case,
        requests=tuple(_outlasting(asked if o is order else o, for_s) for o in case.requests),
        strikes=(*kept, *(Strike(fault, ON_TIME) for fault in faults)),
    )


def _outlasting(order: CaseOrder, for_s: float) -> CaseOrder:
    """An order that must outlast every fault is given the time for this one too."""
    if not order.patient:
        return order
    deadline_ms = order.terms.deadline_ms + 1000 * for_s
    return replace(order, terms=replace(order.terms, deadline_ms=deadline_ms))


def _faults(rng: Random, order: CaseOrder, at_s: float, for_s: float) -> list[Fault]:
    """The holder, a node or the link is away. Either node may restart as that begins."""
    one, other = rng.sample((order.node, order.peer), 2)
    removal = [Fault(at_s, "unlink", f"{one}>{other}", for_s, rng.randrange(2))]
    absence = rng.choice(
        (
            [Fault(at_s, "pause_app", f"{order.node}/{order.app}", for_s)],
            [Fault(at_s, rng.choice(("kill", "pause")), one, for_s)],
            [Fault(at_s, "cut", f"{one}>{other}", for_s)],
            removal,
            [*removal, replace(removal[0], target=f"{other}>{one}")],
        )
    )
    restarting = some_of(rng, (one, other)) if rng.random() < 0.4 else ()
    return [*absence, *(Fault(at_s, "kill", node, 0.05) for node in restarting)]
