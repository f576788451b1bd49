"""Shorthand for tests of ticket books on the virtual cluster."""

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire
from tests.support.virtual import link, recorded, run_to_end

PROMPT = Terms("keep", 2, 0.8, 500, together=True, hold_ms=1)
PEER = {"a": "b", "b": "a"}


def place(cluster, node, terms=PROMPT):
    return cluster.app(node).order(PEER[node], terms, is_made_up=True)


def with_a_book(node, others=(), **options):
    """Its client at `node` has used the first number of a lane, and then one ticket."""
    cluster = Cluster([link(success_prob=2e-3), *others], **{"seed": 1} | options)
    cluster.run(1)
    for _ in range(2):
        assert run_to_end(cluster, place(cluster, node)) == ["fulfilled"]
        cluster.run(0.1)
    return cluster


def end_at(cluster, node):
    return next(k.end for core in cluster.nodes[node].cores if (k := core.links.get("a:b")))


def open_books(cluster, node):
    return [*end_at(cluster, node).book.shelf.open.values()]


def stall(cluster):
    """No sync ends before the next crash, and that saves nothing of it."""
    for node in cluster.nodes.values():
        node.slow_syncs_ns.append(60 * SECOND)
        node.disk.full = True


def crash(cluster, a="power_cut", b="power_cut", for_s=0.05):
    for name, action in ("a", a), ("b", b):
        cluster.inject(action, name, for_s=for_s)
    for node in cluster.nodes.values():
        node.slow_syncs_ns.clear()
        node.disk.full = False


def look_up(cluster, node, name):
    found = cluster.operator(node).ask(wire.LookUp, order=name)
    return found.state if found.state != "unconfirmed" else str(found.reason)


def ticket_after(order, count=1):
    lane, _, number = order.name.rpartition(".")
    return f"{lane}.{int(number) + count}"


def notices(cluster):
    return recorded(cluster, records.TicketsInDoubt)
