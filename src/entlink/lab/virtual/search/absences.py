"""Draws an order that is placed just as its receiver, or the receiver's node, goes away."""

from random import Random

from msgspec.structs import replace

from entlink.lab.virtual.injector import ON_TIME
from entlink.lab.virtual.search.case import Case, CaseOrder, Meddling, Strike
from entlink.lab.virtual.search.strikes import log_uniform
from entlink.runtime.faults import Fault
from entlink.runtime.setup import DEFAULT_RETENTION_S

_PLACED_S = 4
_JUST_BEFORE_S = _PLACED_S - 0.001


def with_absence(rng: Random, case: Case) -> Case:
    order = replace(rng.choice(case.requests), at_s=_PLACED_S, patient=False, meddling=())
    case, faults = rng.choice((_cut_off_receiver, _removed_node))(rng, case, order)
    return replace(case, strikes=tuple(Strike(fault, ON_TIME) for fault in faults))


def _cut_off_receiver(rng: Random, case: Case, order: CaseOrder) -> tuple[Case, list[Fault]]:
    """Its node notices too late, so the offer is lost. It returns after the retention time."""
    receiver, retention_s = f"{order.peer}/{order.app}", log_uniform(rng, 1, 10)
    return replace(case, requests=(order,), retention_s=retention_s), [
        Fault(_JUST_BEFORE_S, "disconnect", receiver, 3),
        Fault(_JUST_BEFORE_S, "pause_app", receiver, retention_s + rng.uniform(20, 100)),
    ]


def _removed_node(rng: Random, case: Case, order: CaseOrder) -> tuple[Case, list[Fault]]:
    """It loses power before its disk has the order, and the two nodes then remove each other.

    Earlier orders show it that its disk is slow, so that its acceptance waits for no sync.
    """
    earlier = (replace(order, at_s=n + 0.1, id=f"earlier-{n}") for n in range(_PLACED_S))
    asked = replace(order, meddling=(Meddling(rng.uniform(4, 8), "look_up", "far_operator"),))
    at_s, for_s = _PLACED_S + log_uniform(rng, 0.002, 0.05), rng.uniform(8, 12)
    return replace(case, requests=(*earlier, asked), retention_s=DEFAULT_RETENTION_S), [
        Fault(0, "disk_slow", order.peer, _PLACED_S, 5),
        Fault(_JUST_BEFORE_S, "disk_slow", order.peer, 0.05, 100),
        Fault(at_s, "power_cut", order.peer, rng.uniform(1, 3)),
        Fault(at_s, "kill", order.node, 0.05),
        Fault(at_s, "unlink", f"{order.node}>{order.peer}", for_s, 1),
        Fault(at_s, "unlink", f"{order.peer}>{order.node}", for_s, 1),
    ]
