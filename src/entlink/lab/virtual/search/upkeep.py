"""Draws an operator's planned work, each kind of which must cost an order nothing."""

import math
from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import BY_CLIENT, ON_TIME, PAUSES, STOPS
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.case import Case, CaseOrder, Strike
from entlink.lab.virtual.search.strikes import log_uniform, some_of
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.policy.bookings import BOOKING_NS
from entlink.runtime.faults import Fault


def with_upkeep(rng: Random, case: Case) -> Case:
    step = rng.choice((_recalibration_beside_restart, _drained_node, _drain_across_removal))
    return step(rng, case, rng.choice(case.links), rng.choice(case.requests).at_s)


def _recalibration_beside_restart(rng: Random, case: Case, link: Link, at_s: float) -> Case:
    """The link is dark meanwhile, so the order has no pair that the restart could lose."""
    victims = some_of(rng, (link.a, link.b))
    # If both ends restart before the receiver has the order, nobody can vouch for their disks.
    soonest_s = 0.005 if len(victims) == 1 else 0.08
    kill_s, down_s = at_s + log_uniform(rng, soonest_s, 0.1), log_uniform(rng, 0.01, 0.3)
    faults = [
        Fault(at_s, "dark", link.name, kill_s + down_s + 0.1 - at_s),
        Fault(kill_s + rng.uniform(0, down_s), "recalibrate_station", link.name, 0.001),
        *(Fault(kill_s, "kill", node, down_s) for node in victims),
    ]
    terms = Terms("keep", rng.randint(1, 4), 0.25, 10_000, hold_ms=1)
    return _with_only(rng, case, link, at_s, terms, faults)


def _drained_node(rng: Random, case: Case, link: Link, at_s: float) -> Case:
    """The drain outlasts a short measured order, which has several times the time that it needs."""
    pairs = link.emitters * link.calibration.emitter_rate * rng.uniform(0.1, 0.8)
    terms = Terms("measure", math.ceil(pairs), 0.9, BOOKING_NS // MS - rng.choice((0, 1000)))
    node, manner = rng.choice((link.a, link.b)), rng.choice((PAUSES, STOPS))
    drain = Fault(at_s + log_uniform(rng, 0.0001, 0.3), "drain", node, rng.uniform(6, 8), manner)
    return _with_only(rng, case, link, at_s, terms, [drain])


def _drain_across_removal(rng: Random, case: Case, link: Link, at_s: float) -> Case:
    """Nobody undoes the drain. Each end reads of the removal in its own time."""
    removed_s = at_s + log_uniform(rng, 0.1, 2)
    removals = [
        Fault(removed_s + log_uniform(rng, 0.0001, 2), "unlink", way, log_uniform(rng, 0.001, 3))
        for way in (f"{link.a}>{link.b}", f"{link.b}>{link.a}")
    ]
    for_s = max(fault.until_s for fault in removals) - at_s
    faults = [Fault(at_s, "drain_link", link.name, for_s, BY_CLIENT), *removals]
    for node in rng.sample((link.a, link.b), rng.randrange(3)):
        kill_s, action = removed_s + log_uniform(rng, 0.001, 3), rng.choice(("kill", "power_cut"))
        faults.append(Fault(kill_s, action, node, log_uniform(rng, 0.001, 5)))
    return replace(case, strikes=tuple(Strike(fault, ON_TIME) for fault in faults))


def _with_only(
    rng: Random, case: Case, link: Link, at_s: float, terms: Terms, faults: list[Fault]
) -> Case:
    """With no rival, bad habit or other fault, nothing excuses this order's failure."""
    node, peer = rng.sample((link.a, link.b), 2)
    return replace(
        case,
        habits=dict.fromkeys(case.habits, Habits()),
        requests=(CaseOrder(at_s, "0", case.requests[0].app, node, peer, terms, patient=True),),
        strikes=tuple(Strike(fault, ON_TIME) for fault in faults),
    )
