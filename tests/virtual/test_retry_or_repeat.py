"""Only the request that made an order is a retry of it, and a link that is down stops no other."""

import pytest

from entlink.client import events
from entlink.lab.virtual.cluster import Cluster
from entlink.link import knowledge
from entlink.model.limits import MAX_PARKED_BYTES
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import ONE_PAIR, key, link, run_to_end


@pytest.fixture
def cluster():
    return Cluster([link(), link("a", "c")], ["app", "other"], seed=1)


def placing(client, peer, id="k", receiver="app", **wanted):
    asked = {"terms": terms(**wanted), "submitted": client.cluster.loop.now}
    return client.line("order", id=id, peer=peer, receiver=receiver, **asked)


def strand_b(cluster):
    """Node a restarts, and cannot catch up with b."""
    cluster.inject("kill", "b", for_s=1000)
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)


@ENDS
def test_a_later_request_of_the_same_client_gets_the_status(cluster, requester, receiver):
    client = RawClient(cluster, requester, "app")
    first = placing(client, receiver, pairs=10_000)
    assert client.answer_to(first)["type"] == "acknowledged"
    assert client.answer_to(placing(client, receiver, pairs=10_000))["type"] == "status"
    assert client.answer_to(first)["type"] == "acknowledged"


def test_an_id_that_was_refused_as_link_down_is_not_refused_for_ever(cluster):
    client = RawClient(cluster, "a", "app")
    cluster.run(0.1)
    cluster.inject("pause", "b", for_s=1.5)
    refused = client.answer_to(placing(client, "b"))
    assert refused["quote"]["reason"] == "link_down" and not refused.get("final")
    cluster.run(3)
    assert client.answer_to(placing(client, "b"))["type"] == "status"
    client.send("verdict", order="a/app/k", peer="b", outcome="failed", reason="link_down")
    cluster.run(1)
    claim = client.line("resume", order="a/app/k", peer="b", through=0, take_over=True)
    assert client.answer_to(claim)["reason"] == "link_down"


def test_a_repeat_of_an_unanswered_order_is_told_to_try_again(cluster):
    first, second = (RawClient(cluster, "b", "app", name) for name in "xy")
    cluster.run(0.1)
    cluster.inject("pause", "a", for_s=5)
    first.write(placing(first, "a"))
    cluster.run(0.01)
    second.write(placing(second, "a"))
    cluster.run(1.5)
    assert [line["quote"]["reason"] for line in second.of_type("refused")] == ["link_down"]


@pytest.mark.parametrize("both_restart", [False, True])
def test_the_verdict_on_a_repeat_that_had_no_answer_spares_the_order(cluster, both_restart):
    app = cluster.app("a")
    if both_restart:
        holder = RawClient(cluster, "a", "app")
        holder.answer_to(placing(holder, "b", id="o1", pairs=3000))
        cluster.inject("kill", "*", for_s=0.1)
        cluster.run(1)
    else:
        first = acknowledged(cluster, "a", "b", key(3000))
        app.session.detach(first, app.now())
    holder = RawClient(cluster, "a", "app")
    claim = holder.line("resume", order="a/app/o1", peer="b", through=0, take_over=True)
    assert holder.answer_to(claim)["holding"]
    repeat = app.order("b", key(3000), id="o1")
    app.session.abandon(repeat, app.now())
    cluster.run(0)
    app.disconnect(0)
    cluster.run(2)
    assert not holder.of_type("ended")


def test_another_applications_refusals_do_not_crowd_one_out(cluster):
    cluster.app("a").accept_orders(accepting=False)
    client, other = RawClient(cluster, "b", "app"), RawClient(cluster, "b", "other")
    cluster.run(0.1)
    refused = client.answer_to(line := placing(client, "a"))
    cluster.app("a").accept_orders(accepting=True)
    for number in range(300):
        other.answer_to(placing(other, "a", str(number), "nobody"))
    assert client.answer_to(line) == refused


def test_a_follower_refuses_an_order_that_its_lead_never_stores(cluster):
    cluster.inject("disk_slow", "a", for_s=10, value=500)
    order = cluster.app("b").order("a", key(1000))
    cluster.run(0.2)
    cluster.inject("kill", "a", for_s=1000)
    run_to_end(cluster, order, within_s=1)
    assert order.declined.reason == "link_down"


def test_refusals_for_a_link_that_is_down_leave_nothing_waiting(cluster):
    strand_b(cluster)
    app = cluster.app("a")
    seen = app.watch()
    for _ in range(45):
        run_to_end(cluster, *(app.order("b", ONE_PAIR) for _ in range(100)))
    cluster.run(0.001)  # The last refusals' verdicts are answered at once.
    assert app.session.settled and not any(type(each) is events.Disconnected for each in seen)


def test_a_client_with_thousands_of_unanswered_orders_keeps_its_other_links(cluster):
    cluster.inject("kill", "b", for_s=1000)
    cluster.inject("kill", "a", for_s=1)
    cluster.run(0.1)
    app = cluster.app("a")
    for _ in range(5000):
        app.order("b", key(10))
    cluster.run(2)
    seen = app.watch()
    assert run_to_end(cluster, app.order("c", ONE_PAIR)) == ["fulfilled"]
    assert not any(type(each) is events.Disconnected for each in seen)


def test_an_ack_does_not_wait_behind_a_namesake_on_a_link_that_is_down(cluster):
    strand_b(cluster)
    RawClient(cluster, "a", "app").send("resume", order="a/app/k", peer="b", through=0)
    assert run_to_end(cluster, cluster.app("a").order("c", key(100, 4000), id="k")) == ["fulfilled"]


def test_two_links_serve_their_own_orders_of_one_name(cluster):
    first = cluster.app("a").order("b", key(3000), id="k")
    cluster.run(1)
    cluster.inject("pause", "b", for_s=2)
    cluster.inject("wipe", "a", for_s=0.1)
    cluster.run(1)
    other = RawClient(cluster, "a", "app")
    assert other.answer_to(placing(other, "c", pairs=1000))["type"] == "acknowledged"
    cluster.run(5)
    other.send("ack", order=first.name, through=1000)
    cluster.run_until(lambda: other.of_type("complete"), within_s=1)
    assert run_to_end(cluster, first) == ["fulfilled"]


def test_requests_that_wait_cost_other_links_nothing(cluster, monkeypatch):
    strand_b(cluster)
    eve = RawClient(cluster, "a", "other")
    for number in range(1000):
        eve.send("resume", order=f"a/other/{number}", peer="b", through=0)
    cluster.run(0.5)
    (parked,) = cluster.nodes["a"].node._links.parking.orders
    must_wait = knowledge.must_wait

    def ask_only_other_links(end, *args):
        if end is parked:
            pytest.fail("the requests that wait were looked at again")
        return must_wait(end, *args)

    monkeypatch.setattr(knowledge, "must_wait", ask_only_other_links)
    cluster.inject("kill_station", "a:b", for_s=0.1)
    assert run_to_end(cluster, cluster.app("a").order("c", ONE_PAIR)) == ["fulfilled"]


def test_requests_that_wait_are_bounded_in_bytes(cluster):
    strand_b(cluster)
    eve = RawClient(cluster, "a", "other")
    lost = [{"position": 0, "count": 1, "first_pair": "x" * 100, "last_pair": "x" * 100}] * 200
    for _ in range(400):
        eve.send("resume", order="a/other/1", peer="b", through=1, lost=lost)
        cluster.run(0.01)
    (queue,) = cluster.nodes["a"].node.links.parking.orders.values()
    assert 0 < queue.bytes["other"] <= MAX_PARKED_BYTES and len(queue.by_order["a/other/1"]) < 400
    cluster.run_until(lambda: eve.closed, within_s=1000)


def test_the_verdict_of_a_client_that_closed_while_its_link_caught_up_is_recorded(cluster):
    holder = RawClient(cluster, "a", "app")
    holder.answer_to(placing(holder, "b"))
    cluster.run(1)
    holder.send("ack", order="a/app/k", through=10)
    cluster.run_until(lambda: holder.of_type("complete"))
    cluster.inject("pause", "b", for_s=2)
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)
    holder = RawClient(cluster, "a", "app")
    holder.send("verdict", order="a/app/k", peer="b", outcome="fulfilled")
    cluster.run(0.1)
    holder.close()
    cluster.run(3)
    assert cluster.operator("b").ask(wire.LookUp, order="a/app/k").state == "fulfilled"


@pytest.mark.parametrize("wanted", [key(1000, 5000), Terms("keep", 10_000, 0.9, 60_000)])
def test_a_holders_cancel_ends_as_cancelled_while_the_peer_is_down(cluster, wanted):
    order = acknowledged(cluster, "a", "b", wanted)
    cluster.inject("kill", "b", for_s=1000)
    cluster.app("a").cancel(order)
    assert run_to_end(cluster, order, within_s=5) == ["failed: cancelled"]


def test_a_holder_that_is_cut_off_gives_the_reason_that_the_nodes_do(cluster):
    order = acknowledged(cluster, "a", "b", key(400, 2000))
    cluster.inject("kill", "a", for_s=3)
    assert run_to_end(cluster, order) == ["failed: deadline"]
    cluster.run(3)
    assert cluster.operator("b").ask(wire.LookUp, order=order.name).reason == "deadline"


@ENDS
@pytest.mark.parametrize("seed", range(4))
def test_the_receivers_cancel_ends_as_cancelled_although_it_costs_a_pair(requester, receiver, seed):
    cluster = Cluster([link(success_prob=2e-3)], seed=seed)
    cluster.inject("delay", "a:b", for_s=10, value=5)
    order = acknowledged(cluster, requester, receiver, Terms("keep", 2000, 0.9, 60_000))
    cluster.run(0.05)
    cluster.app(receiver).ask(wire.Cancel, order=order.name)
    assert run_to_end(cluster, order) == ["failed: cancelled"]


@pytest.mark.parametrize(
    ("requester", "receiver", "receiving"),
    [("a", "b", "app"), ("b", "a", "app"), ("b", "a", "nobody")],
)
def test_a_repeat_that_comes_before_the_first_answer_waits_for_it(
    cluster, requester, receiver, receiving
):
    clients = [RawClient(cluster, requester, "app", name) for name in ("c1", "c2")]
    cluster.run(0.1)
    asked = {"terms": terms(pairs=10_000), "submitted": cluster.loop.now}
    for client in clients:
        client.answer_pings()
        client.send("order", id="k", peer=receiver, receiver=receiving, **asked)
    cluster.run(0.2)
    reasons = [line["quote"]["reason"] for each in clients for line in each.of_type("refused")]
    known = [line["state"] for each in clients for line in each.of_type("status")]
    expected = ([], ["running"]) if receiving == "app" else (["not_accepting"] * 2, [])
    assert (reasons, known) == expected
