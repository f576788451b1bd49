"""However many orders come in, `receive` still returns every one that is open or has pairs."""

import pytest

from entlink.client import events, inbox
from entlink.client.aio import AsyncClient
from entlink.model.orders import Reason, Terms
from entlink.wire import client_messages as wire
from tests.support.scripted_node import KEEP, MEASURE, Script, measured

LEG = Terms("keep", 2, 0.9, 100, together=True, start_ms=0, round=0)
MANY = 5000


def waiting(script):
    client = AsyncClient()
    client._session = script.session
    for event in script.told(events.OrderIncoming):
        client._dispatch(event)
    return [order.name.rpartition("/")[2] for order in client._incoming]


def come_and_go(script, terms, ids):
    for name in (f"b/bob/{id}" for id in ids):
        ended = wire.Ended(name, "failed", Reason.CANCELLED)
        script.say(wire.Incoming(name, "b", terms, (), opened=1), ended)


@pytest.mark.parametrize("terms", [LEG, KEEP])
def test_finished_orders_push_out_none_that_is_open_or_has_pairs(terms, caplog):
    script = Script()
    for name in "b/bob/open", "b/bob/unread":
        script.say(wire.Incoming(name, "b", MEASURE, (), opened=1), measured(name, 0, 4))
    script.say(wire.Ended("b/bob/unread", "failed", Reason.DEADLINE, 4))
    come_and_go(script, KEEP, ["ended"])
    come_and_go(script, terms, range(MANY))
    ids = waiting(script)
    assert ids[:2] == ["open", "unread"] and ids[-1] == str(MANY - 1)
    assert inbox.MAX_FINISHED <= len(ids) < MANY
    assert ("ended" in ids) == (terms is LEG) == ("will not return" not in caplog.text)


def test_every_open_order_waits():
    script = Script()
    for number in range(MANY):
        script.say(wire.Incoming(f"b/bob/{number}", "b", KEEP, (), opened=1))
    assert len(waiting(script)) == MANY
