"""Chances allow for what a link can know, and give way to its record where they have been wrong."""

import pytest
from msgspec.structs import replace

from entlink.lab.audit.promises.chances import tail
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.sweep import run_seed
from entlink.model.orders import Terms
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from tests.support.virtual import delivered, link, run_to_end
from tests.virtual.test_lines import LINK, keep
from tests.virtual.test_vouching import loss


def likelihood(orders):
    """Of so many failures, by the stated chances."""
    admitted = [order for order in orders if order.chance]
    failures = sum(not order.outcome.fulfilled for order in admitted)
    return tail([1 - order.chance for order in admitted], failures)


def fulfilled(orders):
    return sum(str(order.outcome) == "fulfilled" for order in orders)


def test_a_chance_allows_for_what_a_passed_order_takes_before_the_new_one_is_armed():
    assert not run_seed(50011768).failures


@pytest.mark.parametrize("late_at", "ab")
@pytest.mark.parametrize("is_queued", [False, True])
def test_a_reader_that_is_late_now_and_then_fails_nobody_else(late_at, is_queued):
    cluster, orders = Cluster([LINK], ["late", "prompt"]), []
    for number in range(72):
        cluster.app(late_at, "late").habits = Habits(brink=number % 6 == 5)
        cluster.run(0.3)
        first = cluster.app("a", "late").order(
            "b", keep(16, 2000 - 1780 * is_queued, together=True)
        )
        if not is_queued:
            cluster.run_until(
                lambda first=first: delivered(cluster, "a", first) or first.is_over, 1
            )
        cluster.run(0.001)
        terms = keep(8, 180 + 50 * is_queued, together=True)
        run_to_end(cluster, first, order := cluster.app("a", "prompt").order("b", terms))
        orders.append(order)
    assert sum(bool(order.chance) for order in orders) - fulfilled(orders) <= 2
    assert is_queued or fulfilled(orders) > 50


def test_chances_allow_for_slow_spells_that_keep_coming():
    cluster, orders = Cluster([link(success_prob=1e-4, decay_ms=260)]), []
    for number in range(8 * 60):
        if number % 48 == 24:
            cluster.inject("delay", "a:b", for_s=1, value=35)
        orders.append(cluster.app("a").order("b", Terms("keep", 2, 0.9, 300, True, 5)))
        cluster.run(1 / 8)
    run_to_end(cluster, *orders)
    assert likelihood(orders) > 0.01
    assert fulfilled(orders) > 0.7 * len(orders)


def test_an_application_that_fails_some_of_its_own_orders_still_gets_the_others():
    cluster, orders = Cluster([link(success_prob=1e-3)]), []
    cluster.app("a").habits = Habits(dawdle=0.1, dawdle_ns=190 * MS)
    for _ in range(30 * 20):
        orders.append(cluster.app("a").order("b", Terms("measure", 1, 0.8, 40)))
        cluster.run(1 / 30)
    assert 0.8 < fulfilled(orders) / len(orders) < 0.95


def test_a_link_whose_slow_spells_fail_too_many_orders_refuses_between_them():
    cluster, orders = Cluster([link(success_prob=1e-4, decay_ms=260)]), []
    for number in range(8 * 30):
        if not number % 8:
            cluster.inject("delay", "a:b", for_s=0.3, value=35)
        orders.append(cluster.app("a").order("b", Terms("keep", 2, 0.9, 300, True, 5)))
        cluster.run(1 / 8)
    assert any(order.declined and order.declined.retry_after_ms > 1000 for order in orders)


@pytest.mark.parametrize(
    ("first", "change_s"),  # While the loss changes, stored pairs on their way keep orders out.
    [
        (Terms("measure", 58_000, 0.9, 45_000), 0),
        (Terms("keep", 30_000, 0.9, 45_000, False, 0), 0.2),
    ],
)
def test_an_order_that_waits_for_a_noisy_link_keeps_its_place(first, change_s):
    cluster = Cluster([link(success_prob=1e-3, decay_ms=2000)], ["first", "later"])
    first = cluster.app("a", "first").order("b", first)
    while not 0 < loss(cluster) < 0.45:  # The noise ends once the link has measured it.
        assert cluster.now_s < 20
        cluster.inject("noisy", "a:b", for_s=0.5, value=0.17)
        cluster.run(0.5)
    cluster.run(change_s)
    later = cluster.app("a", "later").order("b", Terms("measure", 30_000, 0.5, 25_000))
    run_to_end(cluster, first, later)
    assert first.outcome.fulfilled and later.declined.cause in ("queue", "reserve")


def test_a_hold_counts_though_its_order_ended_before_the_lead_had_its_herald():
    cluster = Cluster([link(success_prob=1e-3)], ["holder", "other"])
    cluster.inject("device_loss", "a", for_s=100, value=0.3)
    for _ in range(40):
        held = cluster.app("a", "holder").order("b", keep(1, 900, hold_ms=400))
        if run_to_end(cluster, held) == ["fulfilled"]:
            cluster.run(0.05)
            question = {"peer": "b", "terms": Terms("keep", 20, 0.5, 200, True, 5)}
            assert cluster.app("a", "other").ask(wire.GetQuote, **question).quote.cause == "qubits"
        cluster.run(0.5)


@pytest.mark.parametrize("cancels_at", "ab")
def test_a_cancel_that_crosses_a_herald_neither_hides_a_hold_nor_invents_one(cancels_at):
    """Whatever the other end was handed, its application keeps for the whole hold."""
    cluster, causes = Cluster([link(success_prob=1e-3)], ["holder", "other"]), set()
    cluster.inject("delay", "a:b", for_s=100, value=1)
    peer, holder = "ab"[cancels_at == "a"], cluster.app(cancels_at, "holder")
    for number in range(60):
        held = holder.order(peer, keep(1, 900, hold_ms=400))
        cluster.run(0.003 + number / 10_000)
        holder.cancel(held)
        cluster.run(0.05)
        question = {"peer": "b", "terms": Terms("keep", 20, 0.5, 200, True, 5)}
        cause = cluster.app("a", "other").ask(wire.GetQuote, **question).quote.cause
        is_held = any(delivered(cluster, node, held) for node in "ab")
        assert (cause == "qubits") == is_held
        causes.add(cause)
        cluster.run(0.5)
    assert causes == {None, "qubits"}


def test_a_noisy_link_s_chances_leave_out_its_test_pairs():
    cluster, pairs, orders = Cluster([link(success_prob=2.5e-3, decay_ms=2000)]), 4500, []
    cluster.inject("noisy", "a:b", for_s=100, value=0.17)
    cluster.run(20)
    assert loss(cluster)
    while len(orders) < 20:
        run_to_end(cluster, order := cluster.app("a").order("b", Terms("measure", pairs, 0.3, 900)))
        if order.chance:
            orders.append(order)
        pairs += 100 if order.chance else -20
    assert likelihood(orders) > 0.01 and max(order.terms.pairs for order in orders) > 3500


@pytest.mark.parametrize("pairs", [21, 22])
def test_one_pair_more_than_the_memory_does_not_get_it_all(pairs):
    cluster = Cluster([LINK])
    run_to_end(cluster, hoard := cluster.app("a").order("b", keep(pairs, 100_000, hold_ms=30_000)))
    assert hoard.declined.cause == "reserve" and hoard.declined.counter_offers


def test_an_order_that_waits_for_a_noisy_link_does_not_hold_up_the_next():
    cluster = Cluster([link(success_prob=1e-3, decay_ms=2000)], ["first", "later"])
    cluster.inject("noisy", "a:b", for_s=100, value=0.17)
    cluster.run(1)
    first = cluster.app("a", "first").order("b", Terms("keep", 600, 0.9, 200_000, False, 900))
    cluster.run(20)
    assert first.chance and not first.is_over and loss(cluster)
    later = cluster.app("a", "later").order("b", Terms("keep", 60, 0.3, 300_000, False, 900))
    assert run_to_end(cluster, later) == ["fulfilled"]


def test_no_hold_takes_the_qubits_of_a_set_that_waits_for_a_noisy_link():
    cluster = Cluster([link(success_prob=2e-3, decay_ms=1e5)], ["first", "later"])
    poor = Terms("keep", 10, 0.4, 1000, True, 8000)
    run_to_end(cluster, cluster.app("a", "later").order("b", poor))
    first = cluster.app("a", "first").order("b", Terms("keep", 15, 0.9, 30_000, True, 5))
    cluster.inject("noisy", "a:b", for_s=10, value=0.2)
    cluster.run(9)
    assert first.chance and loss(cluster) and not first.is_over
    later = cluster.app("a", "later").order("b", replace(poor, deadline_ms=50_000, hold_ms=60_000))
    assert run_to_end(cluster, first, later)[0] == "fulfilled"
    assert later.declined or later.outcome.fulfilled
