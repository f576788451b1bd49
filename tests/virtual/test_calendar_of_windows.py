"""No kind of order takes a window's part, and the window's own orders count only once."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cost import cost_of
from entlink.link.lead import windows as lead_windows
from entlink.model.orders import Cause, Terms
from entlink.model.time import US
from tests.support.answers import answered, ending, lasting, quote, refusal, started
from tests.support.virtual import ONE_PAIR, SENSING, key, link
from tests.support.windows import APPS, DAY_S, HOUR_S, Desk, fulfilled, poisson
from tests.virtual.test_limits import limit

QUICK = lasting(1e-3)
"""2,000 pairs a second."""


def held(pairs, hold_ms, deadline_ms=1000):
    return Terms("keep", pairs, 0.8, deadline_ms, True, hold_ms)


def reserve(cluster, app="app", id="w", **terms):
    (_,) = Desk(cluster, app=app).reserve(id, **terms).windows


def refusals_in_the_window(cluster, terms, count, every_s):
    found = []
    for _ in range(count):
        found.append(refusal(cluster, terms, window="w"))
        cluster.run(every_s)
    return [each for each in found if each]


# Others leave a window its part


@pytest.mark.parametrize("takes_all", [False, True])
def test_a_standing_order_holds_no_qubits_of_a_window(takes_all):
    cluster = started(QUICK)
    reserve(cluster, pairs_per_s=400)
    answered(cluster, Terms.standing(20 if takes_all else 6, 0.8, 3000, 6, hold_ms=900), "flood")
    assert refusals_in_the_window(cluster, held(8, 5, 200), 24, 0.25) == []


@pytest.mark.parametrize("is_large", [False, True])
def test_a_standing_order_lets_a_window_hold_its_qubits(is_large):
    cluster = started(QUICK)
    reserve(cluster, pairs_per_s=400)
    answered(cluster, Terms.standing(14 if is_large else 6, 0.8, 1000, 600), "flood")
    cluster.run(3)
    assert refusals_in_the_window(cluster, held(8, 1500), 3, 2.2) == []


@pytest.mark.parametrize("others_stand", [False, True])
def test_standing_orders_leave_room_for_that_of_a_window(others_stand):
    cluster = started()
    reserve(cluster)
    for _ in range(2 * others_stand):
        answered(cluster, Terms.standing(14, 0.8, 1000, 600), "flood")
        cluster.run(1)
    cluster.run(3)
    assert refusals_in_the_window(cluster, Terms.standing(4, 0.8, 200, 10), 3, 2.3) == []


@pytest.mark.parametrize("is_queued", [False, True])
def test_a_queued_order_leaves_room_for_a_windows_long_order(is_queued):
    cluster = started()
    reserve(cluster)
    if is_queued:
        answered(cluster, Terms("keep", 1500, 0.8, 30_000, hold_ms=10), "flood")
    cluster.run(0.2)
    assert refusal(cluster, key(1800, 30_000), window="w") is None


@pytest.mark.parametrize("is_in_a_window", [False, True])
def test_a_hold_takes_no_qubits_of_the_next_window(is_in_a_window):
    cluster = started(QUICK)
    reserve(cluster, "flood", pairs_per_s=400, qubits=12, until_s=3)
    reserve(cluster, pairs_per_s=400, qubits=12, from_s=3)
    answered(cluster, held(12, 15_000), "flood", window="w" * is_in_a_window)
    cluster.run(2.1)
    assert refusals_in_the_window(cluster, held(12, 5), 4, 0.5) == []


@pytest.mark.parametrize("is_crowded", [False, True])
def test_a_crowd_leaves_a_window_a_place_in_the_queue(is_crowded):
    meters = [f"meter{n}" for n in range(130 if is_crowded else 4)]
    cluster = started(apps=["app", *meters])
    reserve(cluster)
    for meter in meters:
        answered(cluster, key(5000, 86_400_000), meter)
    assert refusal(cluster, key(5000, 600_000), window="w") is None


@pytest.mark.parametrize("asks_for_the_rest", [False, True])
def test_windows_leave_a_newcomer_a_qubit(asks_for_the_rest):
    cluster = started(lasting(1e-2, qubits=4, emitters=1))
    for app, qubits in ("app", 2), ("flood", 1 + asks_for_the_rest):
        Desk(cluster, app=app).reserve(pairs_per_s=50, qubits=qubits)
    for app, qubits in ("app", 2), ("flood", 1 + asks_for_the_rest):
        ending(cluster, held(qubits, 10_000), app, window="w")
    assert ending(cluster, ONE_PAIR, "key") == "fulfilled"


@pytest.mark.parametrize("is_much_slower", [False, True])
def test_a_window_leaves_the_reserve_after_a_recalibration(is_much_slower):
    cluster = started()
    reserve(cluster, pairs_per_s=120)
    cluster.recalibrate(lasting(6.15e-5 if is_much_slower else 9.5e-5))
    cluster.run(2)
    assert refusal(cluster, key(123, 10_000), "key") is None


@pytest.mark.parametrize(("app", "start_ms", "for_ms"), [("flood", 100, 2000)])
def test_a_windows_orders_pass_sets_that_name_their_start(app, start_ms, for_ms):
    orders = []
    for seed in range(2):
        cluster = started(seed=seed)
        reserve(cluster)
        poisson(cluster, "a", app, held(16, 5, start_ms + for_ms).starting_in(start_ms), 15, 25)
        own = poisson(cluster, "a", "app", SENSING, 20, 25, apart_s=0.15, window="w")
        cluster.run(27)
        orders += own
    assert fulfilled(orders) > 0.95 * len(orders)


def turns(pairs, period_ms, hold_ms, periods=20):
    return Terms.standing(pairs, 0.8, period_ms, periods, hold_ms=hold_ms)


BESIDE_TURNS = {
    "standing": (turns(4, 300, 20, 6), 3 * [turns(4, 3000, 150)] + 2 * [turns(4, 1000, 50)]),
    "short": (Terms("measure", 10, 0.8, 500), [turns(4, 3000, 150), turns(2, 3000, 2700)]),
    "hold": (
        held(8, 3000),
        [turns(n, 1000, ms) for n, ms in ((1, 50), (2, 500), (2, 50), (4, 50))]
        + [turns(2, 3000, 2700)],
    ),
}


@pytest.mark.parametrize("kind", BESIDE_TURNS)
def test_many_small_standing_orders_keep_no_order_out_of_a_window(kind):
    (own, others), cluster = BESIDE_TURNS[kind], started(lasting(decay_ms=60_000))
    reserve(cluster)
    if kind == "hold":
        reserve(cluster, "key", pairs_per_s=30, qubits=3)
        assert refusal(cluster, key(1200, 60_000), "key", window="w") is None
    admitted = [answered(cluster, each, APPS[n % 2 + 1]) for n, each in enumerate(others)]
    assert sum(bool(order.chance) for order in admitted) >= 2
    for _ in range(30):
        assert quote(cluster, own, window="w").reason is None
        cluster.run(0.17)


@pytest.mark.parametrize("node", "ab")
def test_a_window_keeps_its_part_of_a_full_cpu(node):
    floods = [f"flood{number}" for number in range(8)]
    cluster = started(link(success_prob=1e-3), apps=["app", *floods])
    assert Desk(cluster, node).reserve(pairs_per_s=800).windows
    cluster.confine(1, 900 * US)
    others = [poisson(cluster, node, app, SENSING, 20, 10) for app in floods]
    orders = poisson(cluster, node, "app", SENSING, 40, 10, apart_s=0.085, window="w")
    cluster.run(11)
    assert all(0.1 * len(each) < fulfilled(each) < 0.5 * len(each) for each in others)
    assert fulfilled(orders) > 0.9 * len(orders)


def test_a_window_is_refused_beside_a_standing_order_that_could_not_keep_its_share():
    cluster = started(QUICK)
    assert refusal(cluster, Terms.standing(14, 0.8, 1000, 600), "flood") is None
    refused = Desk(cluster).reserve(pairs_per_s=400)
    assert 600 < (refused.free_start_ms - Desk(cluster).secretary.wall_ms(0)) / 1000 < 605
    reserve(cluster, pairs_per_s=400, qubits=4)


def test_a_higher_reserve_ends_no_window():
    cluster = started()
    reserve(cluster, pairs_per_s=120)
    cluster.nodes["a"].reload(replace(cluster.nodes["a"].config, reserve=0.5))
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(2)
    assert Desk(cluster, app="key").reserve("w", 10, 0).refusal
    assert refusal(cluster, ONE_PAIR, window="w") is None


def test_a_newcomer_holds_a_qubit_beside_a_flow_of_large_sets():
    cluster = started(QUICK)
    assert ending(cluster, held(20, 5), "flood") == "fulfilled"
    assert refusal(cluster, held(1, 4000)) is None


# A window's orders count once


@pytest.mark.parametrize("is_past_its_end", [False, True])
def test_an_order_fits_a_window_in_which_its_work_ends(is_past_its_end):
    cluster = started()
    reserve(cluster, pairs_per_s=100)
    deadline_ms = 1000 * (HOUR_S if is_past_its_end else HOUR_S - 120)
    assert refusal(cluster, key(240_000, deadline_ms), window="w") is None


@pytest.mark.parametrize("mode", ["measure", "keep"])
def test_an_order_whose_deadline_is_in_the_next_window_is_over_before_that(mode):
    cluster = started()
    reserve(cluster, pairs_per_s=100, until_s=21)
    reserve(cluster, "key", pairs_per_s=130, from_s=21)
    poisson(cluster, "b", "flood", key(30, 500), 20, 20)
    order = answered(cluster, Terms(mode, 1600, 0.8, 30_000, hold_ms=0), window="w")
    cluster.run(20)
    assert str(order.outcome) == "fulfilled"


def test_a_standing_order_may_outlast_its_window_only_if_the_rest_has_room():
    def answer(next_per_s):
        cluster = started()
        reserve(cluster, pairs_per_s=120, until_s=600)
        reserve(cluster, "key", pairs_per_s=next_per_s, qubits=0, from_s=600)
        return refusal(cluster, Terms.standing(8, 0.8, 160, 7500), window="w")

    assert answer(10) is None and answer(120).cause is Cause.RESERVE


def test_a_queued_order_makes_way_for_a_shorter_one_in_its_window():
    cluster = started()
    reserve(cluster, pairs_per_s=120)
    assert refusal(cluster, Terms("keep", 200_000, 0.8, 3_000_000, hold_ms=1), window="w") is None
    assert refusal(cluster, key(54_000, 600_000), window="w") is None


@pytest.mark.parametrize("is_its_own", [False, True])
def test_a_second_window_keeps_no_hold_out_of_the_first(is_its_own):
    cluster = started(QUICK)
    reserve(cluster)
    reserve(cluster, "app" if is_its_own else "key", "keys", pairs_per_s=400, qubits=4)
    assert refusal(cluster, held(8, 2000), window="w") is None


@pytest.mark.parametrize("has_a_limit", [False, True])
def test_a_limit_on_durations_keeps_no_order_out_of_a_large_window(has_a_limit):
    cluster = started()
    if has_a_limit:
        limit(cluster, "a", max_duration_ms=12_000 * HOUR_S)
    reserve(cluster, pairs_per_s=120, qubits=12)
    assert refusal(cluster, key(60_000, 600_000), window="w") is None


@pytest.mark.parametrize("is_in_use", [False, True])
def test_a_windows_holds_keep_no_other_window_out(is_in_use):
    cluster = started(lasting(1e-2, qubits=12, emitters=1, decay_ms=1e6))
    reserve(cluster, pairs_per_s=20, qubits=4)
    if is_in_use:
        ending(cluster, held(4, 20_000, 3000), window="w")
    assert Desk(cluster, app="key").reserve(pairs_per_s=20, qubits=3).refusal is None


@pytest.mark.parametrize("has_reserved", [False, True])
def test_reserving_keeps_no_group_off_idle_links(has_reserved):
    peers = "b", "c", "d"
    cluster = started(*(replace(lasting(decay_ms=517, fidelity=0.98), b=peer) for peer in peers))
    for peer in peers * has_reserved:
        desk = Desk(cluster)
        desk.secretary._peer = peer
        assert desk.reserve().windows
    terms = Terms("keep", 8, 0.9, 3000, True, 60, 0.5)
    group = cluster.app("a").group(peers, terms, window="w" * has_reserved)
    cluster.run_until(lambda: group.result is not None)
    assert getattr(group.result, "cause", None) is None


@pytest.mark.parametrize("restarts", [False, True])
def test_a_window_still_counts_its_standing_order_after_a_restart(restarts):
    cluster = started()
    limit(cluster, "a", max_share=0.35)
    assert Desk(cluster).reserve(pairs_per_s=69.9, qubits=7, until_s=61).windows
    assert refusal(cluster, Terms.standing(8, 0.8, 200, 280), window="w") is None
    cluster.run(6)
    if restarts:
        cluster.inject("kill", "b", for_s=0.1)
    cluster.run(3)
    assert refusal(cluster, Terms.standing(8, 0.8, 200, 100), window="w")


@pytest.mark.parametrize("is_near", [False, True])
def test_a_slow_idle_link_admits_one_pair(is_near):
    cluster = started(lasting(2e-7, qubits=1, fidelity=0.7))  # One pair takes 50 s.
    terms = Terms("keep", 1, 0.6, 75_000 if is_near else 400_000, confidence=0.2)
    assert refusal(cluster, terms) is None


# Costs


def with_windows(count):
    cluster = started()
    desk = Desk(cluster, app="key")
    for number in range(count):
        from_s = HOUR_S + 240 * number
        assert desk.reserve(f"w{number}", 100, 0, from_s, from_s + 180).windows
    return cluster


def bytecodes(cluster, work):
    return cost_of(cluster, work).bytecodes


@pytest.mark.parametrize("is_full", [False, True])
def test_a_refused_window_costs_little_more_with_a_full_calendar(is_full):
    def cost(cluster):
        desk = Desk(cluster, "b")
        return bytecodes(cluster, lambda: desk.reserve("w", 100, 0, HOUR_S, 2 * HOUR_S))

    assert cost(with_windows(300 if is_full else 12)) < 3 * cost(with_windows(10))


@pytest.mark.parametrize("is_full", [False, True])
def test_a_refused_long_order_costs_little_more_with_a_full_calendar(is_full):
    def cost(cluster):
        return bytecodes(cluster, lambda: refusal(cluster, key(100 * DAY_S, 1000 * DAY_S)))

    assert cost(with_windows(300 if is_full else 12)) < 3 * cost(with_windows(10))


def test_a_restart_sizes_no_window_again():
    def cost(count):
        cluster = with_windows(count)
        cluster.inject("kill", "b", for_s=0.1)
        found = cost_of(cluster, lambda: cluster.run(1)).by_function
        return sum(n for code, n in found.items() if code.co_filename == lead_windows.__file__)

    assert cost(300) - cost(10) < 290 * 60
