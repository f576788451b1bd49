"""What a client tells its node of the runs that it has lost, and of the voids that are saved."""

from entlink.model import runs
from entlink.wire import client_messages as wire
from tests.support.scripted_node import INCOMING, MEASURE, Script, lost, lost_run, measured


def receiving():
    script = Script()
    return script, script.incoming(MEASURE)


def acknowledge(script, order, through):
    script.session.acknowledge(order, through, script.now)
    return script.sent()[-1]


def test_a_void_is_saved_only_with_a_block_that_was_taken_after_it():
    script, order = receiving()
    script.say(*(measured(INCOMING, position, 2) for position in (0, 2, 4)))
    script.take(order), script.take(order)
    script.say(wire.Void(INCOMING, (lost_run(0, 1),)))
    script.take(order)
    assert [acknowledge(script, order, through).void_saved for through in (2, 4, 6)] == [0, 0, 1]


def test_a_client_does_not_seem_old_while_it_waits_for_a_new_welcome():
    script, order = receiving()
    script.say(measured(INCOMING, 0, 2))
    script.take(order)
    script.disconnect()
    script.session.connection_made(script.now)
    assert acknowledge(script, order, 1).void_saved == 0


def test_pairs_that_are_given_up_are_reported_to_the_node_only_once_saved(monkeypatch):
    monkeypatch.setattr(runs, "MAX_LISTED", 2)
    script, order = receiving()
    script.say(lost(INCOMING, 0, 1), measured(INCOMING, 1, 1), lost(INCOMING, 2, 1))
    script.say(*(measured(INCOMING, position, 1) for position in (3, 4, 5)))
    assert [script.take(order).lost for _ in range(5)] == [True, False, True, True, True]
    assert order.cursor.lost == (lost_run(0, 1), lost_run(2, 3))
    acks = [acknowledge(script, order, through) for through in (2, 4, 5)]
    assert [(ack.through, ack.lost[-1]) for ack in acks] == [
        (2 + count, lost_run(2, count)) for count in (1, 2, 3)
    ]
    script.say(wire.Void(INCOMING, (), settled=2))
    assert not script.take(order).lost and order.cursor.lost == (lost_run(2, 3),)
