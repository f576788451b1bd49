"""Service levels, refusals and alerts agree with what the applications saw."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.bills import bill
from entlink.model.config import ABOVE_GENERATIONS
from entlink.model.orders import Terms
from entlink.monitor.levels import table
from entlink.monitor.meanings import meaning
from entlink.monitor.metrics import exposition
from entlink.records.legs import spare
from entlink.wire.queries import GetLevels, GetRefusals, Selection
from tests.support.alerts import assert_fired
from tests.support.answers import TOO_GOOD, answered, ending, started
from tests.support.groups import group_terms, run_group, star, successes
from tests.support.open_bugs import fails_if
from tests.support.snapshots import snapshot_of
from tests.support.virtual import ONE_PAIR, key, run_to_end
from tests.support.windows import DAY_S, HOUR_S, Desk
from tests.virtual.test_limits import limit
from tests.virtual.test_removed_applications import replace_application


def ask_the_store(cluster, question):
    bill(cluster)
    return cluster.recorders[0].ask(question)


def level(cluster, **selection):
    (found,) = ask_the_store(cluster, GetLevels(Selection(**selection))).levels
    return found


@pytest.mark.parametrize("is_still_dark", [False, True])
def test_periods_that_an_outage_cost_are_counted_as_due(is_still_dark):
    cluster = started(stores=1)
    order = answered(cluster, Terms.standing(2, 0.8, 100, 1000))
    cluster.run(2)
    cluster.inject("pause_station", "a:b", for_s=11 if is_still_dark else 6)
    cluster.run(10)
    assert 100 < level(cluster).periods_due < 10 * cluster.now_s
    cluster.app("a").cancel(order)
    run_to_end(cluster, order)
    cluster.run(3)
    assert level(cluster).periods_due > 100


@pytest.mark.parametrize("names_the_receiver", [False, True])
def test_a_selection_of_levels_has_its_refusals(names_the_receiver):
    cluster = started(stores=1)
    ending(cluster, ONE_PAIR)
    ending(cluster, TOO_GOOD)
    found = level(cluster, **{"receivers" if names_the_receiver else "apps": ("app",)})
    assert (found.asked, found.refused) == (2, 1)


@pytest.mark.parametrize("is_a_namesake", [False, True])
def test_levels_keep_an_application_apart_from_a_former_one(is_a_namesake):
    cluster = started(apps=["app", "old"], stores=1)
    ending(cluster, TOO_GOOD, "old")
    node = cluster.nodes["a"]  # A real network's IDs are above those of 0.5.0.
    node.reload(replace(node.config, last_application_id=ABOVE_GENERATIONS))
    replace_application(cluster, "a")
    cluster.run(2)
    ending(cluster, TOO_GOOD, "old" if is_a_namesake else "app")
    levels = ask_the_store(cluster, GetLevels(by_app=True)).levels
    assert [each.refused for each in levels] == [1, 1]
    assert [each.count for each in ask_the_store(cluster, GetRefusals()).groups] == [1, 1]
    assert ("(ID " in table(levels)) == is_a_namesake


@pytest.mark.parametrize("is_over_a_limit", [False, True])
def test_refusals_blame_no_contention_on_an_idle_link(is_over_a_limit):
    cluster = started(stores=1)
    limit(cluster, "a", max_duration_ms=600_000)
    ending(cluster, key(100, 3_600_000) if is_over_a_limit else TOO_GOOD)
    (group,) = ask_the_store(cluster, GetRefusals()).groups
    assert "contended" not in meaning(group.reason, group.cause, group.limit)


@pytest.mark.parametrize("is_early", [False, True])
def test_orders_that_their_own_terms_keep_out_fire_no_alert(tmp_path, is_early):
    cluster, scrapes = started(), []
    Desk(cluster).reserve(from_s=DAY_S, until_s=DAY_S + HOUR_S)
    for _ in range(40):
        ending(cluster, ONE_PAIR if is_early else TOO_GOOD, window="w" * is_early)
        cluster.run(1)
        scrapes.append(exposition(snapshot_of(cluster), traffic=True).decode())
    assert_fired(tmp_path, scrapes, [])


@pytest.mark.parametrize("are_many", [False, True])
def test_a_store_has_the_last_eight_refusals(are_many):
    cluster = started(stores=1)
    names = [answered(cluster, TOO_GOOD).name for _ in range(8 if are_many else 4)]
    (group,) = ask_the_store(cluster, GetRefusals()).groups
    assert sorted(each.order for each in group.recent) == sorted(names)


@pytest.mark.parametrize("is_a_group", [False, True])
def test_groups_that_all_succeed_show_no_failures(is_a_group):
    cluster, peers = star(3, seed=0, stores=1)
    cluster.run(1)
    for _ in range(5):
        if is_a_group:
            assert successes([run_group(cluster, peers, group_terms(8, 3000))])
        else:
            run_to_end(cluster, *(cluster.app("h").order(peer, ONE_PAIR) for peer in peers))
        cluster.run(0.4)
    found = level(cluster)
    assert (found.asked, found.fulfilled) == (15, 15)


def test_a_group_that_fails_counts_once_on_each_link():
    legs = [("g1.0-0", "failed", "unmatched"), ("g1.1-0", "failed", "deadline")]
    legs += [("g1.2-0", "failed", "cancelled"), ("g2.0-0", "running", ""), ("g2.1-0", "failed", "")]
    assert {name for name, *_ in legs} - spare(legs) == {"g1.1-0", "g2.0-0"}


def test_a_sound_standing_order_that_is_cancelled_has_missed_no_period():
    cluster = started(stores=1)
    order = answered(cluster, Terms.standing(2, 0.8, 100, 1000))
    cluster.run(10)
    cluster.app("a").cancel(order)
    run_to_end(cluster, order)
    found = level(cluster)
    assert 95 < found.periods_due <= found.periods_served + 1  # One was under way.


@fails_if("is_peer_away", "the periods due run until the verdict, which waits for the peer")
def test_periods_after_a_cancel_are_not_due(is_peer_away):
    cluster = started(stores=1)
    order = answered(cluster, Terms.standing(2, 0.8, 100, 1000))
    cluster.run(4)
    if is_peer_away:
        cluster.inject("pause", "b", for_s=16)
    cluster.run(1)
    cluster.app("a").cancel(order)
    cluster.run(20)
    assert level(cluster).periods_due <= 52


def test_a_step_of_the_wall_clocks_costs_a_running_standing_order_no_period():
    cluster = started(stores=1)
    answered(cluster, Terms.standing(2, 0.8, 100, 1000))
    cluster.run(5)
    cluster.recorders[0].skew_s = 300
    for node in cluster.nodes.values():
        node.skews_ns.append(300 * 10**9)
    cluster.run(10)
    found = level(cluster)
    assert 100 < found.periods_due <= found.periods_served + 1


def test_refusals_for_ever_new_receivers_are_bounded_and_leave_a_selection_incomplete():
    cluster = started(stores=1)
    for number in range(40):
        answered(cluster, TOO_GOOD, receiver=f"r{number}")
    named, other = (level(cluster, receivers=(name,)) for name in ("r0", "r39"))
    assert (named.refused, other.refused, level(cluster).refused) == (1, 0, 40)
    assert named.state == other.state == "incomplete" != level(cluster).state
