"""An application that asks for little, on a link that can barely take two of its orders at once."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Span, Timing
from entlink.model.orders import Terms
from entlink.model.time import MS
from tests.support.virtual import SENSING, audited, link, run_to_end

MARGINAL = link(success_prob=1e-4, decay_ms=600, fidelity=0.97)
"""200 pairs a second, each above fidelity 0.9 for 61 ms."""
SLOW_DISKS = Timing(sync=Span(MS, 3 * MS))
PEER = {"a": "b", "b": "a"}


def flooded(for_s, terms=SENSING):
    cluster = Cluster([MARGINAL], ("modest", "flood"), timing=SLOW_DISKS)
    for n in range(40 * for_s):
        cluster.at(cluster.now_s + n / 40, cluster.app("a", "flood").order, "b", terms)
    cluster.run(3)
    return cluster


def collide(cluster, node):
    """Returns two orders that come 10 ms apart, after a second with none."""
    cluster.run(1)
    first = cluster.app(node, "modest").order(PEER[node], SENSING)
    cluster.run(0.01)
    return first, cluster.app(node, "modest").order(PEER[node], SENSING)


def put_off(cluster, node):
    """Returns an order that the lead is keeping waiting."""
    for _ in range(14):
        _, second = collide(cluster, node)
        cluster.run(0.015)
        if not (second.chance or second.is_over):
            return second
    raise AssertionError("every order was answered at once")


@pytest.mark.parametrize("node", "ab")
def test_an_order_whose_chance_hangs_on_the_one_in_front_is_answered_after_it(node):
    cluster, seconds = flooded(for_s=70), []
    for _ in range(60):
        _, second = collide(cluster, node)
        cluster.run(0.095)
        assert second.chance or second.is_over
        seconds.append(second)
    assert run_to_end(cluster, *seconds).count("fulfilled") >= 30
    audited(cluster)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize(
    ("action", "target"), [("kill", "a"), ("kill", "b"), ("kill_station", "a:b"), ("cut", "a:b")]
)
def test_an_order_that_is_kept_waiting_through_a_fault_ends_once(node, action, target):
    cluster = flooded(for_s=18)
    order = put_off(cluster, node)
    cluster.inject(action, target, for_s=0.01)
    run_to_end(cluster, order, within_s=0.2)
    cluster.run(15)  # until the flood is over
    audited(cluster)


@pytest.mark.parametrize("node", "ab")
def test_an_order_that_an_empty_memory_cannot_promise_is_answered_once_pairs_have_gathered(node):
    terms = replace(SENSING, confidence=0.99)
    cluster, orders = flooded(for_s=24, terms=terms), []
    for _ in range(40):
        orders.append(cluster.app(node, "modest").order(PEER[node], terms))
        cluster.run(0.095)
        assert orders[-1].chance or orders[-1].is_over
        cluster.run(0.405)
    assert run_to_end(cluster, *orders).count("fulfilled") >= 5
    audited(cluster)


def test_a_link_that_is_not_contended_answers_at_once():
    cluster = Cluster([MARGINAL], ("modest",), timing=SLOW_DISKS)
    with pytest.raises(AssertionError, match="at once"):
        put_off(cluster, "b")


@pytest.mark.parametrize("seed", range(3))
def test_an_application_that_takes_its_pairs_too_late_does_not_shut_another_out(seed):
    timing = Timing(sync=Span(4 * MS, 6 * MS))
    cluster = Cluster([MARGINAL], ("modest", "late"), seed=seed, timing=timing)
    cluster.app("a", "late").habits = Habits(dawdle=1, dawdle_ns=60_000 * MS)
    for node in "ab":
        late = cluster.app(node, "late").order(PEER[node], Terms("keep", 1, 0.9, 200))
        assert run_to_end(cluster, late) == ["failed: handover_missed"]
    cluster.run(0.5)
    order = cluster.app("b", "modest").order("a", SENSING)
    run_to_end(cluster, order)
    assert order.chance


def test_an_order_with_a_long_deadline_waits_at_most_150_ms_for_its_answer():
    cluster, app = flooded(for_s=12), "modest"
    for pairs in range(136, 156, 4):  # about what its deadline allows
        cluster.run(1.2)
        cluster.app("b", app).order("a", Terms("keep", 30, 0.8, 260, confidence=0))
        order = cluster.app("b", app).order("a", Terms("keep", pairs, 0.8, 1000))
        cluster.run(0.165)
        assert order.chance or order.is_over


@pytest.mark.parametrize("seed", range(3))
def test_an_application_that_was_slow_for_a_moment_is_soon_admitted_again(seed):
    cluster = Cluster([MARGINAL], ("modest",), seed=seed, timing=SLOW_DISKS)

    def orders(for_s, habits):
        cluster.app("a", "modest").habits, placed = habits, []
        for _ in range(4 * for_s):
            placed.append(cluster.app("b", "modest").order("a", SENSING))
            cluster.run(0.25)
        return run_to_end(cluster, *placed)

    assert any("overloaded" in end for end in orders(3, Habits(dawdle=1, dawdle_ns=1000 * MS)))
    orders(10, Habits())
    assert orders(5, Habits()).count("fulfilled") >= 18
    audited(cluster)
