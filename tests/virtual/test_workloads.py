"""Whole workloads on one link: chances stay true, nobody is shut out and keys keep pace."""

import math
from itertools import pairwise
from random import Random
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from benchmarks.policy.calibration import surprise
from entlink.lab.audit import records
from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Terms
from entlink.model.time import SECOND, US
from tests.support.virtual import ONE_PAIR, SENSING, delivered, key, link, recorded

KEY = key(50_000, 3 * 3_600_000)
FAR = replace(KEY, pairs=2000)
STREAM = replace(SENSING, together=False)
LARGE = Terms("keep", 50, 0.9, 400, hold_ms=5)
"""A link takes one of these at a time, about three a second, and cannot gather one beforehand."""
MOST_BEHIND_S = 5 + 4
"""A booking falls at most 5 s behind its pace, and its pairs come in batches of up to 4 s."""


def hardware(qubits, emitters, life_ms, emitter_rate=10):
    decay_ms = life_ms / math.log(0.73 / 0.65)
    return link(
        qubits=qubits, emitters=emitters, success_prob=emitter_rate / 1e5, decay_ms=decay_ms
    )


GOOD = hardware(20, 20, 80)
SERIAL = hardware(12, 1, 50)


class Request(NamedTuple):
    at_s: float
    app: str
    terms: Terms


def traffic(seconds, **flows):
    """Poisson requests for each `app=(terms, rate)`."""
    rng = Random(1)
    return [
        Request(at_s, app, terms)
        for app, (terms, rate) in flows.items()
        for at_s in arrivals(rng, seconds, rate)
    ]


def motley(seconds):
    """A flood, and six applications whose every order has a shape of its own."""
    rng = Random(1)
    requests = [Request(at_s, "rival", SENSING) for at_s in arrivals(rng, seconds, 50)]
    for i, rate in enumerate((8, 4, 2, 2, 0.5, 0.5)):
        for at_s in list(arrivals(rng, seconds, rate)):
            if rate < 1 or (rate < 4 and rng.random() < 0.15):
                terms = key(rng.choice((2, 20, 100, 300)), rng.choice((2e3, 15e3, 40e3)))
            else:
                terms = Terms(
                    "keep",
                    rng.choice((1, 1, 2, 3, 4, 8, 8, 24)),
                    rng.choice((0.96, 0.91, 0.91, 0.68)),
                    rng.choice((30, 200, 200, 500, 1500, 3000)),
                    rng.random() < 0.5,
                    rng.choice((0, 10, 30, 100)),
                    rng.choice((0.5, 0.9, 0.95, 0.95)),
                )
            requests.append(Request(at_s, f"rival{i}", terms))
    return requests


def restart_with(cluster, reserve):
    lead = cluster.nodes["a"]
    lead.config = replace(lead.config, reserve=reserve)
    cluster.inject("kill", "a", for_s=0)
    cluster.run(3)
    cluster.start_ns = cluster.faults.start_ns = cluster.loop.now


class Run:
    """The requests, played for some seconds."""

    def __init__(self, requests, seconds, link=GOOD, reserve=None, apps=(), **options):
        apps = sorted({*apps, *(request.app for request in requests)})
        self.cluster = Cluster([link], apps, **options)
        if reserve is not None:
            restart_with(self.cluster, reserve)
        self._placed = []
        for request in requests:
            self.cluster.at(request.at_s, self._place, request)
        self.cluster.run(seconds)

    def _place(self, request):
        self._placed.append((request, self.cluster.app("a", request.app).order("b", request.terms)))

    def orders(self, app="", after_s=0):
        """Of the applications whose names start so."""
        return [o for r, o in self._placed if r.app.startswith(app) and r.at_s >= after_s]

    def fulfilled(self, app="", after_s=0):
        return sum(str(order.outcome) == "fulfilled" for order in self.orders(app, after_s))

    def share_fulfilled(self, app="", after_s=0):
        return self.fulfilled(app, after_s) / len(self.orders(app, after_s))

    def pairs(self, order):
        return len(delivered(self.cluster, "a", order))

    def surprise(self):
        """Standard deviations by which the failures exceed the stated risks."""
        ended = [order for order in self.orders() if order.chance and order.outcome]
        stated = sum(1 - order.chance for order in ended)
        failed = sum(not order.outcome.fulfilled for order in ended)
        return surprise(failed, stated)

    def most_behind_s(self, app=""):
        """The latest that any admitted measured order got a pair, against an even pace."""
        orders = [o for o in self.orders(app) if o.chance and o.terms.mode == "measure"]
        return max(late_ns for order in orders for late_ns in self._lateness(order)) / SECOND

    def longest_silence_s(self, app=""):
        """The longest that any admitted measured order went without a pair."""
        silences = []
        for order in [o for o in self.orders(app) if o.chance and o.terms.mode == "measure"]:
            batches = recorded(self.cluster, records.Measured, "a", order)
            end = order.outcome.at_ns if order.outcome else self.cluster.loop.now
            times = [order.submitted_ns, *(batch.t for batch in batches), end]
            silences += [later - earlier for earlier, later in pairwise(times)]
        return max(silences) / SECOND

    def _lateness(self, order):
        """Of each batch's first pair, and of the next one that it still lacks."""
        got, pair_ns = 0, order.terms.deadline_ns / order.terms.pairs
        for batch in recorded(self.cluster, records.Measured, "a", order):
            yield batch.t - order.submitted_ns - (got + 1) * pair_ns
            got += len(batch.seqs)
        if got < order.terms.pairs:
            end = order.outcome.at_ns if order.outcome else self.cluster.loop.now
            yield end - order.submitted_ns - (got + 1) * pair_ns


def keys(count):
    return [Request(0, f"key{i}", FAR) for i in range(count)]


RIVALS = {
    "a flood of the same orders": [(SENSING, 58)],
    "a flood with 5 s deadlines": [(replace(SENSING, deadline_ms=5000), 58)],
    "a flood of large one-by-one orders": [(Terms("keep", 100, 0.9, 3000, False, 5), 6)],
    "a flood of short measured orders": [(key(100, 10_000), 6)],
    "holding 8 qubits for 100 ms": [(Terms("keep", 8, 0.9, 1000, True, 100), 30)],
    "holding 8 qubits for 1 s": [(Terms("keep", 8, 0.9, 1000, True, 1000), 5)],
    "holding single qubits for 10 s": [(Terms("keep", 1, 0.9, 1000, False, 10_000), 5)],
    "booking 15% for 3 hours, again and again": [(replace(KEY, pairs=324_000), 1)],
    "a flood, and two that hold for 100 ms": [
        (SENSING, 50),
        (Terms("keep", 4, 0.9, 500, False, 100), 2),
        (Terms("keep", 2, 0.9, 120, True, 100), 2),
    ],
}


@pytest.mark.parametrize("rival", RIVALS)
def test_a_modest_application_gets_in_beside(rival):
    rivals = {f"rival{i}": flow for i, flow in enumerate(RIVALS[rival])}
    run = Run(traffic(20, modest=(SENSING, 3), **rivals), 21)
    assert run.share_fulfilled("modest", after_s=10) > 0.75


def test_a_modest_application_gets_through_a_crowd_of_every_shape():
    run = Run(traffic(30, modest=(SENSING, 2)) + motley(30), 31)  # an eighth is its share
    assert run.share_fulfilled("modest") > 0.7


def test_a_modest_application_gets_through_that_crowd_on_a_link_that_barely_serves_it():
    """One run's 120 orders are too few, as luck alone moves their share by 0.035."""
    requests = traffic(60, modest=(SENSING, 2)) + motley(60)
    runs = [Run(requests, 61, hardware(20, 20, 61), seed=seed) for seed in range(4)]
    assert sum(run.share_fulfilled("modest") for run in runs) / len(runs) > 0.84
    assert min(run.share_fulfilled("modest") for run in runs) > 0.75


def test_a_link_that_takes_one_order_at_a_time_serves_a_flood_from_its_warm_memory():
    requests = traffic(40, modest=(SENSING, 2), flood=(SENSING, 50))
    runs = [Run(requests, 41, hardware(20, 20, 55), seed=seed) for seed in range(4)]
    assert all(run.share_fulfilled("modest") > 0.7 for run in runs)
    assert all(run.fulfilled() / 40 > 9 for run in runs)


def test_a_link_does_not_stand_idle_for_a_flow_that_has_gone():
    run = Run(traffic(3, gone=(LARGE, 1)) + traffic(30, flood=(LARGE, 12)), 31)
    assert run.fulfilled(after_s=20) > 25


def test_a_link_does_not_stand_mostly_idle_for_a_rare_flow():
    rare = [Request(at_s, "rare", LARGE) for at_s in range(0, 30, 10)]
    assert Run(rare + traffic(30, flood=(LARGE, 12)), 31).fulfilled("flood") > 45


def test_a_key_order_keeps_pace_and_shares_a_busy_link_with_sensing_orders():
    measured = [Request(0, "key", KEY), *(Request(at_s, "b", key(100, 10_000)) for at_s in (5, 15))]
    stored = traffic(30, sense=(SENSING, 28), stream=(STREAM, 0.6))
    run = Run(measured + stored, 30, hardware(20, 20, 50))
    assert run.pairs(*run.orders("key")) > 0.35 * 200 * 30
    assert run.most_behind_s("key") < MOST_BEHIND_S
    assert run.longest_silence_s("key") < 5
    assert run.fulfilled("sense") > 7 * 30


def test_a_key_order_takes_turns_with_one_long_stored_order():
    long = Request(1, "long", Terms("keep", 2500, 0.8, 30_000))
    run = Run([Request(0, "key", replace(KEY, pairs=400_000)), long], 31)
    assert run.fulfilled("long")
    assert run.longest_silence_s() < 5
    assert run.most_behind_s() < MOST_BEHIND_S


def test_long_measured_orders_all_keep_pace():
    long = [Request(0, f"key{pairs}", replace(KEY, pairs=pairs)) for pairs in (10_000, 50_000)]
    run = Run(long + traffic(300, single=(ONE_PAIR, 2)), 300, SERIAL)
    for order in run.orders("key"):
        assert run.pairs(order) / order.terms.pairs > 300 * SECOND / order.terms.deadline_ns


def test_measured_orders_keep_moving_in_a_mixed_overload():
    run = Run(keys(3) + traffic(30, nearer=(key(300, 15_000), 1)) + motley(30), 31)
    assert all(order.chance for order in run.orders("key"))
    assert run.surprise() < 3
    assert run.most_behind_s() < MOST_BEHIND_S
    assert run.longest_silence_s() < 4.2


@pytest.mark.parametrize(
    ("pairs", "reserve"), [(1000, 0.25), (1300, 0.25), (1900, 0.25), (2500, 0)]
)
def test_they_keep_moving_behind_a_long_stored_order_and_an_urgent_measured_one(pairs, reserve):
    stored = Request(0.001, "stored", Terms("keep", 500, 0.8, 60_000))
    run = Run([*keys(5), stored, Request(0.002, "urgent", key(pairs, 14_000))], 20, reserve=reserve)
    assert run.fulfilled("urgent") and run.fulfilled("stored")
    assert run.most_behind_s("key") < MOST_BEHIND_S
    assert run.longest_silence_s("key") < 4.2


def test_they_keep_moving_on_a_flooded_slow_link():
    flood = traffic(120, flood=(ONE_PAIR, 20), samples=(key(15, 10_000), 0.5))
    run = Run(keys(5) + flood, 121, SERIAL)
    assert run.surprise() < 3
    assert run.most_behind_s("key") < MOST_BEHIND_S
    assert run.longest_silence_s("key") < 6


def test_chances_allow_for_slow_applications_on_a_link_of_fleeting_pairs():
    requests = traffic(200, one=(ONE_PAIR, 3), eight=(STREAM, 1))
    slow = Timing(stream=Span(1250 * US, 1400 * US))
    assert Run(requests, 201, hardware(12, 12, 7, 50), timing=slow).surprise() < 3
