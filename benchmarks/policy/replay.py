"""One link's traffic, played on the virtual cluster, or by a controller that no service can be."""

import heapq
import math
import tempfile
from collections import deque
from pathlib import Path
from random import Random

from entlink.lab.audit.check import audit_folder
from entlink.lab.scenario import Link, Order
from entlink.lab.virtual.replay import replay
from entlink.lab.virtual.timing import as_measured

FRESH = 0.98
USUAL = as_measured(0.9, 1.3, 2.6)
"""Real processes on an idle 32-core virtual machine."""


def hardware(qubits, emitters, life_ms, success=1e-4, km=10):
    """Its pairs stay above 0.9 for `life_ms`."""
    decay_ms = life_ms / math.log((FRESH - 0.25) / 0.65)
    return Link("a", "b", qubits, emitters, km, 100_000, success, FRESH, decay_ms)


def poisson(rng, app, shape, rate, seconds, burst=1):
    """`shape` is an order's mode, pairs, minimum fidelity, deadline, `together` and hold."""
    at_s = 0.0
    while (at_s := at_s + rng.expovariate(rate / burst)) < seconds:
        yield from [Order(at_s, app, *rng.sample("ab", 2), *shape)] * burst


def play(scenario, policy, timing, seed=1):
    """The audit's report."""
    with tempfile.TemporaryDirectory() as folder:
        replay(scenario, Path(folder), seed, 2, policy, timing=timing)
        return audit_folder(Path(folder), scenario)


def ideal(scenario, seed=1):
    """The orders that are fulfilled with no delays and no promises.

    It sees every half, never refuses, and drops any order at any time. A pair goes to the order
    that has begun, or else to the one due first among those that have twice their mean time left,
    or failing that to the one with the most time to spare.
    """
    (link,), rng = scenario.links, Random(seed)
    rate = link.attempt_hz * link.success_prob
    life_s = link.calibration.life_ns(scenario.orders[0].min_fidelity) / 1e9
    coming = deque(sorted(scenario.orders, key=lambda order: order.at_s))
    waiting, stored, held, done, now, had = [], deque(), [], [], 0.0, 0

    def due(order):
        return order.at_s + order.deadline_ms / 1000

    def spare(order):
        return due(order) - now - 2 * order.pairs / rate / link.emitters

    while coming or waiting:
        free = link.qubits - len(stored) - len(held)
        emitting = min(link.emitters, free)
        success_at = now + rng.expovariate(emitting * rate) if emitting else math.inf
        now = min(
            success_at,
            coming[0].at_s if coming else math.inf,
            stored[0] + life_s if stored else math.inf,
            held[0] if held else math.inf,
        )
        if now == success_at:
            stored.append(now)
        while stored and stored[0] + life_s <= now:
            stored.popleft()
        while held and held[0] <= now:
            heapq.heappop(held)
        while coming and coming[0].at_s <= now:
            waiting.append(coming.popleft())
        had *= bool(waiting) and due(waiting[0]) >= now
        waiting = [order for order in waiting if due(order) >= now]
        while waiting and stored:
            if not had:
                waiting.sort(key=lambda o: (0, due(o)) if spare(o) > 0 else (1, -spare(o)))
            order = waiting[0]
            count = order.pairs if order.together else 1
            if len(stored) < count:
                break
            for _ in range(count):
                stored.popleft()
                heapq.heappush(held, now + order.hold_ms / 1000)
            had = (had + count) % order.pairs
            if not had:
                done.append(waiting.pop(0))
    return done
