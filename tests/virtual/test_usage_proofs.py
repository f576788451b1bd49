"""Usage claims as much as the nodes can prove, and no more."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.bills import bill, proof_of
from entlink.lab.virtual.search.sweep import case_of
from entlink.lab.virtual.search.trial import run_case
from entlink.link.third_copy import ThirdCopy
from entlink.link.usage import counting
from entlink.wire.queries import GetLevels
from entlink.wire.usage import HOUR_NS
from tests.support.bills import (
    agreed,
    fulfil,
    recorded_cluster,
    step_clocks,
    total,
)
from tests.support.tickets import PEER, place, with_a_book
from tests.support.virtual import ONE_PAIR, key, run_to_end
from tests.virtual.test_archive_copy import filed


def restart_both(cluster, *actions):
    for node, action in zip("ab", actions, strict=True):
        cluster.inject(action, node, for_s=0.1)


@pytest.mark.parametrize(
    ("actions", "state"),
    [
        (("restart", "restart"), "complete"),
        (("restart", "wipe"), "complete"),
        (("kill", "restart"), "complete"),
        (("kill", "kill"), "presumed"),
    ],
)
def test_one_clean_stop_under_a_supervisor_vouches_for_the_figures(actions, state):
    cluster = recorded_cluster()
    for _ in range(2):
        fulfil(cluster, 2)
        cluster.run(3)
        restart_both(cluster, *actions)
        cluster.run(2)
    agreed(cluster, state)


def unsupervised():
    cluster = recorded_cluster()
    for node in cluster.nodes.values():
        node.is_supervised = False
    return cluster


@pytest.mark.parametrize(
    ("actions", "state"), [(("restart", "restart"), "complete"), (("restart", "kill"), "presumed")]
)
@pytest.mark.parametrize("is_supervised", [False, True])
def test_a_planned_stop_of_both_ends_leaves_a_cancelled_order_s_hour_complete(
    actions, state, is_supervised
):
    cluster = recorded_cluster() if is_supervised else unsupervised()
    order = cluster.app("a").order("b", key(100_000, 3_000_000))
    for _ in range(2):
        cluster.run(3)
        restart_both(cluster, *actions)
    cluster.run(3)
    cluster.app("a").cancel(order)
    cluster.run(5)
    (row,) = agreed(cluster, "complete" if is_supervised else state).orders
    assert (row.outcome, row.doubted) == ("failed", True)


def test_a_store_sees_that_whole_machines_have_gone_back_to_a_clean_stop(monkeypatch):
    monkeypatch.setattr(ThirdCopy, "_review_coverage", lambda *_: None)  # It would see that too.
    cluster, stopped = unsupervised(), {}
    for state in "complete", "presumed":
        fulfil(cluster)
        agreed(cluster)
        restart_both(cluster, "restart", "restart")
        for name, node in cluster.nodes.items():
            disk, node._last_mark = stopped.setdefault(
                name, (node.disk.snapshot(), node._last_mark)
            )
            node.disk.restore(disk)
        cluster.run(2)
        agreed(cluster, state)


@pytest.mark.parametrize("node", "ab")
def test_an_end_that_leaves_out_an_order_on_one_disk_answers_no_question(node):
    cluster = with_a_book(node, stores=1)
    before = total(cluster).fulfilled
    assert run_to_end(cluster, place(cluster, node)) == ["fulfilled"]
    cluster.inject("kill", PEER[node], for_s=20)
    found = bill(cluster)
    assert (found.rows[0].fulfilled, found.rows[0].state) == (before, "unverified")
    cluster.run(30)
    assert agreed(cluster).rows[0].fulfilled == before + 1


@pytest.mark.parametrize("is_supervised", [False, True])
def test_disks_from_an_earlier_clean_stop_vouch_for_nothing(is_supervised):
    cluster = recorded_cluster() if is_supervised else unsupervised()
    disks = {}
    for _ in range(2):
        fulfil(cluster)
        cluster.run(3)
        restart_both(cluster, "restart", "restart")
        for name, node in cluster.nodes.items():
            node.disk.restore(disks.setdefault(name, node.disk.snapshot()))
        cluster.run(2)
    assert bill(cluster).links["a:b"].state == "presumed"


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_an_order_whose_acknowledgement_came_too_late_is_not_billed_as_failed(node, peer):
    cluster = recorded_cluster()
    cluster.inject("delay", "a:b", 1, 20)
    order = cluster.app(node).order(peer, key(20, 1000))
    cluster.run(0.01)
    cluster.inject("pause_app", f"{node}/app", for_s=1.2)
    cluster.run(5)
    filed(cluster)
    assert order.is_over and order.chance is None
    assert (total(cluster).failed, total(cluster).failed_or_refused) == (0, 1)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("action", ["kill", "wipe", "pause"])
def test_a_ticket_that_meets_a_silent_peer_counts_once_in_the_service_levels(node, action):
    cluster = with_a_book(node, stores=1)
    cluster.inject(action, PEER[node], for_s=2)
    place(cluster, node)
    cluster.run(10)
    bill(cluster)
    (level,) = cluster.recorders[0].ask(GetLevels()).levels
    assert (level.asked, level.fulfilled, level.failed + level.refused) == (3, 2, 1)


@pytest.mark.parametrize("seed", [1268, 1371, 1387])
def test_a_ticket_that_a_lone_end_has_restored_leaves_no_gap(seed):
    assert run_case(case_of(seed, "lanes", False)).failures == []


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_refusals_that_a_lost_disk_took_leave_the_levels_incomplete(node, peer):
    cluster = recorded_cluster()
    fulfil(cluster)
    agreed(cluster)
    cluster.recorders[0].kill()
    cluster.app(node).order(peer, replace(ONE_PAIR, min_fidelity=0.999))
    cluster.run(70)
    cluster.inject("wipe", node, for_s=0.1)
    cluster.run(1)
    cluster.recorders[0].revive()
    cluster.run(1)
    agreed(cluster)
    (level,) = cluster.recorders[0].ask(GetLevels(), proof_of(cluster)).levels
    assert (level.refused, level.state) == (0, "incomplete")


@pytest.mark.parametrize(("hours", "state"), [(3, "complete"), (6, "incomplete")])
def test_hours_whose_counts_the_ends_have_dropped_are_not_complete(monkeypatch, hours, state):
    monkeypatch.setattr(counting, "MAX_ENTRIES", 4)
    cluster = recorded_cluster()
    agreed(cluster)
    cluster.recorders[0].kill()
    for _ in range(hours):
        fulfil(cluster)
        step_clocks(cluster, HOUR_NS)
        cluster.run(7)
    cluster.recorders[0].revive()
    cluster.run(1)
    rows = agreed(cluster, state).rows
    assert (len(rows), rows[0].state, rows[-1].state) == (hours, state, "complete")
