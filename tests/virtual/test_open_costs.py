"""Work and memory that grow with what a node's applications have done. Each is a known issue."""

from msgspec import json

from entlink.lab.virtual.cost import cost_of
from tests.support.answers import lasting, refusal, started
from tests.support.open_bugs import fails_if
from tests.support.virtual import key
from tests.support.windows import DAY_S, HOUR_S, Desk
from tests.virtual.test_open_reports import TOO_GOOD


def with_windows(count):
    cluster = started()
    desk = Desk(cluster, app="key")
    for number in range(count):
        from_s = HOUR_S + 240 * number
        assert desk.reserve(f"w{number}", 100, 0, from_s, from_s + 180).windows
    return cluster


def bytecodes(cluster, work):
    return cost_of(cluster, work).bytecodes


@fails_if("is_full", "each refusal walks the whole calendar, and is charged to nobody")
def test_a_refused_window_costs_little_more_with_a_full_calendar(is_full):
    def cost(cluster):
        desk = Desk(cluster, "b")
        return bytecodes(cluster, lambda: desk.reserve("w", 100, 0, HOUR_S, 2 * HOUR_S))

    assert cost(with_windows(300 if is_full else 12)) < 3 * cost(with_windows(10))


@fails_if("is_full", "its counter-offers each walk the whole calendar")
def test_a_refused_long_order_costs_little_more_with_a_full_calendar(is_full):
    def cost(cluster):
        return bytecodes(cluster, lambda: refusal(cluster, key(100 * DAY_S, 1000 * DAY_S)))

    assert cost(with_windows(300 if is_full else 12)) < 3 * cost(with_windows(10))


def refused_on_every_link(apps, each):
    """A hub, after so many applications have each had so many refusals on each of four links."""
    names, peers = [f"app{n}" for n in range(apps)], "bcde"
    links = [lasting(b=peer) for peer in peers]
    cluster, orders = started(*links, apps={"a": names} | dict.fromkeys(peers, ("app",))), []
    for _ in range(each):
        orders += [cluster.app("a", app).order(peer, TOO_GOOD) for app in names for peer in peers]
        cluster.run(0.1)
    return cluster, orders


@fails_if("were_many", "a report lists every kind of refusal since the node's start")
def test_a_nodes_report_does_not_grow_with_past_refusals(were_many):
    def size(apps):
        cluster, _ = refused_on_every_link(apps, 1)
        cluster.run(600)
        return len(json.encode(cluster.inspect("a")))

    assert size(100 if were_many else 2) < 3 * size(1)


@fails_if("are_many", "the bound is for each application and link, and the node has none")
def test_a_node_keeps_a_bounded_number_of_refusals(are_many):
    """At 1 kB each, 10,000 are two thirds of the memory that a node may take."""
    cluster, orders = refused_on_every_link(24 if are_many else 2, 125)
    (core,) = cluster.nodes["a"].cores
    tallies = [core.links.get(name).tally for name in cluster.links]
    assert sum(bool(tally.refusal_of(o.name)) for o in orders for tally in tallies) <= 10_000
