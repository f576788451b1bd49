"""An ID is free again after the retention time. What is said of its last order spares the next."""

import pytest
from msgspec.structs import replace

from entlink import Client, Terms
from entlink.client import events
from entlink.client.calls import questions
from entlink.client.reader import BaseOrder, Reader
from entlink.model.orders import Lost, Reason
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire
from tests.support.scripted_node import INCOMING, KEEP, MEASURE, Script, lost, measured

OLD, NEW = 5, 9


def offered(script, terms, opened):
    script.say(wire.Incoming(INCOMING, "b", terms, wire.DEFAULT_BASES, opened=opened))
    return script.told(events.OrderIncoming)[-1].order


def replaced(script):
    """An order whose pairs have been read and not saved, and whose name is now another's."""
    old = offered(script, MEASURE, OLD)
    script.say(measured(INCOMING, 0, 6), wire.Ended(INCOMING, "failed", Reason.DEADLINE, 6))
    script.take(old)
    offered(script, MEASURE, NEW)
    script.sent()
    return old


def revived(script, opened):
    script.say(wire.Incoming(INCOMING, "b", MEASURE, (), doubted=True, opened=opened))


@pytest.mark.parametrize("has_ended", [False, True])
def test_an_earlier_order_that_old_disks_revive_is_declined(has_ended):
    script = Script()
    order = offered(script, MEASURE, NEW)
    script.say(measured(INCOMING, 0, 6))
    script.take(order)
    if has_ended:
        script.say(wire.Status(INCOMING, "unknown"))
    script.sent()
    for _ in range(2):
        revived(script, OLD)
        script.say(measured(INCOMING, 0, 8), wire.Void(INCOMING, (Lost(0, 6, "", ""),)))
        assert [(type(each), each.opened) for each in script.sent()] == [(wire.LetGo, OLD)]
    assert order.is_over and not (order.void or script.take(order))
    revived(script, NEW)  # A good disk has returned.
    assert len(script.told(events.OrderIncoming)) == 1


def test_a_new_order_is_taken_though_old_disks_have_set_the_stamps_back():
    script = Script()
    assert offered(script, MEASURE, NEW) is not offered(script, MEASURE, OLD)


def test_a_late_acknowledgement_says_which_order_it_means():
    script = Script()
    script.session.acknowledge(replaced(script), 6, script.now)
    assert [(type(line), line.opened) for line in script.sent()] == [(wire.Ack, OLD)]


@pytest.mark.parametrize("terms", [MEASURE, KEEP, Terms.standing(1, 0.9, 100, 10)])
def test_so_does_every_line_about_an_order(terms):
    script = Script()
    order = offered(script, terms, OLD)
    script.say(lost(INCOMING, 0, 1))
    script.session.cancel(order, script.now)
    script.session.close(script.now)
    script.wait(SECOND // 2)
    said = {(type(line), line.opened) for line in script.sent() if hasattr(line, "order")}
    assert said == {(wire.Ack, OLD), (wire.Cancel, OLD), (wire.LetGo, OLD)}


def called(function, answer):
    """Returns the question that this call on a replaced order asks, and its result."""
    script = Script()
    client = Client(script.session.credential)
    client._session = script.session
    order = BaseOrder(Reader(script.session, replaced(script), auto_ack=False), None)
    next(steps := function(client, order))
    (question,) = script.sent()
    script.say(answer(question.ref))
    client._dispatch(script.told(events.Answered)[-1])
    with pytest.raises(StopIteration) as ending:
        next(steps)
    return question, ending.value.value


def test_an_old_object_is_not_looked_up_as_the_next_order():
    _, status = called(
        questions.look_up, lambda ref: wire.Status(INCOMING, "running", ref, opened=NEW)
    )
    assert status.state == "unknown"


def test_nor_does_it_cancel_that_order():
    question, _ = called(questions.cancel, wire.Ok)
    assert (question.peer, question.opened) == ("b", OLD)


def cancel_sent(script, order):
    client = Client(script.session.credential)
    client._session = script.session
    next(questions.cancel(client, order))
    return script.sent()[-1]


def test_an_object_names_the_same_link_at_the_other_end():
    near, far = Script(), Script()
    far.session.credential = replace(far.session.credential, node="b")
    order = BaseOrder(Reader(near.session, offered(near, MEASURE, OLD), auto_ack=False), None)
    question = cancel_sent(far, order)
    assert (question.peer, question.opened) == ("a", OLD)


def test_a_name_is_tied_to_a_link_only_while_its_order_is_open():
    script = Script()
    offered(script, MEASURE, OLD)
    assert cancel_sent(script, INCOMING).peer == "b"
    script.say(wire.Ended(INCOMING, "failed", Reason.CANCELLED))
    assert cancel_sent(script, INCOMING).peer is None


def test_the_cancel_of_a_detached_order_waits_for_a_connection():
    script = Script()
    order = offered(script, MEASURE, OLD)
    script.session.detach(order, script.now)
    script.disconnect()
    script.session.cancel(order, script.now)
    assert [line.opened for line in script.connect() if type(line) is wire.Cancel] == [OLD]
