"""Each end of an order has one reader, and pairs that no reader can report are voided."""

from functools import partial

import pytest
from msgspec.structs import replace

from entlink.client import events
from entlink.client.stream import Cursor
from entlink.lab.virtual.cluster import Cluster
from entlink.link.host import Host
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.disks import ENDS, acknowledged, copy_disks, restart
from tests.support.raw_client import RawClient, terms
from tests.support.virtual import key, link, run_to_end

SET = {"mode": "keep", "pairs": 4, "together": True, "deadline_ms": 2000}
STANDING = Terms.standing(2, 0.9, 100, 50)


@pytest.fixture
def cluster():
    return Cluster([link()], seed=1)


def accepting(cluster, name="second", **limits):
    client = RawClient(cluster, "b", "app", name)
    client.send("accept", ref=1, senders=["*/app"], **{"max_periods": 1000} | limits)
    cluster.run(0.05)
    return client


def raw_holder(cluster, node="a", peer="b", lifeline="", **wanted):
    holder = RawClient(cluster, node, "app", "holder")
    asked = {"terms": terms(**wanted), "submitted": cluster.loop.now}
    asked |= {"lifeline": lifeline} if lifeline else {}
    holder.send("order", id="k", peer=peer, receiver="app", **asked)
    cluster.run_until(lambda: holder.of_type("acknowledged"))
    return holder


def told(seen, kind):
    return [each for each in seen if isinstance(each, kind)]


def take_over(client, peer="b", **fields):
    name = f"{client.node}/app/k"
    claim = client.line("resume", order=name, peer=peer, through=0, take_over=True, **fields)
    return client.answer_to(claim)


def test_an_orphan_goes_only_to_a_client_whose_limits_allow_it(cluster):
    acknowledged(cluster, "a", "b", key(5000))
    small = accepting(cluster, max_pairs=8)
    cluster.inject("kill_app", "b", for_s=1000)
    cluster.run(5)
    assert not small.of_type("incoming") and accepting(cluster, "large").of_type("incoming")


@pytest.mark.parametrize("wanted", [key(2000), STANDING], ids=["measured", "standing"])
def test_a_restarted_node_waits_for_the_client_that_was_reading(cluster, wanted):
    order = acknowledged(cluster, "a", "b", wanted)
    cluster.run(1)
    cluster.inject("pause_app", "b", for_s=2)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(0.5)
    second = accepting(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"] and not second.of_type("incoming")


def test_a_receiver_that_was_replaced_while_away_hears_the_outcome(cluster):
    seen = cluster.app("b").watch()
    order = acknowledged(cluster, "a", "b", key(3000))
    cluster.run(1)
    cluster.inject("pause_app", "b", for_s=6)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(0.5)
    second = accepting(cluster)
    while not order.outcome and cluster.now_s < 30:
        cluster.run(0.2)
        for pairs in second.of_type("measured_pairs")[-1:]:
            second.send("ack", order=order.name, through=pairs["position"] + len(pairs["seqs"]))
    cluster.run(1)
    assert [str(each.outcome) for each in told(seen, events.OrderEnded)] == ["fulfilled"]


def test_a_receiver_that_gets_its_order_back_goes_on_from_the_nodes_cursor(cluster):
    order = acknowledged(cluster, "a", "b", key(3000))
    cluster.run(1)
    cluster.inject("pause_app", "b", for_s=7)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.run(0.5)
    second = accepting(cluster)
    cluster.run(5)
    pairs = second.of_type("measured_pairs")[-1]
    second.send("ack", order=order.name, through=pairs["position"] + len(pairs["seqs"]))
    cluster.run(0.1)
    second.close()
    assert run_to_end(cluster, order, within_s=20) == ["fulfilled"]


@pytest.mark.parametrize("node_restarts", [False, True])
def test_a_receivers_only_client_is_in_no_doubt_about_what_it_lost(cluster, node_restarts):
    seen = cluster.app("b").watch()
    order = acknowledged(cluster, "a", "b", Terms("keep", 16, 0.8, 5000, together=True))
    cluster.run(0.002)
    if node_restarts:
        cluster.inject("kill", "b", for_s=0.3)
    else:
        cluster.app("b").disconnect(10**9)
        cluster.inject("pause_app", "b", for_s=0.3)
    run_to_end(cluster, order)
    cluster.run(1)
    blocks = [each.block for each in told(seen, events.PairsReported)]
    assert [(block.lost, block.in_doubt) for block in blocks] == [(True, False)]


@ENDS
def test_an_order_that_its_holder_has_let_go_is_not_served(cluster, requester, receiver):
    order, app = acknowledged(cluster, requester, receiver, STANDING), cluster.app(requester)
    cluster.run(1)
    app.post(lambda: app.session.detach(order, app.now()))
    for _ in range(2):
        cluster.run(1)
        found = cluster.operator(requester).ask(wire.LookUp, order=order.name)
        assert not found.attended and found.committed <= order.cursor.through + 2
        cluster.inject("kill", requester, for_s=0.1)


@ENDS
def test_a_resumption_that_was_given_up_leaves_the_order_free(cluster, requester, receiver):
    raw_holder(cluster, requester, receiver, pairs=5000).close()
    app = cluster.app(requester)
    cluster.inject("pause", receiver, for_s=0.5)
    order = app.session.resume(Cursor(f"{requester}/app/k", receiver), app.now())
    app.nudge()
    cluster.run(0.1)
    app.post(lambda: app.session.detach(order, app.now()))
    cluster.run(1)
    assert take_over(RawClient(cluster, requester, "app"), receiver, if_abandoned=True)["holding"]


def test_a_receiver_that_gave_up_resuming_is_offered_the_order(cluster):
    order, bob = acknowledged(cluster, "a", "b", key(2000)), cluster.app("b")
    bob.habits = replace(bob.habits, resumes=False)
    cluster.inject("pause", "a", for_s=3)
    cluster.inject("kill", "b", for_s=0.1)
    cluster.inject("kill_app", "b", for_s=0.1)
    cluster.run(1)
    mine = bob.session.resume(Cursor(order.name, "a"), bob.now())
    bob.post(lambda: bob.session.detach(mine, bob.now()))
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_a_holder_with_a_lifeline_is_replaced_only_on_proof(cluster):
    raw_holder(cluster, lifeline="first", pairs=5000).close()
    repeat = RawClient(cluster, "a", "app")
    for _ in range(40):
        assert not take_over(repeat, if_abandoned=True, gone="another").get("holding")
        cluster.run(0.1)
    assert take_over(repeat, if_abandoned=True, gone="first")["holding"]


def test_a_holder_that_is_known_to_live_is_not_given_up_as_one_that_hung_up(cluster):
    cluster.nodes["a"].node.use_lifelines({"first": True}.get)
    holder = raw_holder(cluster, lifeline="first", deadline_ms=1000)
    cluster.run(0.7)
    holder.send("ack", order="a/app/k", through=10)
    cluster.run_until(lambda: holder.of_type("complete"))
    holder.close()
    cluster.run(20)
    assert cluster.operator("b").ask(wire.LookUp, order="a/app/k").state == "catching_up"


@ENDS
def test_an_heir_finds_a_sealed_order_fulfilled(cluster, requester, receiver):
    holder = raw_holder(cluster, requester, receiver)
    cluster.run(1)
    holder.send("ack", order=f"{requester}/app/k", through=10)
    holder.close()
    cluster.run(1)
    assert take_over(RawClient(cluster, requester, "app"), receiver)["state"] == "fulfilled"


def test_no_order_comes_in_after_the_answer_to_an_accept_that_stops(cluster):
    cluster.app("b").accept_orders(accepting=False)
    bob = accepting(cluster)
    cluster.inject("disk_slow", "b", for_s=1, value=50)
    cluster.app("a").order("b", key(10))
    cluster.run(0.02)
    bob.send("accept", ref=2, senders=[])
    cluster.run(0.5)
    assert [e["type"] for e in bob.events if e["type"] in ("ok", "incoming")][1:] == [
        "incoming",
        "ok",
    ]


@ENDS
@pytest.mark.parametrize("fault", ["kill_app", "pause_app"])
def test_a_standing_order_runs_to_its_end_without_its_receiver(cluster, requester, receiver, fault):
    order = acknowledged(cluster, requester, receiver, STANDING)
    cluster.run(4.5)
    cluster.inject(fault, receiver, for_s=1000)
    assert run_to_end(cluster, order) == ["fulfilled"]


@ENDS
@pytest.mark.parametrize("is_known_dead", [False, True])
def test_a_set_that_a_lost_requester_never_reported_is_void(requester, receiver, is_known_dead):
    cluster = Cluster([link()], seed=1, retention_s=100)
    if is_known_dead:
        cluster.nodes[requester].node.use_lifelines({"first": False}.get)
    seen = cluster.app(receiver).watch()
    holder = raw_holder(cluster, requester, receiver, "first", **SET)
    cluster.run_until(lambda: holder.of_type("stored_pairs"))
    holder.close()
    cluster.run(1)
    if not is_known_dead:
        cluster.run(90)
        assert not told(seen, events.PairsVoided)  # It may only be cut off, and have them.
        cluster.run(20)
    assert [each.positions for each in told(seen, events.PairsVoided)] == [range(4)]
    cluster.run(5)  # until the order has its outcome
    heir = RawClient(cluster, requester, "app")
    take_over(heir, receiver, claim=1)
    cluster.run(0.1)
    assert [(len(e["seqs"]), e["in_doubt"]) for e in heir.of_type("lost_pairs")] == [(4, True)]


@ENDS
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(("fault", "target"), [("delay", "a:b"), ("disk_slow", "*")])
def test_a_closing_client_hears_of_its_last_stored_pairs_before_it_may_go(
    requester, receiver, seed, fault, target
):
    cluster = Cluster([link(success_prob=2e-3)], seed=seed)
    app = cluster.app(requester)
    order = acknowledged(cluster, requester, receiver, Terms("keep", 2000, 0.9, 60_000))
    cluster.inject(fault, target, for_s=10, value=5)
    cluster.run(0.05)
    app.post(lambda: app.session.close(app.now()))
    cluster.run_until(lambda: app.session.closed and app.session.settled)
    reported = order.cursor.through
    cluster.run(1)
    assert cluster.operator(receiver).ask(wire.LookUp, order=order.name).committed == reported


def test_a_client_that_fetches_a_failed_orders_pairs_gets_them_after_it_reconnects(cluster):
    holder = raw_holder(cluster, pairs=5000)
    cluster.run_until(lambda: holder.of_type("measured_pairs"))
    holder.send("verdict", order="a/app/k", peer="b", outcome="failed", reason="cancelled")
    cluster.run(1)
    holder.close()
    heir = RawClient(cluster, "a", "app", "heir")
    committed = take_over(heir, claim=1)["committed"]
    heir = RawClient(cluster, "a", "app", "heir")
    heir.send("resume", order="a/app/k", peer="b", through=0, claim=1)
    cluster.run(0.1)
    assert sum(len(each["seqs"]) for each in heir.of_type("measured_pairs")) == committed > 0


def test_a_receiver_tells_a_new_order_from_a_forgotten_one_of_its_name(cluster):
    seen = cluster.app("b").watch()
    for life, mode in enumerate(["keep", "measure", "keep", "keep"]):
        order = cluster.app("a").order("b", Terms(mode, 8, 0.9, 5000), id="k")
        assert run_to_end(cluster, order) == ["fulfilled"]
        cluster.run(0.1)
        blocks = [each.block for each in told(seen, events.PairsReported)]
        assert sum(map(len, blocks)) == 8 * (life + 1)
        cluster.inject("wipe", "*", for_s=0.1)
        cluster.inject("kill_app", "a", for_s=0.1)
        cluster.run(2)


@ENDS
def test_an_heir_that_has_every_pair_waits_for_the_receiver_after_both_nodes_restart(
    cluster, requester, receiver
):
    cluster.inject("pause_app", receiver, for_s=6)
    holder, app = raw_holder(cluster, requester, receiver), cluster.app(requester)
    cluster.run_until(lambda: holder.of_type("measured_pairs"))
    cluster.inject("kill", "*", for_s=0.1)
    cluster.run(1)
    cursor = Cursor(f"{requester}/app/k", receiver, 10, (), app.now() + 50 * 10**9, app.name)
    order = app.session.resume(cursor, app.now())
    app.nudge()
    cluster.run(1)
    app.disconnect(0)
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_pairs_whose_acknowledgement_two_old_disks_lost_are_not_void(cluster):
    seen = cluster.app("b").watch()
    order = acknowledged(cluster, "a", "b", Terms("keep", 600, 0.9, 10_000))
    cluster.run(0.3)
    disks = copy_disks(cluster)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.inject("kill_app", "a", for_s=1000)
    restart(cluster, disks)
    cluster.run(150)
    assert not cluster.operator("b").ask(wire.LookUp, order=order.name).void
    assert not told(seen, events.PairsVoided)


def test_sets_that_a_crashed_requester_may_have_saved_are_not_void(cluster, monkeypatch):
    monkeypatch.setattr("entlink.node.node.Host", partial(Host, is_alive=lambda _: False))
    seen = cluster.app("b").watch()
    order = acknowledged(cluster, "a", "b", Terms.standing(1, 0.9, 100, 80))
    cluster.run(1.5)
    had = order.cursor.through
    cluster.inject("kill_app", "a", for_s=2)
    cluster.inject("power_cut", "a", for_s=0.1)
    cluster.run(10)
    assert all(each.positions.start >= had for each in told(seen, events.PairsVoided))


@ENDS
def test_a_restart_does_not_forget_that_a_holder_has_let_go(cluster, requester, receiver):
    holder = raw_holder(cluster, requester, receiver, "first", pairs=5000)
    holder.send("let_go", order=f"{requester}/app/k", peer=receiver)
    cluster.run(0.1)
    cluster.inject("power_cut", requester, for_s=0.1)
    cluster.run(1)
    assert take_over(RawClient(cluster, requester, "app"), receiver, if_abandoned=True)["holding"]


@ENDS
def test_a_holder_that_comes_back_after_letting_go_is_not_free_to_be_replaced(
    cluster, requester, receiver
):
    holder = raw_holder(cluster, requester, receiver, "first", pairs=5000)
    holder.send("let_go", order=f"{requester}/app/k", peer=receiver)
    assert take_over(holder, receiver, lifeline="first")["holding"]
    cluster.inject("wipe", requester, for_s=0.1)
    cluster.run(1)
    repeat = RawClient(cluster, requester, "app")
    assert not take_over(repeat, receiver, if_abandoned=True).get("holding")


def test_an_order_is_offered_again_to_none_of_the_clients_that_let_it_go(cluster):
    order = acknowledged(cluster, "a", "b", key(5000))
    clients = [accepting(cluster, name) for name in "xy"]
    cluster.inject("kill_app", "b", for_s=1000)
    for _ in range(4):
        cluster.run(3)
        for client in clients:
            if client.of_type("incoming"):
                client.send("let_go", order=order.name, peer="a")
    assert [len(client.of_type("incoming")) for client in clients] == [1, 1]


def test_a_standing_order_is_taken_over_once_the_station_is_back(cluster):
    order, app = acknowledged(cluster, "a", "b", Terms.standing(1, 0.9, 100, 900)), cluster.app("a")
    app.post(lambda: app.session.detach(order, app.now()))
    cluster.inject("kill_station", "a:b", for_s=3)
    cluster.inject("kill", "*", for_s=0.1)
    cluster.run(1)
    heir = app.session.resume(Cursor(order.name, "b", period=0), app.now())
    app.nudge()
    cluster.run(5)
    assert heir.holding


@pytest.mark.parametrize("fault", ["cancel", "dead node"])
def test_an_heir_that_could_not_take_over_is_not_left_waiting(cluster, fault):
    cluster.inject("pause_app", "b", for_s=1000)
    holder, app = raw_holder(cluster), cluster.app("a")
    cluster.run_until(lambda: holder.of_type("measured_pairs"))
    cluster.inject("kill", "*", for_s=0.1)
    cluster.run(1)
    order = app.session.resume(Cursor("a/app/k", "b", 10), app.now())
    app.nudge()
    cluster.run(1)
    if fault == "cancel":
        app.post(lambda: app.session.cancel(order, app.now()))
    else:
        cluster.inject("kill", "a", for_s=1000)
    run_to_end(cluster, order, within_s=1 if fault == "cancel" else 60)
    assert order.outcome.state == "unconfirmed"
