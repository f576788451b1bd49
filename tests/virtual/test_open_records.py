"""Orders and outcomes that a link still forgets. Each is a known issue."""

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.link.history import untold
from tests.support.disks import acknowledged
from tests.support.open_bugs import fails_if
from tests.support.virtual import key, link, recorded
from tests.virtual.test_last_words import FORGOTTEN_S, forgetful


@fails_if("misses_too_many", "what a link keeps for an absent client is bounded")
def test_a_receiver_that_was_cut_off_hears_every_outcome(monkeypatch, misses_too_many):
    for bound in "MAX_FOR_ONE_CLIENT", "MAX_UNTOLD":
        monkeypatch.setattr(untold, bound, 3)
    cluster = forgetful()
    for _ in range(8 if misses_too_many else 3):
        acknowledged(cluster, "a", "b", key(1000))
    cluster.inject("disconnect", "b", for_s=0.001)
    cluster.inject("pause_app", "b", for_s=2 * FORGOTTEN_S)
    cluster.run(2 * FORGOTTEN_S + 10)
    assert {told.state for told in recorded(cluster, records.Outcome, "b")} == {"failed"}


@fails_if("is_put_back", "its file and its disk are as if the link had never been removed")
def test_an_end_that_was_down_for_a_removal_cancels_its_orders_by_itself(is_put_back):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, "a", "b", key(100_000, 3_600_000))
    cluster.run(0.5)
    cluster.inject("kill", "a", for_s=2)
    for node in "ab":
        cluster.reload(node, without=["a:b"])
    cluster.run(1)
    cluster.inject("kill", "b", for_s=1000)
    if is_put_back:
        cluster.nodes["a"].reload(cluster._configs["a"])
    cluster.run(120)
    assert order.is_over
