"""`close` returns what its node has not recorded, and a later client hands that in."""

import asyncio

import msgspec
import pytest

from entlink import AsyncClient, Client, Cursor, InvalidRequest, Unrecorded
from entlink.client import events, unrecorded
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire
from tests.support.monitor import eventually
from tests.support.scripted_node import INCOMING, MEASURE, OWN, Script, lost_run, measured

KEY = {"pairs": 500_000, "min_fidelity": 0.8, "deadline_ms": 3_600_000}


def saved(script, name=INCOMING, peer="b"):
    """An incoming order, of which the application has saved four pairs."""
    script.say(wire.Incoming(name, peer, MEASURE, (), opened=7), measured(name, 0, 4))
    order = script.told(events.OrderIncoming)[-1].order
    script.session.acknowledge(order, script.take(order).end, script.now)
    return order


def answer_sync(script, *behind):
    (sync,) = (line for line in script.sent() if isinstance(line, wire.Sync))
    script.say(wire.Ok(sync.ref, behind))


def left(script):
    return [(report.order, report.ack.through) for report in script.session.unrecorded(script.now)]


@pytest.mark.parametrize("has_ended", [False, True])
def test_a_close_leaves_nothing_once_the_node_has_synced(has_ended):
    saved(script := Script())
    if has_ended:
        script.say(wire.Ended(INCOMING, "failed"))
    script.session.close(script.now)
    assert left(script) == [(INCOMING, 4)]
    answer_sync(script)
    assert left(script) == [] and script.session.settled


@pytest.mark.parametrize("has_ended", [False, True])
def test_it_leaves_what_concerns_a_link_that_is_behind(has_ended):
    saved(script := Script())
    saved(script, "c/bob/1", "c")
    if has_ended:
        script.say(wire.Ended(INCOMING, "failed"), wire.Ended("c/bob/1", "failed"))
    script.session.close(script.now)
    for _ in range(3):
        answer_sync(script, "c")
        assert left(script) == [("c/bob/1", 4)]
        script.wait(SECOND // 3)
    assert left(script) == [("c/bob/1", 4)] and script.session.settled


def test_it_repeats_what_a_link_had_dropped_before_an_earlier_sync():
    saved(script := Script())
    script.session.detach(saved(script, "c/bob/1", "c"), script.now)
    answer_sync(script, "b")
    script.session.close(script.now)
    acks = [line for line in script.sent() if isinstance(line, wire.Ack)]
    assert (INCOMING, 4) in [(ack.order, ack.through) for ack in acks]


@pytest.mark.parametrize("has_ended", [False, True])
def test_it_tells_a_link_again_that_was_behind_for_a_moment(has_ended):
    saved(script := Script())
    if has_ended:
        script.say(wire.Ended(INCOMING, "failed"))
    script.session.close(script.now)
    answer_sync(script, "b")
    assert not script.session.settled
    script.wait(script.session.wake_at - script.now)
    ack, sync = script.sent()
    script.say(wire.Ok(sync.ref))
    assert (ack.through, left(script)) == (4, []) and script.session.settled


def test_no_later_sync_counts_for_such_a_link_unless_it_was_told_again():
    first, second = saved(script := Script(), "c/bob/1", "c"), saved(script)
    script.session.detach(first, script.now)
    answer_sync(script, "c")
    script.session.detach(second, script.now)
    answer_sync(script)
    assert left(script) == [("c/bob/1", 4)]
    script.session.close(script.now)
    ack, sync = script.sent()
    script.say(wire.Ok(sync.ref))
    assert (ack.order, ack.through, left(script)) == ("c/bob/1", 4, [])


def test_it_gives_up_on_a_silent_node_and_forgets_nothing():
    saved(script := Script())
    script.disconnect()
    script.session.close(script.now)
    script.wait(SECOND)
    assert left(script) == [(INCOMING, 4)] and script.session.settled


def test_a_client_that_is_denied_keeps_the_cancel_that_it_had_no_answer_to():
    script = Script()
    script.session.cancel(script.acknowledged(MEASURE), script.now)
    script.say(wire.Error("denied", "wrong token"))
    assert [report.cancel.order for report in script.session.unrecorded(script.now)] == [OWN]


def test_an_acknowledgement_after_a_detach_is_repeated_too():
    order = saved(script := Script())
    script.say(measured(INCOMING, 4, 2))
    script.take(order)
    script.session.detach(order, script.now)
    script.disconnect()
    script.session.acknowledge(order, 6, script.now)
    assert [line.through for line in script.connect() if isinstance(line, wire.Ack)][-1] == 6


def test_many_reports_are_handed_in_a_few_at_a_time(monkeypatch):
    monkeypatch.setattr(unrecorded, "REPORTS_PER_SYNC", 3)
    names = [f"b/bob/{number}" for number in range(8)]
    reports = [Unrecorded(name, "b", "a/alice", wire.Ack(name, 1, now=0)) for name in names]
    script, batches = Script(), []
    script.session.hand_in(reports, script.now)
    while script.session.still_unrecorded(reports):
        *acks, sync = script.sent()
        batches.append([ack.order for ack in acks])
        script.say(wire.Ok(sync.ref))
    assert batches == [names[:3], names[3:6], names[6:]]


@pytest.mark.parametrize(
    ("report", "cause"),
    [
        (Cursor(OWN, "b"), "not a Cursor"),
        (Unrecorded(OWN, "a", "b/bob"), "only a client of b/bob"),
        (Unrecorded(OWN, "b", "a/alice", wire.Ack(OWN, -1, now=0)), "through"),
    ],
)
def test_anything_else_is_refused_before_it_is_sent(report, cause):
    script = Script()
    with pytest.raises(InvalidRequest, match=cause):
        script.session.hand_in([report], script.now)
    assert script.sent() == []


def test_a_void_stays_in_doubt_in_the_cursor_until_it_is_taken():
    order = saved(script := Script())
    sure, unsure = lost_run(0, 1), lost_run(2, 2)
    script.say(wire.Void(INCOMING, (sure, unsure), in_doubt=(unsure,)))
    cursor = msgspec.json.decode(msgspec.json.encode(order.cursor), type=Cursor)
    resumed = (later := Script()).session.resume(cursor, later.now)
    later.say(wire.Status(INCOMING, "running", holding=True, terms=MEASURE, claim=resumed.claim))
    for each in script, later:
        told = [(event.run, event.in_doubt) for event in each.told(events.PairsVoided)]
        assert told == [(sure, False), (unsure, True)]


async def in_asyncio(credential, call):
    async with AsyncClient(credential) as client:
        return await call(client)


@pytest.mark.parametrize("kind", ["blocking", "asyncio"])
def test_pairs_that_were_saved_while_the_node_was_dead_are_recorded_later(cluster, kind):
    credential = cluster.credential("b", "bob")

    def close_blocking():
        with Client(credential) as bob:
            bob.accept("a/alice")
            order = alice.create_measure("b", "bob", **KEY)
            theirs = bob.receive(auto_ack=False)
            through = next(theirs).end
            cluster.supervisor.kill("b")
            theirs.acknowledge()
        return order, through, bob.close()

    async def close_in_asyncio(bob):
        await bob.accept("a/alice")
        order = await asyncio.to_thread(alice.create_measure, "b", "bob", **KEY)
        theirs = await bob.receive(auto_ack=False)
        through = (await anext(theirs)).end
        cluster.supervisor.kill("b")
        theirs.acknowledge()
        return order, through, await bob.close()

    with Client(cluster.credential("a", "alice")) as alice:
        if kind == "blocking":
            order, through, reports = close_blocking()
        else:
            order, through, reports = asyncio.run(in_asyncio(credential, close_in_asyncio))
        reports = msgspec.json.decode(msgspec.json.encode(reports), type=list[Unrecorded])
        assert [report.order for report in reports] == [order.name]
        cluster.supervisor.start("b")
        with Client(credential, timeout_s=30) as later:
            if kind == "blocking":
                assert later.hand_in(reports) == []
            else:
                assert asyncio.run(in_asyncio(credential, lambda bob: bob.hand_in(reports))) == []
            eventually(lambda: later.look_up(order.name).state != "catching_up")
            assert later.look_up(order.name).acknowledged[1] == through
        assert later.close() == []
