"""What one link would fulfil of some traffic, and how many qubits it needs.

It has no model of its own: it replays the orders on a virtual cluster, through the shipped policy.
"""

import math
import os
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from entlink.lab.bench.ending import DEFAULT_DRAIN_S
from entlink.lab.bench.report.results import collect_results
from entlink.lab.scenario import Fault, Link, Order, Scenario
from entlink.lab.virtual.replay import play
from entlink.lab.virtual.timing import Timing
from entlink.lab.virtual.workers import worker_pool
from entlink.model.physics import LIMITS
from entlink.runtime.setup import DEFAULT_POLICY

ORDERS = 2000
"""Enough to tell 99% from 98%."""
MAX_PAIRS = 1_000_000
"""By default there are fewer orders if they would have more pairs than this."""
RUNS = 4
"""They are played in this many runs at once, and with the same result on any number of cores."""
_MAX_REPEATS = 40
_LIVES_A_RUN = 20
"""A run lasts this many times as long as any order, so that its empty start hardly matters."""
_IDLE_S = 2
"""A link that has had no work for this long is as it would be after any longer pause."""
_MOST_DRAIN_S = 3600
_HOPELESS_FACTOR = 4
"""With so many times the qubits and no gain, it is not qubits that are short."""


Setback = tuple[str, str, str | None]
"""An outcome, its reason and its cause."""


class Forecast(NamedTuple):
    link: Link
    orders: int
    fulfilled: int
    """With the measured orders that were on pace when the traffic ended."""
    setbacks: Counter[Setback]
    """The others."""
    queued: int
    """Those that were still open when the last order came."""

    @property
    def share(self) -> float:
        return self.fulfilled / self.orders

    @property
    def margin(self) -> float:
        """Two standard errors, were the orders independent."""
        share = (self.fulfilled + 2) / (self.orders + 4)
        return 2 * math.sqrt(share * (1 - share) / (self.orders + 4))


Forecaster = Callable[[Link], Forecast]


def steady_traffic(link: Link, order: Order, rate: float, count: int, seed: int) -> list[Scenario]:
    """Copies of one order at random times, `rate` a second, from either end."""
    rng, runs = Random(seed), []
    longest_gap_s = _life_s(order) + _IDLE_S
    for run in range(min(RUNS, count)):
        at_s, orders = 0.0, []
        for _ in range(run, count, RUNS):
            at_s += min(rng.expovariate(rate), longest_gap_s)
            node, peer = rng.sample((link.a, link.b), 2)
            orders.append(replace(order, at_s=at_s, node=node, peer=peer))
        runs.append(Scenario([link], orders))
    return runs


def recorded_traffic(scenario: Scenario, link: Link, count: int) -> list[Scenario]:
    """The link's first orders: in consecutive parts, or if they are few, again and again."""
    orders = sorted((o for o in scenario.orders if o.link == link.name), key=lambda o: o.at_s)
    if not (orders := orders[:count]):
        return []
    if (repeats := min(count // len(orders), _MAX_REPEATS)) > 1:
        return [Scenario([link], orders, scenario.faults)] * repeats
    is_divisible = orders[-1].at_s > RUNS * _LIVES_A_RUN * max(map(_life_s, orders))
    size = math.ceil(len(orders) / RUNS) if is_divisible else len(orders)
    parts = [orders[start : start + size] for start in range(0, len(orders), size)]
    return [_from_its_start(link, part, scenario.faults) for part in parts]


@contextmanager
def forecaster(runs: Sequence[Scenario], timing: Timing, seed: int) -> Iterator[Forecaster]:
    """It plays the same runs on any link between the same nodes."""

    def forecast(link: Link) -> Forecast:
        seeds = range(seed, seed + len(runs))
        parts = list(pool.map(partial(_play, link, timing), runs, seeds))
        setbacks = sum((part.setbacks for part in parts), Counter[Setback]())
        orders = sum(part.orders for part in parts)
        queued = sum(part.queued for part in parts)
        return Forecast(link, orders, orders - setbacks.total(), setbacks, queued)

    workers = min(len(runs), RUNS, len(os.sched_getaffinity(0)))
    with worker_pool(workers) as pool:
        yield forecast


def search_qubits(
    forecast: Forecaster, given: Forecast, target: float, fewest: int
) -> Iterator[Forecast]:
    """Each try on the way to the least number that reaches the target. None is below `fewest`."""
    short, enough = fewest - 1, given.link.qubits
    latest = gained = given
    while latest.share < target:
        short = max(latest.link.qubits, short)
        more = _with_qubits(given.link, min(max(2 * short, fewest), int(LIMITS["qubits"][1])))
        is_hopeless = gained.share and short >= _HOPELESS_FACTOR * gained.link.qubits
        if is_hopeless or more.qubits <= short or any(more.calibration.objections()):
            return
        yield (latest := forecast(more))
        enough = more.qubits
        if latest.share > gained.share + gained.margin:
            gained = latest
    while enough - short > 1:
        yield (latest := forecast(_with_qubits(given.link, (short + enough) // 2)))
        if latest.share >= target:
            enough = latest.link.qubits
        else:
            short = latest.link.qubits


def _life_s(order: Order) -> float:
    return (order.deadline_ms + order.hold_ms) / 1000


def _from_its_start(link: Link, orders: list[Order], faults: Sequence[Fault]) -> Scenario:
    start_s = orders[0].at_s
    left = [(f, max(f.at_s, start_s)) for f in faults if f.until_s > start_s]
    return Scenario(
        [link],
        [replace(order, at_s=order.at_s - start_s) for order in orders],
        [replace(f, at_s=at_s - start_s, for_s=f.until_s - at_s) for f, at_s in left],
    )


def _with_qubits(link: Link, qubits: int) -> Link:
    """Where every qubit emits, so does each new one."""
    emitters = qubits if link.emitters == link.qubits else min(link.emitters, qubits)
    return replace(link, qubits=qubits, emitters=emitters)


def _drain_s(run: Scenario) -> float:
    """A stored order keeps no pace by which to judge it, so it is played to its end."""
    single = [order for order in run.orders if order.mode == "keep" and not order.terms.periods]
    last_s = max([order.at_s + order.deadline_ms / 1000 for order in single], default=0)
    return min(max(last_s - run.last_order_s, DEFAULT_DRAIN_S), _MOST_DRAIN_S)


def _play(link: Link, timing: Timing, run: Scenario, seed: int) -> Forecast:
    run = replace(run, links=[link])
    cluster = play(run, seed, _drain_s(run), DEFAULT_POLICY, None, None, timing)
    results = collect_results(run, cluster.audit())
    setbacks = Counter[Setback](
        (r.outcome, r.reason or "", r.cause) for r in results if not r.on_pace
    )
    end_s = run.last_order_s
    queued = sum(r.order.at_s < end_s < r.order.at_s + (r.outcome_ms or 0) / 1000 for r in results)
    return Forecast(link, len(results), len(results) - setbacks.total(), setbacks, queued)
