"""Ordinary disks and networks, as faults that any scenario can be replayed under.

A condition's parts are joined by `+`, as in `sync8+delay2.5+loss5`.

    sync8      Each sync takes 8 ms longer.
    stall200   About every 5 s, each node's syncs take 200 ms longer for 50 ms.
    delay2.5   Datagrams take 2.5 ms longer.
    loss5      5% of datagrams are lost, in place of the scenario's own loss.
"""

import random
import string
from collections.abc import Iterator

from entlink.lab.scenario import Fault, Scenario
from entlink.runtime.faults import EVERYTHING

DRAINING_S = 10


def under(condition: str, scenario: Scenario, seed: int) -> Scenario:
    faults, seconds = list(scenario.faults), scenario.last_order_s
    for part in filter(None, condition.split("+")):
        value = part.lstrip(string.ascii_lowercase)
        match part.removesuffix(value):
            case "sync":
                faults.append(Fault(0, "disk_slow", EVERYTHING, seconds + DRAINING_S, float(value)))
            case "delay":
                faults.append(Fault(0, "delay", EVERYTHING, seconds + DRAINING_S, float(value)))
            case "loss":
                faults = [fault for fault in faults if fault.action != "loss"]
                faults.append(
                    Fault(0, "loss", EVERYTHING, seconds + DRAINING_S, float(value) / 100)
                )
            case "stall":
                faults += _stalls(random.Random(seed), scenario, float(value))
            case _:
                raise ValueError(f"no condition is named {part}")
    return Scenario(scenario.links, scenario.orders, faults)


def _stalls(rng: random.Random, scenario: Scenario, ms: float) -> Iterator[Fault]:
    seconds = scenario.last_order_s
    for node in scenario.nodes:
        at_s = 0.0
        while (at_s := at_s + 1 + rng.expovariate(1 / 4)) < seconds:
            yield Fault(round(at_s, 3), "disk_slow", node, 0.05, ms)
