"""What a node tells its operator agrees with what its applications got."""

from entlink.lab.virtual.cluster import Cluster
from tests.fixtures.write_ledger import pairs_read
from tests.support.disks import acknowledged
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import key, link


def test_pairs_that_are_sent_again_are_counted_once():
    cluster = Cluster([link()])
    first = RawClient(cluster, "a", "app")
    asked = {"terms": terms(pairs=100), "submitted": cluster.loop.now}
    first.send("order", id="key", peer="b", receiver="app", **asked)
    cluster.run_until(lambda: len(pairs_read(first)) == 100)
    first.close()
    again = RawClient(cluster, "a", "app")
    again.send("resume", order="a/app/key", peer="b", through=0)
    cluster.run_until(lambda: len(pairs_read(again)) == 100)
    assert cluster.inspect("a").links[0].counters["pairs"] == 100


def test_a_refused_quote_does_not_make_a_link_overloaded():
    cluster = Cluster([link()])
    acknowledged(cluster, "a", "b", key(8000, 40_000))
    asker, large = RawClient(cluster, "a", "app"), terms(pairs=12_000, deadline_ms=40_000)
    answer = asker.answer_to(asker.line("get_quote", ref=1, peer="b", terms=large))
    assert answer["quote"]["reason"] in ("overloaded", "over_share")
    assert cluster.inspect("a").links[0].state == "busy"
