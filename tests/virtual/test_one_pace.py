"""What the pace of a full machine or hub promises, and what it costs a calm one."""

from collections import Counter
from random import Random

import pytest

from entlink.client.holdback import Holdback
from entlink.lab.scenario.blocks import arrivals
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cpus import Cpus
from entlink.link.capacity import Capacity
from entlink.link.hardware.grants import Grants
from entlink.link.lead.timing import Timings
from entlink.model.time import US
from entlink.node.api.ordering import Ordering
from tests.support.virtual import audited, link
from tests.virtual.test_full_machine import FOUR_PAIRS, is_refused_for_cpu, share_fulfilled

APPS = "app", "rival"
CHAIN = [link(f"n{n:02}", f"n{n + 1:02}", decay_ms=260) for n in range(24)]


def full(kind, seed=0):
    """Each of them has the time for 150 to 300 orders a second."""
    if kind == "machine":
        cluster = Cluster(CHAIN, APPS, seed=seed)
        cluster.confine(2, turn_ns=250 * US)
    else:
        hub = "hub" if kind == "leading hub" else "zenith"
        spokes = [link(*sorted((hub, f"n{n:02}")), decay_ms=390) for n in range(24)]
        cluster = Cluster(spokes, APPS, seed=seed)
        cluster.nodes[hub].cpus = Cpus(1, 1500 * US)
    return cluster


EVERY_KIND = pytest.mark.parametrize("kind", ["machine", "leading hub", "following hub"])


def offer(cluster, per_s, from_s, for_s, app="app"):
    """Returns a list, which fills as the cluster runs. Both ends of every link order."""
    random, orders = Random(f"{app}{from_s}"), []

    def place(node, peer):
        orders.append(cluster.app(node, app).order(peer, FOUR_PAIRS))

    for at_s in arrivals(random, for_s, per_s):
        each = random.choice([*cluster.links.values()])
        cluster.at(from_s + at_s, place, *random.sample((each.a, each.b), 2))
    return orders


def count_calls(monkeypatch, owner, name):
    calls, function = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *given: calls.append(given) or function(*given))
    return calls


@EVERY_KIND
@pytest.mark.parametrize("seed", range(3))
def test_nothing_is_refused_for_cpu_three_tenths_of_a_second_after_an_overload(kind, seed):
    cluster = full(kind, seed)
    flood = offer(cluster, 1200, 0, 2)
    offer(cluster, 40, 2, 0.3)
    later = offer(cluster, 40, 2.3, 1)
    cluster.run(3.6)
    assert share_fulfilled(flood) < 0.4
    assert not is_refused_for_cpu(later) and share_fulfilled(later) > 0.9
    audited(cluster, unverified=["owed_orders_refused_for_cpu"])


@pytest.mark.parametrize("seed", range(2))
def test_a_machine_s_quiet_nodes_hear_from_their_peers_that_an_overload_is_over(seed):
    cluster = full("machine", seed)
    offer(cluster, 1200, 0, 1.5)
    offer(cluster, 20, 1.5, 0.3)
    loads = [process.node.load for process in cluster.nodes.values()]
    cluster.run(1.5)
    assert all(load.strain.gap_ns for load in loads)
    cluster.run_until(lambda: not all(load.strain.gap_ns for load in loads), within_s=0.27)
    cluster.run(0.03)
    assert not any(load.strain.gap_ns for load in loads)


@EVERY_KIND
def test_few_orders_reach_a_full_node_only_to_be_refused(kind, monkeypatch):
    cluster = full(kind)
    orders = offer(cluster, 1500, 0, 4)
    cluster.run(2)
    earlier, placed = len(orders), count_calls(monkeypatch, Ordering, "place")
    cluster.run(2.3)
    assert 200 < len(placed) < 1.5 * sum(bool(order.chance) for order in orders[earlier:])


@EVERY_KIND
def test_a_client_that_ignores_its_turns_gains_nothing(kind, monkeypatch):
    cluster, note = full(kind), Holdback.note
    orders = {app: offer(cluster, 400, 0, 5, app) for app in APPS}
    cluster.run(0)
    deaf = [app.session._holdback for name, app in cluster.applications.items() if "rival" in name]
    ignored = Counter()

    def noted(holdback, *given):
        ignored[is_deaf := any(holdback is each for each in deaf)] += 1
        return is_deaf or note(holdback, *given)

    monkeypatch.setattr(Holdback, "note", noted)
    cluster.run(5.3)
    assert ignored[True] > ignored[False] > 0
    assert share_fulfilled(orders["rival"]) < 1.1 * share_fulfilled(orders["app"]) < 0.5


@EVERY_KIND
def test_modest_applications_keep_their_share_beside_floods(kind):
    cluster = full(kind)
    offer(cluster, 1200, 0, 6, "rival")
    modest = offer(cluster, 25, 1, 5)
    cluster.run(6.3)
    assert share_fulfilled(modest) > 0.95


def test_a_full_machine_s_followers_seldom_report_their_timing(monkeypatch):
    reports = count_calls(monkeypatch, Timings, "follower_says")
    cluster = full("machine")
    orders = offer(cluster, 600, 0, 4)
    cluster.run(1)
    reports.clear()
    cluster.run(3.3)
    assert len(reports) < 0.15 * sum(bool(order.chance) for order in orders)


def test_a_calm_machine_keeps_no_accounts(monkeypatch):
    cluster = Cluster(CHAIN, APPS)
    cluster.confine(8, turn_ns=100 * US)
    cluster.run(2)
    accounts = count_calls(monkeypatch, Capacity, "spend")
    orders = offer(cluster, 50, 2, 4)
    cluster.run(4.3)
    assert share_fulfilled(orders) > 0.98 and not accounts


def test_a_full_machine_s_fast_links_stay_warm(monkeypatch):
    """A memory that goes cold must be emptied after each order, which wakes both ends."""
    fast = [link(each.a, each.b, success_prob=4e-3, decay_ms=1300) for each in CHAIN]
    cluster = Cluster(fast, APPS)
    cluster.confine(2, turn_ns=250 * US)
    offer(cluster, 600, 0, 1.5)
    orders = offer(cluster, 600, 1.5, 1.5)
    cluster.run(1.5)
    emptied = count_calls(monkeypatch, Grants, "dropped")
    cluster.run(1.7)
    assert is_refused_for_cpu(orders) and len(emptied) < 0.3 * len(orders) * share_fulfilled(orders)
    audited(cluster, unverified=["owed_orders_refused_for_cpu"])
