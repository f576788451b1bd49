"""A hub whose turns are slow, and which gets more orders a second than it has turns."""

from random import Random

import pytest
from msgspec.structs import replace

from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cpus import Cpus
from entlink.link.lead.admissions import Admissions
from entlink.link.line import CALM_LINKS, Line
from entlink.link.load import Load
from entlink.model.orders import Terms
from entlink.model.time import MS, US
from entlink.wire.peer_messages import Request
from entlink.wire.records import Ticket
from tests.support.virtual import audited, link, run_to_end

PAIR = Terms("keep", 1, 0.8, 300, hold_ms=5)
PATIENT = replace(PAIR, deadline_ms=2000)
SPOKES = [f"spoke{number}" for number in range(12)]
FEW_PER_S, MANY_PER_S, FLOOD_PER_S = 50, 300, 900
LEADS, FOLLOWS = "hub", "zenith"
"""The end with the lower name leads."""
EITHER_ROLE = pytest.mark.parametrize("hub", [LEADS, FOLLOWS])


def slow_hub(hub, apps=("app",)):
    cluster = Cluster([link(*sorted((hub, spoke))) for spoke in SPOKES], apps, seed=1)
    cluster.nodes[hub].cpus = Cpus(1, 5 * MS)
    cluster.run(4)
    return cluster


def offer(cluster, hub, per_s, for_s=3, kinds=(PAIR,), app="app"):
    """Returns a list, which fills as the cluster runs."""
    random, orders = Random(1), []

    def place(spoke, terms):
        orders.append(cluster.app(spoke, app).order(hub, terms))

    for at_s in arrivals(random, for_s, per_s):
        cluster.at(cluster.now_s + at_s, place, random.choice(SPOKES), random.choice(kinds))
    return orders


def orders_to(hub, per_s, kinds=(PAIR,)):
    cluster = slow_hub(hub)
    orders = offer(cluster, hub, per_s, kinds=kinds)
    cluster.run(3)
    run_to_end(cluster, *orders)
    audited(cluster, unverified=["owed_orders_refused_for_cpu"])
    return orders


def fulfilled(orders):
    return sum(str(order.outcome) == "fulfilled" for order in orders)


def refusals(orders):
    return {(order.declined.reason, order.declined.cause) for order in orders if order.declined}


@EITHER_ROLE
def test_it_levels_off_keeps_what_it_admits_and_its_refusals_name_the_cpu(hub):
    runs = [orders_to(hub, per_s) for per_s in (FEW_PER_S, MANY_PER_S, FLOOD_PER_S)]
    for orders in runs:
        assert refusals(orders) <= {("overloaded", "cpu")}
        assert fulfilled(orders) >= 0.98 * sum(bool(order.chance) for order in orders)
        assert fulfilled(orders) >= 0.8 * fulfilled(runs[0])


def test_orders_that_have_run_out_of_time_do_not_wait_behind_a_patient_one():
    line, refused = Line("b", Load(), ()), []
    for name, until in (("a/app/patient", 700 * MS), ("a/app/hasty", 200 * MS)):
        request = Request(Ticket(name, "app", PAIR, (), 1), 0, "client", 0)
        line.join("a:b", request, lambda asked, _, now: refused.append(asked.ticket.name), until, 0)
    line.step(CALM_LINKS + 1, 200 * MS)
    assert refused == ["a/app/hasty"]
    assert refusals(orders_to(LEADS, MANY_PER_S, (PAIR, PAIR, PATIENT))) == {("overloaded", "cpu")}


def test_a_flow_skips_the_line_again_once_it_has_paid_for_a_slow_step():
    line, ticket = Line("b", Load(), ["a/other/1"]), Ticket("a/app/1", "app", PAIR, (), 1)
    line.cpu_ns = lambda: 3 * MS
    line.charge("a/app", 0, 5000 * MS)
    assert line.must_wait("a/app", ticket, 5005 * MS)
    line.is_taken = False
    assert not line.must_wait("a/app", ticket, 5020 * MS)


@EITHER_ROLE
def test_a_burst_that_can_be_served_in_time_is_served(hub):
    cluster = slow_hub(hub)
    cluster.nodes[hub].cpus.turn_ns = 50 * US
    cluster.run(2)
    orders = [cluster.app(hub).order(spoke, PATIENT) for spoke in SPOKES * 15]
    run_to_end(cluster, *orders)
    assert fulfilled(orders) == len(orders)


def test_most_refusals_cost_the_hub_nothing(monkeypatch):
    seen, take = [], Admissions.take
    monkeypatch.setattr(Admissions, "take", lambda *given: seen.append(1) or take(*given))
    cluster = slow_hub(LEADS)
    offer(cluster, LEADS, FLOOD_PER_S, for_s=3)
    cluster.run(2)
    seen.clear()
    cluster.run(1)
    assert 0 < len(seen) < FLOOD_PER_S / 5


@EITHER_ROLE
def test_a_modest_application_is_served_beside_a_flood(hub):
    cluster = slow_hub(hub, ("modest", "flood"))
    offer(cluster, hub, MANY_PER_S, for_s=6, app="flood")
    cluster.run(2)
    modest = offer(cluster, hub, 12, for_s=4, app="modest")
    cluster.run(4.5)
    assert fulfilled(modest) > 0.9 * len(modest)


@EITHER_ROLE
def test_it_refuses_nothing_two_seconds_after_the_overload(hub):
    cluster = slow_hub(hub)
    offer(cluster, hub, FLOOD_PER_S, for_s=2)
    cluster.run(2)
    cluster.nodes[hub].cpus = None
    cluster.run(2)
    orders = offer(cluster, hub, MANY_PER_S, for_s=0.5)
    cluster.run(1)
    assert fulfilled(orders) == len(orders)


def test_a_hub_that_dies_while_overloaded_is_found_out_and_then_forgets_it():
    cluster = slow_hub(LEADS)
    offer(cluster, LEADS, MANY_PER_S, for_s=4)
    cluster.run(2)
    cluster.inject("kill", LEADS, for_s=3)
    cluster.nodes[LEADS].cpus = None
    cluster.run(2)
    orders = offer(cluster, LEADS, FEW_PER_S, for_s=0.5)
    cluster.run(2)
    assert refusals(orders) == {("link_down", None)}
    orders = offer(cluster, LEADS, MANY_PER_S, for_s=0.5)
    cluster.run(1)
    assert fulfilled(orders) == len(orders)
