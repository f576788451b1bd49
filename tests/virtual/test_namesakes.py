"""An application that takes a removed one's name gets none of its windows, debts or bills."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.link.lead import windows as lead_windows
from entlink.model.orders import Cause, Limits, Reason
from entlink.wire import client_messages as wire
from tests.support.virtual import key, link, run_to_end
from tests.support.windows import Desk, network


def change(cluster, node, **fields):
    """With another `id` it is a namesake, whose clients happen to be connected already."""
    config = cluster.nodes[node].config
    app = replace(config.applications["app"], **fields)
    cluster.nodes[node].reload(replace(config, applications=config.applications | {"app": app}))
    cluster.run(0.1)


def endings(cluster):
    return [each.ended for each in cluster.operator("a").ask(wire.GetWindows, peer="b").windows]


def test_a_window_that_is_on_its_way_ends_with_its_application():
    cluster = network()
    cluster.inject("pause", "a", for_s=0.3)
    Desk(cluster, "b").secretary.reserve("w", 80, 8, 0, 3600)
    cluster.run(0.1)
    cluster.reload("b", without=["app"])
    cluster.run(1)
    assert endings(cluster) == [Reason.CANCELLED]


@pytest.mark.parametrize("node", "ab")
def test_a_new_nodes_application_reuses_a_windows_name_whatever_its_id(node):
    cluster = network()
    change(cluster, node, id=9, first_id=9)
    assert Desk(cluster, node).reserve().windows
    for without in (["a:b"], []):
        for end in "ab":
            cluster.reload(end, without)
        cluster.run(2)
    change(cluster, node, id=5, first_id=5)
    assert [each.ended for each in Desk(cluster, node).reserve().windows] == [None]


def test_a_namesakes_windows_take_none_of_an_applications_own_places(monkeypatch):
    monkeypatch.setattr(lead_windows, "MAX_WINDOWS", 8)
    desk = Desk(cluster := network())
    assert all(desk.reserve(f"w{n}", 1, 0).windows for n in range(4))
    assert desk.reserve("more", 1, 0).refusal.cause is Cause.PLACES
    change(cluster, "a", id=5, first_id=5)
    assert desk.reserve("more", 1, 0).windows


@pytest.mark.parametrize("node", "ab")
def test_a_namesake_owes_nothing_to_its_limit(node):
    cluster, peer = Cluster([link(success_prob=1e-4)]), "ba"[node == "b"]
    change(cluster, node, limits=Limits(max_share=0.01))
    orders = []
    for new_id in (0, 0, 5):
        change(cluster, node, id=new_id, first_id=new_id)
        orders.append(cluster.app(node).order(peer, key(30, 2000)))
        run_to_end(cluster, orders[-1])
    assert [each.declined and each.declined.limit for each in orders] == [None, "max_share", None]
