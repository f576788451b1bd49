"""Where the operator is shown false counts or causes. Each is a known issue."""

from entlink.client.errors import Refused
from entlink.lab.virtual.bills import bill
from entlink.model.orders import Terms
from entlink.monitor.meanings import meaning
from entlink.monitor.metrics import exposition
from entlink.wire import client_messages as wire
from entlink.wire.queries import GetLevels, GetRefusals, Selection
from tests.support.alerts import assert_fired
from tests.support.answers import answered, ending, started
from tests.support.groups import group_terms, run_group, star, successes
from tests.support.open_bugs import fails_if
from tests.support.snapshots import snapshot_of
from tests.support.virtual import ONE_PAIR, key, run_to_end
from tests.support.windows import DAY_S, HOUR_S, Desk
from tests.virtual.test_limits import limit
from tests.virtual.test_removed_applications import replace_application

TOO_GOOD = Terms("keep", 1, 0.999, 2000)


def ask_the_store(cluster, question):
    bill(cluster)
    return cluster.recorders[0].ask(question)


def level(cluster, **selection):
    (found,) = ask_the_store(cluster, GetLevels(Selection(**selection))).levels
    return found


@fails_if("is_still_dark", "the periods due end with the last acknowledgement")
def test_periods_that_an_outage_cost_are_counted_as_due(is_still_dark):
    cluster = started(stores=1)
    order = answered(cluster, Terms.standing(2, 0.8, 100, 1000))
    cluster.run(2)
    cluster.inject("pause_station", "a:b", for_s=11 if is_still_dark else 6)
    cluster.run(10)
    cluster.app("a").cancel(order)
    run_to_end(cluster, order)
    cluster.run(3)
    assert level(cluster).periods_due > 100


@fails_if("names_the_receiver", "refusals are counted with no receiver")
def test_a_selection_of_levels_has_its_refusals(names_the_receiver):
    cluster = started(stores=1)
    ending(cluster, ONE_PAIR)
    ending(cluster, TOO_GOOD)
    found = level(cluster, **{"receivers" if names_the_receiver else "apps": ("app",)})
    assert (found.asked, found.refused) == (2, 1)


@fails_if("is_a_namesake", "levels go by an application's name")
def test_levels_keep_an_application_apart_from_a_former_one(is_a_namesake):
    cluster = started(apps=["app", "old"], stores=1)
    ending(cluster, TOO_GOOD, "old")
    replace_application(cluster, "a")
    cluster.run(2)
    ending(cluster, TOO_GOOD, "old" if is_a_namesake else "app")
    levels = ask_the_store(cluster, GetLevels(by_app=True)).levels
    assert [each.refused for each in levels] == [1, 1]


@fails_if("is_over_a_limit", "refusals are counted by reason and cause, and not by limit")
def test_refusals_blame_no_contention_on_an_idle_link(is_over_a_limit):
    cluster = started(stores=1)
    limit(cluster, "a", max_duration_ms=600_000)
    ending(cluster, key(100, 3_600_000) if is_over_a_limit else TOO_GOOD)
    (group,) = ask_the_store(cluster, GetRefusals()).groups
    assert "contended" not in meaning(group.reason, group.cause)


@fails_if("is_early", "the rule does not excuse `window_closed`")
def test_orders_that_their_own_terms_keep_out_fire_no_alert(tmp_path, is_early):
    cluster, scrapes = started(), []
    Desk(cluster).reserve(from_s=DAY_S, until_s=DAY_S + HOUR_S)
    for _ in range(40):
        ending(cluster, ONE_PAIR if is_early else TOO_GOOD, window="w" * is_early)
        cluster.run(1)
        scrapes.append(exposition(snapshot_of(cluster), traffic=True).decode())
    assert_fired(tmp_path, scrapes, [])


@fails_if("is_a_group", "the nodes know only the names of a group's legs")
def test_the_name_in_a_refusal_can_be_looked_up(is_a_group):
    cluster, peers = star(2, seed=0)
    cluster.app(peers[1]).accept_orders(accepting=False)
    cluster.run(1)
    hub, terms = cluster.app("h"), group_terms(2, 2000)
    call = hub.group(peers, terms) if is_a_group else hub.wait(peers[1], terms)
    cluster.run_until(lambda: isinstance(call.result, Refused))
    assert cluster.operator("h").ask(wire.LookUp, order=call.result.order).refusal


@fails_if("are_many", "a node sends only 4 of a kind at a time")
def test_a_store_has_the_last_eight_refusals(are_many):
    cluster = started(stores=1)
    names = [answered(cluster, TOO_GOOD).name for _ in range(8 if are_many else 4)]
    (group,) = ask_the_store(cluster, GetRefusals()).groups
    assert sorted(each.order for each in group.recent) == sorted(names)


@fails_if("is_a_group", "each leg counts as an order, and a spare one as a failure")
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
    assert found.fulfilled and not found.failed
