"""What a client says to a link that is catching up counts, even if it then hangs up."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.time import MS, SECOND
from entlink.node.api import parking
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS
from tests.support.ledgers import checkpoint
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import link


class Restarted:
    """A node is back without its peer, and so is the holder of an order with 100 unsaved pairs."""

    def __init__(self, node, peer, fault="kill", ordered=None):
        self.cluster = cluster = Cluster([link()], seed=1)
        self.node, self.name = node, f"{node}/app/k"
        placing = {"id": "k", "peer": peer, "receiver": "app", "submitted": cluster.loop.now}
        RawClient(cluster, node, "app").send("order", terms=ordered or terms(pairs=100), **placing)
        cluster.run(1)
        self.opened = cluster.operator(node).ask(wire.LookUp, order=self.name).opened
        cluster.inject("pause", peer, for_s=2)
        cluster.inject(fault, node, for_s=0.1)
        cluster.run(0.5)
        self.holder = RawClient(cluster, node, "app")
        self.about = {"order": self.name, "peer": peer}

    def hang_up(self):
        self.cluster.run(0.1)
        self.holder.close()

    def status(self):
        self.cluster.run(8)
        return self.cluster.operator(self.node).ask(wire.LookUp, order=self.name)


@ENDS
@pytest.mark.parametrize("acks", [(), (60, 70)])
def test_its_pairs_are_acknowledged(requester, receiver, acks):
    case = Restarted(requester, receiver)
    case.holder.send("resume", through=50, claim=1, **case.about)
    for through in acks:
        case.holder.send("ack", order=case.name, through=through)
    case.hang_up()
    status = case.status()
    assert status.acknowledged[0] == max((50, *acks)) and not status.attended


@ENDS
def test_its_order_is_cancelled(requester, receiver):
    case = Restarted(requester, receiver)
    case.holder.send("cancel", ref=1, **case.about)
    case.hang_up()
    status = case.status()
    assert (status.state, status.reason) == ("failed", "cancelled")


@pytest.mark.parametrize("is_back", [False, True])
def test_it_has_let_go_unless_it_is_back(is_back):
    case = Restarted("a", "b")
    case.holder.send("let_go", **case.about)
    case.hang_up()
    if is_back:
        RawClient(case.cluster, "a", "app")
    assert case.status().released != is_back


def test_it_takes_no_order_over():
    case = Restarted("a", "b")
    case.holder = RawClient(case.cluster, "a", "app", "heir")
    case.holder.send("resume", through=0, take_over=True, claim=1, **case.about)
    case.hang_up()
    case.status()
    assert case.cluster.nodes["a"].node.links.get("a:b").end.book.find(case.name).holder == "raw"


@pytest.mark.parametrize(("others", "acknowledged"), [(0, 50), (10, 0)])
def test_requests_of_one_kind_are_bounded_and_crowd_out_no_other(monkeypatch, others, acknowledged):
    monkeypatch.setattr(parking, "_LAST_WORDS_BYTES", 2000)
    case = Restarted("a", "b", "wipe")  # so that only memory has them
    for number in range(others):
        case.holder.send("resume", order=f"a/app/{number}", peer="b", through=0)
    case.holder.send("resume", through=50, claim=1, **case.about)
    case.holder.send("cancel", ref=1, **case.about)
    case.hang_up()
    status = case.status()
    assert (status.state, status.acknowledged[0]) == ("failed", acknowledged)


@ENDS
def test_its_pairs_are_acknowledged_though_its_node_restarts_again(requester, receiver):
    case = Restarted(requester, receiver)
    case.holder.send("resume", through=50, claim=1, **case.about)
    case.hang_up()
    case.cluster.run(0.1)
    case.cluster.inject("kill", requester, for_s=0.1)
    assert case.status().acknowledged[0] == 50


@ENDS
@pytest.mark.parametrize("checkpoints", [False, True])
@pytest.mark.parametrize("last", ["cancel", "verdict"])
def test_a_second_restart_keeps_all_that_it_said_of_an_order_that_the_disk_lacks(
    requester, receiver, checkpoints, last
):
    case = Restarted(requester, receiver, "wipe")
    case.holder.send("resume", through=50, claim=1, opened=case.opened, **case.about)
    case.holder.send("ack", order=case.name, through=70)
    fields = {"ref": 1} if last == "cancel" else {"outcome": "failed", "reason": "cancelled"}
    case.holder.send(last, **fields, **case.about)
    case.hang_up()
    case.cluster.run(0.1)
    if checkpoints:
        checkpoint(case.cluster, requester)
    case.cluster.inject("power_cut", requester, for_s=0.1)
    status = case.status()
    assert (status.state, status.reason, status.acknowledged[0]) == ("failed", "cancelled", 70)


@ENDS
def test_a_second_restart_keeps_its_acknowledgement_of_stored_pairs(requester, receiver):
    case = Restarted(requester, receiver, ordered=terms(mode="keep", pairs=4))
    case.holder.send("resume", through=4, claim=1, **case.about)
    case.hang_up()
    case.cluster.run(0.1)
    case.cluster.inject("kill", requester, for_s=0.1)
    assert case.status().acknowledged[0] == 4


@ENDS
def test_what_came_before_a_sync_outlasts_a_power_cut(requester, receiver):
    case = Restarted(requester, receiver)
    case.holder.send("ack", order=case.name, through=50)
    case.holder.send("cancel", ref=1, **case.about)
    assert case.holder.answer_to(case.holder.line("sync", ref=2)) == {"type": "ok", "ref": 2}
    case.cluster.inject("power_cut", requester, for_s=0.1)
    status = case.status()
    assert (status.state, status.reason, status.acknowledged[0]) == ("failed", "cancelled", 50)


@pytest.mark.parametrize("kind", ["ack", "resume"])
def test_what_is_meant_for_a_namesake_is_not_saved(kind):
    case = Restarted("a", "b")
    about = case.about if kind == "resume" else {"order": case.name}
    case.holder.send(kind, through=50, opened=1, **about)
    case.hang_up()
    assert case.status().acknowledged[0] == 0


class Behind(RawClient):
    @staticmethod
    def now(cluster):
        return cluster.loop.now - 700 * SECOND

    def line(self, kind, **fields):
        return super().line(kind, now=self.now(self.cluster), **fields)


@ENDS
def test_a_resume_from_the_log_does_not_move_the_deadline(requester, receiver):
    cluster, name = Cluster([link()], seed=1), f"{requester}/app/k"
    cluster.run(701)
    placing = {"id": "k", "peer": receiver, "receiver": "app", "submitted": Behind.now(cluster)}
    ordered = terms(pairs=1000, deadline_ms=600_000)
    Behind(cluster, requester, "app").send("order", terms=ordered, **placing)
    cluster.run(1)
    opened = cluster.operator(requester).ask(wire.LookUp, order=name).opened
    cluster.inject("pause_station", "a:b", for_s=30)
    cluster.inject("pause", receiver, for_s=3)
    cluster.inject("kill", requester, for_s=0.1)
    cluster.run(0.5)
    holder = Behind(cluster, requester, "app")
    deadline = placing["submitted"] + 600 * SECOND
    holder.send("resume", order=name, peer=receiver, through=0, opened=opened, deadline=deadline)
    cluster.run(0.1)
    holder.close()
    cluster.run(0.5)
    cluster.inject("kill", requester, for_s=0.1)
    cluster.run(5)
    heir = RawClient(cluster, requester, "app", "heir")
    heir.answer_pings()
    heir.send("resume", order=name, peer=receiver, through=0, take_over=True, claim=1)
    asked_at = Behind.now(cluster)
    cluster.run_until(lambda: heir.of_type("status"))
    remaining_ns = heir.of_type("status")[0]["remaining_ms"] * MS
    assert remaining_ns == pytest.approx(deadline - asked_at, abs=10 * SECOND)
