"""What a client tells its node of the runs that it has lost, and of the voids that are saved."""

from entlink.model import runs
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.scripted_node import INCOMING, MEASURE, OWN, Script, lost, lost_run, measured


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


def test_a_full_list_costs_no_good_pair(monkeypatch):
    monkeypatch.setattr(runs, "MAX_LISTED", 2)
    script, order = receiving()
    script.say(lost(INCOMING, 0, 1), measured(INCOMING, 1, 1), lost(INCOMING, 2, 1))
    script.say(*(measured(INCOMING, position, 1) for position in (3, 4, 5)))
    assert [script.take(order).lost for _ in range(5)] == [True, False, True, False, False]
    acks = [acknowledge(script, order, through) for through in (2, 4, 5)]
    both = lost_run(0, 1), lost_run(2, 1)
    assert [(ack.through, ack.lost) for ack in acks] == [(3, both), (4, both), (5, both)]
    script.say(wire.Void(INCOMING, (), settled=2))
    assert not script.take(order).lost and order.cursor.lost == (lost_run(2, 1),)


def test_no_good_pair_is_given_up_however_many_runs_are_unsettled():
    script = Script()
    order = script.acknowledged(Terms("measure", 1000, 0.9, 60_000))
    for position in range(0, 400, 2):
        script.say(lost(OWN, position, 1), measured(OWN, position + 1, 1))
        while script.take(order) is not None:
            pass
    assert sum(count for _, count, is_lost in script.reports() if not is_lost) == 200
