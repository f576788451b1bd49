"""Whatever disks come back, `unconfirmed` needs a lost holder and a deadline that has passed."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.station.stream_counts import REMEMBERED_STREAMS
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, copy_disks, restart, states
from tests.support.virtual import key, link, recorded, run_to_end


@pytest.fixture
def cluster():
    return Cluster([link()], warm_up_ns=10**9)


def on_the_leads_disk_only(cluster, cut_s):
    """Returns an order that its client will give up, and the lead's disk from before it."""
    before = copy_disks(cluster)["a"]
    cluster.inject("cut", "a>b", for_s=cut_s)
    order = cluster.app("a").order("b", key(5, deadline_ms=100))
    cluster.run(0.005)
    return order, before


def restart_both(cluster, **disks):
    restart(cluster, copy_disks(cluster) | disks)
    cluster.run(1)


def stays_forgotten(cluster, order, with_order):
    """Its client has passed on its verdict and gone, when the order's only copy turns up."""
    assert order.is_over and cluster.app("a").session.settled
    cluster.inject("kill_app", "a", for_s=0.1)
    restart_both(cluster, a=with_order)
    cluster.run(70)
    assert states(cluster, order) <= {"failed", "unknown"}
    assert recorded(cluster, records.Incoming) == []


@pytest.mark.parametrize("power_cuts", [0, 1, 20])
def test_an_order_that_the_link_went_on_without_stays_forgotten(cluster, power_cuts):
    """Seed 17023977."""
    order, before = on_the_leads_disk_only(cluster, cut_s=0.05)
    with_order = copy_disks(cluster)["a"]
    restart(cluster, {"a": before})
    cluster.run(1)
    assert str(order.outcome) == "failed: deadline"
    for _ in range(power_cuts):
        restart_both(cluster)
    stays_forgotten(cluster, order, with_order)


def test_new_hardware_gives_its_only_copy_no_later_epoch(cluster):
    order, before = on_the_leads_disk_only(cluster, cut_s=1)
    cluster.inject("kill_station", "a:b", for_s=0.01)
    cluster.run(0.9)
    with_order = copy_disks(cluster)["a"]
    cluster.inject("kill_station", "a:b", for_s=5)  # so the link goes on by one epoch only
    restart(cluster, {"a": before})
    cluster.run(3)
    stays_forgotten(cluster, order, with_order)


def test_a_merge_that_is_not_on_disk_gives_its_only_copy_no_later_epoch(cluster):
    order, before = on_the_leads_disk_only(cluster, cut_s=0.05)
    cluster.inject("kill_station", "a:b", for_s=6)
    cluster.inject("disk_full", "b", for_s=1.05)
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)
    with_order = copy_disks(cluster)["a"]
    restart_both(cluster, a=before)
    cluster.run(2)
    stays_forgotten(cluster, order, with_order)


def from_a_longer_history(cluster, node):
    """A disk with many epochs, from before both ends were wiped."""
    for _ in range(5):
        restart_both(cluster)
    ancient = copy_disks(cluster)[node]
    restart_both(cluster, a=None, b=None)
    return ancient


@pytest.mark.parametrize("node", "ab")
def test_a_later_epoch_of_another_history_erases_no_order(cluster, node):
    ancient = from_a_longer_history(cluster, node)
    order = acknowledged(cluster, "a", "b", key(2000))
    restart_both(cluster, **{node: ancient})
    assert run_to_end(cluster, order) == ["fulfilled"]


@ENDS
def test_a_doubted_order_that_fails_early_is_not_unconfirmed_before_its_deadline(
    cluster, requester, receiver
):
    order = acknowledged(cluster, requester, receiver, key(20_000, deadline_ms=100_000))
    abandon(cluster)  # The receiver or the station could tell that it had too few pairs.
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart_both(cluster)
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    cluster.run(98)
    assert states(cluster, order) == {"catching_up"}
    cluster.run(65)
    assert states(cluster, order) == {"catching_up", "unconfirmed"}


@pytest.mark.parametrize("is_complete", [True, False])
def test_a_deadline_that_was_recorded_early_does_not_hasten_unconfirmed(cluster, is_complete):
    """Seed 20211683 of the turmoil: a slow start leaves a node unsure of the link's clock."""
    cluster.inject("kill", "b", for_s=0.1)
    cluster.inject("disk_slow", "b", for_s=0.3, value=30)
    cluster.run(0.33)
    lead = cluster.nodes["a"]
    cluster.run_until(lambda: lead.node.link_states(lead.now())["b"] == "idle")
    order = acknowledged(cluster, "b", "a", key(1, deadline_ms=8000))
    deadline = order.submitted_ns + 8000 * MS
    cluster.run_until(lambda: recorded(cluster, records.Measured, "b"))
    cluster.run(0.0002)
    cluster.run_until(lambda: order.outcome or not is_complete)
    cluster.inject("kill_app", "b", for_s=20)
    cluster.run(10)
    (told,) = recorded(cluster, records.Outcome, "a", order)
    assert (told.state, told.t > deadline) == (
        ("fulfilled", False) if is_complete else ("unconfirmed", True)
    )


@ENDS
def test_a_holder_is_asked_again_for_a_verdict_that_both_disks_lost(cluster, requester, receiver):
    order = acknowledged(cluster, requester, receiver, key(20, deadline_ms=5000))
    disks = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run_until(lambda: cluster.app(requester).session.settled)
    restart(cluster, disks)
    cluster.run(70)
    assert states(cluster, order) == {"fulfilled"}


def stored(pairs):
    return Terms("keep", pairs, 0.9, 60_000, hold_ms=0)


def abandon(cluster):
    for node in "ab":
        cluster.app(node).habits = Habits(resumes=False)
        cluster.inject("kill_app", node, for_s=0.1)


@ENDS
@pytest.mark.parametrize("ordered", [key(3000), stored(3000), Terms.standing(1, 0.9, 100, 600)])
def test_a_cancel_ends_an_order_that_has_no_holder_after_both_nodes_restart(
    cluster, requester, receiver, ordered
):
    order = acknowledged(cluster, requester, receiver, ordered)
    cluster.run(1)
    abandon(cluster)
    restart_both(cluster)
    cluster.operator(requester).ask(wire.Cancel, order=order.name)
    cluster.run(10)
    for node in "ab":
        found = cluster.operator(node).ask(wire.LookUp, order=order.name)
        assert (found.state, found.reason) == ("failed", "cancelled")


@ENDS
@pytest.mark.parametrize("station", ["runs", "restarts", "forgets"])
@pytest.mark.parametrize("kind", [key, stored])
def test_but_not_one_that_was_fulfilled_before_two_old_disks(
    cluster, requester, receiver, station, kind
):
    order = acknowledged(cluster, requester, receiver, kind(400))
    disks = copy_disks(cluster)
    if station == "restarts":
        cluster.run(0.7)
        cluster.inject("kill_station", "a:b", for_s=0.1)
    assert run_to_end(cluster, order) == ["fulfilled"]
    for _ in range(REMEMBERED_STREAMS * (station == "forgets")):
        run_to_end(cluster, cluster.app("a").order("b", kind(1)))
    abandon(cluster)
    restart(cluster, disks)
    cluster.run(1)
    cluster.operator(requester).ask(wire.Cancel, order=order.name)
    cluster.run(10)
    assert "failed" not in states(cluster, order)
