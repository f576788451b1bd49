"""Draws a fault schedule within the fault model of docs/guarantees.md."""

import math
from collections.abc import Sequence
from random import Random
from typing import TypeVar

from entlink.lab.audit import records
from entlink.lab.bench.host_faults import HOST_ACTIONS
from entlink.lab.scenario import Link
from entlink.lab.virtual.injector import (
    APPLICATION_ACTIONS,
    NODE_ACTIONS,
    ON_TIME,
    STATION_ACTIONS,
    Moment,
)
from entlink.lab.virtual.network import TAMPERING
from entlink.lab.virtual.process import Step
from entlink.lab.virtual.search.case import Strike
from entlink.model.time import MS, US
from entlink.runtime.faults import EVERYTHING, NETWORK_ACTIONS, Fault

T = TypeVar("T")

LOSES_DISK = ("wipe", "rollback", "corrupt", "move", "move_back", *sorted(HOST_ACTIONS))
_HOST_RETURNS = HOST_ACTIONS - {"lose_host"}
WEIGHTS = {
    "kill": 4, "power_cut": 3, "pause": 3, "wipe": 3, "rollback": 4, "corrupt": 1,
    "disk_full": 2, "disk_slow": 1, "disk_error": 1, "rekey": 2,
    "kill_station": 2, "power_cut_station": 1, "pause_station": 1, "dark": 1,
    "cut": 3, "loss": 2, "duplicate": 1, "reorder": 1, "delay": 1,
    "device_loss": 1, "replay": 1, "garble": 1,
    "kill_app": 3, "pause_app": 2, "disconnect": 3,
}  # fmt: skip
ANSWER_STEPS = (Step.RECEIVED, Step.DECIDED, Step.SENDING)
CUES: tuple[type[records.HistoryRecord], ...] = (
    records.Submitted, records.Acknowledged, records.Incoming, records.Stored, records.Stored,
    records.Measured, records.Released, records.Lost, records.Outcome, records.Resumed,
)  # fmt: skip
PATIENCE_NS = 250 * MS
MIN_REBOOT_S = 0.3
"""No station's machine is back sooner."""
BOTH_DISKS_CHANCE = 0.15
"""Otherwise one node at most loses its disk, and the promises hold in full."""


def log_uniform(rng: Random, low: float, high: float) -> float:
    return math.exp(rng.uniform(math.log(low), math.log(high)))


def some_of(rng: Random, options: Sequence[T]) -> list[T]:
    return rng.sample(options, rng.randint(1, len(options)))


def both_disks_lost(strikes: Sequence[Strike], link: str) -> bool:
    """A node that leaves the network takes its disk with it. Hosts that return bring theirs."""
    faults, ends = [strike.fault for strike in strikes], set(link.split(":"))
    losers = {fault.target for fault in faults if fault.action in LOSES_DISK}
    losses = {fault.action for fault in faults if fault.target in ends}.intersection(LOSES_DISK)
    if losses <= _HOST_RETURNS and not any(fault.action == "unlink" for fault in faults):
        return False
    removals = (
        fault.target.split(">") for fault in faults if fault.action == "unlink" and fault.value
    )
    return losers >= ends or any({node, peer} == ends and node in losers for node, peer in removals)


def draw_strikes(
    rng: Random, links: Sequence[Link], applications: Sequence[str], busy_times: Sequence[float]
) -> tuple[Strike, ...]:
    """Faults fall soon after an order, or on the recovery from the fault before."""
    nodes = sorted({end for link in links for end in (link.a, link.b)})
    fragile = nodes if rng.random() < BOTH_DISKS_CHANCE else [rng.choice(nodes)]
    actions = rng.choices(list(WEIGHTS), list(WEIGHTS.values()), k=rng.randint(1, 6))
    strikes: list[Strike] = []
    for _ in range(rng.choice((0, 1, 2, 2, 3, 3, 4, 5, 6, 9))):
        action, near_s = rng.choice(actions), rng.choice(busy_times)
        if strikes and rng.random() < 0.4:
            near_s = rng.choice((strikes[-1].fault.at_s, strikes[-1].fault.until_s))
        at_s = round(max(near_s - 0.001 + log_uniform(rng, 0.0001, 0.2), 0), 5)
        target = _draw_target(rng, action, links, fragile if action in LOSES_DISK else nodes)
        if action in APPLICATION_ACTIONS:
            target = rng.choice(applications)
        fault = Fault(at_s, action, target, _draw_length_s(rng, action), _draw_value(rng, action))
        strikes.append(Strike(fault, draw_moment(rng, action)))
    if rng.random() < 0.4:
        until_s = max((strike.fault.at_s for strike in strikes), default=busy_times[-1]) + 0.3
        loss = rng.choice((0.01, 0.01, 0.1, 0.3))
        strikes.append(Strike(Fault(0, "loss", EVERYTHING, round(until_s, 3), loss), ON_TIME))
    return tuple(strikes)


def _draw_target(rng: Random, action: str, links: Sequence[Link], nodes: Sequence[str]) -> str:
    link, node = rng.choice(links), rng.choice(nodes)
    if action in STATION_ACTIONS:
        return link.name
    if action in TAMPERING:
        return rng.choice((node, link.name))
    if action in NETWORK_ACTIONS:
        one_way = ">".join(rng.sample((link.a, link.b), 2))
        return rng.choice((node, link.name, EVERYTHING, one_way, one_way, f"{node}>*", f"*>{node}"))
    return node


def _draw_length_s(rng: Random, action: str) -> float:
    """A few outlast the protocol's longest waits."""
    (bounds,) = rng.choices(((0.001, 0.6), (0.6, 6), (30, 70)), (90, 9, 1))
    length_s = round(log_uniform(rng, *bounds), 4)
    return max(length_s, MIN_REBOOT_S) if action == "power_cut_station" else length_s


def _draw_value(rng: Random, action: str) -> float:
    match action:
        case "loss" | "device_loss":
            return rng.choice((0.05, 0.3, 0.6, 0.9))
        case "duplicate" | "reorder" | "replay" | "garble":
            return rng.choice((0.1, 0.5, 1))
        case "delay" | "disk_slow":
            return round(log_uniform(rng, 1, 400), 1)
        case "rollback":
            return round(log_uniform(rng, 0.001, 3) if rng.random() < 0.7 else rng.uniform(1, 8), 4)
        case "power_cut_station":
            return round(rng.choice((-1, 1)) * log_uniform(rng, 10, 3_600_000))
        case "corrupt":
            return rng.choice((0, 30))
    return 0


def draw_moment(rng: Random, action: str) -> Moment:
    cue = rng.choice(CUES) if rng.random() < 0.6 else None
    lag_ns = round(log_uniform(rng, 10 * US, 5 * MS)) if cue else 0
    step = _draw_step(rng, action) if cue is None or rng.random() < 0.3 else None
    return Moment(cue, lag_ns, step, PATIENCE_NS)


def _draw_step(rng: Random, action: str) -> Step | None:
    if action in NETWORK_ACTIONS | TAMPERING or rng.random() < 0.25:
        return None
    return rng.choice(list(Step) if action in NODE_ACTIONS else ANSWER_STEPS)
