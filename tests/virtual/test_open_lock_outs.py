"""Orders that are still refused or failed for what earlier ones left. Each is a known issue."""

import msgspec
import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.link.lead import admissions
from entlink.model import limits, runs
from entlink.model.orders import Lost, Terms
from entlink.node.service import crowding
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged
from tests.support.open_bugs import fails_if
from tests.support.raw_client import RawClient, pair_ids, terms
from tests.support.virtual import key, link, run_to_end

PLACES = limits.MAX_OPEN_PER_APPLICATION // limits.MAX_LATE_ORDERS


@pytest.fixture
def cluster(monkeypatch):
    """One order here stands for as many as a node keeps with late pairs."""
    monkeypatch.setattr(crowding, "MAX_LATE_ORDERS", 1)
    monkeypatch.setattr(admissions, "MAX_OPEN_PER_APPLICATION", PLACES)
    return Cluster([link()], seed=1)


def with_all_pairs(cluster, id, ordered):
    client = RawClient(cluster, "a", "app", id)
    client.send("order", id=id, peer="b", receiver="app", terms=ordered, submitted=cluster.loop.now)
    cluster.run(ordered["pairs"] / 200 + 0.3)
    assert len(pair_ids(client)) == ordered["pairs"]
    return client


def leave_late_pairs(cluster, id, **last_word):
    client = with_all_pairs(cluster, id, terms(pairs=10, deadline_ms=500))
    cluster.run(0.2)
    client.send("verdict", order=f"a/app/{id}", peer="b", outcome="failed", reason="deadline")
    client.send("ack", order=f"a/app/{id}", through=4, **last_word)
    client.close()
    cluster.run(5)


@fails_if("is_of_0_4_0", "that library never says that an acknowledgement is its last")
def test_the_late_pairs_of_a_client_that_closes_lock_nobody_out(cluster, is_of_0_4_0):
    for number in range(PLACES):
        leave_late_pairs(cluster, str(number), **({} if is_of_0_4_0 else {"last": True}))
    assert run_to_end(cluster, cluster.app("a").order("b", key(10))) == ["fulfilled"]


@pytest.mark.parametrize("restarts", ["", "a", "ab"])
def test_nor_do_they_after_their_nodes_restarts(cluster, restarts):
    for number in range(PLACES):
        leave_late_pairs(cluster, str(number), last=True)
        for node in restarts:
            cluster.inject("kill", node, for_s=0.1)
        cluster.run(5)
    assert run_to_end(cluster, cluster.app("a").order("b", key(10))) == ["fulfilled"]


def test_a_later_reader_withdraws_that_word(cluster):
    leave_late_pairs(cluster, "0", last=True)
    heir = RawClient(cluster, "a", "app", "heir")
    heir.answer_pings()
    heir.send("resume", order="a/app/0", peer="b", through=4, take_over=True, claim=1)
    cluster.run(0.1)
    assert len(pair_ids(heir)) == 6
    heir.close()
    leave_late_pairs(cluster, "1", last=True)
    assert not cluster.operator("a").ask(wire.LookUp, order="a/app/0").lost


@fails_if("is_of_0_4_0", "that library names the link on which it last used the ID")
def test_a_cancel_by_id_finds_its_order_on_another_link(is_of_0_4_0):
    cluster = Cluster([link(), link("a", "c")], seed=1)
    order = acknowledged(cluster, "a", "b", key(1000))
    hint = {"peer": "c"} if is_of_0_4_0 else {}
    RawClient(cluster, "a", "app").send("cancel", ref=1, order=order.name, **hint)
    assert run_to_end(cluster, order) == ["failed: cancelled"]


@fails_if("are_many", "no window bounds the pairs that were made before the first loss")
def test_scattered_losses_in_a_backlog_overflow_no_list(are_many):
    cluster = Cluster([link()])
    holder = with_all_pairs(cluster, "o", terms(pairs=400))
    lost = [Lost(at, 1, "", "") for at in range(0, 400, 2 if are_many else 4)]
    holder.send("ack", order="a/app/o", through=400, lost=msgspec.to_builtins(lost), void_saved=0)
    cluster.run(0.002)
    listed = cluster.operator("a").ask(wire.LookUp, order="a/app/o").lost
    assert 0 < len(listed) <= runs.MAX_LISTED


@pytest.mark.parametrize("are_unlike", [False, True])
def test_two_applications_that_need_a_warm_memory_both_get_it(are_unlike):
    cluster, orders = Cluster([link(success_prob=1e-4, decay_ms=1500)], ("app", "other")), []
    for app, min_fidelity in [("app", 0.93), ("other", 0.8 if are_unlike else 0.93)] * 10:
        orders.append(cluster.app("a", app).order("b", Terms("keep", 8, min_fidelity, 25, True, 5)))
        cluster.run(0.7)
    assert [o.declined.cause for o in orders[4:] if o.declined] == []
