"""A client that closes redials, until its node has its last acknowledgements and cancels."""

import pytest

from entlink.client.conversation import CLOSING_NS
from entlink.lab.virtual.cluster import Cluster
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged
from tests.support.raw_client import RawClient
from tests.support.virtual import key, link


class Unread:
    """One end's client has an order's pairs waiting, and does only what the test says."""

    def __init__(self, requester, receiver, node, *, has_failed):
        self.cluster = cluster = Cluster([link()], seed=1)
        self.node, self.side, self.app = node, node == receiver, cluster.app(node)
        name = acknowledged(cluster, requester, receiver, key(200_000, 900_000)).name
        cluster.run(0.1)
        self.app.player.handle = lambda _: None
        self.session, self.order = self.app.session, self.app.session.open_order(name)
        cluster.run_until(lambda: self.order.has_blocks)
        if has_failed:
            cluster.operator(node).ask(wire.Cancel, order=name)
            cluster.run(1)

    def save_all(self):
        before = self.order.stream.acknowledged
        while self.session.take(self.order, self.app.now()):
            pass
        self.session.acknowledge(self.order, self.order.stream.reported, self.app.now())
        assert self.order.stream.acknowledged > before

    def close(self, *, detach=False):
        """Its process ends as soon as `close` would return."""
        self.session.close(self.app.now(), detach=detach)
        self.app.nudge()
        self.cluster.run_until(lambda: self.session.settled, within_s=1)
        self.app.pause()

    def status(self):
        self.cluster.run(3)
        return self.cluster.operator(self.node).ask(wire.LookUp, order=self.order.name)


@ENDS
@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("how", ["failed", "detach", "detached", "cancel"])
@pytest.mark.parametrize("is_killed", [False, True])
def test_acknowledgements_outlast_a_short_outage(requester, receiver, node, how, is_killed):
    case = Unread(requester, receiver, node, has_failed=how == "failed")
    if is_killed:
        case.cluster.inject("kill", node, for_s=0.2)
        case.cluster.run(0.05)
    else:
        case.cluster.inject("disconnect", node, for_s=0.001)
    case.save_all()
    if how == "detached":
        case.session.detach(case.order, case.app.now())
    case.close(detach=how == "detach")
    case.cluster.inject("power_cut", node, for_s=0.1)
    assert case.status().acknowledged[case.side] == case.order.stream.acknowledged


@ENDS
def test_so_does_a_receiver_s_cancel(requester, receiver):
    case = Unread(requester, receiver, receiver, has_failed=False)
    case.cluster.inject("kill", receiver, for_s=0.2)
    case.cluster.run(0.05)
    case.session.cancel(case.order, case.app.now())
    case.close()
    assert case.status().reason == "cancelled"


@pytest.mark.parametrize("away", ["a", "b"])
def test_it_waits_for_no_peer_and_only_so_long_for_its_own_node(away):
    case = Unread("a", "b", "a", has_failed=True)
    case.cluster.inject("pause", away, for_s=5)
    case.save_all()
    began = case.app.now()
    case.close()
    assert (case.app.now() - began > CLOSING_NS // 10) == (away == "a")


def test_a_connection_has_one_sync_at_a_time():
    cluster = Cluster([link()], seed=1)
    client, other = RawClient(cluster, "a", "app"), RawClient(cluster, "a", "app", "other")
    terms = {"mode": "measure", "pairs": 10_000, "min_fidelity": 0.8, "deadline_ms": 60_000}
    client.send("order", id="k", peer="b", receiver="app", terms=terms, submitted=cluster.loop.now)
    cluster.run(1)
    ack = client.line("ack", order="a/app/k", through=1)
    client.write(ack + client.line("sync", ref=1) + client.line("sync", ref=2))
    other.send("sync", ref=3)
    cluster.run(1)
    assert [(e["ref"], e["code"]) for e in client.of_type("error")] == [(2, "busy")]
    assert [e["ref"] for each in (client, other) for e in each.of_type("ok")] == [1, 3]
