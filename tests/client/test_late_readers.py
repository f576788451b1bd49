"""Applications that read or acknowledge their pairs late."""

import json

import pytest

from entlink import Terms
from entlink.cli.printer import Printer
from entlink.client import standing
from entlink.client.reader import BaseOrder, Reader
from entlink.model.orders import Reason
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire import client_messages as wire
from tests.support.scripted_node import INCOMING, MEASURE, Script, lost, lost_run, measured

STANDING = Terms.standing(1, 0.9, 100, 5000)


@pytest.mark.parametrize("then", ["reads", "detaches", "is cancelled"])
def test_lost_sets_wait_to_be_read_and_hold_the_link_back(then):
    script, limit = Script(), standing.MAX_UNREAD_SETS
    order = script.incoming(STANDING)
    script.say(*(lost(INCOMING, position, 1) for position in range(limit + 10)))
    assert script.sent()[-1].through == limit
    if then == "detaches":
        script.session.detach(order, script.now)
    elif then == "is cancelled":
        script.say(wire.Ended(INCOMING, "failed", Reason.CANCELLED))
    else:
        blocks = iter(lambda: script.take(order), None)
        assert [block.position for block in blocks] == [*range(limit + 10)]
    (ack,) = (line for line in script.sent() if type(line) is wire.Ack)
    assert (ack.through, ack.lost, ack.settled) == (limit + 10, (lost_run(0, limit + 10),), limit)


def test_unread_sets_are_acknowledged_once_the_last_period_is_past():
    script, count = Script(), standing.MAX_UNREAD_SETS + 10
    script.incoming(STANDING)
    script.say(wire.Period(INCOMING, 0, 100))
    script.say(*(lost(INCOMING, position, 1) for position in range(count)))
    script.sent()
    script.wait((STANDING.periods - 1) * STANDING.period_ns)
    assert script.sent() == []
    script.wait(3 * STANDING.period_ns)
    assert [line.through for line in script.sent()] == [count]


def test_a_replaced_receiver_is_in_doubt_about_the_periods_that_follow(capfd):
    script = Script()
    order = script.incoming(STANDING)
    script.say(wire.Period(INCOMING, 0, 100), wire.Status(INCOMING, "running", attended=True))
    script.wait(200 * MS)
    block = script.take(order)
    assert (block.period, block.lost, block.in_doubt) == (0, True, True)
    Printer(as_json=True)._period(block)
    assert json.loads(capfd.readouterr().out)["in_doubt"]


def test_a_replaced_receiver_that_gives_up_leaves_the_order_to_its_successor():
    script = Script()
    reader = Reader(script.session, script.incoming(MEASURE), auto_ack=True)
    script.say(wire.Status(INCOMING, "running", attended=True))
    BaseOrder(reader, lambda action: action())._abandon()
    assert script.sent() == []


def test_a_loop_waits_for_a_slow_saver_and_gets_the_replacements(monkeypatch):
    script = Script()
    monkeypatch.setattr("entlink.client.reader.now_ns", lambda: script.now)
    reader = Reader(script.session, script.incoming(MEASURE), auto_ack=False)
    script.say(measured(INCOMING, 0, MEASURE.pairs))
    assert list(reader.next_block()) == []
    steps = reader.next_block()
    assert next(steps)[1] == NEVER
    script.wait(5 * SECOND)
    assert next(steps)[1] == NEVER
    script.say(wire.Void(INCOMING, (lost_run(0, 1),)), measured(INCOMING, MEASURE.pairs, 1))
    with pytest.raises(StopIteration) as ending:
        next(steps)
    assert ending.value.value.position == MEASURE.pairs


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a loop ends only with the outcome")
def test_a_loop_ends_if_only_its_own_acknowledgement_is_missing(monkeypatch):
    script = Script()
    monkeypatch.setattr("entlink.client.reader.now_ns", lambda: script.now)
    reader = Reader(script.session, script.incoming(MEASURE), auto_ack=False)
    saved_there = wire.Status(INCOMING, "running", acknowledged=(MEASURE.pairs, 0), reading=True)
    script.say(measured(INCOMING, 0, MEASURE.pairs), saved_there)
    list(reader.next_block())
    assert next(reader.next_block(), None) is None
