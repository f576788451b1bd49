"""Adds moves to a case. The former hosts reboot, wake up or run on, with their old files."""

from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import IS_PAUSED, ON_TIME, REBOOTS, RUNS_ON
from entlink.lab.virtual.search.case import Case, Strike
from entlink.lab.virtual.search.strikes import (
    MIN_REBOOT_S,
    both_disks_lost,
    draw_moment,
    log_uniform,
)
from entlink.runtime.faults import Fault

_CALM_S = 3.2
"""After this much, the audit takes a moved end to have caught up."""


def with_moves(rng: Random, case: Case) -> Case:
    """Half of the cases keep none of their other faults, so that the audit excuses less."""
    link, at_s = rng.choice(case.links), rng.choice(case.requests).at_s
    movers = rng.choice(((link.a,), (link.b,), (link.a, link.b)))
    strikes = list(rng.choice((case.strikes, ())))
    for _ in range(rng.choice((1, 1, 2, 3, 4))):
        at_s = round(at_s + log_uniform(rng, 0.0001, 0.3), 5)
        moves = list(_one_move(rng, link, movers, at_s))
        strikes += moves
        at_s = rng.choice((at_s, at_s + moves[0].fault.for_s, moves[0].fault.until_s + _CALM_S))
    return outlasting(case, strikes)


def outlasting(case: Case, strikes: list[Strike]) -> Case:
    """The case with these strikes, and with patient orders that have the time to outlast them."""
    habits = case.habits
    if any(both_disks_lost(strikes, each.name) for each in case.links):
        habits = {who: replace(each, retries=False) for who, each in habits.items()}
    longer_ms = round(1000 * max(strike.fault.until_s for strike in strikes))
    requests = tuple(
        replace(r, terms=replace(r.terms, deadline_ms=r.terms.deadline_ms + longer_ms))
        if r.patient and not r.terms.periods
        else r
        for r in case.requests
    )
    return replace(case, habits=habits, requests=requests, strikes=tuple(strikes))


def _one_move(rng: Random, link: Link, movers: tuple[str, ...], at_s: float) -> Iterator[Strike]:
    """One host loses a node or both ends, perhaps with the station. A survivor may restart."""
    fate, action = rng.choice((REBOOTS, IS_PAUSED, RUNS_ON)), rng.choice(("move", "move_back"))
    for_s = round(log_uniform(rng, 0.001, 3), 4)
    nodes = rng.choice((movers, (rng.choice(movers),)))
    moment = rng.choice((ON_TIME, draw_moment(rng, "kill")))
    for node in nodes:
        yield Strike(Fault(at_s, action, node, for_s, fate), moment)
    if rng.random() < 0.4:
        fault = Fault(at_s, "move_station", link.name, max(for_s, MIN_REBOOT_S), fate)
        yield Strike(fault, ON_TIME)
    if len(nodes) == 1 and rng.random() < 0.25:
        (survivor,) = {link.a, link.b} - {*nodes}
        soon_s = round(at_s + rng.uniform(0, for_s + 0.1), 5)
        fault = Fault(soon_s, "power_cut", survivor, round(log_uniform(rng, 0.001, 0.5), 4))
        yield Strike(fault, ON_TIME)
