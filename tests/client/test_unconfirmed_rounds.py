"""What `receive_group` says of an earlier set whose round may have counted."""

import pytest

from entlink import Client, NoOrder, Terms
from entlink.client.calls import groups
from entlink.wire import client_messages as wire
from tests.support.scripted_node import INCOMING, Script, stored


@pytest.mark.parametrize("state", ["fulfilled", "unconfirmed"])
def test_only_a_failed_round_is_said_not_to_have_counted(monkeypatch, state):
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
    assert leg.outcome.state == state
    with pytest.raises(NoOrder):
        next(groups.receive_group(sensor, timeout_s=0))
