"""`wait=True` through both clients and the command, on real processes."""

import asyncio
import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import entlink
from entlink.cli import main
from entlink.client.events import OrderAcknowledged, OrderRefused
from entlink.client.outbox import Outbox
from entlink.wire.client_messages import GetQuote, LookUp
from tests.support.cluster import PATIENCE_S, eventually

TERMS = {"pairs": 2, "min_fidelity": 0.7, "deadline_ms": 1000 * PATIENCE_S, "wait": True}


def connect(cluster, node, app, **options):
    return entlink.Client(cluster.credential(node, app), **options)


def read(order):
    list(order)
    return order.outcome().state


def count(events, kind):
    return sum(type(event) is kind for event in events)


def test_threads_get_in_as_they_came_once_the_receiver_accepts(cluster):
    events = []
    with (
        connect(cluster, "a", "alice", on_event=events.append) as alice,
        connect(cluster, "b", "bob") as bob,
        ThreadPoolExecutor(12) as pool,
    ):
        outcomes = []
        for n in range(6):
            order = lambda n=n: read(alice.create_measure("b", "bob", id=f"o{n}", **TERMS))  # noqa: E731
            outcomes.append(pool.submit(order))
            eventually(
                lambda n=n: sum(len(k.waiters) for k in [*alice._patience._lines.values()]) > n
            )
        bob.accept("a/alice/o", max_open=2)
        outcomes += [pool.submit(read, bob.receive(timeout_s=PATIENCE_S)) for _ in range(6)]
        assert {each.result() for each in outcomes} == {"fulfilled"}
        assert not alice._patience._lines
    admitted = [event.order.name for event in events if type(event) is OrderAcknowledged]
    assert admitted == [f"a/alice/o{n}" for n in range(6)]

    with connect(cluster, "a", "alice") as successor:
        again = successor.create_measure("b", "bob", id="o0", **TERMS)
        assert again.resumed and read(again) == "fulfilled"
        with pytest.raises(entlink.Refused, match="id_in_use"):
            successor.create_measure("b", "bob", id="o1", **TERMS | {"pairs": 3})


def test_no_call_waits_for_a_look_up_that_its_node_holds_back(cluster, monkeypatch):
    """A node does that while it waits for a record store."""
    held, send = set(), Outbox.send

    def hold_look_ups(outbox, request, by=0):
        held.add(request.order) if type(request) is LookUp else send(outbox, request, by)

    monkeypatch.setattr(Outbox, "send", hold_look_ups)
    with (
        connect(cluster, "a", "alice", timeout_s=2 * PATIENCE_S) as alice,
        connect(cluster, "b", "bob") as bob,
        ThreadPoolExecutor(6) as pool,
    ):
        place = lambda id: read(alice.create_measure("b", "bob", id=id, **TERMS))  # noqa: E731
        outcomes = [pool.submit(place, id) for id in ("held0", "held1", "held2")]
        eventually(lambda: len(held) == 2)  # The first in the line needs none.
        bob.accept("a/alice/held")
        outcomes += [pool.submit(read, bob.receive(timeout_s=PATIENCE_S)) for _ in range(3)]
        assert {each.result() for each in outcomes} == {"fulfilled"}


def test_a_question_that_the_deadline_cuts_short_blames_no_link(cluster, monkeypatch):
    asked, send = [], Outbox.send

    def hold_questions(outbox, request, by=0):
        asked.append(request) if type(request) is GetQuote else send(outbox, request, by)

    def names_the_last_refusal():
        asked.clear()
        with pytest.raises((entlink.Refused, entlink.Unanswered)) as raised:
            alice.create_measure("b", "bob", id="late", **TERMS | {"deadline_ms": 1500})
        return raised.value.reason is entlink.Reason.NOT_ACCEPTING and asked

    monkeypatch.setattr(Outbox, "send", hold_questions)
    with connect(cluster, "a", "alice") as alice:
        eventually(names_the_last_refusal)


def test_an_own_id_is_not_used_up_while_the_other_node_is_down(cluster):
    with (
        connect(cluster, "a", "alice") as alice,
        connect(cluster, "b", "bob") as bob,
        ThreadPoolExecutor() as pool,
    ):
        bob.accept("a/alice")
        with pytest.raises(entlink.Refused, match="no_such_link"):
            alice.create_measure("nowhere", "bob", id="own", **TERMS)
        cluster.supervisor.kill("b")
        call = pool.submit(lambda: read(alice.create_measure("b", "bob", id="own", **TERMS)))
        time.sleep(1.5)
        cluster.supervisor.start("b")
        assert read(bob.receive(timeout_s=PATIENCE_S)) == call.result() == "fulfilled"


def test_a_cancelled_task_makes_no_order_and_passes_its_turn_on(cluster):
    async def scene(alice, bob):
        async with alice, bob:
            first, second = (
                asyncio.create_task(alice.create_measure("b", "bob", **TERMS)) for _ in range(2)
            )
            while not count(events, OrderRefused):
                await asyncio.sleep(0.01)
            first.cancel()
            await bob.accept("a/alice")
            assert (await second).name == (await bob.receive()).name
            assert first.cancelled() and count(events, OrderAcknowledged) == 1

    events = []
    alice = entlink.AsyncClient(cluster.credential("a", "alice"), on_event=events.append)
    bob = entlink.AsyncClient(cluster.credential("b", "bob"))
    asyncio.run(asyncio.wait_for(scene(alice, bob), PATIENCE_S))


def test_closing_ends_every_wait(cluster):
    events = []
    with ThreadPoolExecutor() as pool:
        with connect(cluster, "a", "alice", on_event=events.append) as alice:
            calls = [pool.submit(alice.create_keep, "b", "bob", **TERMS) for _ in range(3)]
            calls.append(pool.submit(alice.create_group, [("b", "bob")], **TERMS))
            eventually(lambda: count(events, OrderRefused) > 3)
        assert all(isinstance(call.exception(PATIENCE_S), entlink.EntlinkError) for call in calls)


def test_a_group_waits_for_its_sensor(cluster):
    events = []
    with (
        connect(cluster, "b", "alice", on_event=events.append) as hub,
        connect(cluster, "a", "bob") as sensor,
        ThreadPoolExecutor() as pool,
    ):
        call = pool.submit(hub.create_group, [("a", "bob")], **TERMS)
        eventually(lambda: count(events, OrderRefused))
        sensor.accept("b/alice")
        while not sensor.group_outcome(got := sensor.receive_group(provisional=True)).fulfilled:
            pass
        assert call.result().blocks[0].ids == got.blocks[0].ids


def test_the_command_gives_up_only_at_the_deadline(cluster, capfd):
    began, credential = time.monotonic(), str(cluster.credential("a", "alice"))
    assert main(["order", "--credential", credential, "b/bob", "--wait", "--deadline-ms=1500"]) == 1
    assert time.monotonic() - began > 1.4
    assert re.search("refused|never answered", capfd.readouterr().out)


@pytest.mark.parametrize("wrong", [{"pairs": [1]}, {"deadline_ms": "1"}, {"id": "a/b"}])
def test_mistakes_are_named_before_any_wait(cluster, wrong):
    with connect(cluster, "a", "alice") as alice, pytest.raises(entlink.InvalidRequest):
        alice.create_keep("b", "bob", **TERMS | wrong)


def test_a_cancel_by_its_id_ends_a_call_that_waits(cluster):
    with connect(cluster, "a", "alice") as alice, ThreadPoolExecutor() as pool:
        call = pool.submit(alice.create_measure, "b", "bob", id="called-off", **TERMS)
        eventually(lambda: alice._patience._lines)
        assert alice.cancel("called-off") is None
        with pytest.raises(entlink.Unanswered, match="cancelled"):
            call.result()
        assert not alice._patience._lines
