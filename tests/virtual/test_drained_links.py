"""A drained link finishes its stored orders, rests, and later carries on with the others."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.sweep import run_seed
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Reason, Terms
from entlink.wire import client_messages as wire
from tests.support.virtual import (
    ONE_PAIR,
    audited,
    delivered,
    key,
    link,
    occupied,
    recorded,
    run_to_end,
)

either_end = pytest.mark.parametrize("node", ["a", "b"])


def other(node):
    return "b" if node == "a" else "a"


def drain(cluster, node, draining=True, **more):
    return cluster.operator(node).ask(wire.Drain, draining=draining, peer=other(node), **more)


def undo(cluster, node, since):
    """The audit is told of the drain too."""
    drain(cluster, node, False)
    cluster.history.append(records.Fault(since, cluster.loop.now, "drain_link", "a:b"))


def refusals(cluster, nodes="ab"):
    orders = [cluster.app(node).order(other(node), ONE_PAIR) for node in nodes]
    run_to_end(cluster, *orders)
    return {order.declined and order.declined.reason for order in orders}


def attempts_in(cluster, seconds):
    """As the successes that they should bring."""

    def so_far():
        midpoint = cluster.stations["a:b"].midpoint
        occupied(cluster)  # This brings the simulator up to the present.
        return midpoint._nature.attempts(midpoint._now)[0]

    before = so_far()
    cluster.run(seconds)
    return so_far() - before


@either_end
@pytest.mark.parametrize("workers", [1, 3])
def test_stored_orders_finish_and_measured_ones_wait_while_other_links_serve(node, workers):
    links = [link(decay_ms=1e5), link("a", "c"), link("b", "c")]
    cluster = Cluster(links, timing=Timing(workers=workers))
    measured = cluster.app("a").order("b", key(3000, deadline_ms=900_000))
    cluster.run(1)
    stored = cluster.app("b").order("a", Terms("keep", 400, 0.9, 20_000, hold_ms=1))
    cluster.run_until(lambda: delivered(cluster, "a", stored))
    assert isinstance(drain(cluster, node), wire.Ok)
    since = cluster.loop.now
    cluster.run(0.01)
    assert refusals(cluster) == {Reason.DRAINING}
    assert run_to_end(cluster, stored) == ["fulfilled"]
    cluster.run(1)
    had = len(delivered(cluster, "a", measured))
    assert attempts_in(cluster, 400) == 0  # By then the link's test pairs are too old.
    assert len(delivered(cluster, "a", measured)) == had < 3000
    beside = [cluster.app(each).order("c", ONE_PAIR) for each in "ab"]
    assert run_to_end(cluster, *beside) == ["fulfilled"] * 2
    undo(cluster, other(node), since)
    assert run_to_end(cluster, measured) == ["fulfilled"]
    assert refusals(cluster) == {None}
    assert attempts_in(cluster, 20) > 0
    assert not recorded(cluster, records.Lost)
    audited(cluster)


@either_end
def test_measured_orders_with_near_deadlines_finish_too(node):
    cluster = Cluster([link()])
    orders = [
        cluster.app("a").order("b", key(n, deadline_ms=ms)) for n, ms in [(8, 200), (400, 5000)]
    ]
    cluster.run_until(lambda: all(order.chance for order in orders))
    drain(cluster, node)
    since = cluster.loop.now
    assert run_to_end(cluster, *orders) == ["fulfilled"] * 2
    cluster.run(1)
    assert attempts_in(cluster, 5) == 0
    undo(cluster, node, since)
    audited(cluster)


def test_a_held_qubit_outlasts_the_drain_and_its_reverse():
    cluster = Cluster([link(decay_ms=1e6)])
    cluster.app("b").habits = cluster.app("a").habits = Habits(hoard=1)
    run_to_end(cluster, cluster.app("a").order("b", Terms("keep", 2, 0.8, 1000, hold_ms=6000)))
    for draining in True, False:
        drain(cluster, "a", draining)
        cluster.run(2)
        (report,) = cluster.inspect("b").links
        assert (report.rests, report.held_qubits) == (draining, 2)
    audited(cluster)


def test_a_standing_order_misses_the_periods_of_the_drain_and_has_the_rest():
    cluster = Cluster([link()])
    order = cluster.app("b").order("a", Terms.standing(1, 0.9, 200, 50, hold_ms=5))
    cluster.run(2)
    drain(cluster, "a")
    since = cluster.loop.now
    cluster.run(1)
    had = len(delivered(cluster, "b"))
    assert attempts_in(cluster, 3) == 0
    undo(cluster, "a", since)
    run_to_end(cluster, order)
    assert 10 <= had <= 14
    assert 19 <= len(delivered(cluster, "b")) - had <= 21
    audited(cluster)


@pytest.mark.parametrize(
    "faults",
    [
        [("power_cut", "a"), ("power_cut", "b")],
        [("wipe", "a"), ("kill", "b")],
        [("wipe", "b")],
        [("move", "a")],
        [("move", "b")],
        [("kill_station", "a:b")],
    ],
)
def test_a_drain_that_no_file_has_outlasts(faults):
    cluster = Cluster([link()], checkpoint_bytes=1)
    drain(cluster, "a")
    cluster.run(20)
    for action, target in faults:
        cluster.inject(action, target, for_s=0.5)
    cluster.run(3)
    assert refusals(cluster) == {Reason.DRAINING}
    assert attempts_in(cluster, 20) == 0
    drain(cluster, "b", False)
    cluster.run(0.1)
    assert refusals(cluster) == {None}


@either_end
@pytest.mark.parametrize("action", ["kill", "pause"])
def test_an_end_that_is_down_hears_of_the_drain_before_it_serves(node, action):
    cluster = Cluster([link()])
    cluster.inject(action, other(node), for_s=30)
    drain(cluster, node)
    cluster.run(2)
    assert refusals(cluster, node) == {Reason.DRAINING}
    assert attempts_in(cluster, 27.9) == 0
    orders = []
    for _ in range(200):
        orders.append(cluster.app(other(node)).order(node, ONE_PAIR))
        cluster.run(0.01)
    run_to_end(cluster, *orders)
    assert all(order.chance is None for order in orders)
    assert orders[-1].declined.reason is Reason.DRAINING


@either_end
def test_an_end_that_was_down_for_the_reverse_does_not_drain_the_link_again(node):
    cluster = Cluster([link()])
    drain(cluster, node)
    cluster.run(1)
    cluster.inject("kill", node, for_s=1)
    drain(cluster, other(node), False)
    cluster.run(3)
    assert refusals(cluster) == {None}


@pytest.mark.parametrize("action", ["dark", "cut", "kill_station"])
def test_work_on_a_drained_link_does_not_change_the_reason(action):
    cluster = Cluster([link()])
    drain(cluster, "a")
    cluster.run(1)
    cluster.inject(action, "a:b", for_s=30)
    cluster.run(15)
    assert refusals(cluster) == {Reason.DRAINING}


def test_a_late_or_senseless_request_changes_nothing():
    cluster = Cluster([link()])
    drain(cluster, "a", False, drains=2)
    assert isinstance(drain(cluster, "b", drains=1), wire.Ok)
    assert drain(cluster, "a", drains=4).code == "invalid"
    assert cluster.operator("a").ask(wire.Drain, peer="c").code == "invalid"
    assert cluster.app("a").ask(wire.Drain, peer="b").code == "denied"
    assert refusals(cluster) == {None}


@pytest.mark.parametrize("seed", range(24))
def test_drains_among_faults_keep_every_promise(seed):
    assert run_seed(seed, "drains", split=seed % 4 == 0).failures == []


@pytest.mark.parametrize(
    ("terms", "at_s", "words"), [(ONE_PAIR, 3, "admitted"), (key(3000), 0, "made pairs")]
)
def test_the_audit_catches_a_link_that_ignores_its_drain(terms, at_s, words):
    cluster = Cluster([link()])
    cluster.run(at_s)
    run_to_end(cluster, cluster.app("a").order("b", terms))
    cluster.finish()
    cluster.history.append(records.Fault(cluster.start_ns, cluster.loop.now, "drain_link", "a:b"))
    violations = cluster.audit().violations
    assert {each.kind for each in violations} == {"served_while_drained"}
    assert any(words in str(each) for each in violations)


def test_a_link_that_needs_new_test_pairs_after_its_rest_says_so_until_it_has_them():
    cluster = Cluster([link()])
    cluster.inject("drain_link", "a:b", for_s=600)
    cluster.run(600.02)
    (report,) = cluster.inspect("a").links
    assert (report.state, report.rests, report.retests) == ("noisy", False, True)
    cluster.run(3)
    (report,) = cluster.inspect("a").links
    assert (report.state, report.retests) == ("idle", False)


def add_again(cluster, nodes):
    for node in nodes:
        cluster.reload(node, without=["a:b"])
    cluster.run(1)
    for node in nodes:
        cluster.reload(node)
    cluster.run(2)


@either_end
@pytest.mark.parametrize("peer_is", ["prompt", "late", "down"])
def test_a_link_that_is_removed_and_added_again_serves(node, peer_is):
    cluster, peer = Cluster([link()], seed=1), other(node)
    drain(cluster, node)
    cluster.run(1)
    if peer_is == "down":
        cluster.inject("kill", peer, for_s=5)
        cluster.run(0.1)
    for nodes in [node, peer] if peer_is == "late" else ["ab"]:
        add_again(cluster, nodes)
    cluster.run(12)
    assert refusals(cluster) == {None}


@either_end
@pytest.mark.parametrize("fault", ["kill", "wipe"])
def test_a_drain_after_a_removal_lasts(node, fault):
    cluster = Cluster([link()], seed=1)
    add_again(cluster, "ab")
    drain(cluster, node)
    for end in "ab":
        cluster.run(3)
        cluster.inject(fault, end, for_s=0.1)
    cluster.run(5)
    assert refusals(cluster) == {Reason.DRAINING}


@either_end
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("order", ["ab", "ba"])
def test_a_removal_that_came_before_a_drain_does_not_undo_it(node, restarts, order):
    cluster = Cluster([link()], seed=1)
    drain(cluster, node, drains=1, removals=1)
    cluster.run(1)
    for end in order:
        if restarts:
            cluster.inject("kill", end, for_s=0.1)
            cluster.run(2)
        add_again(cluster, end)
    assert refusals(cluster) == {Reason.DRAINING}
    add_again(cluster, "ab")
    cluster.run(12)
    assert refusals(cluster) == {None}


@either_end
def test_a_lone_end_does_not_rest_while_its_peers_return_would_start_attempts_again(node):
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", key(400, deadline_ms=5000))
    cluster.run_until(lambda: order.chance)
    cluster.inject("pause", other(node), for_s=60)
    drain(cluster, node)
    end = cluster.nodes[node].node.links.get("a:b").end
    cluster.run(4.5)
    assert not end.drain.rests
    cluster.run(3)
    assert end.drain.rests
