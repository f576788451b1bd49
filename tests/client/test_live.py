"""Both clients, against real node processes."""

import asyncio
import math
import threading

import msgspec
import pytest

import entlink
from entlink import AsyncClient, Client, Terms
from entlink.client import events
from entlink.model.time import NEVER

KEEP = {"pairs": 4, "min_fidelity": 0.9, "deadline_ms": 20_000, "together": True, "hold_ms": 5000}
MEASURE = {"pairs": 1500, "min_fidelity": 0.9, "deadline_ms": 120_000}


@pytest.fixture
def alice(cluster):
    with Client(cluster.credential("a", "alice")) as client:
        yield client


@pytest.fixture
def bob(cluster):
    with Client(cluster.credential("b", "bob")) as client:
        client.accept("*/alice")
        yield client


def read_in_background(order):
    """Returns a call that waits for the order's end, and gives its pairs."""
    pairs = []
    thread = threading.Thread(target=lambda: pairs.extend(p for block in order for p in block))
    thread.start()
    return lambda: thread.join() or pairs


def labels(pairs):
    return [(pair.id, pair.order, pair.bell, pair.position) for pair in pairs]


@pytest.mark.parametrize(("here", "there"), [("a", "b"), ("b", "a")])
def test_stored_pairs_match_at_both_ends_and_can_be_worked_on(cluster, here, there):
    async def work(client, order, angle):
        block = await anext(order)
        assert await client.correct(block)
        assert await client.rotate(block, "x", angle)
        bits = await client.measure(block)
        assert await client.measure(block) == [None] * len(block)
        assert (await order.outcome()).fulfilled
        return list(block), bits

    async def main():
        async with (
            AsyncClient(cluster.credential(here, "alice")) as alice,
            AsyncClient(cluster.credential(there, "bob")) as bob,
        ):
            await bob.accept("*/alice")
            order = await alice.create_keep(there, "bob", **KEEP | {"pairs": 15})
            ends = work(alice, order, math.pi), work(bob, await bob.receive_keep(), 0)
            return await asyncio.gather(*ends)

    (ours, our_bits), (theirs, their_bits) = asyncio.run(main())
    assert labels(ours) == labels(theirs)
    assert all(0.9 <= pair.fidelity <= 0.98 for pair in ours + theirs)
    assert sum(a != b for a, b in zip(our_bits, their_bits, strict=True)) >= 10


def test_a_caller_that_retries_a_standing_refusal_lets_its_other_tasks_run(cluster, bob):
    async def main():
        async with AsyncClient(cluster.credential("a", "alice")) as alice:
            await alice.links()
            alice.session._holdback.note("b", 2000, NEVER // 2)
            other = asyncio.ensure_future(asyncio.sleep(0))
            for _ in range(5):
                with pytest.raises(entlink.Refused) as refused:
                    await alice.create_keep("b", "bob", **KEEP)
                assert refused.value.cause == "cpu"
            assert other.done()

    asyncio.run(main())


def test_questions_refusals_and_caller_errors_are_told_apart(cluster, alice, bob):
    assert [(link.peer, link.calibration.qubits) for link in bob.links()] == [("a", 20), ("c", 20)]
    assert alice.quote("b", Terms("keep", 1, 0.9, 5000)).reason is None
    assert alice.look_up("nothing").state == "unknown"
    for changes, reason in [
        ({"min_fidelity": 0.99}, "fidelity_unreachable"),
        ({"pairs": 21}, "too_few_qubits"),
        ({"peer": "c"}, "no_such_link"),
        ({"receiver": "alice"}, "not_accepting"),
    ]:
        with pytest.raises(entlink.Refused) as refusal:
            alice.create_keep(**{"peer": "b", "receiver": "bob"} | KEEP | changes, id=reason)
        assert refusal.value.reason == reason
        alice.cancel(reason)
    assert alice.cancel("nothing") == entlink.NotFound("a/alice/nothing", asked=("b",))
    with pytest.raises(entlink.InvalidRequest, match="no such order"):
        alice.cancel("b/bob/nothing")
    with pytest.raises(entlink.InvalidRequest, match="call `accept` first"):
        alice.receive()
    with pytest.raises(TimeoutError):
        bob.receive_measure(timeout_s=0.01)
    with pytest.raises(entlink.Denied):
        alice.inspect()
    with Client(cluster.credential("a", "operator")) as operator:
        operator.drain()
        assert operator.inspect("b").draining
    with pytest.raises(entlink.Denied):
        Client(msgspec.structs.replace(alice.credential, token="wrong")).connect()


def test_pairs_that_nobody_reads_fail_the_order_and_are_void_at_the_other_end(alice, bob):
    order = alice.create_keep("b", "bob", **KEEP)
    unread = bob.receive_keep()
    (block,) = order
    assert str(order.outcome()) == str(unread.outcome()) == "failed: handover_missed"
    assert [(b.ids, b.lost) for b in unread] == [(block.ids, True)]
    assert [run.first_pair for run in order.void] == block.ids[:1]


@pytest.mark.parametrize("victim", ["a", "b"])
def test_a_measured_order_survives_a_killed_node(cluster, alice, bob, victim):
    order = alice.create_measure("b", "bob", **MEASURE)
    theirs = read_in_background(bob.receive_measure())
    ours = list(next(order))
    cluster.kill_and_restart(victim)
    ours += [pair for block in order for pair in block]
    assert order.outcome().fulfilled
    assert labels(ours) == labels(theirs())
    assert sum(not (a.lost or b.lost) for a, b in zip(ours, theirs(), strict=True)) == 1500


@pytest.mark.parametrize("restarts", ["requester", "receiver"])
def test_an_application_restarts_from_its_saved_cursor(cluster, alice, bob, restarts):
    placed = alice.create_measure("b", "bob", **MEASURE, auto_ack=restarts != "requester")
    received = bob.receive_measure(auto_ack=restarts != "receiver")
    client, order = (alice, placed) if restarts == "requester" else (bob, received)
    theirs = read_in_background(received if restarts == "requester" else placed)
    ours = list(next(order))
    saved = msgspec.json.encode(order.cursor)  # and never acknowledged
    order.detach()
    client.close()
    with Client(client.credential) as successor:
        order = successor.resume(msgspec.json.decode(saved, type=entlink.Cursor))
        ours += [pair for block in order for pair in block]
        assert order.outcome().fulfilled
    assert labels(ours) == labels(theirs())
    assert len(ours) == 1500


@pytest.mark.parametrize(("here", "there"), [("a", "b"), ("b", "a")])
def test_a_requester_that_saved_its_last_pair_and_restarted_still_fulfils(cluster, here, there):
    with Client(cluster.credential(there, "bob")) as bob:
        bob.accept("*/alice")
        with Client(cluster.credential(here, "alice")) as alice:
            order = alice.create_measure(there, "bob", **MEASURE | {"pairs": 1}, auto_ack=False)
            received = bob.receive_measure()
            assert next(order).ids == next(received).ids
            received.acknowledge()
            bob.links()  # a round trip, so that its node has the acknowledgement
            order.detach()
        with Client(alice.credential) as successor:
            assert successor.resume(order.cursor).outcome().fulfilled
        assert received.outcome().fulfilled


def test_an_order_ends_although_its_node_is_dead(cluster, alice, bob):
    order = alice.create_measure("b", "bob", pairs=10, min_fidelity=0.9, deadline_ms=1500, id="x")
    cluster.supervisor.kill("a")
    assert str(order.outcome()) == "failed: deadline"
    alice.timeout_s = 0.05
    with pytest.raises(entlink.NodeUnreachable):
        alice.links()
    with pytest.raises(entlink.NodeUnreachable, match="cannot reach node a"):
        Client(alice.credential, timeout_s=0.05).connect()
    cluster.supervisor.start("a")
    assert bob.receive().outcome().state == "failed"


def test_cancelling_closing_and_reusing_an_id(cluster, alice, bob):
    endless = MEASURE | {"pairs": 20_000, "deadline_ms": 600_000}
    seen = []
    with Client(alice.credential, on_event=seen.append) as other:
        order = other.create_measure("b", "bob", **endless)
        first = next(order)
        order.cancel()
        blocks = [first, *order]
        assert str(order.outcome()) == "failed: cancelled"
        other.create_measure("b", "bob", **endless, id="left-open")
        with pytest.raises(entlink.HeldElsewhere, match="running"):
            alice.create_measure("b", "bob", **endless, id="left-open")
    assert [event.block for event in seen if isinstance(event, events.PairsReported)] == blocks
    assert alice.look_up("left-open").reason == "cancelled"
    with pytest.raises(entlink.ClientClosed):
        other.links()


def test_an_order_can_stand_for_its_name(alice, bob):
    order = alice.create_measure("b", "bob", **MEASURE)
    assert alice.look_up(order).state == "running"
    bob.cancel(bob.receive())
    assert order.outcome().reason == "cancelled"


def test_tls_trusts_only_the_credentials_certificate(make_cluster):
    cluster = make_cluster(tls=True)
    with Client(cluster.credential("a", "alice")) as client:
        assert [link.peer for link in client.links()] == ["b"]
    stranger = entlink.Credential.load(cluster.credential("b", "bob")).ca
    with pytest.raises(entlink.NodeUnreachable, match="CERTIFICATE_VERIFY_FAILED"):
        Client(msgspec.structs.replace(client.credential, ca=stranger), timeout_s=1).connect()
