"""A link that keeps its memory warm by itself, from the applications down to the simulator."""

import pytest
from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.link.hardware.grants import Grants
from entlink.model.orders import Terms
from entlink.model.time import MS
from tests.support.virtual import SENSING, audited, key, link, occupied, run_to_end
from tests.virtual.test_workloads import Request, Run, traffic


def wait_ms(cluster, requester="a", receiver="b"):
    started = cluster.loop.now
    assert run_to_end(cluster, cluster.app(requester).order(receiver, SENSING)) == ["fulfilled"]
    return (cluster.loop.now - started) / MS


def births(cluster):
    return [record for record in cluster.truth if isinstance(record, records.Born)]


def warmed():
    """Its warm memory all but surely has a set, for which an empty one needs about 12 ms."""
    cluster = Cluster([link(qubits=32, success_prob=2.5e-4)])
    wait_ms(cluster)
    cluster.run(1)
    return cluster


@pytest.mark.parametrize("ends", ["ab", "ba"])
def test_later_orders_find_their_pairs_waiting_and_no_other_pair_is_heralded(ends):
    cluster = warmed()
    for _ in range(10):
        assert wait_ms(cluster, *ends) < 6
        cluster.run(3)
        assert occupied(cluster) == (0, 0)
    assert len(births(cluster)) == 88
    assert audited(cluster).heralds_for_orders == 80  # up to the last order


def test_warmth_takes_nothing_from_a_measured_order():
    cluster = warmed()
    order, started = cluster.app("a").order("b", key(4000)), cluster.loop.now
    assert run_to_end(cluster, order) == ["fulfilled"]
    assert cluster.loop.now - started < 1.1 * 5000 * MS


@pytest.mark.parametrize(("decay_ms", "min_fidelity"), [(3000, 0.8), (400, 0.55)])
def test_a_busy_link_keeps_long_lived_pairs_warm_too(decay_ms, min_fidelity):
    requests = traffic(20, app=(Terms("keep", 8, min_fidelity, 120, True, 5), 10))
    run = Run(requests, 21, link(success_prob=1e-4, decay_ms=decay_ms))
    assert run.share_fulfilled() > 0.9


@pytest.mark.parametrize("min_fidelity", [0.9, 0.6])
def test_a_set_that_needs_a_warm_memory_gets_one_at_any_fidelity(min_fidelity):
    cluster, orders = Cluster([link(success_prob=1e-4, decay_ms=1500)]), []
    for _ in range(5):
        orders.append(cluster.app("a").order("b", Terms("keep", 8, min_fidelity, 25, True, 5)))
        cluster.run(1)
    assert not all(order.declined for order in orders)


def test_two_applications_that_need_a_warm_memory_do_not_keep_each_other_cold():
    cluster, orders = Cluster([link(success_prob=1e-4, decay_ms=1500)], ("app", "other")), []
    for app, min_fidelity in [("app", 0.9), ("other", 0.86)] * 5:
        orders.append(cluster.app("a", app).order("b", Terms("keep", 8, min_fidelity, 25, True, 5)))
        cluster.run(0.7)
    assert not all(order.declined for order in orders[::2])
    assert not all(order.declined for order in orders[1::2])


def served_in_turn(hardware, one, other):
    """How many of ten orders each of two applications gets. Neither retries."""
    cluster, orders = Cluster([hardware], ("app", "other")), []
    for app, (pairs, min_fidelity, deadline_ms) in [("app", one), ("other", other)] * 10:
        terms = Terms("keep", pairs, min_fidelity, deadline_ms, True, 5)
        orders.append(cluster.app("a", app).order("b", terms))
        cluster.run(3)
    audited(cluster)
    return [sum(not order.declined for order in orders[first::2]) for first in (0, 1)]


LASTING = link(success_prob=1e-4, decay_ms=1500)


def test_an_order_shares_a_memory_that_is_warm_for_far_better_pairs():
    assert min(served_in_turn(LASTING, (4, 0.945, 15), (2, 0.6, 10))) >= 9


def test_applications_that_can_share_no_warmth_take_turns_though_they_order_seldom():
    assert min(served_in_turn(LASTING, (2, 0.96, 12), (6, 0.8, 25))) >= 3


def test_orders_that_no_warmth_would_let_in_leave_the_memory_as_it_is():
    tunable = replace(LASTING, best_fidelity=1.0)
    assert served_in_turn(tunable, (4, 0.93, 16), (4, 0.88, 13))[1] >= 7


def test_a_noisy_link_keeps_a_slow_memory_warm_until_the_retry_that_it_names():
    cluster = Cluster([link(qubits=64, emitters=1, success_prob=4e-4, decay_ms=200_000)])
    cluster.inject("noisy", "a:b", for_s=10_000, value=0.2)
    while cluster.inspect("a").links[0].state != "noisy":
        cluster.run(5)
    cluster.run(60)
    while cluster.inspect("a").links[0].measured.fidelity_loss > 0.33:  # It must vouch for 0.6.
        cluster.run(5)
    terms = Terms("keep", 8, 0.6, 60, True, 5)
    first = cluster.app("a").order("b", terms)
    run_to_end(cluster, first)
    assert first.declined.cause == "cold" and first.declined.retry_after_ms > 5000
    cluster.run(first.declined.retry_after_ms / 1000)
    assert run_to_end(cluster, cluster.app("a").order("b", terms)) == ["fulfilled"]


def test_an_application_that_does_not_retry_keeps_the_memory_from_another_only_briefly():
    cluster = Cluster([link(success_prob=1e-4, decay_ms=1500)], ("app", "other"))
    gone = cluster.app("a").order("b", Terms("keep", 8, 0.9, 25, True, 5))
    for _ in range(6):
        cluster.run(0.7)
        order = cluster.app("a", "other").order("b", Terms("keep", 8, 0.86, 25, True, 5))
    assert gone.declined
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_memory_that_is_warm_for_one_fidelity_serves_another_if_it_has_enough_young_pairs():
    cluster = Cluster([link(qubits=32, success_prob=1e-4, decay_ms=1500)], ("app", "other"))
    orders = []
    for app, min_fidelity in [("app", 0.9), ("other", 0.87)] * 20:
        orders.append(cluster.app("a", app).order("b", Terms("keep", 8, min_fidelity, 25, True, 5)))
        cluster.run(0.7)
    assert run_to_end(cluster, *orders).count("fulfilled") >= 37
    audited(cluster)


def test_a_full_link_goes_on_storing_between_orders_and_its_booking_keeps_pace(monkeypatch):
    to_measuring, run_rule = [], Grants._run

    def counted(grants, rule, **options):
        to_measuring.append(rule.shared > grants._rule.shared)
        run_rule(grants, rule, **options)

    monkeypatch.setattr(Grants, "_run", counted)
    requests = traffic(10, flood=(SENSING, 60), modest=(SENSING, 3))
    requests = [request._replace(at_s=request.at_s + 0.2) for request in requests]
    run = Run([Request(0, "key", key(300, 9000)), *requests], 11, link(success_prob=1e-4))
    assert run.fulfilled("key") and run.fulfilled() > 150
    assert sum(to_measuring) / 2 < 0.5 * run.fulfilled()
