"""The built-in scenarios, by name."""

import random
from collections.abc import Callable

from entlink.lab.scenario import field, others, reference
from entlink.lab.scenario.rows import Scenario
from entlink.runtime.faults import EVERYTHING, Fault

LOSS = 0.01

SCENARIOS: dict[str, Callable[[random.Random, float, float, float], Scenario]] = {
    "tidewater": reference.tidewater,
    "tidewater-serial": reference.tidewater_serial,
    "overload": reference.overload,
    "rough": reference.rough,
    "uneven": reference.uneven,
    "fleeting": reference.fleeting,
    "pulse": reference.pulse,
    "exchange": reference.exchange,
    "bright": reference.bright,
    "crowded": reference.crowded,
    "storm": reference.storm,
    "tunable": reference.tunable,
    "town": field.town,
    "field": field.field,
    "rolling": field.rolling,
    "quick": field.quick,
    "swarm": field.swarm,
    "hub": others.hub,
    "busy-hub": others.busy_hub,
    "fast-link": others.fast_link,
    "small-orders": others.small_orders,
    "bursts": others.bursts,
    "patchwork": others.patchwork,
    "demo": others.demo,
}


def build(
    name: str, seed: int = 1, seconds: float = 60, load: float = 1, scale: float = 1
) -> Scenario:
    """`load` multiplies the traffic, and `scale` the network with it. All lose 1% of messages."""
    made = SCENARIOS[name](random.Random(seed), seconds, load, scale)
    return Scenario(
        made.links,
        sorted(made.orders, key=lambda order: order.at_s),
        [Fault(0, "loss", EVERYTHING, seconds, LOSS), *made.faults],
    )
