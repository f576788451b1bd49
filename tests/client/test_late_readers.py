"""Applications that read or acknowledge their pairs late."""

import json

import pytest

from entlink import Terms
from entlink.cli.printer import Printer
from entlink.client import standing
from entlink.client.reader import LAST_SAVE_NS, BaseOrder, Reader
from entlink.model.orders import Reason
from entlink.model.time import MS, NEVER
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


def reading_on(script, monkeypatch, pairs):
    """A reader that has had so many pairs and acknowledged none, and its call for more."""
    monkeypatch.setattr("entlink.client.reader.now_ns", lambda: script.now)
    reader = Reader(script.session, script.incoming(MEASURE), auto_ack=False)
    script.say(measured(INCOMING, 0, pairs))
    assert list(reader.next_block()) == []
    return reader, reader.next_block()


UNCOUNTED = pytest.mark.xfail(strict=True, reason="a client does not count its settled losses")


@pytest.mark.parametrize("settled", [0, pytest.param(1, marks=UNCOUNTED)])
def test_a_loop_ends_if_only_its_own_acknowledgement_is_missing(monkeypatch, settled):
    script = Script()
    _, steps = reading_on(script, monkeypatch, MEASURE.pairs + settled)
    script.say(wire.Void(INCOMING, (lost_run(0, 1),) * settled, settled))
    assert next(steps)[1] == script.now + LAST_SAVE_NS
    script.wait(LAST_SAVE_NS)
    with pytest.raises(StopIteration) as ending:
        next(steps)
    assert ending.value.value is None


@pytest.mark.parametrize("why", ["pairs are due", "one is void", "another thread saves"])
def test_any_other_loop_waits_for_the_outcome(monkeypatch, why):
    script = Script()
    reader, steps = reading_on(script, monkeypatch, MEASURE.pairs - (why == "pairs are due"))
    next(steps)
    if why == "one is void":
        script.say(wire.Void(INCOMING, (lost_run(0, 1),)))
    elif why == "another thread saves":
        reader.acknowledge(None)
    script.wait(LAST_SAVE_NS)
    assert next(steps)[1] == NEVER
