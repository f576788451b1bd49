"""A verdict that no client waits for shares later syncs, and is still told only once it is safe."""

import pytest
from msgspec import to_builtins

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.wire import client_messages as wire
from entlink.wire.channel import Pace
from entlink.wire.peer_messages import DiskState
from tests.support.disks import ENDS
from tests.support.raw_client import RawClient
from tests.support.virtual import ONE_PAIR, audited, link, recorded, run_to_end

PROMPT_S = 0.005
EITHER_NODE = pytest.mark.parametrize("node", "ab")


@pytest.fixture
def cluster():
    cluster = Cluster([link()], seed=1, timing=Timing(patient_clients=True))
    cluster.run(5)
    return cluster


def fulfilled(cluster, requester, receiver):
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    assert run_to_end(cluster, order) == ["fulfilled"]
    cluster.run(0.02)
    return order


def heard(cluster, node, order):
    return [each.state for each in recorded(cluster, records.Outcome, node, order)]


def lose_patience(app):
    app.post(lambda: app.session.hurry(app.now()))


def syncs(cluster):
    return sum(cluster.inspect(node).counters["syncs"] for node in "ab")


@ENDS
def test_orders_in_a_row_take_one_sync_at_each_end(cluster, requester, receiver):
    before = syncs(cluster)
    orders = [fulfilled(cluster, requester, receiver) for _ in range(20)]
    assert syncs(cluster) - before == 40
    assert [heard(cluster, receiver, order) for order in orders] == [["fulfilled"]] * 19 + [[]]
    cluster.run(2)
    assert heard(cluster, receiver, orders[-1]) == ["fulfilled"]
    assert cluster.app(requester).session.settled
    audited(cluster)


@ENDS
@pytest.mark.parametrize("company", ["nothing", "another order", "hurry"])
def test_the_news_of_a_safe_verdict_waits_for_company_but_not_past_its_rest(
    requester, receiver, company
):
    cluster = Cluster([link()], ("app", "other"), seed=1, timing=Timing(patient_clients=True))
    cluster.run(2)
    holder, waited = cluster.app(requester), 0
    for _ in range(5):
        order = fulfilled(cluster, requester, receiver)
        cluster.app(requester, "other").order(receiver, ONE_PAIR)  # Its syncs cover the verdict.
        cluster.run(0.1)
        waited += not (heard(cluster, receiver, order) or holder.session.settled)
        if company == "another order":
            holder.order(receiver, ONE_PAIR)
        for node in "ab" if company == "hurry" and waited else "":
            lose_patience(cluster.app(node))
        cluster.run(1.9 if company == "nothing" or not waited else PROMPT_S)
        assert heard(cluster, receiver, order) == ["fulfilled"] and not order.unrecorded
        cluster.run(0.3)
    assert waited
    audited(cluster)


@ENDS
@EITHER_NODE
def test_one_client_that_waits_has_the_verdict_synced_at_once(cluster, requester, receiver, node):
    resting = fulfilled(cluster, requester, receiver)
    lose_patience(cluster.app(node))
    cluster.run(PROMPT_S)
    assert heard(cluster, receiver, resting) == ["fulfilled"]
    assert heard(cluster, receiver, fulfilled(cluster, requester, receiver)) == ["fulfilled"]
    assert cluster.app(requester).session.settled


@ENDS
@EITHER_NODE
def test_the_rest_ends_at_both_ends_though_one_knows_the_verdict_to_be_safe(
    cluster, requester, receiver, node
):
    order = fulfilled(cluster, requester, receiver)
    for each in "ab":
        cluster.app(each).ask(wire.Sync)
    end = cluster.nodes[node].node.links.use("a:b").end
    end.peer.send(DiskState(), Pace.TWICE)  # Any datagram takes this end's `Synced` along.
    cluster.inspect(node)
    cluster.run(2)
    assert heard(cluster, receiver, order) == ["fulfilled"]
    assert cluster.app(requester).session.settled


@ENDS
@pytest.mark.parametrize("after_ms", range(8))
def test_a_receiver_may_begin_to_wait_at_any_moment(cluster, requester, receiver, after_ms):
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    cluster.run_until(lambda: recorded(cluster, records.Stored, receiver))
    cluster.run(after_ms / 1000)
    lose_patience(cluster.app(receiver))
    cluster.run(2 * PROMPT_S)
    assert heard(cluster, receiver, order) == ["fulfilled"]


@ENDS
@EITHER_NODE
def test_a_look_up_makes_the_verdict_safe_and_then_tells_it(cluster, requester, receiver, node):
    order = fulfilled(cluster, requester, receiver)
    asked_s = cluster.now_s
    assert cluster.operator(node).ask(wire.LookUp, order=order.name).state == "fulfilled"
    assert cluster.now_s - asked_s < PROMPT_S
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run(1)
    assert cluster.operator(receiver).ask(wire.LookUp, order=order.name).state == "fulfilled"


@ENDS
def test_nobody_is_told_while_the_verdict_cannot_be_made_safe(cluster, requester, receiver):
    order = fulfilled(cluster, requester, receiver)
    cluster.inject("cut", "a:b", for_s=4)
    asked_s = cluster.now_s
    assert cluster.operator(receiver).ask(wire.LookUp, order=order.name).state == "running"
    assert cluster.now_s - asked_s < 0.2
    cluster.run(3)
    assert heard(cluster, receiver, order) == []
    cluster.run(2)
    assert heard(cluster, receiver, order) == ["fulfilled"]
    audited(cluster)


@ENDS
def test_a_resting_verdict_outlives_the_holder_s_whole_machine(cluster, requester, receiver):
    order = fulfilled(cluster, requester, receiver)
    cluster.inject("wipe", requester, for_s=0.1)
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.run(1)
    assert heard(cluster, receiver, order) == ["fulfilled"]


@ENDS
def test_the_holder_repeats_a_resting_verdict_that_both_nodes_lose(cluster, requester, receiver):
    order = fulfilled(cluster, requester, receiver)
    cluster.inject("power_cut", "*", for_s=0.1)
    cluster.run(3)
    assert heard(cluster, receiver, order) == ["fulfilled"]
    audited(cluster)


@ENDS
def test_a_holder_that_closes_does_not_wait_for_the_rest_to_end(cluster, requester, receiver):
    fulfilled(cluster, requester, receiver)
    app = cluster.app(requester)
    app.post(lambda: app.session.close(app.now()))
    cluster.run(PROMPT_S)
    assert app.session.settled


@ENDS
def test_a_resting_verdict_outlives_every_process(cluster, requester, receiver):
    order = fulfilled(cluster, requester, receiver)
    cluster.inject("kill", "*", for_s=0.1)
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.run(1)
    assert heard(cluster, receiver, order) == ["fulfilled"]
    audited(cluster)


@ENDS
@pytest.mark.parametrize("hindrance", ["cut", "disk_full"])
def test_a_start_tells_a_written_verdict_only_once_safe(cluster, requester, receiver, hindrance):
    order = fulfilled(cluster, requester, receiver)
    cluster.inject("kill", "*", for_s=0.1)
    cluster.inject("kill_app", requester, for_s=1000)
    cluster.inject(hindrance, "a:b" if hindrance == "cut" else requester, for_s=10)
    cluster.run(1)
    assert cluster.operator(receiver).ask(wire.LookUp, order=order.name).state != "fulfilled"
    assert heard(cluster, receiver, order) == []
    cluster.run(12)
    assert heard(cluster, receiver, order) == ["fulfilled"]


def ask_after(cluster, order, node, peer, how):
    """Another client asks about the order in one of the ways that there are."""
    asker, name = RawClient(cluster, node, "app"), order.name
    if how == "order":
        place = {"id": name.rpartition("/")[2], "peer": peer, "receiver": "app"}
        asker.send(how, **place, terms=to_builtins(ONE_PAIR), submitted=cluster.loop.now)
    elif how in ("resume", "take_over"):
        asker.send("resume", order=name, peer=peer, through=1, take_over=how == "take_over")
    elif how == "accept":
        asker.send(how, ref=1, senders=["*/*"])
    elif how:
        asker.send(how, ref=1, order=name, peer=peer)
    return asker


@ENDS
@EITHER_NODE
@pytest.mark.parametrize(
    "how", ["", "look_up", "get_orders", "cancel", "order", "resume", "take_over", "accept", "sync"]
)
def test_two_power_cuts_take_only_a_verdict_that_nobody_was_told(requester, receiver, node, how):
    lost = 0
    for seed, after_us in enumerate([0, 300, 600, 900, 5000] * 2):
        cluster = Cluster([link()], seed=seed, timing=Timing(patient_clients=True, lifelines=True))
        cluster.run(0.5)
        order = fulfilled(cluster, requester, receiver)
        asker = ask_after(cluster, order, node, "ab".replace(node, ""), how)
        cluster.run(after_us / 1e6)
        cluster.inject("power_cut", "*", for_s=0.1)
        cluster.run(0.01)  # What the nodes had sent still arrives.
        is_told = cluster.app(requester).session.settled or heard(cluster, receiver, order)
        is_told = is_told or any("fulfilled" in line.values() for line in asker.events)
        is_told = is_told or (how == "sync" and asker.of_type("ok"))
        assert not any("failed" in line.values() for line in asker.events)
        asker.close()
        cluster.inject("kill_app", requester, for_s=1000)
        cluster.run(8)
        state = cluster.operator(receiver).ask(wire.LookUp, order=order.name).state
        assert state == "fulfilled" or (state == "unconfirmed" and not is_told)
        lost += state == "unconfirmed"
    assert lost or how  # A question hurries the verdict, which may then always be saved.
