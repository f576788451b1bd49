"""Shorthand for tests of what the virtual cluster's record stores get."""

from entlink.lab.usage_check import disagreements
from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.cluster import Cluster
from entlink.model.time import SECOND
from entlink.wire.usage import HOUR_NS
from tests.support.ledgers import checkpoint
from tests.support.virtual import ONE_PAIR, link, run_to_end

DAY_NS = 24 * HOUR_NS


def recorded_cluster(links=None, stores=1, **settings):
    return Cluster(links or [link()], stores=stores, **settings)


def fulfil(cluster, count=1):
    orders = [cluster.app("a").order("b", ONE_PAIR) for _ in range(count)]
    assert run_to_end(cluster, *orders) == ["fulfilled"] * count
    return orders


def step_clocks(cluster, step_ns, nodes="ab"):
    for node in nodes:
        cluster.nodes[node].skews_ns.append(step_ns)
    for recorder in cluster.recorders if nodes == "ab" else ():
        recorder.skew_s += step_ns // SECOND


def restart(cluster, **disks):
    for node, disk in disks.items():
        cluster.inject("kill", node, for_s=0.01)
        cluster.nodes[node].disk.restore(disk)
    cluster.run(1)


def checkpointed(cluster, node):
    checkpoint(cluster, node)
    return cluster.nodes[node].disk.snapshot()


def total(cluster, store=0):
    (figures,) = bill(cluster, store).accounts.values()
    return figures


def state(cluster, store=0):
    return bill(cluster, store).links["a:b"].state


def agreed(cluster, state="complete", store=0):
    """The store's figures, which must be in this state, and what the clients recorded."""
    found = bill(cluster, store)
    assert {each.state for each in found.links.values()} == {state}, found.links
    assert [*disagreements(cluster.history, found.accounts)] == []
    return found
