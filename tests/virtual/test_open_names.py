"""One ID names two orders after a disk is lost. It is a known issue."""

from entlink.lab.virtual.cluster import Cluster
from tests.support.open_bugs import fails_if
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import link
from tests.virtual.test_archive_copy import finish_orders, start_with_one_link_behind


@fails_if("is_called_new", "no other link is asked about an ID that its client calls new")
def test_an_id_that_another_client_chose_is_in_use_while_its_link_catches_up(is_called_new):
    cluster = Cluster([link("a", "b"), link("b", "c")])
    finish_orders(cluster, "b", "a", ids=["raw-1"])
    cluster.inject("wipe", "b", for_s=0.01)
    start_with_one_link_behind(cluster, "pause", "a", 0.5)
    client = RawClient(cluster, "b", "app")
    place = {"id": "raw-1", "peer": "c", "receiver": "app", "terms": terms(pairs=1)}
    client.send("order", **place, submitted=cluster.loop.now, new_id=is_called_new)
    cluster.run(2)
    assert not client.of_type("acknowledged")
    assert [each["quote"]["reason"] for each in client.of_type("refused")] == ["id_in_use"]
