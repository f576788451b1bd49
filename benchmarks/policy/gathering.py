"""How far the closed form for a set's gathering time is from an exact simulation.

python -m benchmarks.policy.gathering [--links 300] [--runs 100000]

Each figure is the truth over what was stated, so a risk above 1 was understated. Risks are taken
where 0.1, 0.03 and 0.01 were stated. With 100,000 runs the last has a noise of 3%.
"""

import argparse
import math
import timeit
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from random import Random
from typing import NamedTuple

import numpy as np

from entlink.model.time import MS, SECOND
from entlink.policy import duration
from entlink.policy.gathering import Gathering

RISKS = (0.1, 0.03, 0.01)
WORKERS = 8
MAX_SUCCESSES = 400
"""In an average run. Slower links get fewer runs, down to a tenth."""


class Link(NamedTuple):
    free: int
    emitters: int
    per_second: float
    pairs: int
    usable_ns: float
    cutoff_ns: float

    def rates(self):
        return [
            min(self.emitters, self.free - n) * self.per_second / SECOND for n in range(self.free)
        ]

    def gathering(self):
        rates = self.rates()
        return Gathering(rates[: self.pairs], self.usable_ns, self.cutoff_ns, rates[self.pairs :])

    def time_to_make(self, halves):
        """The head start that this many fresh halves are worth."""
        return min(sum(1 / rate for rate in self.rates()[:halves]), self.usable_ns)


def simulate(link, runs, rng, idle_ns=0.0, fresh=0):
    """The waits of orders that come when the memory has been filling for `idle_ns`."""
    rates, size = np.array([*link.rates(), 1e-300]), link.free
    births, waits = np.zeros((runs, size)), np.zeros(runs)
    run, now = np.arange(runs), np.zeros(runs)
    made, reset = np.full(runs, fresh), np.zeros(runs, int)
    while len(run):
        success = now + rng.standard_exponential(len(run)) / rates[made - reset]
        expiry = np.where(made > reset, births[run, reset % size] + link.cutoff_ns, np.inf)
        now = np.minimum(np.minimum(success, expiry), np.where(now < idle_ns, idle_ns, np.inf))
        new = success == now
        births[run[new], made[new] % size] = now[new]
        made, reset = made + new, reset + (expiry == now)
        oldest = births[run, (made - link.pairs) % size]
        done = (now >= idle_ns) & (made - reset >= link.pairs) & (now < oldest + link.usable_ns)
        waits[run[done]] = now[done] - idle_ns
        run, now, made, reset = run[~done], now[~done], made[~done], reset[~done]
    return waits


def reference_links():
    """The built-in scenarios' links, with margins of 1 and 3 ms, cut off at once or at the end."""
    kinds = [
        (20, 20, 10, 8, 80), (20, 20, 15, 8, 60), (14, 14, 30, 8, 35), (10, 10, 60, 8, 30),
        (8, 8, 100, 8, 45), (12, 2, 200, 8, 25), (6, 6, 30, 4, 40), (20, 20, 30, 8, 16),
        (16, 16, 25, 5, 10), (10, 10, 30, 3, 6), (6, 6, 35, 2, 4), (4, 2, 30, 1, 4),
        (18, 18, 18, 8, 45), (12, 12, 10, 8, 40), (20, 20, 10, 8, 50), (16, 16, 10, 8, 70),
        (15, 15, 10, 8, 90), (10, 10, 10, 8, 90), (4, 1, 10, 2, 30), (20, 1, 10, 2, 90),
    ]  # fmt: skip
    return [
        Link(*kind, (life_ms - margin) * MS, (life_ms - early) * MS)
        for *kind, life_ms in kinds
        for margin, early in ((1, 1), (1, 0), (3, 3))
    ]


def random_link(rng):
    """Any link whose first life is neither sure nor too hopeless to simulate."""
    while True:
        pairs = rng.randint(2, rng.choice((4, 10, 10, 20, 20, 20, 50, 200)))
        free = pairs + rng.choice((0, 1, rng.randint(0, pairs), rng.randint(0, 3 * pairs)))
        emitters = rng.choice((1, rng.randint(1, free), free, free))
        link = Link(free, emitters, 10, pairs, 2.0**62, 2.0**62)
        usable = duration.quantile(*link.gathering().left(), 1 / (1 + math.exp(rng.uniform(-6, 6))))
        late = rng.choice((0, 0.05, 0.05, 0.5)) * rng.random()
        link = link._replace(usable_ns=usable, cutoff_ns=usable * (1 + late))
        if successes(link) < 10 * MAX_SUCCESSES:
            return link


def successes(link):
    return link.gathering().left()[0] * link.rates()[0]


def limit_for(risk, stated):
    low, high = 0.0, duration.FOREVER
    for _ in range(120):
        middle = (low + high) / 2
        low, high = (middle, high) if risk(middle) > stated else (low, middle)
    return high


def ratios(waits, risk):
    limits = [limit_for(risk, stated) for stated in RISKS if risk(0) > stated]
    return [np.mean(waits > limit) / risk(limit) for limit in limits]


def compare(model, simulate, life_ns, rng):
    """Ratios by name, for anything with a `Gathering`'s methods. `simulate` takes the idle time."""
    cold, found = simulate(0.0), {}
    found["cold: mean"] = [cold.mean() / model.left()[0]]
    found["cold: risk"] = ratios(cold, model.risk)
    elapsed = np.quantile(cold, rng.uniform(0.1, 0.7))
    rest = cold[cold > elapsed] - elapsed
    found["after a wait: mean"] = [rest.mean() / model.left(elapsed)[0]]
    found["after a wait: risk"] = ratios(rest, partial(model.risk, elapsed=elapsed))
    for lives in (0, 1), (1, 2), (2, 6):
        idle_ns = life_ns * rng.uniform(*lives)
        warm, name = simulate(idle_ns), "idle for {} to {} lives".format(*lives)
        found[f"{name}: risk"] = ratios(warm, partial(model.risk, idle_ns=idle_ns))
    if np.mean(warm > 0) > 0.3:
        found[f"{name}: mean"] = [warm.mean() / model.left(0, idle_ns)[0]]
        elapsed = np.quantile(warm[warm > 0], rng.uniform(0, 0.5))
        risk = partial(model.risk, elapsed=elapsed, idle_ns=idle_ns)
        found["idle, after a wait: risk"] = ratios(warm[warm > elapsed] - elapsed, risk)
    for count in range(1, 7):
        total = sum(rng.permutation(cold) for _ in range(count))
        risk = partial(duration.risk, *(count * part for part in model.left()))
        name = "cumulants of one" if count == 1 else "sums of 2 to 6"
        found.setdefault(f"{name}: risk", []).extend(ratios(total, risk))
    total = warm + rng.permutation(cold)
    risk = partial(duration.risk, *np.add(model.left(0, idle_ns), model.left()))
    found["a warm one and a cold one: risk"] = ratios(total, risk)
    return found


def measure(runs, link):
    rng = np.random.default_rng(hash(link) % 2**32)
    runs = int(runs / min(max(successes(link) / MAX_SUCCESSES, 1), 10))
    model, fresh = link.gathering(), link.pairs // 2
    found = compare(model, partial(simulate, link, runs, rng), link.usable_ns, rng)
    risk = partial(model.risk, elapsed=link.time_to_make(fresh))
    found["half a set is there: risk"] = ratios(simulate(link, runs, rng, fresh=fresh), risk)
    return found


def report(title, results):
    merged = defaultdict(list)
    for found in results:
        for name, values in found.items():
            merged[name] += values
    print(f"\n{f'{title} ({len(results)})':44}  least     5% median    95%   most")
    for name, values in merged.items():
        print(f"{name:44}", *(f"{x:6.2f}" for x in np.percentile(values, (0, 5, 50, 95, 100))))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--links", type=int, default=300)
    parser.add_argument("--runs", type=int, default=100_000)
    args = parser.parse_args()
    for pairs, free in (8, 20), (1000, 1024):
        rates = Link(free, free, 10, pairs, 0, 0).rates()
        life = sum(1 / rate for rate in rates[:pairs])
        build = partial(Gathering, rates[:pairs], life, 1.05 * life, rates[pairs:])
        model = build()
        calls = build, partial(model.risk, life, 1e6), partial(model.left, 1e6)
        costs = (min(timeit.repeat(call, number=100)) * 1e4 for call in calls)
        print(pairs, "pairs: build {:.0f} µs, risk {:.1f} µs, left {:.1f} µs".format(*costs))
    groups = defaultdict(list, {"Reference links": reference_links()})
    for link in map(random_link, map(Random, range(args.links))):
        late = "over" if link.cutoff_ns > 1.05 * link.usable_ns else "within"
        groups["Over 20 pairs" if link.pairs > 20 else f"Cut off {late} 5% late"].append(link)
    with ProcessPoolExecutor(WORKERS) as pool:
        for title, links in groups.items():
            report(title, list(pool.map(partial(measure, args.runs), links)))


if __name__ == "__main__":
    main()
