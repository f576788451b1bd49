"""The scenarios with slow disks and distant peers. Their output must never change."""

import random
from collections.abc import Iterator

from entlink.lab.scenario import blocks
from entlink.lab.scenario.blocks import HOLD_MS, keys, make_link, scaled, traffic
from entlink.lab.scenario.rows import Link, Scenario
from entlink.model.orders import Terms
from entlink.runtime.faults import EVERYTHING, Fault

AFTER_THE_LAST_ORDER_S = 5
"""How much longer than the traffic the equipment stays slow."""

_TOWN_TRAFFIC = (  # kind, orders a second, terms
    ("prompt", 400, Terms("keep", 3, 0.9, 50, together=True, hold_ms=3)),
    ("sense", 150, Terms("keep", 8, 0.9, 100, together=True, hold_ms=HOLD_MS)),
    ("stream", 170, Terms("keep", 4, 0.9, 100, hold_ms=HOLD_MS)),
    ("rekey", 80, Terms("measure", 40, 0.9, 600)),
)
_QUICK_TRAFFIC = (
    ("one", 400, Terms("keep", 1, 0.9, 9, hold_ms=2)),
    ("two", 300, Terms("keep", 2, 0.9, 12, together=True, hold_ms=2)),
    ("four", 400, Terms("keep", 4, 0.9, 17, together=True, hold_ms=2)),
    ("ten", 100, Terms("keep", 10, 0.9, 25, together=True, hold_ms=2)),
)
_SWARM_TRAFFIC = (
    ("single", 2400, Terms("keep", 1, 0.9, 150, hold_ms=2)),
    ("set", 1800, Terms("keep", 4, 0.9, 150, together=True, hold_ms=2)),
    ("rekey", 1800, Terms("measure", 48, 0.9, 500)),
)


def town(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """120 nodes with syncs of 1 to 10 ms and delays of 0.2 to 1 ms: 800 orders a second."""
    links = [
        make_link(a, b, 20, 20, rng.randrange(60, 121, 20), km, rng.choice((5e-4, 1e-3, 2e-3)))
        for a, b, km in _fibres(rng, scaled(120, scale, least=2))
    ]
    # A country is many towns, so that its busiest link is no busier than a town's.
    count = scaled(1, scale)
    towns: list[list[Link]] = [links[first::count] for first in range(count)]
    orders = [
        order
        for kind, rate, terms in _TOWN_TRAFFIC
        for part in towns
        for order in traffic(rng, seconds, rate * (load * scale) / count, kind, part, terms)
    ]
    lasting_s = seconds + AFTER_THE_LAST_ORDER_S
    faults = [
        *(
            Fault(0, "disk_slow", node, lasting_s, rng.choice((1, 2, 5, 10)))
            for node in Scenario(links).nodes
        ),
        *(Fault(0, "delay", link.name, lasting_s, round(0.2 + link.km / 50, 2)) for link in links),
    ]
    return Scenario(links, orders + keys(rng, links, round(12 * scale)), faults)


def field(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """Town, where a third of the disks stall for 120 to 300 ms, and links are cut for 40 ms."""
    calm = town(rng, seconds, load, scale)
    stalls = [
        Fault(at_s, "disk_slow", node, 0.08, rng.randint(120, 300))
        for node in calm.nodes[::3]
        for at_s in _spells(rng, seconds, gap_s=12)
    ]
    cuts = [
        Fault(at_s, "cut", link.name, 0.04)
        for link in calm.links
        for at_s in _spells(rng, seconds, gap_s=150)
    ]
    return Scenario(calm.links, calm.orders, [*calm.faults, *stalls, *cuts])


def rolling(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """Town, where every node crashes once, and then a whole host is lost. It needs etcd."""
    calm = town(rng, seconds, load, scale)
    nodes = calm.nodes
    kills = [
        Fault(round(seconds * (0.1 + 0.4 * turn / len(nodes)), 3), "kill", node, 0.02)
        for turn, node in enumerate(rng.sample(nodes, len(nodes)))
    ]
    loss = Fault(0.65 * seconds, "lose_host", rng.choice(nodes), seconds)
    return Scenario(calm.links, calm.orders, [*calm.faults, *kills, loss])


def quick(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """24 links of 8,000 pairs a second, whose orders have deadlines of 9 to 25 ms."""
    links = [make_link(i, i + 1, 40, 40, 60, 1, 2e-3) for i in range(scaled(24, scale))]
    orders = [
        order
        for kind, rate, terms in _QUICK_TRAFFIC
        for order in traffic(rng, seconds, rate * (load * scale), kind, links, terms)
    ]
    return Scenario(links, orders, [_slow_disks(seconds, ms=0.5)])


def swarm(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """200 nodes and 6,000 small orders a second, of which 30% are measured."""
    links = [
        make_link(a, b, 16, 16, 150, km, 4e-3)
        for a, b, km in _fibres(rng, scaled(200, scale, least=2))
    ]
    orders = [
        order
        for kind, rate, terms in _SWARM_TRAFFIC
        for order in traffic(rng, seconds, rate * (load * scale), kind, links, terms, skew=0.6)
    ]
    return Scenario(links, orders, [_slow_disks(seconds, ms=2)])


def _fibres(rng: random.Random, nodes: int) -> list[tuple[int, int, int]]:
    """The numbers of the ends and the length of each of a metro's links."""
    links = blocks.metro(rng, nodes, multiplexed=True)
    return [(int(link.a[1:]), int(link.b[1:]), int(link.km)) for link in links]


def _spells(rng: random.Random, seconds: float, gap_s: float) -> Iterator[float]:
    """The starts of troubles that come every `gap_s` on average, after the first second."""
    return (round(1 + at_s, 3) for at_s in blocks.arrivals(rng, seconds - 1, 1 / gap_s))


def _slow_disks(seconds: float, ms: float) -> Fault:
    return Fault(0, "disk_slow", EVERYTHING, seconds + AFTER_THE_LAST_ORDER_S, ms)
