"""A removed link's records count as kept only where they are known to be."""

from entlink.lab.virtual.bills import bill
from entlink.lab.virtual.cluster import Cluster
from entlink.runtime.takeover import returns
from entlink.wire import client_messages as wire
from tests.support.virtual import link
from tests.virtual.test_archive_copy import finish_orders
from tests.virtual.test_leaving import remove


def with_removed_link():
    cluster = Cluster([link()], stores=1)
    cluster.recorders[0].kill()
    cluster.recorders[0].replace_store()
    finish_orders(cluster, "a", "b")
    remove(cluster)
    return cluster


def test_a_return_needs_a_fresh_answer_from_the_former_neighbour():
    cluster, sender = with_removed_link(), returns.Returns(None, "")
    operator, sender._leaving["b"] = cluster.operator("b"), 0
    operator.ask(wire.Drain, until="moved")
    assert sender._is_idle(operator.ask(wire.Inspect, fresh=True))
    cluster.inject("kill", "a", for_s=30)
    assert not sender._is_idle(operator.ask(wire.Inspect, fresh=True))


def test_two_empty_disks_begin_no_records_of_a_removed_link():
    cluster = with_removed_link()
    for node in "ab":
        cluster.inject("move", node, for_s=0.01)
    cluster.run(10)
    cluster.recorders[0].revive()
    cluster.run(1)
    assert "a:b" not in bill(cluster).links
