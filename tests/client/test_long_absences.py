"""What a client makes of all that has waited for it, while it was not running or not connected."""

from types import SimpleNamespace

import pytest

from entlink.client import book, events
from entlink.client.backlog import MAX_REPEATING
from entlink.client.calls import waiting
from entlink.client.errors import ClientClosed
from entlink.model.orders import Reason
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire
from tests.support.scripted_node import KEEP, MEASURE, OWN, Script, lost_run, measured, stored


def fail_incoming(script, numbers):
    for number in numbers:
        name = f"b/bob/{number}"
        script.say(wire.Incoming(name, "b", MEASURE, ()), measured(name, 0, 2))
        script.say(wire.Ended(name, "failed", Reason.CANCELLED, 2))


def test_a_void_reaches_a_client_that_has_since_had_300_other_failures():
    script = Script()
    fail_incoming(script, range(301))
    script.say(wire.Void("b/bob/0", (lost_run(0, 2),)))
    assert script.told(events.PairsVoided)


def test_a_new_connection_asks_after_them_all_a_few_at_a_time():
    script = Script()
    fail_incoming(script, range(1000))
    script.disconnect()
    lines, asked = script.connect(), set()
    while resumes := [line for line in lines if isinstance(line, wire.Resume)]:
        assert len(resumes) <= MAX_REPEATING
        asked |= {line.order for line in resumes}
        script.say(*(wire.Status(line.order, "failed", claim=line.claim) for line in resumes))
        lines = script.sent()
    assert len(asked) == 1000


def test_one_that_its_node_still_has_open_outlasts_any_number(monkeypatch):
    monkeypatch.setattr(book, "MAX_VOIDABLE", 300)
    script = Script()
    fail_incoming(script, [0])
    script.say(wire.Void("b/bob/0", (), more=True))
    fail_incoming(script, range(1, 500))
    script.wait(100 * SECOND)
    fail_incoming(script, [500])
    assert len(script.session._orders.known) == book.MAX_FINISHED
    script.say(wire.Void("b/bob/0", (lost_run(0, 2),)))
    assert script.told(events.PairsVoided)


@pytest.mark.parametrize("late_ms", [-3, 0, 3, 50, 5000])
@pytest.mark.parametrize("first", ["timer", "lines", "take"])
@pytest.mark.parametrize("unread", ["nothing", "complete", "cancelled"])
def test_a_starved_holder_has_one_true_outcome_as_soon_as_it_runs(late_ms, first, unread):
    script = Script()
    order = script.acknowledged(KEEP)
    deadline, pairs = script.now + KEEP.deadline_ns, stored(OWN, 0, 2, script.now, 60 * SECOND)
    lines = {
        "nothing": [],
        "complete": [pairs, wire.Complete(OWN, 2)],
        "cancelled": [pairs, wire.Ended(OWN, "failed", Reason.CANCELLED, 2)],
    }[unread]
    script.now = woke_at = deadline + late_ms * MS
    steps = {
        "timer": lambda: script.session.advance(script.now),
        "lines": lambda: script.say(*lines),
        "take": lambda: script.take(order),
    }
    for step in dict.fromkeys([first, "lines", "take"]):
        steps[step]()
    script.wait(SECOND)
    (outcome,) = script.outcomes()
    assert order.outcome.at_ns <= woke_at + MS
    has_pairs = (0, 2, False) in script.reports()
    assert (outcome == "fulfilled") == (has_pairs and unread == "complete")
    if late_ms > 0:
        assert not has_pairs
        assert outcome == ("failed: cancelled" if unread == "cancelled" else "failed: deadline")
    assert len([line for line in script.sent() if isinstance(line, wire.Verdict)]) == 1


def test_it_reads_on_through_a_long_backlog():
    script = Script()
    script.acknowledged(MEASURE)
    script.now += 2 * SECOND
    for number in range(5):
        script.say(measured(OWN, 5000 * number, 5000))
        script.wait(MS)
    script.say(wire.Ended(OWN, "failed", Reason.CANCELLED))
    assert script.outcomes() == ["failed: cancelled"]


def test_an_order_that_is_forfeited_leaves_no_pair_unacknowledged():
    script = Script()
    order = script.acknowledged(MEASURE)
    script.say(measured(OWN, 0, 1), measured(OWN, 1, 1), measured(OWN, 2, 1))
    script.take(order), script.take(order)
    order.acknowledge(1, script.now)
    order.forfeit(script.now)
    script.say(measured(OWN, 3, 2))
    ack = [line for line in script.sent() if isinstance(line, wire.Ack)][-1]
    assert (ack.through, [(run.position, run.end) for run in ack.lost]) == (5, [(1, 5)])


def test_an_accept_that_is_rejected_leaves_the_earlier_one_for_the_next_connection():
    script = Script()
    script.say(wire.Ok(script.session.accept(["b/bob"], script.now)))
    script.say(wire.Error("invalid", "", script.session.accept(["c/*"], script.now)))
    script.disconnect()
    assert [line.senders for line in script.connect()] == [("b/bob",)]


def test_a_call_that_is_pausing_ends_when_its_client_closes():
    script = Script()
    steps = waiting.pause(SimpleNamespace(session=script.session), 3600)
    next(steps)
    script.session.close(script.now)
    with pytest.raises(ClientClosed):
        next(steps)


def test_an_accept_that_a_new_connection_has_no_room_for_is_tried_until_it_has(caplog):
    script = Script()
    script.say(wire.Ok(ref := script.session.accept(["*/bob"], script.now)))
    script.disconnect()
    script.connect()
    for _ in range(3):
        script.say(wire.Error("invalid", "too many wildcards", ref))
        assert not script.sent()
        script.wait(SECOND)
        assert [(line.senders, line.again) for line in script.sent()] == [(("*/bob",), True)]
    script.say(wire.Ok(ref))
    script.wait(10 * SECOND)
    assert not script.sent() and caplog.text.count("too many wildcards") == 1
