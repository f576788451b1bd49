"""The ends of a removed link settle its orders with each other, or alone if they must."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.injector import DETACHES
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.backlogs import unread_order
from tests.support.disks import ENDS, acknowledged, copy_disks, restart, states
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, audited, key, link, recorded, run_to_end

FOR_GOOD_S = 10_000
FAILED = ["failed: no_such_link"]
WITH_PEER = pytest.mark.parametrize("with_peer", [0, 1], ids=["link", "node"])


def remove(cluster, nodes="ab", with_peer=0, for_s=FOR_GOOD_S):
    for node in nodes:
        cluster.inject("unlink", "a>b" if node == "a" else "b>a", for_s, with_peer)


def outcomes_in(client):
    return [bit for event in client.events for bit in event.get("outcomes", ())]


def unsaved(cluster):
    """The receiver has gone, with outcomes that it was sent."""
    reader, order = unread_order(cluster, 300, cancel=False)
    cluster.run(1)
    reader.close()
    cluster.run(0.1)
    return order, outcomes_in(reader)


@WITH_PEER
@pytest.mark.parametrize("down", ["b", "ab"])
def test_a_node_that_is_down_at_the_removal_keeps_its_outcomes(down, with_peer):
    cluster = Cluster([link()], seed=1)
    order, had = unsaved(cluster)
    for node in down:
        cluster.inject("kill", node, for_s=1)
    remove(cluster, with_peer=with_peer)
    cluster.run(3)
    later = RawClient(cluster, "b", "app")
    later.send("resume", order=order.name, peer="a", through=0)
    cluster.run(0.1)
    assert (len(had), outcomes_in(later)) == (300, had)


@WITH_PEER
def test_unsaved_outcomes_are_listed_and_offered(with_peer):
    cluster = Cluster([link()], seed=1)
    order, had = unsaved(cluster)
    remove(cluster, with_peer=with_peer)
    cluster.run(3)
    later = RawClient(cluster, "b", "app", "later")
    links = later.answer_to(later.line("get_links", ref=1))
    assert (links["links"], links["removed"]) == ([], ["a"])
    listed = later.answer_to(later.line("get_orders", ref=2, peer="a"))["orders"]
    assert [each["order"] for each in listed] == [order.name]
    later.send("accept", ref=3, senders=["*"], max_pairs=10**6)
    cluster.run(0.1)
    assert outcomes_in(later) == had


@ENDS
def test_sets_that_one_end_missed_are_void_though_the_link_never_returns(requester, receiver):
    cluster = Cluster([link()], seed=1)
    sets = Terms("keep", 2, 0.8, 60_000, together=True, hold_ms=5, period_ms=100, periods=500)
    order = acknowledged(cluster, requester, receiver, sets)
    cluster.run(1)
    cluster.inject("kill", requester, for_s=2)
    cluster.run(1)
    remove(cluster)
    cluster.run(6)

    def got(node):
        return sum(len(each.seqs) for each in recorded(cluster, records.Stored, node, order))

    void = cluster.app(receiver).ask(wire.LookUp, order=order.name).void
    assert sum(run.count for run in void) >= got(receiver) - got(requester) > 0
    assert run_to_end(cluster, order) == FAILED


@ENDS
@pytest.mark.parametrize("old", "ab")
def test_an_old_disk_does_not_undo_a_removal_that_the_other_end_missed(requester, receiver, old):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, requester, receiver, key(2000))
    cluster.run(1)
    backup, (other,) = copy_disks(cluster)[old], {*"ab"} - {old}
    cluster.inject("kill_app", f"{requester}/app", FOR_GOOD_S, DETACHES)
    cluster.run(0.5)
    cluster.inject("kill", other, for_s=6)
    remove(cluster, old, with_peer=1, for_s=5.05)
    cluster.run(5)
    assert cluster.operator(old).ask(wire.LookUp, order=order.name).state == "failed"
    restart(cluster, {old: backup})
    cluster.run(2)
    heir = RawClient(cluster, requester, "app", "heir")
    heir.send("resume", order=order.name, peer=receiver, through=0, take_over=True)
    cluster.run(1)
    found = cluster.operator(requester).ask(wire.LookUp, order=order.name)
    assert (found.state, found.reason) == ("failed", "no_such_link")


@ENDS
@WITH_PEER
@pytest.mark.parametrize("restarts", "ab")
def test_a_removal_that_is_undone_keeps_its_reason(requester, receiver, restarts, with_peer):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, requester, receiver, key(100_000, 600_000))
    cluster.inject("kill", restarts, for_s=0.1)
    remove(cluster, restarts, with_peer, for_s=2)
    cluster.run(4)
    assert run_to_end(cluster, order) == FAILED
    assert states(cluster, order) == {"failed"}
    audited(cluster)


@ENDS
@pytest.mark.parametrize("dead", "ab")
def test_an_end_does_not_wait_for_a_peer_that_is_down(requester, receiver, dead):
    cluster = Cluster([link()], seed=1)
    order, (alive,) = (
        acknowledged(cluster, requester, receiver, key(100_000, 600_000)),
        {*"ab"} - {dead},
    )
    cluster.inject("kill", dead, for_s=FOR_GOOD_S)
    remove(cluster)
    for _ in range(2):
        cluster.run(2)
        found = cluster.app(alive).ask(wire.LookUp, order=order.name)
        assert (found.state, found.reason) == ("failed", "no_such_link")
        assert cluster.app(alive).ask(wire.LookUp, order=f"{alive}/app/none").state == "unknown"
        cluster.inject("kill", alive, for_s=0.1)


def test_an_empty_disk_waits_for_the_peer_of_a_removed_link():
    cluster = Cluster([link()], seed=1)
    order = cluster.app("a").order("b", ONE_PAIR)
    run_to_end(cluster, order)
    remove(cluster)
    cluster.inject("pause", "b", for_s=5)
    restart(cluster, {"a": None})
    for state in ("catching_up", "fulfilled"):
        cluster.run(4)
        assert cluster.app("a").ask(wire.LookUp, order=order.name).state == state


@ENDS
@WITH_PEER
@pytest.mark.parametrize("full", "ab")
def test_a_full_disk_only_delays_the_failure(requester, receiver, full, with_peer):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, requester, receiver, key(100_000, 600_000))
    cluster.run(1)
    cluster.inject("disk_full", full, for_s=5)
    remove(cluster, with_peer=with_peer, for_s=9)
    cluster.run(8)
    assert run_to_end(cluster, order, within_s=0.1) == FAILED
    assert states(cluster, order) == {"failed"}
    cluster.run(3)
    audited(cluster)


def test_its_refusals_and_failures_are_still_reported():
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, "a", "b", key(100_000, 600_000))
    remove(cluster, with_peer=1)
    run_to_end(cluster, order, cluster.app("a").order("b", ONE_PAIR))
    cluster.run_until(lambda: not order.unrecorded)
    report = cluster.inspect("a")
    setbacks = {(s.outcome, s.reason) for each in report.removed_links for s in each.setbacks}
    assert (report.links, setbacks) == (
        [],
        {("failed", "no_such_link"), ("refused", "no_such_link")},
    )


def test_a_failure_that_the_receivers_end_gave_is_counted_once():
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, "a", "b", key(100_000, 600_000))
    for node in "ba":
        remove(cluster, node)
        cluster.run(2)
    assert run_to_end(cluster, order) == FAILED
    counts = [s.count for each in cluster.inspect("a").removed_links for s in each.setbacks]
    assert counts == [1]


def test_an_order_that_only_the_lead_had_stays_refused():
    cluster = Cluster([link()], seed=1)
    cluster.inject("cut", "a>b", for_s=0.5)
    order = cluster.app("b").order("a", key(50))
    cluster.run(0.1)
    remove(cluster)
    cluster.run(0.1)
    cluster.inject("kill", "a", for_s=4)
    cluster.inject("kill", "b", for_s=0.5)
    cluster.run(7)
    assert order.declined.reason == "no_such_link"
    found = cluster.app("b").ask(wire.LookUp, order=order.name)
    assert (found.state, found.refusal and found.refusal.reason) == ("unknown", "no_such_link")


def test_so_does_one_that_the_lead_has_called_unconfirmed_alone():
    cluster = Cluster([link()], seed=1)
    cluster.inject("cut", "a>b", for_s=0.5)
    order = cluster.app("b").order("a", key(50, 1000))
    cluster.run(0.1)
    cluster.inject("kill", "a", for_s=0.1)
    remove(cluster, with_peer=1, for_s=30)
    cluster.run(33)
    assert order.declined
    for node in "ab":
        found = cluster.app(node).ask(wire.LookUp, order=order.name)
        assert (found.state, found.refusal and found.refusal.reason) == ("unknown", "no_such_link")


def test_a_receiver_is_told_of_a_failure_that_the_other_end_has_forgotten():
    cluster = Cluster([link()], seed=1, retention_s=1)
    events = cluster.app("a").watch()
    acknowledged(cluster, "b", "a", key(100, 1000))
    remove(cluster, "b", with_peer=1, for_s=16)
    cluster.run(18)
    assert [str(e.outcome) for e in events if hasattr(e, "outcome")] == ["failed: deadline"]


@pytest.mark.parametrize("lead_restarts", [False, True])
def test_a_seal_that_the_receivers_end_never_had_is_not_fulfilled(lead_restarts):
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, "a", "b", key(20))
    cluster.inject("pause_app", "a/app", for_s=0.6)
    cluster.run(0.5)
    remove(cluster, "b")
    cluster.run(2)
    assert cluster.app("b").ask(wire.LookUp, order=order.name).state == "failed"
    restart(cluster, {"b": None})
    if lead_restarts:
        cluster.inject("kill", "a", for_s=0.1)
    remove(cluster, "a")
    assert run_to_end(cluster, order) == FAILED
    cluster.run(1)
    assert states(cluster, order) == {"failed"}


@WITH_PEER
def test_an_order_with_no_holder_gets_an_outcome_for_the_retention_time(with_peer):
    cluster = Cluster([link()], seed=1, retention_s=10)
    order = acknowledged(cluster, "a", "b", key(100_000, 600_000))
    for node in "ab":
        cluster.inject("kill_app", f"{node}/app", FOR_GOOD_S, DETACHES)
    cluster.run(1)
    for node in "ab":
        cluster.inject("kill", node, for_s=1)
    remove(cluster, with_peer=with_peer)
    said = []
    for _ in range(14):
        cluster.run(2)
        said.append(cluster.operator("a").ask(wire.LookUp, order=order.name).state)
    assert said.count("unconfirmed") >= 5


def test_a_repeat_is_not_refused_for_good_while_the_link_waits_for_its_peer():
    cluster = Cluster([link()], seed=1)
    run_to_end(cluster, cluster.app("a").order("b", key(10), id="done"))
    cluster.run(1)
    cluster.inject("kill", "a", for_s=1)
    cluster.inject("kill", "b", for_s=FOR_GOOD_S)
    remove(cluster)
    cluster.run(3)
    client = RawClient(cluster, "a", "app")
    placing = {"id": "done", "receiver": "app", "submitted": cluster.loop.now, "terms": terms()}
    assert client.answer_to(client.line("order", peer="b", **placing))["quote"]["retry_after_ms"]


def test_no_heir_fulfils_an_order_that_a_lost_disk_had_failed():
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, "b", "a", key(20))
    cluster.inject("pause_app", "a/app", for_s=0.6)
    cluster.run(0.5)
    remove(cluster, "b")
    assert run_to_end(cluster, order) == FAILED
    cluster.inject("kill_app", "b/app", FOR_GOOD_S)
    restart(cluster, {"b": None})
    remove(cluster, "a")
    cluster.run(1)
    heir = RawClient(cluster, "b", "app", "heir")
    resume = heir.line("resume", order=order.name, peer="a", through=20, take_over=True)
    assert heir.answer_to(resume)["state"] == "running"
    cluster.run(130)
    assert states(cluster, order) - {"running"} == {"failed", "unconfirmed"}


def test_an_heir_fulfils_an_order_that_was_complete_at_the_removal():
    cluster = Cluster([link()], seed=1)
    holder = RawClient(cluster, "a", "app")
    holder.send(
        "order", id="1", peer="b", receiver="app", submitted=cluster.loop.now, terms=terms()
    )
    cluster.run(1)
    holder.send("ack", order="a/app/1", through=10)
    holder.close()
    cluster.run(0.1)
    remove(cluster)
    cluster.run(1)
    heir = RawClient(cluster, "a", "app", "heir")
    resume = heir.line("resume", order="a/app/1", peer="b", through=10, take_over=True)
    assert heir.answer_to(resume)["state"] == "fulfilled"


@WITH_PEER
def test_an_order_that_a_dead_lead_never_answered_frees_its_id(with_peer):
    cluster = Cluster([link(), link("b", "c")], seed=1)
    cluster.inject("kill", "a", for_s=FOR_GOOD_S)
    run_to_end(cluster, cluster.app("b").order("a", key(10), id="key"))
    remove(cluster, with_peer=with_peer)
    cluster.run(2)
    client = RawClient(cluster, "b", "app")
    placing = {"id": "key", "receiver": "app", "submitted": cluster.loop.now, "terms": terms()}
    assert client.answer_to(client.line("order", peer="c", **placing))["type"] == "acknowledged"


def test_a_pause_does_not_expire_the_outcomes_of_a_link_whose_peer_has_left():
    cluster = Cluster([link()], seed=1, retention_s=20)
    holder = RawClient(cluster, "a", "app")
    holder.send(
        "order", id="1", peer="b", receiver="app", submitted=cluster.loop.now, terms=terms()
    )
    cluster.run(1)
    had = outcomes_in(holder)
    holder.close()
    remove(cluster, with_peer=1)
    cluster.run(6)
    cluster.inject("pause", "a", for_s=30)
    cluster.run(36)
    later = RawClient(cluster, "a", "app", "later")
    later.send("resume", order="a/app/1", peer="b", through=0, take_over=True, claim=1)
    cluster.run(0.1)
    assert (len(had), outcomes_in(later)) == (10, had)


def test_an_order_with_no_holder_is_not_called_running_if_both_ends_were_down_at_the_removal():
    """Both disks may be old and lack its fulfilment, and no station is left to tell."""
    cluster = Cluster([link()], seed=1)
    sets = Terms("keep", 2, 0.8, 60_000, together=True, hold_ms=5, period_ms=100, periods=500)
    order = acknowledged(cluster, "a", "b", sets)
    cluster.inject("kill_app", "a/app", FOR_GOOD_S, DETACHES)
    cluster.run(1)
    for node in "ab":
        cluster.inject("kill", node, for_s=1)
    remove(cluster)
    for for_s, state in ((10, "catching_up"), (60, "unconfirmed")):
        cluster.run(for_s)
        assert cluster.operator("a").ask(wire.LookUp, order=order.name).state == state


def removed_from_a_dead_neighbour(restarts, with_peer=0):
    cluster = Cluster([link()], seed=1)
    acknowledged(cluster, "a", "b", key(300_000, 3_000_000))
    cluster.inject("kill", "b", for_s=FOR_GOOD_S)
    if restarts:
        cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)
    remove(cluster, with_peer=with_peer)
    cluster.run(8)
    return cluster


def answers_of(cluster, id):
    """To an order whose ID another client may have used, and to a request for the open ones."""
    order = cluster.app("a").order("b", ONE_PAIR, id=id)
    run_to_end(cluster, order)
    listed = cluster.app("a").ask(wire.GetOrders, peer="b")
    return order.declined.reason, order.declined.retry_after_ms is None, type(listed)


@pytest.mark.parametrize(("restarts", "with_peer"), [(False, 0), (True, 1)])
def test_a_removed_link_to_a_dead_neighbour_answers_for_good(restarts, with_peer):
    cluster = removed_from_a_dead_neighbour(restarts, with_peer)
    assert answers_of(cluster, "chosen") == ("no_such_link", True, wire.Orders)


def test_an_end_whose_disk_may_be_old_says_to_ask_again_while_its_neighbour_may_return():
    cluster = removed_from_a_dead_neighbour(restarts=True)
    assert answers_of(cluster, "chosen") == ("link_down", False, wire.Error)


@ENDS
def test_a_receiver_is_not_told_unconfirmed_however_long_a_node_of_the_network_is_away(
    requester, receiver
):
    cluster = Cluster([link()], seed=1, retention_s=30)
    order = acknowledged(cluster, requester, receiver, key(20, 5000))
    cluster.run_until(lambda: order.outcome)
    cluster.inject("pause", requester, for_s=100)
    remove(cluster)
    cluster.run(90)
    assert cluster.app(receiver).ask(wire.LookUp, order=order.name).state == "catching_up"
    cluster.run(20)
    outcomes = recorded(cluster, records.Outcome, receiver, order)
    assert [told.state for told in outcomes] == ["fulfilled"]


@ENDS
def test_a_restarted_receivers_end_gives_an_outcome_soon_after_the_deadline(requester, receiver):
    """Its disk may lack a client that finished the order, so it cannot say `failed`."""
    cluster = Cluster([link()], seed=1)
    order = acknowledged(cluster, requester, receiver, key(1500, 15_000))
    cluster.run(1)
    cluster.inject("kill", requester, for_s=FOR_GOOD_S)
    cluster.inject("kill", receiver, for_s=0.1)
    cluster.run(1)
    remove(cluster, receiver, with_peer=1)
    cluster.run(20)
    outcomes = recorded(cluster, records.Outcome, receiver, order)
    assert [(told.state, told.reason) for told in outcomes] == [("unconfirmed", None)]


def test_a_request_that_a_lone_lead_has_failed_is_not_put_again_once_the_link_is_back():
    cluster = Cluster([link()], seed=1)
    cluster.inject("cut", "a>b", for_s=0.05)
    order = cluster.app("b").order("a", key(100))
    cluster.run(0.01)
    remove(cluster, "a", with_peer=1, for_s=0.2)
    cluster.run(0.1)
    assert [each.state for each in recorded(cluster, records.Outcome, "a")] == ["failed"]
    cluster.inject("wipe", "a", for_s=0.01)
    cluster.run(3)
    assert order.declined and order.declined.reason == "no_such_link"
    assert "fulfilled" not in states(cluster, order)
    assert run_to_end(cluster, cluster.app("b").order("a", key(100))) == ["fulfilled"]
