"""Draws crashes of both ends, and their near misses, amid short orders with made-up IDs."""

from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import (
    IS_PAUSED,
    MOVES,
    NODE_MOVES,
    ON_TIME,
    REBOOTS,
    RUNS_ON,
    WITH_REBOOT,
)
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.case import Case, CaseOrder, Strike
from entlink.lab.virtual.search.moves import outlasting
from entlink.lab.virtual.search.strikes import draw_moment, log_uniform, some_of
from entlink.model.orders import Terms
from entlink.runtime.faults import Fault
from entlink.runtime.setup import DEFAULT_RETENTION_S

_CRASHES = "kill", "power_cut"
_LOSSES = "wipe", "rollback", "move", "move_back"
_DRAINS_S = 0.2
_CALM_S = 3.2
"""After this much, the audit takes the ends to have caught up."""


def with_double_crashes(rng: Random, case: Case) -> Case:
    """The case keeps none of its other faults, and only one node ever loses its disk."""
    link, at_s = rng.choice(case.links), rng.choice(case.requests).at_s
    fragile, app = rng.choice((link.a, link.b)), case.requests[0].app
    strikes, orders = list[Strike](), list[CaseOrder]()
    for _ in range(rng.choice((1, 1, 2, 3))):
        at_s = round(at_s + rng.uniform(0.1, 0.4), 5)
        faults = list(_one_outage(rng, link, fragile, at_s))
        if rng.random() < 0.4:  # The crash then takes more orders, or their book.
            since_s = round(at_s - rng.uniform(0.01, 0.1), 5)
            slow = Fault(since_s, "disk_slow", "*", at_s - since_s, rng.choice((20, 300)))
            strikes.append(Strike(slow, ON_TIME))
        if rng.random() < 0.5:
            victim = f"{rng.choice((link.a, link.b))}/{app}"
            action = rng.choice(("kill_app", "pause_app"))
            faults.append(Fault(at_s, action, victim, round(log_uniform(rng, 0.01, 5), 4)))
        moment = rng.choice((ON_TIME, replace(draw_moment(rng, "kill"), step=None)))
        strikes += (Strike(fault, moment) for fault in faults)
        back_s = max(fault.until_s for fault in faults)
        for since_s, until_s in (at_s - 0.1, at_s + 0.1), (back_s, back_s + 0.5):
            for _ in range(rng.randint(4, 16)):
                on = rng.choice((link, link, rng.choice(case.links)))
                orders.append(_short_order(rng, on, app, rng.uniform(since_s, until_s)))
        at_s = back_s + rng.choice((0, _CALM_S))
    habits = rng.choice((case.habits, dict.fromkeys(case.habits, Habits())))
    case = replace(case, habits=habits, short_orders=tuple(orders), retention_s=DEFAULT_RETENTION_S)
    timing = replace(case.timing, lifelines=rng.random() < 0.5)
    return outlasting(replace(case, timing=timing), strikes)


def with_lanes(rng: Random, case: Case) -> Case:
    """Another draw's case, with short orders before and after its faults and its own orders."""
    times = [at_s for each in case.strikes for at_s in (each.fault.at_s, each.fault.until_s)]
    times += [each.at_s for each in case.requests[:2]]
    apps, orders = sorted({who.partition("/")[2] for who in case.habits}), list[CaseOrder]()
    for at_s in rng.sample(times, min(len(times), 8)):
        link, app = rng.choice(case.links), rng.choice(apps)
        for _ in range(rng.randint(4, 12)):
            orders.append(_short_order(rng, link, app, max(rng.gauss(at_s - 0.02, 0.05), 0)))
    return replace(case, short_orders=tuple(orders))


def _one_outage(rng: Random, link: Link, fragile: str, at_s: float) -> Iterator[Fault]:
    """The second end goes with the first, while that is down, or just as it catches up."""
    sound = link.b if fragile == link.a else link.a
    ends = [
        (fragile, rng.choice(rng.choice((_CRASHES, _LOSSES, _LOSSES, ("restart", "drain"))))),
        (sound, rng.choice((*_CRASHES, *_CRASHES, "restart"))),
    ]
    for node, action in rng.sample(ends, 2) if rng.random() < 0.8 else some_of(rng, ends)[:1]:
        for_s, value = round(log_uniform(rng, 0.001, 1), 4), 0.0
        if action == "rollback":
            value = round(log_uniform(rng, 0.001, 3), 4)
        elif action in NODE_MOVES:
            value = rng.choice((REBOOTS, IS_PAUSED, RUNS_ON))
        elif action == "restart":
            value = rng.choice((0, WITH_REBOOT))
        elif action == "drain":
            for_s, value = for_s + _DRAINS_S, MOVES
        yield Fault(at_s, action, node, for_s, value)
        lag_s = rng.choice((0, 0, rng.uniform(0, for_s), for_s + log_uniform(rng, 0.001, 0.3)))
        at_s = round(at_s + lag_s, 5)


def _short_order(rng: Random, link: Link, app: str, at_s: float) -> CaseOrder:
    node, peer = rng.sample((link.a, link.b), 2)
    pairs, deadline_ms = rng.randint(1, min(link.qubits, 3)), rng.choice((60, 200, 1000, 1000))
    terms = Terms("keep", pairs, 0.25, deadline_ms, rng.random() < 0.5, hold_ms=1, confidence=0.5)
    return CaseOrder(round(at_s, 5), "", app, node, peer, terms)
