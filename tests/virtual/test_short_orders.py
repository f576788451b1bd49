"""Stored orders whose time goes mostly to disks and messages, which are now and then slow."""

import math
from collections import Counter, defaultdict
from functools import partial
from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.audit.promises.chances import tail
from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import IDEAL, USUAL, Span, Timing
from entlink.link.lead.short_orders import Step
from entlink.link.line import Line
from entlink.model.delays import Delay
from entlink.model.orders import Terms
from entlink.model.time import MS, US
from entlink.policy.admission import Admission
from tests.support.virtual import link, run_to_end

FAST = replace(link(qubits=40, success_prob=2e-3, decay_ms=517), km=1)
HOP = Span(120 * US, 120 * US, 1.1)
UNEVEN = Timing(HOP, stream=HOP, sync=Span(MS, MS, 0.6), local_devices=True)
"""As real processes are on a machine that has other work."""


def pairs(count, deadline_ms, **more):
    return Terms("keep", count, 0.9, deadline_ms, together=count > 1, hold_ms=2, **more)


def offer(cluster, kinds, for_s, per_s=12):
    """Each application places its kind from either end. Returns the orders by application."""
    random, orders = Random(cluster.now_s), defaultdict(list)

    def place(app, node, peer):
        orders[app].append(cluster.app(node, app).order(peer, kinds[app]))

    for app in kinds:
        for at_s in arrivals(random, for_s, per_s):
            cluster.at(cluster.now_s + at_s, place, app, *random.sample("ab", 2))
    cluster.run(for_s + 0.5)
    return orders


def served(orders):
    return sum(str(order.outcome) == "fulfilled" for order in orders) / len(orders)


def chance_of_so_many_failures(orders):
    admitted = [order for order in orders if order.chance]
    failures = sum(str(order.outcome) != "fulfilled" for order in admitted)
    return tail([1 - order.chance for order in admitted], failures)


@pytest.mark.parametrize(
    ("hardware", "terms"),
    [
        (FAST, pairs(2, 1)),
        (FAST, pairs(2, 1, confidence=0.5)),
        (link(), pairs(1, 1)),
        (FAST, pairs(2, 1, start_ms=30, confidence=0.5)),
    ],
    ids=["fast", "daring", "warm", "named start"],
)
def test_the_chance_is_true_for_each_deadline(hardware, terms):
    times_ms = (6, 7, 8, 10) if terms.start_ms else (8, 10, 12, 15)
    kinds = {f"in{ms}": replace(terms, deadline_ms=ms + (terms.start_ms or 0)) for ms in times_ms}
    longest = []
    for seed in range(3):
        orders = offer(Cluster([hardware], list(kinds), seed=seed, timing=UNEVEN), kinds, 30, 8)
        assert min(map(chance_of_so_many_failures, orders.values())) > 1e-4
        longest += (own := orders[f"in{times_ms[-1]}"])
        assert served(own[len(own) // 3 :]) > 0.8  # One link in fifty needs seconds to learn.
    assert served(longest) > 0.8


def test_a_new_link_lets_hardly_any_order_in_on_a_lucky_guess():
    """If all got in, about 14 and 10% would fail."""
    kinds, orders = {"tight": pairs(2, 8.5), "less": pairs(2, 9)}, []
    for seed in range(100):
        offered = offer(Cluster([FAST], list(kinds), seed=seed, timing=UNEVEN), kinds, 2, 10)
        orders += offered["tight"] + offered["less"]
    assert chance_of_so_many_failures(orders) > 1e-3
    assert sum(bool(order.chance) for order in orders) < 0.01 * len(orders)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("variation", [0, 0.25])
def test_no_lucky_spell_lets_in_a_deadline_that_one_order_in_eleven_would_miss(variation, seed):
    """The machine's speed changes every hundred orders. One in fifty misses the longer deadline."""
    random, step, admitted = Random(seed), Step(), {3400 * US: 0, 5 * MS: 0}
    for count in range(30_000):
        if count % 100 == 0:
            wait_ns = MS * random.uniform(1 - variation, 1 + variation)
        beyond_ns, spread_ns = step.figures(2 * MS, (0, 2 * MS))
        usual_ns = 2 * MS + beyond_ns
        for limit_ns in admitted:
            admitted[limit_ns] += math.exp((usual_ns - limit_ns) / spread_ns - 1) <= 0.05
        planned = Delay(int(usual_ns), int(usual_ns + 1.5 * spread_ns))
        step.add(MS + random.expovariate(1 / wait_ns), 2 * MS, planned, count * MS, is_over=True)
    assert admitted[3400 * US] < 150 and admitted[5 * MS] > 27_000


def test_a_link_learns_that_its_orders_need_less_time_than_it_first_guessed():
    kinds = {"short": pairs(2, 13), "longer": pairs(2, 20)}
    cluster = Cluster([FAST], list(kinds), timing=USUAL)
    offer(cluster, kinds, 5)
    assert served(offer(cluster, kinds, 10)["short"]) > 0.95


def test_short_orders_get_in_again_after_a_spell_that_shut_them_out():
    kinds = {"app": pairs(2, 18)}
    cluster = Cluster([FAST], timing=USUAL)
    random = Random(1)
    for at_ms in range(0, 10_000, 20):
        pause = partial(cluster.inject, "pause_station", "a:b", for_s=random.uniform(0.005, 0.018))
        cluster.at(at_ms / 1000, pause)
    assert served(offer(cluster, kinds, 10)["app"]) < 0.5
    offer(cluster, kinds, 15)
    assert served(offer(cluster, kinds, 5)["app"]) > 0.95


def test_an_application_that_is_often_a_little_late_costs_another_no_orders():
    kinds = {"late": pairs(2, 28), "prompt": pairs(2, 14)}
    cluster = Cluster([FAST], list(kinds), timing=USUAL)
    for node in "ab":
        cluster.app(node, "late").habits = Habits(dawdle=0.3, dawdle_ns=6 * MS)
    offer(cluster, kinds, 5)
    assert served(offer(cluster, kinds, 10)["prompt"]) > 0.95


@pytest.mark.parametrize("deadline_ms", [9, 10, 11, 13])
def test_the_chance_is_true_for_the_few_orders_of_a_lone_flow_that_get_in(deadline_ms):
    """If all got in, about 12, 6, 4 and 1% would fail."""
    kinds, orders = {"app": pairs(2, deadline_ms)}, []
    for seed in range(12):
        orders += offer(Cluster([FAST], seed=seed, timing=UNEVEN), kinds, 300, 0.5)["app"]
    assert chance_of_so_many_failures(orders) > 1e-3
    assert served(orders) > 0.85 or deadline_ms < 13
    missed = [order for order in orders if str(order.outcome) == "failed: handover_missed"]
    assert len(missed) < 5


def test_refused_orders_do_not_make_a_link_forget_that_it_is_quick():
    kinds = {"hopeless": pairs(2, 7), "short": pairs(2, 13)}
    cluster = Cluster([FAST], list(kinds), timing=USUAL)
    offer(cluster, {"short": pairs(2, 20)}, 10)
    offer(cluster, {"hopeless": kinds["hopeless"]}, 60)
    assert served(offer(cluster, kinds, 5)["short"]) > 0.9


def test_a_link_learns_from_orders_that_came_too_late_for_its_warm_memory():
    """A new pair takes 5 ms here, so such an order could also have had bad luck with photons."""
    orders = []
    for seed in range(6):
        cluster = Cluster([link(success_prob=1e-4, decay_ms=600)], seed=seed, timing=UNEVEN)
        offer(cluster, {"app": pairs(1, 7.5, confidence=0.5)}, 5, 20)
        orders += offer(cluster, {"app": pairs(1, 6.1, confidence=0.5)}, 15, 20)["app"]
        assert served(offer(cluster, {"app": pairs(1, 12, confidence=0.8)}, 5, 20)["app"]) > 0.8
    assert chance_of_so_many_failures(orders) > 1e-3


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_a_refusal_for_a_slow_disk_gets_its_client_the_tickets_that_it_needs(node, peer, seed):
    cluster, orders = Cluster([FAST], seed=seed, timing=IDEAL), []
    cluster.inject("disk_slow", "*", 100, 20)
    run_to_end(cluster, *[cluster.app(node).order(peer, pairs(1, 500)) for _ in range(3)])
    cluster.run(1)
    for _ in range(20):
        orders.append(cluster.app(node).order(peer, pairs(1, 9), is_made_up=True))
        cluster.run(0.2)
    assert orders[0].declined.cause == "disk" and served(orders[1:]) > 0.9


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("delay_ms", "decay_ms"), [(1, 26), (2.5, 52)])
def test_a_constant_delay_leaves_brief_pairs_the_rest_of_their_life(delay_ms, decay_ms, seed):
    """They last for 3 and 6 ms, and a hand-over takes 0.4 ms more than the delay."""
    cluster = Cluster([link(success_prob=5e-4, decay_ms=decay_ms)], seed=seed, timing=IDEAL)
    cluster.inject("delay", "*", 100, delay_ms)
    offer(cluster, {"app": pairs(2, 200)}, 2, 10)
    orders = offer(cluster, {"app": pairs(2, 200)}, 15, 10)["app"]
    assert served(orders) > 0.95 and chance_of_so_many_failures(orders) > 1e-4


def count_calls(monkeypatch, owner, name):
    calls, function = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *a, **k: calls.append(a) or function(*a, **k))
    return calls


def test_orders_that_are_too_short_are_seldom_judged_but_all_get_offers(monkeypatch):
    cluster, orders = Cluster([FAST], timing=USUAL), []
    judged = count_calls(monkeypatch, Admission, "judge")
    for pause_s in [0.005] * 600 + [0.1]:
        orders.append(cluster.app("a").order("b", pairs(1, 6)))
        cluster.run(pause_s)
    assert all(order.declined.chance < 0.95 for order in orders)
    assert all(order.declined.counter_offers for order in orders)
    assert len(judged) < 100
    (served_link,) = cluster.nodes["a"].node.links
    counted = {kind[3]: series.count for kind, series in served_link.tally.setbacks.items()}
    assert counted == Counter(order.declined.cause for order in orders)


def test_a_few_long_waits_to_be_armed_shut_out_no_short_orders(monkeypatch):
    """A line times only its long waits, so they say nothing of how a usual opening varies."""
    cluster = Cluster([FAST], timing=IDEAL)
    monkeypatch.setattr(Line, "arming_ns", lambda *_: 4 * MS)
    offer(cluster, {"app": pairs(1, 20)}, 2, per_s=50)
    assert served(offer(cluster, {"app": pairs(1, 7)}, 2, per_s=50)["app"]) > 0.95


@pytest.mark.parametrize(("delay_ms", "least_ms", "most_ms"), [(0, 4, 6), (2.5, 2, 3)])
def test_a_half_that_no_herald_could_bring_in_time_frees_its_qubit(delay_ms, least_ms, most_ms):
    """Its life is 6 ms."""
    cluster = Cluster([link(success_prob=2e-4, decay_ms=51.7)], timing=IDEAL)
    cluster.inject("delay", "*", 100, delay_ms)
    assert served(offer(cluster, {"app": pairs(3, 500)}, 3, 5)["app"]) > 0.5
    (served_link,) = cluster.nodes["a"].node.links
    assert least_ms * MS < served_link.end.grants._rule.set_timer.lone_cutoff_ns < most_ms * MS
