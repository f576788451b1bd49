"""A short measured order spends most of its time on syncs and messages, and its chance says so."""

from random import Random
from statistics import fmean, median

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import USUAL, Span, Timing
from entlink.model.delays import Saves
from entlink.model.time import MS
from tests.support.virtual import ONE_PAIR, key, link, run_to_end

FAST = link(success_prob=2e-3)


def play(cluster, deadline_ms, count, pause_s=0.3):
    """Returns the part that was fulfilled, and the mean of the stated chances."""
    random, orders = Random(1), []
    for _ in range(count):
        cluster.run(random.uniform(0, pause_s))
        orders.append(cluster.app("b").order("a", replace(key(10, deadline_ms), confidence=0)))
        run_to_end(cluster, orders[-1])
    stated = [order.chance or order.declined.chance for order in orders]
    return sum(str(order.outcome) == "fulfilled" for order in orders) / count, sum(stated) / count


def usual_ms(cluster):
    took_ms = []
    for _ in range(20):
        run_to_end(cluster, order := cluster.app("b").order("a", key(10, 1100)))
        took_ms.append((order.outcome.at_ns - order.submitted_ns) / 1e6)
        cluster.run(0.05)
    return median(took_ms)


@pytest.mark.parametrize("factor", [0.9, 1, 1.1, 1.25])
@pytest.mark.parametrize("tail", [0, 0.2, 0.5])
def test_its_chance_is_not_too_high_if_every_hop_is_slow(tail, factor):
    cluster = Cluster([FAST], timing=Timing(datagram=Span(9 * MS, 9 * MS, tail)))
    fulfilled, stated = play(cluster, factor * usual_ms(cluster), 80, pause_s=0.1)
    assert stated < fulfilled + 0.05


@pytest.mark.parametrize("factor", [1.1, 1.25, 1.4, 1.5, 1.6])
def test_its_chance_is_not_too_high_if_the_seal_waits_for_the_sync_of_the_outcomes(factor):
    """Most syncs of so idle a disk only time it, and wait for no other."""
    cluster = Cluster([FAST], timing=USUAL)
    cluster.inject("disk_slow", "a", for_s=100, value=25)
    fulfilled, stated = play(cluster, factor * usual_ms(cluster), 40, pause_s=1)
    assert stated < fulfilled + 0.05


@pytest.mark.parametrize(
    ("action", "targets", "ms", "factor"),
    [("disk_slow", "ab", 30, 1.6), ("disk_slow", "a", 30, 1.6), ("delay", ["a:b"], 10, 1.2)],
)
def test_with_time_for_one_more_step_it_has_a_good_chance(action, targets, ms, factor):
    cluster = Cluster([FAST])
    for target in targets:
        cluster.inject(action, target, for_s=100, value=ms)
    fulfilled, stated = play(cluster, factor * usual_ms(cluster), 40)
    assert fulfilled + 0.1 > stated > 0.7


def beside_other_links(slow, deadline_ms, seed):
    cluster = Cluster([FAST, link("a", "c"), link("b", "c")], ("app", "other"), seed=seed)
    for node in slow:
        cluster.inject("disk_slow", node, for_s=100, value=30)
    for tick in range(1, 300):
        cluster.at(tick / 30, cluster.app("ab"[tick % 2], "other").order, "c", ONE_PAIR)
    cluster.run(1)
    return play(cluster, deadline_ms, 25)


@pytest.mark.parametrize(("slow", "deadline_ms"), [("ab", 130), ("b", 127), ("ab", 128)])
def test_its_chance_allows_for_the_syncs_of_the_nodes_other_links(slow, deadline_ms):
    """One run's 25 orders are too few, as luck alone moves their share by 0.1."""
    runs = [beside_other_links(slow, deadline_ms, seed) for seed in range(6)]
    fulfilled, stated = map(fmean, zip(*runs, strict=True))
    assert stated < fulfilled + 0.05 < 1


@pytest.mark.parametrize("ms", [9, 10, 11.6])
def test_it_has_no_chance_if_its_messages_alone_outlast_its_deadline(ms):
    cluster = Cluster([FAST])
    cluster.inject("delay", "a:b", for_s=100, value=ms)
    play(cluster, 1000, 3)
    fulfilled, stated = play(cluster, 8 * ms, 20)
    assert fulfilled == 0 and stated < 0.05


@pytest.mark.xfail(
    reason="a plan allows about a fifth more time than the order needs",
    raises=AssertionError,
    strict=True,
)
@pytest.mark.parametrize(
    ("action", "targets", "ms"), [("disk_slow", "ab", 30), ("delay", ["a:b"], 10)]
)
def test_a_short_measured_order_with_a_tenth_of_its_time_to_spare_gets_in(action, targets, ms):
    for seed in range(4):
        cluster = Cluster([FAST], seed=seed)
        for target in targets:
            cluster.inject(action, target, for_s=100, value=ms)
        for _ in range(20):
            run_to_end(cluster, order := cluster.app("b").order("a", key(10, 1100)))
        took_ms = (order.outcome.at_ns - order.submitted_ns) / 1e6
        if action == "delay":
            order = cluster.app("b").order("a", key(10, 1.1 * took_ms))
            assert run_to_end(cluster, order) == ["fulfilled"]
        else:  # Some meet a sync that only times the disk.
            fulfilled, stated = play(cluster, 1.1 * took_ms, 40)
            assert stated > fulfilled - 0.1 > 0.5


def test_a_slow_spell_begins_with_two_slow_syncs_and_not_with_a_wait_for_one():
    saves = Saves()
    for second, (took_ms, waited_ms) in enumerate([(10, 0)] * 32 + [(40, 0), (10, 38)]):
        saves.add(took_ms * MS, waited_ms * MS, True, second * 1000 * MS)
    assert saves.delay.usual_ns < 15 * MS
    for second in 40, 41:
        saves.add(40 * MS, 0, True, second * 1000 * MS)
    assert saves.delay.usual_ns >= 40 * MS
