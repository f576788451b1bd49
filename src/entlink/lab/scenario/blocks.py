"""Hardware, topologies and traffic, from which the built-in scenarios are made."""

import math
import random
from collections.abc import Iterator, Sequence
from itertools import accumulate

from entlink.lab.scenario.capacity import physical_limit
from entlink.lab.scenario.rows import Link, Order
from entlink.model.orders import Terms

FRESH_FIDELITY = 0.98
HOLD_MS = 5

SENSING = Terms("keep", 8, 0.9, 200, together=True, hold_ms=HOLD_MS)
SENSING_ONE_BY_ONE = Terms("keep", 8, 0.9, 200, hold_ms=HOLD_MS)
ONE_PAIR = Terms("keep", 1, 0.9, 1000, hold_ms=HOLD_MS)
TWO_TOGETHER = Terms("keep", 2, 0.9, 5000, together=True, hold_ms=HOLD_MS)
CALIBRATION = Terms("measure", 100, 0.9, 10_000)
KEY = Terms("measure", 50_000, 0.9, 3 * 3600 * 1000)


def make_link(
    a: int, b: int, qubits: int, emitters: int, life_ms: float, km: int, success_prob: float = 1e-4
) -> Link:
    """A link between two numbered nodes whose pairs stay above fidelity 0.9 for `life_ms`."""
    decay_ms = round(life_ms / math.log((FRESH_FIDELITY - 0.25) / 0.65), 1)
    ends = f"n{min(a, b):04}", f"n{max(a, b):04}"
    return Link(*ends, qubits, emitters, km, 100_000, success_prob, FRESH_FIDELITY, decay_ms)


def can_sense(link: Link) -> bool:
    return link.emitters >= 15 and physical_limit(link.calibration, SENSING).chance >= 0.98


def scaled(count: int, scale: float, least: int = 1) -> int:
    return max(least, round(count * scale))


def metro(rng: random.Random, nodes: int, *, multiplexed: bool) -> list[Link]:
    """A ring plus chords that favour busy nodes, so some become hubs: three links a node."""
    edges = {(min(i, (i + 1) % nodes), max(i, (i + 1) % nodes)) for i in range(nodes)}
    ends = [end for edge in sorted(edges) for end in edge]
    while len(edges) < min(3 * nodes, math.comb(nodes, 2)):
        a, b = sorted((rng.randrange(nodes), rng.choice(ends)))
        if a != b and (a, b) not in edges:
            edges.add((a, b))
            ends += (a, b)
    links = []
    for a, b in sorted(edges):
        qubits, life_ms = rng.randint(4, 20), rng.randrange(30, 91, 10)
        emitters = qubits if multiplexed else 1
        links.append(make_link(a, b, qubits, emitters, life_ms, rng.randint(2, 40)))
    return links


def star(spokes: int, centre: int) -> list[tuple[int, int]]:
    """The ends of a hub's links. It leads those to higher numbers, and follows on the others."""
    return [(centre, node) for node in range(spokes + 1) if node != centre]


def order(rng: random.Random, at_s: float, kind: str, link: Link, terms: Terms) -> Order:
    """An order from either end, by the link's application of this kind."""
    node, peer = rng.sample((link.a, link.b), 2)
    return Order(
        round(at_s, 4),
        f"{kind}-{link.a}-{link.b}",
        node,
        peer,
        terms.mode,
        terms.pairs,
        terms.min_fidelity,
        terms.deadline_ms,
        terms.together,
        terms.hold_ms,
        terms.use_within_ms,
        terms.period_ms,
        terms.periods,
    )


def arrivals(rng: random.Random, seconds: float, rate: float) -> Iterator[float]:
    """The times of a Poisson process."""
    at_s = 0.0
    while (at_s := at_s + rng.expovariate(rate)) < seconds:
        yield at_s


def traffic(
    rng: random.Random,
    seconds: float,
    rate: float,
    kind: str,
    links: Sequence[Link],
    terms: Terms,
    skew: float = 0.7,
) -> Iterator[Order]:
    """Poisson orders at `rate` a second, spread over `links` by a Zipf law."""
    if not links:
        return
    ranked = rng.sample(links, len(links))
    weights = list(accumulate((rank + 1) ** -skew for rank in range(len(ranked))))
    for at_s in arrivals(rng, seconds, rate):
        (link,) = rng.choices(ranked, cum_weights=weights)
        yield order(rng, at_s, kind, link, terms)


def keys(rng: random.Random, links: Sequence[Link], count: int) -> list[Order]:
    chosen = rng.sample(links, min(count, len(links)))
    return [order(rng, rng.random(), "key", link, KEY) for link in chosen]
