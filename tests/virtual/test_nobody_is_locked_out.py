"""The right result of each scenario in tests/support/cases.py."""

import pytest

from entlink.lab.audit.check import audit_folder
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.replay import replay
from entlink.model.orders import Terms
from tests.support import cases
from tests.support.open_bugs import fails_if
from tests.support.virtual import key, link


@pytest.fixture
def play(tmp_path):
    """Replays a case, which must keep every promise, and gives its orders by kind."""

    def play(scenario):
        replay(scenario, tmp_path, seed=1, drain_s=2)
        report = audit_folder(tmp_path, scenario)
        if others := [str(each) for each in report.violations if each.promise != 5]:
            pytest.fail("\n".join(others))
        assert [str(violation) for violation in report.violations] == []
        kinds = {order.kind: [] for order in scenario.orders}
        for order in report.orders:
            kinds[scenario.orders[order.row].kind].append(order)
        return kinds

    return play


def fulfilled_share(orders):
    return sum(order.outcome == "fulfilled" for order in orders) / len(orders)


def still_running(orders):
    return sum(order.reason == "cancelled" for order in orders)


def test_a_queue_of_small_key_orders_leaves_places_for_others(play):
    kinds = play(cases.queue_slots())
    assert fulfilled_share(kinds["modest"] + kinds["single"]) >= 0.95


def test_a_long_booking_leaves_a_quarter_of_the_link(play):
    kinds = play(cases.long_booking())
    assert still_running(kinds["booker"]) == 1
    assert still_running(kinds["modestkey"]) >= 6


@pytest.mark.xfail(reason="3% more is kept for small flows", raises=AssertionError, strict=True)
def test_the_next_application_can_book_three_quarters_of_that_quarter(play):
    assert still_running(play(cases.long_booking())["modestkey"]) >= 8


@fails_if("is_largest", "it leaves only half of the room that other orders must")
def test_a_standing_order_leaves_room_for_another_applications_key_orders(is_largest):
    assert keys_beside_a_standing_order(is_largest) >= 6


def test_the_largest_standing_order_leaves_room_for_some_key_orders():
    assert keys_beside_a_standing_order(is_largest=True) >= 3


def keys_beside_a_standing_order(is_largest):
    cluster = Cluster([link(success_prob=1e-4, decay_ms=2000)], ["booker", "modest"])
    for period_ms in range(60 if is_largest else 120, 200, 2):
        sets = Terms.standing(8, 0.6, period_ms, 3 * cases.HOUR_MS // period_ms)
        booking = cluster.app("a", "booker").order("b", sets)
        cluster.run(0.5)
        if booking.chance:
            break
    keys = []
    for _ in range(12):
        keys.append(cluster.app("a", "modest").order("b", key(50_000, 3 * cases.HOUR_MS)))
        cluster.run(2)
    assert booking.chance
    return sum(bool(order.chance) for order in keys)


def test_a_hoarder_that_comes_first_is_refused_with_a_counter_offer(play):
    kinds = play(cases.first_hoarder())
    (hoard,) = kinds["hoard"]
    assert hoard.outcome == "refused" and hoard.counter_offers
    assert fulfilled_share(kinds["modest"]) >= 0.9


def test_a_light_holder_is_served_beside_tight_orders(play):
    kinds = play(cases.light_holder())
    assert fulfilled_share(kinds["holder"]) >= 0.95
    assert fulfilled_share(kinds["sense"]) >= 0.85


def test_a_large_set_is_served_or_refused_for_a_limit(play):
    kinds = play(cases.large_set())
    assert fulfilled_share(kinds["set256"]) >= 0.9
    larger = kinds["set257"]
    assert fulfilled_share(larger) >= 0.9 or all(order.outcome == "refused" for order in larger)
