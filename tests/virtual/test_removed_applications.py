"""A node keeps nothing for an application that it no longer has."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.growth import census
from tests.support.processors import PERFECT, Programmer, op
from tests.support.virtual import ONE_PAIR, key, link, run_to_end

BY_APPLICATION = (
    "Clients._wildcards",
    "Lags._apps",
    "Lags.by_app",
    "Placing._by_flow",
    "Tally._refusals",
    "Waits._by_app",
)


def test_removed_applications_leave_no_rows_behind():
    passing = [f"passing{number}" for number in range(20)]
    cluster = Cluster([link("a", "b")], ["app", *passing], seed=1, retention_s=5)
    for name in passing:
        app = cluster.app("a", name)
        for terms in (ONE_PAIR, Terms("keep", 1, 0.999, 100), Terms("measure", 500, 0.85, 20_000)):
            order = app.order("b", terms)
            cluster.run(0.03)
        app.cancel(order)
        cluster.run(0.1)
    cluster.reload("a", without=passing)
    cluster.run(15)
    objects = census(cluster.nodes["a"].node).objects
    assert {table: objects[table] for table in BY_APPLICATION if objects[table] >= 20} == {}


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize(
    "terms",
    [
        Terms("keep", 8, 0.85, 3_100_000, together=True, hold_ms=5, period_ms=100, periods=30_000),
        key(660_000, 3_000_000),
    ],
    ids=["standing", "measured"],
)
def test_their_orders_give_up_their_part_of_the_link(node, terms):
    cluster = Cluster([link()], ["app", "old", "third"], seed=1)

    def refusal():
        return cluster.app("a").ask(wire.GetQuote, peer="b", terms=terms).quote.reason

    orders = [cluster.app("a", "old").order("b", terms) for _ in range(3)]
    cluster.run(1)
    cluster.app("a", "third").order("b", terms)  # It takes what one application must leave.
    cluster.run(1)
    assert refusal() is not None
    cluster.reload(node, without=["old"])
    cluster.run(6)
    found = cluster.operator("b").ask(wire.LookUp, order=orders[0].name)
    assert (refusal(), found.state, found.reason) == (None, "failed", "cancelled")


@pytest.mark.parametrize("node", "ab")
def test_their_orders_are_cancelled_though_they_are_added_again_at_once(node):
    cluster = Cluster([link()], ["app", "old"], seed=1)
    order = cluster.app("a", "old").order("b", key(660_000, 3_000_000))
    cluster.run(2.5)
    cluster.reload(node, without=["old"])
    cluster.run(0.01)
    cluster.reload(node)
    cluster.run(6)
    found = cluster.operator("b").ask(wire.LookUp, order=order.name)
    assert (found.state, found.reason) == ("failed", "cancelled")


def replace_application(cluster, node):
    cluster.reload(node, without=["old"])
    cluster.run(0.01)
    cluster.reload(node)


@pytest.mark.parametrize("node", "ab")
def test_their_orders_are_cancelled_although_the_link_had_yet_to_catch_up(node):
    cluster, (peer,) = Cluster([link()], ["app", "old"], seed=1), {*"ab"} - {node}
    order = cluster.app("a", "old").order("b", key(660_000, 3_000_000))
    cluster.run(1)
    for each in "ab":
        cluster.nodes[each].kill()
    cluster.nodes[node].revive()
    cluster.run(1)
    replace_application(cluster, node)
    cluster.nodes[peer].revive()
    cluster.run(30)
    found = cluster.operator("b").ask(wire.LookUp, order=order.name)
    assert (found.state, found.reason) == ("failed", "cancelled")


@pytest.mark.parametrize("fault", ["none", "restart", "lost disk"])
@pytest.mark.parametrize("node", "ab")
def test_a_namesake_reaches_none_of_their_orders_and_keeps_its_own(node, fault):
    cluster, (peer,) = Cluster([link()], ["app", "old"], seed=1), {*"ab"} - {node}
    finished = cluster.app("a", "old").order("b", key(20, 10_000))
    assert run_to_end(cluster, finished) == ["fulfilled"]
    unread = cluster.app("a", "old").order("b", key(660_000, 3_000_000))
    cluster.run(1)
    (app := cluster.app(node, "old")).pause()
    cluster.run(0.5)
    app.kill()
    replace_application(cluster, node)
    app.revive()
    app.resume()
    cluster.run(2)
    own = cluster.app("a", "old").order("b", key(660_000, 3_000_000))
    cluster.run(1)
    if fault != "none":
        cluster.nodes[node].kill()
        if fault == "lost disk":
            cluster.nodes[node].disk.wipe()
        cluster.nodes[node].revive()
    cluster.run(3)
    assert [each.order for each in app.ask(wire.GetOrders, peer=peer).orders] == [own.name]
    namesake = Programmer(cluster, node, "old")
    for order in (finished, unread):
        assert app.ask(wire.LookUp, order=order.name).state == "unknown"
        namesake.send("resume", order=order.name, peer=peer, through=0, take_over=True, claim=1)
    cluster.run(2)
    told = {(each["type"], each.get("state")) for each in namesake.events if "order" in each}
    assert told == {("status", "unknown")}


@pytest.mark.parametrize("node", "ab")
def test_a_new_token_keeps_the_orders_and_the_qubits(node):
    cluster = Cluster([link()], ["app", "old"], seed=1, processor=PERFECT)
    order = cluster.app("a", "old").order("b", key(500, 60_000))
    Programmer(cluster, node, "old").run(op("new", "q"), op("x", "q"), op("pass_on", "q"))
    cluster.run(0.5)
    config = cluster.nodes[node].config
    apps = config.applications | {"old": replace(config.applications["old"], id=2)}
    cluster.nodes[node].reload(replace(config, applications=apps, last_application_id=2))
    assert Programmer(cluster, node, "old", "next").run(op("measure", "q")) == [1]
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(1)
    assert cluster.app(node, "old").ask(wire.LookUp, order=order.name).state == "fulfilled"


def test_a_namesake_finds_none_of_their_qubits():
    cluster = Cluster([link()], ["app", "old"], processor=PERFECT)
    Programmer(cluster, "a", "old").run(op("new", "q"), op("x", "q"))
    replace_application(cluster, "a")
    assert Programmer(cluster, "a", "old", "namesake").run(op("measure", "q")) == [None]
