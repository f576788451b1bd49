"""Admitted orders that fail for something which nothing had foretold, while every part runs."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import link, run_to_end
from tests.virtual.test_first_late_reads import fails_behind_a_late_reader
from tests.virtual.test_lines import keep

pytestmark = pytest.mark.xfail(raises=AssertionError, strict=True)


def test_an_application_s_first_late_read_fails_nobody_else():
    assert not any(map(fails_behind_a_late_reader, range(400)))


def test_a_slow_spell_fails_no_order_that_is_open_as_it_begins():
    cluster = Cluster([link(success_prob=1e-4, decay_ms=260)])
    cluster.inject("delay", "a:b", for_s=1, value=35)
    order = cluster.app("a").order("b", Terms("keep", 2, 0.9, 300, True, 5))
    run_to_end(cluster, order)
    assert order.declined or order.outcome.fulfilled


def assert_orders_outlast(action, target):
    cluster = Cluster([link(success_prob=2e-3)])
    for _ in range(100):
        order = cluster.app("a").order("b", keep(200, 900, hold_ms=0))
        cluster.run(0.02)
        cluster.inject(action, target, for_s=0.01)
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(0.5)


def test_a_withdrawn_token_fails_no_stored_order():
    """`rotate retire` closes the connections whose clients have shown no new token."""
    assert_orders_outlast("disconnect", "b/app")


def test_the_withdrawal_of_a_secret_in_use_fails_no_stored_order():
    """Heralds are cut off with the session."""
    assert_orders_outlast("rekey", "b")


def test_the_lead_s_first_order_after_an_idle_link_has_turned_slow_does_not_fail():
    cluster = Cluster([link(qubits=4, success_prob=5e-4, decay_ms=300)])
    cluster.run(14)
    cluster.inject("delay", "a:b", for_s=10, value=54)
    cluster.run(0.2)
    order = cluster.app("a").order("b", Terms("keep", 1, 0.9, 160, hold_ms=1))
    run_to_end(cluster, order)
    assert order.declined or order.outcome.fulfilled
