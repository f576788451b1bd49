"""What `receive_group` says of an earlier set whose hub was lost before its verdict."""

import pytest

from entlink import Client, EntlinkError, NoOrder, Terms
from entlink.client.calls import groups
from entlink.client.groups.handing import RoundFailed
from entlink.wire import client_messages as wire
from tests.support.scripted_node import INCOMING, Script, stored


@pytest.mark.parametrize(
    ("state", "error"),
    [("fulfilled", NoOrder), ("failed", RoundFailed), ("unconfirmed", EntlinkError)],
)
def test_a_sensor_is_warned_of_a_set_that_may_be_void(monkeypatch, state, error):
    script = Script()
    monkeypatch.setattr(groups, "now_ns", lambda: script.now)
    monkeypatch.setattr(groups, "after", lambda seconds: script.now)
    sensor = Client(script.session.credential)
    sensor._session, sensor._accepting = script.session, True
    monkeypatch.setattr(sensor, "_unless_returned", lambda undo: None)
    leg = script.incoming(Terms("keep", 1, 0.8, 200, True, 100, start_ms=0, round=0))
    sensor._incoming.add(leg, script.session)
    script.say(pairs := stored(INCOMING, 0, 1, script.now))
    pairs.chosen = True
    script.say(pairs)
    assert list(groups.receive_group(sensor, timeout_s=0)) == []
    script.say(wire.Ended(INCOMING, state))
    with pytest.raises(EntlinkError) as told:
        next(groups.receive_group(sensor, timeout_s=0))
    assert type(told.value) is error
