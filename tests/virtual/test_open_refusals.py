"""Modest orders that other clients still get refused, or make fail. Each is a known issue."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Terms
from entlink.model.time import MS
from tests.support.open_bugs import fails_if
from tests.support.virtual import ONE_PAIR, key, link, run_to_end
from tests.virtual.test_full_machine import share_fulfilled
from tests.virtual.test_lines import keep
from tests.virtual.test_warm_memory import LASTING, served_in_turn

HOUR_MS = 3_600_000
PAIRS_AN_HOUR = 200 * 3600


def share_at_a_flooded_receiver(max_open=2, workers=1, every_s=0.5):
    links = [link(sender, "h", success_prob=1e-4) for sender in "ab"]
    cluster, orders = Cluster(links, timing=Timing(workers=workers)), []
    receiver = cluster.app("h")
    receiver.post(lambda: receiver.session.accept(["*/*"], receiver.now(), max_open=max_open))
    for _ in range(6):
        for _ in range(round(every_s / 0.05)):
            cluster.run(0.05)
            cluster.app("a").order("h", key(100, 20_000))
        orders.append(cluster.app("b").order("h", ONE_PAIR))
    run_to_end(cluster, *orders)
    return share_fulfilled(orders[2:])


@fails_if("has_one_place", "only a second place is kept for another sender")
def test_a_flood_leaves_another_sender_a_place_at_any_receiver(has_one_place):
    assert share_at_a_flooded_receiver(max_open=1 if has_one_place else 2) == 1


@fails_if("has_workers", "a worker keeps a place only for the senders on its own links")
def test_it_does_so_at_any_node(has_workers):
    assert share_at_a_flooded_receiver(workers=3 if has_workers else 1) == 1


@pytest.mark.parametrize("every_s", [4, 6])
def test_it_does_so_for_a_sender_that_orders_seldom(every_s):
    assert share_at_a_flooded_receiver(every_s=every_s) == 1


@fails_if("is_larger", "long orders must leave the reserve for the next newcomer")
def test_a_newcomer_can_book_a_part_of_the_reserve_for_long(is_larger):
    cluster = Cluster([link(success_prob=1e-4)], ["first", "second", "new"])
    for app, part in ("first", 0.5), ("second", 0.2), ("new", 0.12 if is_larger else 0.03):
        order = cluster.app("a", app).order("b", key(int(part * PAIRS_AN_HOUR), HOUR_MS))
        cluster.run(0.1)
        assert order.chance, order.declined


@fails_if("is_larger", "small flows may keep only a quarter of the reserve")
def test_a_newcomer_can_hold_qubits_of_the_reserve_for_long(is_larger):
    cluster = Cluster([link(decay_ms=1e6)], ["hoarder", "new"])
    for app, pairs in ("hoarder", 15), ("new", 3 if is_larger else 1):
        order = cluster.app("a", app).order("b", Terms("keep", pairs, 0.5, 900, False, 60_000))
        assert run_to_end(cluster, order) == ["fulfilled"], order.declined


@fails_if("is_large", "the station hurries its reader for the standing order's sake")
def test_a_tiny_standing_order_fails_no_set_that_is_read_late(is_large):
    cluster = Cluster([link(success_prob=1e-3, decay_ms=2000)], ["app", "tiny"])
    cluster.app("a", "tiny").order("b", Terms.standing(1, 0.8, 100, 1000))
    cluster.run(3)
    order = cluster.app("a").order("b", keep(12 if is_large else 8, 5000, together=True, hold_ms=5))
    cluster.inject("pause_app", "b/app", for_s=0.08)
    assert run_to_end(cluster, order) == ["fulfilled"]


@fails_if("are_at_odds", "one memory cannot be warm for both")
def test_two_applications_get_a_warm_memory_without_retrying(are_at_odds):
    first = (2, 0.96, 12) if are_at_odds else (6, 0.8, 25)
    assert min(served_in_turn(LASTING, first, (6, 0.8, 25))) >= 8


@fails_if("is_slow", "a node keeps one set of lags for each application")
def test_a_prompt_client_is_admitted_whatever_its_application_s_other_client_does(is_slow):
    cluster, orders = Cluster([link(decay_ms=260)]), []
    prompt = cluster.app("a")
    other = prompt.second_client(lambda _: None)
    cluster.run(0.5)
    other.habits = Habits(dawdle=float(is_slow), dawdle_ns=40 * MS)
    for client in [prompt, other] * 100:
        orders.append(client.order("b", Terms("keep", 1, 0.9, 60, hold_ms=5), id=str(len(orders))))
        cluster.run(0.1)
    assert share_fulfilled(orders[::2]) > 0.95
