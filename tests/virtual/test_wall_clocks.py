"""One wrong wall clock moves no order to another hour."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.bills import bill, proof_of
from entlink.lab.virtual.station import WALL_CLOCK_NS
from entlink.lab.virtual.timing import Timing
from entlink.model.time import SECOND
from entlink.wire.queries import GetLevels, GetUsage, Selection
from entlink.wire.usage import HOUR_NS
from tests.support.bills import (
    DAY_NS,
    checkpointed,
    fulfil,
    recorded_cluster,
    restart,
    step_clocks,
    total,
)
from tests.support.virtual import ONE_PAIR, audited, key, link
from tests.virtual.test_archive_copy import filed


def hours(cluster):
    return {row.hour - WALL_CLOCK_NS // HOUR_NS for row in bill(cluster).orders}


@pytest.mark.parametrize("workers", [1, 2])
@pytest.mark.parametrize("restarted", ["", "a", "b", "ab"])
@pytest.mark.parametrize(("node", "step_ns"), [("a", DAY_NS), ("a", -DAY_NS), ("b", DAY_NS)])
def test_usage_keeps_the_orders_of_the_last_minute(node, step_ns, restarted, workers):
    cluster = recorded_cluster(seed=1, timing=Timing(workers=workers))
    for day in range(6):
        cluster.nodes[node].skews_ns[:] = [day * step_ns]
        for each in restarted:
            cluster.inject("kill", each, for_s=0.01)
        cluster.run(len(restarted))
        fulfil(cluster)
        cluster.run(5)
    assert total(cluster).fulfilled == 6 and hours(cluster) == {0}


def test_both_ends_together_overrule_a_station_that_started_at_a_wrong_time():
    cluster = recorded_cluster()
    cluster.run(1)
    for node in cluster.nodes.values():
        node.skews_ns.append(5 * HOUR_NS)
    fulfil(cluster)
    assert hours(cluster) == {5}


def test_a_restart_of_both_ends_is_marked_until_now_although_the_leads_clock_is_behind():
    cluster = recorded_cluster()
    fulfil(cluster)
    cluster.run(30)
    cluster.nodes["a"].skews_ns.append(-5 * HOUR_NS)
    for node in "ab":
        cluster.inject("kill", node, for_s=0.01)
    cluster.run(1)
    ((start_s, end_s),) = bill(cluster).links["a:b"].presumed
    assert start_s <= WALL_CLOCK_NS // SECOND + 30 <= end_s


@pytest.mark.parametrize(("is_restored", "state"), [(False, "presumed"), (True, "incomplete")])
@pytest.mark.parametrize("has_crashed", [False, True])
@pytest.mark.parametrize("saved_orders", [0, 1])
@pytest.mark.parametrize(("node", "days"), [("a", 3), ("a", -3), ("b", 3), ("b", -3)])
def test_the_hour_that_two_old_disks_lack_is_marked_although_a_clock_was_always_wrong(
    node, days, saved_orders, has_crashed, is_restored, state
):
    cluster = recorded_cluster()
    cluster.nodes[node].skews_ns.append(days * DAY_NS)
    restart(cluster, a={}, b={})
    fulfil(cluster, saved_orders)
    filed(cluster)
    if has_crashed:
        restart(cluster, **{each: checkpointed(cluster, each) for each in "ab"})
    old = {each: checkpointed(cluster, each) for each in "ab"}
    bill(cluster)
    cluster.recorders[0].kill()
    lost_at_s = cluster.recorders[0].wall_s
    fulfil(cluster)
    for each in cluster.nodes.values():
        each.is_restored = is_restored
    restart(cluster, **old)
    cluster.recorders[0].revive()
    cluster.run(1)
    known = bill(cluster).links["a:b"]
    doubts = known.gaps if state == "incomplete" else known.presumed
    assert any(start_s <= lost_at_s <= end_s for start_s, end_s in doubts)


@pytest.mark.parametrize("for_s", [0.1, 0.9, 1.5, 5])
@pytest.mark.parametrize("fault", [("pause", "b"), ("kill", "b"), ("cut", "a:b")])
def test_orders_that_wait_for_the_followers_time_are_answered_through_a_fault(fault, for_s):
    cluster = recorded_cluster(seed=1)
    fulfil(cluster)
    step_clocks(cluster, DAY_NS)
    orders = [cluster.app(node).order(peer, key(5)) for node, peer in ("ab", "ba")]
    cluster.inject(*fault, for_s=for_s)
    cluster.run(20)
    assert all(order.declined or str(order.outcome) == "fulfilled" for order in orders)
    fulfil(cluster)
    filed(cluster)
    counted = sum(row.outcome == "fulfilled" for row in bill(cluster).orders)
    assert counted == 2 + sum(not order.declined for order in orders)
    assert hours(cluster) == {0, 24}
    audited(cluster)


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("is_store_told", [False, True])
def test_two_clocks_that_go_back_for_a_while_hide_no_loss(is_restored, is_store_told):
    cluster = recorded_cluster()
    step_clocks(cluster, 2 * DAY_NS)
    cluster.run(70)
    old = {each: checkpointed(cluster, each) for each in "ab"}
    bill(cluster)
    cluster.recorders[0].kill()
    for each in cluster.nodes.values():
        each.skews_ns.append(-DAY_NS)
        each.is_restored = is_restored
    fulfil(cluster)
    restart(cluster, **old)
    if is_store_told:
        cluster.recorders[0].revive()
    cluster.run(70)
    for each in cluster.nodes.values():
        each.skews_ns.append(DAY_NS)
    if not is_store_told:
        cluster.recorders[0].revive()
    cluster.run(1)
    found = bill(cluster)
    assert (found.orders, found.links["a:b"].state) == (
        [],
        "incomplete" if is_restored else "presumed",
    )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="spans end at the clocks' time")
def test_two_clocks_that_go_back_leave_a_sound_link_complete():
    cluster = recorded_cluster()
    fulfil(cluster)
    for each in cluster.nodes.values():
        each.skews_ns.append(-DAY_NS)
    fulfil(cluster)
    cluster.run(70)
    assert bill(cluster).links["a:b"].state == "complete"


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_small_step_of_the_lead_s_clock_adds_nothing_to_a_closed_hour(is_restarted):
    cluster = recorded_cluster()
    fulfil(cluster)
    step_clocks(cluster, HOUR_NS)
    cluster.run(7)
    assert [(row.fulfilled, row.state) for row in bill(cluster).rows] == [(1, "complete")]
    cluster.nodes["a"].skews_ns.append(-20 * SECOND)
    if is_restarted:
        cluster.inject("wipe", "a", for_s=0.01)
        cluster.run(1)
    fulfil(cluster)
    cluster.run(30)
    assert [(row.fulfilled, row.state) for row in bill(cluster).rows] == [(1, "complete")] * 2


@pytest.mark.parametrize(("node", "peer"), ["ab", "ba"])
def test_one_wrong_clock_moves_no_refusal_to_another_hour(node, peer):
    cluster = recorded_cluster()
    fulfil(cluster)
    cluster.nodes[node].skews_ns.append(-2 * DAY_NS)
    cluster.app(node).order(peer, replace(ONE_PAIR, min_fidelity=0.999))
    cluster.run(10)
    (level,) = cluster.recorders[0].ask(GetLevels(per="hour")).levels
    assert (level.fulfilled, level.refused) == (1, 1)


@pytest.mark.parametrize("are_disks_lost", [False, True])
@pytest.mark.parametrize("hears_of_return", [False, True])
def test_clocks_that_were_ahead_have_closed_no_later_hour(hears_of_return, are_disks_lost):
    cluster = recorded_cluster()
    (recorder,) = cluster.recorders
    fulfil(cluster)
    step_clocks(cluster, DAY_NS)
    cluster.run(9)
    if not hears_of_return:
        recorder.kill()
    step_clocks(cluster, -DAY_NS)
    cluster.run(9)
    step_clocks(cluster, 2 * HOUR_NS)
    cluster.run(9)
    if hears_of_return:
        recorder.kill()
    hour = recorder.wall_s // 3600
    fulfil(cluster)
    for node in "ab":
        cluster.inject("wipe" if are_disks_lost else "kill", node, for_s=30)
    cluster.run(1)
    step_clocks(cluster, 2 * HOUR_NS)
    recorder.revive()

    def state_of_its_hour():
        (coverage,) = recorder.ask(GetUsage(Selection(hour, hour + 1))).links
        return coverage.state

    cluster.run(1)
    assert state_of_its_hour() == "unverified"
    cluster.run(40)
    assert state_of_its_hour() == ("incomplete" if are_disks_lost else "presumed")


def test_a_recorder_whose_clock_is_behind_calls_no_lost_hour_complete():
    cluster = recorded_cluster()
    (recorder,) = cluster.recorders
    fulfil(cluster)
    bill(cluster)
    step_clocks(cluster, HOUR_NS)
    hour = recorder.wall_s // 3600
    recorder.kill()
    recorder.skew_s -= 86_400
    fulfil(cluster)
    step_clocks(cluster, 2 * HOUR_NS)
    restart(cluster, a={}, b={})
    recorder.revive()
    cluster.run(5)
    question = GetUsage(Selection(hour, hour + 1))
    (coverage,) = recorder.ask(question, proof_of(cluster)).links
    assert coverage.state == "unverified"


def test_a_recorder_whose_clock_is_ahead_ends_an_orphaned_link_in_time():
    cluster = recorded_cluster([link(), link("c", "d")])
    (recorder,) = cluster.recorders
    cluster.run(3)
    bill(cluster)
    for node in "cd":
        cluster.inject("kill", node, for_s=1000)
    now_s = recorder.wall_s
    recorder.skew_s += 400 * 86_400
    for _ in range(70):
        recorder.core.close_orphans(["c:d"], recorder.wall_s, has_others=True)
        cluster.run(1)
    recorder.skew_s = 0
    ((_, gap_end_s),) = bill(cluster).links["c:d"].gaps
    assert gap_end_s < now_s + 600


def test_a_store_that_stopped_while_the_clocks_were_ahead_closes_no_hour_of_that_leap():
    cluster = recorded_cluster()
    (recorder,) = cluster.recorders
    fulfil(cluster)
    hour = recorder.wall_s // 3600
    step_clocks(cluster, 2 * HOUR_NS)
    cluster.run(9)
    recorder.kill()
    step_clocks(cluster, -2 * HOUR_NS)
    fulfil(cluster)
    for node in "ab":
        cluster.inject("kill", node, for_s=30)
    step_clocks(cluster, 3 * HOUR_NS)
    recorder.revive()
    cluster.run(1)
    (coverage,) = recorder.ask(GetUsage(Selection(hour, hour + 1))).links
    assert coverage.state == "unverified"
