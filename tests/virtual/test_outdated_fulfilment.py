"""A measured order is fulfilled, and both disks then go back to a time when it still ran."""

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from tests.support.disks import acknowledged, copy_disks, restart
from tests.support.virtual import delivered, key, link, recorded, run_to_end


def test_a_new_receiver_is_warned_of_pairs_that_the_order_had_replaced():
    requester, receiver = "b", "a"
    cluster = Cluster([link()], seed=1, retention_s=30)
    order = acknowledged(cluster, requester, receiver, key(100, 20_000))
    cluster.run(0.05)
    cluster.inject("pause", requester, for_s=0.55)
    cluster.run(0.5)
    disks = copy_disks(cluster)
    restart(cluster, {requester: None})
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(1)

    cluster.inject("kill_app", receiver, for_s=0.1)
    restart(cluster, disks)
    earlier, told = (
        len(delivered(cluster, receiver)),
        len(recorded(cluster, records.Void, receiver)),
    )
    cluster.run(120)
    one_sided = set(delivered(cluster, receiver)[earlier:]) - set(delivered(cluster, requester))
    voids = recorded(cluster, records.Void, receiver)[told:]
    assert one_sided
    for pair, *_ in one_sided:
        assert any(run.first_pair <= pair <= run.last_pair and run.in_doubt for run in voids)
