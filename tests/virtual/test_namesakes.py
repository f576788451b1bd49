"""An application that takes a removed one's name gets none of its windows, debts or bills."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Limits
from tests.support.virtual import key, link, run_to_end


def change(cluster, node, **fields):
    """With another `id` it is a namesake, whose clients happen to be connected already."""
    config = cluster.nodes[node].config
    app = replace(config.applications["app"], **fields)
    cluster.nodes[node].reload(replace(config, applications=config.applications | {"app": app}))
    cluster.run(0.1)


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
