"""Where an order's outcome still falls short of the promises. docs/guarantees.md says why."""

import pytest

from entlink.client.stream import Cursor
from entlink.virtual.cluster import Cluster
from entlink.virtual.player import Habits
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged, copy_disks, restart
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import key, link, run_to_end

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture
def cluster():
    return Cluster([link(), link("a", "c")], seed=1)


def look_up(cluster, node, order):
    return cluster.operator(node).ask(wire.LookUp, order=order.name)


def restart_applications(cluster):
    for node in "ab":
        cluster.app(node).habits = Habits(resumes=False)
        cluster.inject("kill_app", node, for_s=0.1)


def test_a_failed_order_stays_failed_when_every_witness_has_forgotten(cluster):
    order, app = acknowledged(cluster, "a", "b", key(3000)), cluster.app("a")
    cluster.run(0.1)
    disks = copy_disks(cluster)
    app.cancel(order)
    run_to_end(cluster, order)
    restart_applications(cluster)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    restart(cluster, disks)
    cluster.run(1)
    heir = app.session.resume(Cursor(order.name, "b"), app.now())
    app.nudge()
    assert run_to_end(cluster, heir) != ["fulfilled"]


def test_a_cancel_ends_an_order_that_has_no_holder_after_both_nodes_restart(cluster):
    order = acknowledged(cluster, "a", "b", key(3000))
    restart_applications(cluster)
    cluster.inject("kill", "*", for_s=0.1)
    cluster.run(1)
    cluster.operator("a").ask(wire.Cancel, order=order.name)
    cluster.run(10)
    assert look_up(cluster, "a", order).state == "failed"


def test_an_id_is_in_use_although_its_link_has_yet_to_catch_up(cluster):
    acknowledged(cluster, "a", "b", key(3000))
    cluster.inject("pause", "b", for_s=10)
    cluster.inject("wipe", "a", for_s=0.1)
    cluster.run(1)
    other = RawClient(cluster, "a", "app")
    asked = {"terms": terms(), "submitted": cluster.loop.now}
    line = other.line("order", id="o1", peer="c", receiver="app", **asked)
    assert other.answer_to(line)["type"] == "refused"
