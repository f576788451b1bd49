"""Scenarios unlike the reference ones: other topologies, hardware and traffic."""

import random

from entlink.lab.scenario import blocks
from entlink.lab.scenario.blocks import SENSING, arrivals, make_link, order, scaled, traffic
from entlink.lab.scenario.rows import Link, Order, Scenario
from entlink.model.orders import Terms
from entlink.runtime.faults import Fault

HUB_BURST_EVERY_S = 0.5


def hub(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """120 links on one node, with a sensing order on all of them at once, twice a second."""
    links = _spokes(rng, scale)
    every_s = HUB_BURST_EVERY_S / load
    bursts = [(n + 0.5) * every_s for n in range(round(seconds / every_s))]
    orders = [order(rng, at_s, "sense", link, SENSING) for at_s in bursts for link in links]
    return Scenario(links, [*orders, *blocks.keys(rng, links, round(0.1 * len(links)))])


def busy_hub(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """120 links on one node, each with five sensing orders a second."""
    links = _spokes(rng, scale)
    orders = traffic(rng, seconds, 5 * load * len(links), "sense", links, SENSING, skew=0)
    return Scenario(links, [*orders, *blocks.keys(rng, links, round(0.1 * len(links)))])


def fast_link(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """One link of 10,000 pairs a second: measured orders, then stored ones."""
    links = [make_link(2 * n, 2 * n + 1, 20, 20, 80, 1, 0.005) for n in range(scaled(1, scale))]
    half_s = seconds / 2
    stream = Terms("measure", scaled(7000, half_s), 0.9, round(2000 * seconds))
    orders = [order(rng, 0, "key", link, stream) for link in links]
    for link in links:
        times = arrivals(rng, half_s, 100 * load)
        orders += (order(rng, half_s + at_s, "sense", link, SENSING) for at_s in times)
    return Scenario(links, orders)


def small_orders(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """One link, on which 20 applications order single pairs at 1.5 times its capacity."""
    links = [make_link(2 * n, 2 * n + 1, 20, 20, 80, 10) for n in range(scaled(1, scale))]
    rate = 1.5 * load * sum(link.emitters * link.calibration.emitter_rate for link in links) / 20
    orders: list[Order] = []
    for app in range(20):
        orders += traffic(rng, seconds, rate, f"crowd-{app}", links, blocks.ONE_PAIR, skew=0)
    return Scenario(links, orders)


def bursts(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """A ring of 24 links that idle, then get many orders within 20 ms."""
    nodes = scaled(24, scale, least=3)
    links = [
        make_link(n, (n + 1) % nodes, qubits, qubits, rng.choice((20, 50, 120)), 15, 3e-4)
        for n in range(nodes)
        for qubits in [rng.choice((8, 12, 32))]
    ]
    shapes = {
        "quad": Terms("keep", 4, 0.9, 300, together=True, hold_ms=2),
        "burst": Terms("keep", 3, 0.92, 150, hold_ms=10),
    }
    orders: list[Order] = []
    for link in links:
        for start_s in arrivals(rng, seconds, 0.7 * load):
            kind = rng.choice(list(shapes))
            times = (start_s + rng.uniform(0, 0.02) for _ in range(rng.randint(3, 30)))
            orders += (order(rng, at_s, kind, link, shapes[kind]) for at_s in times)
    return Scenario(links, orders)


def patchwork(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """40 links of very different hardware, each with six applications of its own shapes."""
    links = [_odd_link(rng, rng.randrange(n), n) for n in range(1, scaled(40, scale) + 1)]
    orders: list[Order] = []
    for link in links:
        pairs_per_s = link.emitters * link.calibration.emitter_rate
        for kind in ("set", "set2", "drip", "drip2", "sample", "sample2"):
            terms = _odd_terms(rng, kind, link, pairs_per_s)
            rate = load * min(10, 0.12 * pairs_per_s / terms.pairs)
            orders += traffic(rng, seconds, rate, kind, [link], terms)
    return Scenario(links, orders)


def demo(rng: random.Random, seconds: float, load: float, scale: float) -> Scenario:
    """A small metro in which a node is killed in the middle of a key stream."""
    nodes = scaled(6, scale, least=4)
    good = [make_link(n, (n + 1) % nodes, 20, 20, 80, rng.randint(2, 40)) for n in range(nodes)]
    poor = make_link(0, 2, 8, 1, 40, 30)
    key = Terms("measure", scaled(100, seconds), 0.9, round(1500 * seconds))
    orders = [
        order(rng, 0.1, "key", good[0], key),
        *traffic(rng, seconds, 3 * nodes * load, "sense", good[1:], SENSING, skew=0),
        *traffic(rng, seconds, 2 * load, "single", [poor], blocks.ONE_PAIR),
        order(rng, 0.5, "hopeless", poor, SENSING),
    ]
    return Scenario([*good, poor], orders, [Fault(round(seconds / 3, 3), "kill", good[0].b, 1)])


def _spokes(rng: random.Random, scale: float) -> list[Link]:
    spokes = scaled(120, scale)
    ends = blocks.star(spokes, centre=spokes // 2)
    return [make_link(a, b, 20, 20, 80, rng.randint(2, 40)) for a, b in ends]


def _odd_link(rng: random.Random, a: int, b: int) -> Link:
    qubits = rng.choice((2, 4, 6, 16, 48))
    emitters = rng.choice((1, qubits // 2, qubits))
    life_ms, km = rng.choice((4, 9, 30, 200, 1500)), rng.choice((1, 10, 60))
    return make_link(a, b, qubits, emitters, life_ms, km, rng.choice((1e-4, 5e-4, 2e-3)))


def _odd_terms(rng: random.Random, kind: str, link: Link, pairs_per_s: float) -> Terms:
    measured, together = kind.startswith("sample"), kind.startswith("set")
    pairs = rng.randint(20, 400) if measured else rng.randint(1, min(link.qubits, 12))
    deadline_ms = round(20 + rng.choice((4, 8, 20)) * 1000 * pairs / pairs_per_s)
    fidelity = rng.choice((0.8, 0.9, 0.95))
    if measured:
        return Terms("measure", pairs, fidelity, 500 + deadline_ms)
    return Terms("keep", pairs, fidelity, deadline_ms, together, rng.choice((0, 2, 5, 40)))
