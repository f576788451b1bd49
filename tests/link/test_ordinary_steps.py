"""An ordinary order takes few steps."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.link.end import End
from entlink.model.orders import Terms
from tests.support.virtual import ONE_PAIR, SENSING, audited, flood, link, recorded, run_to_end

ONE_BY_ONE = Terms("keep", 8, 0.9, 500, hold_ms=5)
EACH_KIND = pytest.mark.parametrize("terms", [SENSING, ONE_PAIR, ONE_BY_ONE])


def play(terms):
    cluster = Cluster([link()], seed=1)
    assert flood(cluster, terms, per_s=5, seconds=2) == ["fulfilled"] * 10
    audited(cluster)
    assert not any(end.end.book.open for node in cluster.nodes.values() for end in node.node.links)


@EACH_KIND
def test_an_order_with_no_hitch_gets_no_general_review(terms, monkeypatch):
    monkeypatch.setattr(End, "changed", lambda *_: pytest.fail("an order was reviewed"))
    play(terms)


def test_a_herald_that_overtakes_the_follower_s_word_stands_for_it():
    cluster = Cluster([link(success_prob=0.01)], seed=1)
    cluster.run(1)
    order = cluster.app("b").order("a", ONE_PAIR)
    lead = cluster.nodes["a"].node.links.get("a:b").end
    cluster.run_until(lambda: lead.book.open)
    send, until_s = cluster.network.send, cluster.now_s + 0.5
    to_lead = cluster.nodes["b"].node.links.get("a:b").end.peer.route
    cluster.network.send = lambda node, datagrams: send(
        node, [each for each in datagrams if each[0] != to_lead or cluster.now_s > until_s]
    )
    cluster.run_until(lambda: lead.book.open[order.name].heralded)
    assert cluster.now_s < until_s and not lead.replica.is_safe(lead.book.open[order.name])
    cluster.run(0.001)
    assert recorded(cluster, records.Incoming) and recorded(cluster, records.Stored, "a")
    assert run_to_end(cluster, order) == ["fulfilled"]
    audited(cluster)
