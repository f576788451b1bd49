"""What a window's orders get beside other applications', and what an unused one costs those."""

from cProfile import Profile

import pytest
from msgspec.structs import replace

from entlink.model.orders import Terms
from entlink.model.windows import Window
from entlink.wire.records import WindowsChanged
from tests.support.virtual import SENSING, audited, key, run_to_end
from tests.support.windows import DAY_S, HOUR_S, Desk, fulfilled, network, poisson

WEEK_S = 7 * DAY_S
FLOODS = {
    "sets": (SENSING, 40),
    "patient sets": (replace(SENSING, deadline_ms=900), 40),
    "reckless sets": (replace(SENSING, pairs=12, confidence=0.1), 40),
    "keys": (key(100, 3000), 10),
    "holds": (replace(SENSING, deadline_ms=600, hold_ms=500), 20),
}


def beside_a_week_of_keys(node="a", **options):
    cluster = network(**options)
    assert Desk(cluster, node).reserve().windows
    keys = cluster.app("b", "key").order("a", key(50 * WEEK_S, 1000 * WEEK_S))
    cluster.run(0.2)
    assert keys.chance
    return cluster


def play(cluster, flood, for_s, node="a", terms=SENSING, apart_s=0.125):
    """The window's orders come at random, but never faster than its rate."""
    poisson(cluster, "b", "flood", *FLOODS[flood], for_s + 2)
    cluster.run(2)
    orders = poisson(cluster, node, "app", terms, 10, for_s, apart_s=apart_s, window="w")
    cluster.run(for_s + 1)
    return orders


@pytest.mark.parametrize("flood", FLOODS)
def test_the_orders_that_fit_are_served_beside_a_flood_and_a_week_of_keys(flood):
    cluster = beside_a_week_of_keys()
    orders = play(cluster, flood, 45)
    assert len(orders) - fulfilled(orders) <= 0.01 * len(orders) + 1
    audited(cluster)


@pytest.mark.parametrize("action", ["kill", "wipe", "move"])
def test_so_they_are_after_a_fault_of_the_lead(action):
    cluster = beside_a_week_of_keys("b")
    cluster.inject(action, "a", for_s=0.2)
    cluster.run(1)
    orders = play(cluster, "sets", 25, "b")
    assert len(orders) - fulfilled(orders) <= 0.01 * len(orders) + 1


LONG = {
    "measured": key(700, 10_000),
    "stored": Terms("keep", 600, 0.8, 10_000, hold_ms=1),
    "standing": Terms.standing(8, 0.9, 200, 50),
    "held": Terms("keep", 8, 0.5, 1000, hold_ms=40_000),
}


@pytest.mark.parametrize("kind", LONG)
def test_a_long_order_gets_in_on_a_link_that_others_have_booked_up(kind):
    cluster = beside_a_week_of_keys()
    for pairs in 8, 4, 2, 1:
        cluster.app("a", "key").order("b", key(pairs * WEEK_S, 1000 * WEEK_S))
    cluster.app("a", "key").order("b", Terms("keep", 3, 0.5, 1000, hold_ms=60_000))
    poisson(cluster, "b", "flood", *FLOODS["sets"], 16)
    cluster.run(3)
    order = cluster.app("a").order("b", LONG[kind], window="w")
    cluster.run(13)
    assert str(order.outcome) == "fulfilled", order.declined


def test_a_window_that_is_flooded_gives_no_more_than_its_part_and_a_share():
    cluster = beside_a_week_of_keys()
    modest = poisson(cluster, "b", "flood", replace(SENSING, pairs=2, deadline_ms=400), 4, 15)
    own = poisson(cluster, "a", "app", SENSING, 40, 15, window="w")
    cluster.run(16)
    assert fulfilled(modest) > 0.9 * len(modest) and fulfilled(own) * 8 > 0.8 * 80 * 15
    audited(cluster)


@pytest.mark.parametrize(("terms", "per_s"), [(SENSING, 10), (SENSING, 40), (key(20, 500), 20)])
def test_an_unused_window_costs_short_orders_next_to_nothing(terms, per_s):
    def served(has_window):
        cluster = network()
        assert not has_window or Desk(cluster).reserve().windows
        cluster.run(1 - cluster.now_s)
        orders = poisson(cluster, "b", "flood", terms, per_s, 60)
        cluster.run(61)
        return fulfilled(orders)

    assert served(has_window=True) > 0.97 * served(has_window=False)


@pytest.mark.parametrize("terms", [SENSING, key(50, 3000), replace(SENSING, hold_ms=500)])
def test_a_thousand_windows_cost_an_order_few_more_calls(terms):
    def calls(count):
        cluster = network()
        (served,) = cluster.nodes["a"].node.links
        start_ms = Desk(cluster).secretary.wall_ms(HOUR_S)
        starts = range(start_ms, start_ms + 2000 * count, 2000)
        windows = tuple(Window(f"b/key/{ms}", 80, 8, ms, ms + 1000) for ms in starts)
        served.end.replica.save(WindowsChanged(windows))
        cluster.inject("kill", "b", for_s=0.1)
        cluster.run(2)
        with Profile() as profile:
            for _ in range(10):
                assert run_to_end(cluster, cluster.app("a").order("b", terms)) == ["fulfilled"]
                cluster.run(0.7)
        return sum(each.callcount for each in profile.getstats() if "policy" in str(each.code))

    calls(0), calls(1000)  # which fill the caches of plans
    assert calls(1000) < calls(0) + 10 * 30


@pytest.mark.parametrize("restarts", [False, True])
def test_a_flood_cannot_squeeze_an_earlier_stored_order_into_a_windows_time(restarts):
    cluster = network()
    stored = cluster.app("b", "key").order("a", Terms("keep", 2000, 0.8, 45_000, hold_ms=1))
    cluster.run(0.1)
    assert Desk(cluster).reserve(from_s=22).windows
    if restarts:
        cluster.inject("rekey", "a", for_s=0.01)
    poisson(cluster, "b", "flood", *FLOODS["sets"], 20)
    cluster.run(20)
    orders = play(cluster, "sets", 24, apart_s=0.115)
    assert len(orders) - fulfilled(orders) <= 2 and str(stored.outcome) == "fulfilled"


@pytest.mark.parametrize("terms", [key(2400, 20_000), Terms.standing(8, 0.9, 100, 150)], ids=str)
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_an_order_that_fills_its_window_outlives_a_restart_and_the_window(terms, is_cancelled):
    cluster = network()
    desk = Desk(cluster, "b")
    assert desk.reserve("w", 130, 8).windows
    order = cluster.app("b").order("a", terms, window="w")
    poisson(cluster, "a", "flood", *FLOODS["sets"], 20)
    cluster.run(2)
    assert not is_cancelled or desk.cancel("b/app/w")
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(19)
    assert str(order.outcome) == "fulfilled"
    audited(cluster)
