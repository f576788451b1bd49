"""The scenarios on which the published figures are measured. Their output must never change."""

import math
import random
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from entlink.lab.scenario import blocks
from entlink.lab.scenario.blocks import SENSING, arrivals, can_sense, keys, order, scaled, traffic
from entlink.lab.scenario.capacity import physical_limit
from entlink.lab.scenario.rows import Link, Order, Scenario
from entlink.model.orders import Terms
from entlink.runtime.faults import EVERYTHING, Fault

_STORM_ACTIONS = (
    "kill", "kill", "pause", "pause", "cut", "wipe", "rollback", "skew",
    "kill_station", "pause_station", "wipe_station", "dark",
)  # fmt: skip


class _Hardware(NamedTuple):
    qubits: int
    emitters: int
    life_ms: int
    success_prob: float
    pairs: int
    """In each set that is ordered on it."""


_UNEVEN = (
    _Hardware(20, 20, 60, 1.5e-4, 8),
    _Hardware(14, 14, 35, 3e-4, 8),
    _Hardware(10, 10, 30, 6e-4, 8),
    _Hardware(8, 8, 45, 1e-3, 8),
    _Hardware(12, 2, 25, 2e-3, 8),
    _Hardware(6, 6, 40, 3e-4, 4),
)
_FLEETING = (
    _Hardware(20, 20, 16, 3e-4, 8),
    _Hardware(16, 16, 10, 2.5e-4, 5),
    _Hardware(10, 10, 6, 3e-4, 3),
    _Hardware(6, 6, 4, 3.5e-4, 2),
    _Hardware(4, 2, 3, 3e-4, 1),
)
_BRIGHT_TRAFFIC = (  # kind, orders a second for each link, skew over the links, terms
    ("sense", 100, 0.4, Terms("keep", 8, 0.9, 60, together=True, hold_ms=2)),
    ("block", 15, 0.2, Terms("keep", 40, 0.9, 150, together=True, hold_ms=2)),
    ("stream", 1, 0, Terms("keep", 1000, 0.9, 3000, hold_ms=2)),
    ("rekey", 0.2, 0, Terms("measure", 2000, 0.9, 3000)),
)


def tidewater(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """The 400-node metro with every memory qubit emitting: 500 orders a second."""
    links, x = blocks.metro(rng, scaled(400, scale, least=2), multiplexed=True), load * scale
    sensing = [link for link in links if can_sense(link)]
    wide = [link for link in links if link.emitters >= 10]
    narrow = [link for link in links if link.qubits < 10]
    orders = [
        *traffic(rng, seconds, 200 * x, "sense", sensing, SENSING),
        *traffic(rng, seconds, 10 * x, "hopeless", narrow, SENSING),
        *traffic(rng, seconds, 125 * x, "stream", wide, blocks.SENSING_ONE_BY_ONE),
        *traffic(rng, seconds, 145 * x, "single", links, blocks.ONE_PAIR),
        *traffic(rng, seconds, 20 * x, "calibrate", links, blocks.CALIBRATION, skew=0.3),
        *keys(rng, sensing, round(15 * x)),
        *keys(rng, [link for link in links if not can_sense(link)], round(35 * x)),
    ]
    return Scenario(links, orders)


def tidewater_serial(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """The metro with one emitter a link, and 1,000 key orders."""
    links, x = blocks.metro(rng, scaled(400, scale, least=2), multiplexed=False), load * scale
    orders = [
        *traffic(rng, seconds, 25 * x, "hopeless", links, SENSING),
        *traffic(rng, seconds, 375 * x, "single", links, blocks.ONE_PAIR, skew=0.5),
        *traffic(rng, seconds, 100 * x, "double", links, blocks.TWO_TOGETHER, skew=0.5),
        *keys(rng, links, round(1000 * scale)),
    ]
    return Scenario(links, orders)


def overload(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """16 links, each offered 1.5 times the sensing orders that it can serve."""
    links, capacity = _good_links(scale)
    orders = traffic(rng, seconds, 1.5 * load * capacity, "sense", links, SENSING, skew=0)
    return Scenario(links, list(orders))


def rough(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """Overload with syncs 3 ms slower, and each link cut for 4 ms at a time, 1% of the time."""
    calm = overload(rng, seconds, load, scale)
    cuts = [
        Fault(round(at_s, 4), "cut", link.name, 0.004)
        for link in calm.links
        for at_s in arrivals(rng, seconds, 2.5)
    ]
    return Scenario(calm.links, calm.orders, [Fault(0, "disk_slow", EVERYTHING, seconds, 3), *cuts])


def uneven(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """12 unlike links, each offered 1.5 times its capacity by six unlike applications."""
    return _shared_links(rng, seconds, 1.5 * load, scale, _UNEVEN, blocks.HOLD_MS)


def fleeting(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """10 links whose pairs last only 3 to 16 ms, each offered 0.8 times its capacity."""
    return _shared_links(rng, seconds, 0.8 * load, scale, _FLEETING, hold_ms=2)


def pulse(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """A hub's 100 links all order a set at once each second, over steady traffic."""
    links = [
        blocks.make_link(a, b, 18, 18, 45, rng.randint(2, 25), 1.8e-4)
        for a, b in blocks.star(scaled(100, scale), centre=(scaled(100, scale) + 1) // 2)
    ]
    orders = [
        order(rng, tick + rng.random() / 1000, "array", link, SENSING)
        for tick in range(1, math.ceil(seconds))
        for link in links
    ]
    orders += traffic(rng, seconds, 50 * load * scale, "sense", links, SENSING)
    return Scenario(links, orders + keys(rng, links, round(4 * scale)))


def exchange(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """One hub with 256 links, through which go 2,000 orders a second."""
    spokes, x = scaled(256, scale), load * scale
    links = [
        blocks.make_link(a, b, 20, 20, rng.randrange(50, 91, 10), rng.randint(2, 25), 4e-4)
        for a, b in blocks.star(spokes, centre=(spokes + 1) // 2)
    ]
    orders = [
        *traffic(rng, seconds, 1000 * x, "sense", links, SENSING, skew=0.45),
        *traffic(rng, seconds, 300 * x, "stream", links, blocks.SENSING_ONE_BY_ONE, skew=0.45),
        *traffic(rng, seconds, 700 * x, "single", links, blocks.ONE_PAIR),
        *keys(rng, links, round(16 * scale)),
    ]
    return Scenario(links, orders)


def bright(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """12 links of 100 qubits and 5,000 pairs a second, with 1,400 orders a second in all."""
    links = [blocks.make_link(i, i + 1, 100, 100, 40, 2, 5e-4) for i in range(scaled(12, scale))]
    orders = [
        order
        for kind, rate, skew, terms in _BRIGHT_TRAFFIC
        for order in traffic(rng, seconds, rate * (load * len(links)), kind, links, terms, skew)
    ]
    return Scenario(links, orders)


def crowded(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """16 links, each with a key order, three modest applications and a flood."""
    links, capacity = _good_links(scale)
    key = Terms("measure", scaled(36, seconds), 0.9, scaled(900, seconds))
    orders = [order(rng, 0, "key", link, key) for link in links]
    rates = {"flood": 3 * load * capacity} | {f"modest{i}": len(links) for i in range(3)}
    for kind, rate in rates.items():
        stream = traffic(rng, seconds, rate, kind, links, SENSING, skew=0)
        orders += (o for o in stream if o.at_s > 0.5)
    return Scenario(links, orders)


def storm(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """Tidewater with a fault about once a second, aimed where the traffic is.

    No disk is lost while another fault is open on the same node or a neighbour.
    """
    calm = tidewater(rng, seconds, load, scale)
    near: dict[str, set[str]] = {}
    for link in calm.links:
        near.setdefault(link.a, {link.a}).add(link.b)
        near.setdefault(link.b, {link.b}).add(link.a)
    troubled: dict[str, float] = {}
    guarded: dict[str, float] = {}
    faults = []
    at_s = 2.0
    while calm.orders and (at_s := at_s + rng.expovariate(1.5)) < seconds - 5:
        hit, action = rng.choice(calm.orders), rng.choice(_STORM_ACTIONS)
        for_s = round(rng.choice((0.02, 0.1, 0.5, 2.0)) * rng.uniform(0.5, 1.5), 3)
        loses_disk = action in ("wipe", "rollback")
        if any(guarded.get(node, 0) > at_s for node in (hit.node, hit.peer)):
            continue
        if loses_disk and any(troubled.get(node, 0) > at_s for node in near[hit.node]):
            continue
        target = hit.link if action == "dark" or action.endswith("_station") else hit.node
        value = {"rollback": 2, "skew": rng.choice((-5000, -80, 80, 5000))}.get(action, 0)
        faults.append(Fault(round(at_s, 3), action, target, for_s, value))
        clear_s = at_s + for_s + 3
        troubled.update(dict.fromkeys(target.split(":"), clear_s))
        if loses_disk:
            guarded.update(dict.fromkeys(near[hit.node], clear_s))
    return Scenario(calm.links, calm.orders, faults)


def tunable(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """Tunable links: six of overload's at 100 orders a second each, and six weak ones at one."""
    count = scaled(6, scale)
    good, weak = (
        [
            replace(blocks.make_link(i, i + 1, qubits, qubits, life_ms, 10), best_fidelity=1.0)
            for i in range(first, first + count)
        ]
        for first, qubits, life_ms in ((0, 20, 80), (count, 12, 40))
    )
    orders = [
        *traffic(rng, seconds, 100 * load * count, "sense", good, SENSING, skew=0),
        *traffic(rng, seconds, load * count, "weak", weak, SENSING, skew=0),
    ]
    return Scenario([*good, *weak], orders)


def _good_links(scale: float) -> tuple[list[Link], float]:
    """A chain of like links, and the sensing orders a second that they can serve in all."""
    links = [blocks.make_link(i, i + 1, 20, 20, 80, 10) for i in range(scaled(16, scale))]
    return links, physical_limit(links[0].calibration, SENSING).sets_per_s * len(links)


def _shared_links(
    rng: random.Random,
    seconds: float,
    load: float,
    scale: float,
    kinds: Sequence[_Hardware],
    hold_ms: int,
) -> Scenario:
    """A chain with two links of each kind, each offered `load` times its capacity."""
    links: list[Link] = []
    orders: list[Order] = []
    for n in range(scaled(2 * len(kinds), scale)):
        qubits, emitters, life_ms, success_prob, pairs = kinds[n % len(kinds)]
        km = rng.randint(2, 25)
        links.append(
            link := blocks.make_link(n, n + 1, qubits, emitters, life_ms, km, success_prob)
        )
        terms = replace(SENSING, pairs=pairs, hold_ms=hold_ms)
        rate = load * physical_limit(link.calibration, terms).sets_per_s
        orders += _tenants(rng, seconds, rate, link, terms)
    return Scenario(links, orders)


def _tenants(
    rng: random.Random, seconds: float, rate: float, link: Link, terms: Terms
) -> Iterator[Order]:
    """Six applications share `rate` by a Zipf law. Every third one orders two sets at a time."""
    weights = [1 / rank for rank in range(1, 7)]
    for index, weight in enumerate(weights):
        burst = 2 if index % 3 == 2 else 1
        first = order(rng, 0, f"sense-{index}", link, terms)
        for at_s in arrivals(rng, seconds, rate * weight / sum(weights) / burst):
            yield from [replace(first, at_s=round(at_s, 4))] * burst
