"""What the calls say of qubits that their application no longer has."""

import pytest
from msgspec.structs import replace

from entlink import Client, Terms
from entlink.client import outbox
from entlink.model.physics import Z
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from tests.client.test_groups import once_admitted
from tests.support import scripted_node
from tests.support.scripted_node import Script

KEEP = {"pairs": 8, "min_fidelity": 0.8, "deadline_ms": 20_000, "together": True, "hold_ms": 30_000}


def test_correct_is_false_for_a_qubit_that_is_gone_even_if_it_needed_no_turn(cluster):
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("*/alice")
        order = once_admitted(lambda: alice.create_keep("b", "bob", **KEEP))
        theirs, ours = next(bob.receive()), next(order)
        for client, block in ((alice, ours), (bob, theirs)):
            assert client.correct(block)
            client.release(block)
            assert not any(client.correct(pair) for pair in block)


@pytest.mark.parametrize("detach", [False, True])
def test_only_a_plain_close_releases_a_client_s_qubits(detach):
    script = Script()
    order = script.acknowledged(Terms("keep", 2, 0.9, 200, hold_ms=5000))
    script.say(scripted_node.stored(scripted_node.OWN, 0, 2, script.now))
    assert not script.take(order).lost
    script.session.close(script.now, detach=detach)
    assert any(isinstance(line, wire.Release) for line in script.sent()) != detach


@pytest.mark.parametrize("fate", ["released", "measured", "left to its hold"])
def test_a_close_releases_a_long_hold_however_many_qubits_came_after_it(fate, monkeypatch):
    monkeypatch.setattr(outbox, "MAX_LONG_HOLDS", 4)
    script = Script()
    order = script.acknowledged(Terms("keep", 99, 0.9, 60_000, hold_ms=60_000))

    def take(position):
        script.say(scripted_node.stored(scripted_node.OWN, position, 1, script.now))
        return script.take(order).ids

    kept = take(0)
    if fate == "left to its hold":
        order._set_terms(replace(order.terms, hold_ms=50), ())
    for position in range(1, 30):
        (pair,) = take(position)
        if fate == "released":
            script.session.release([pair], script.now)
        elif fate == "measured":
            ref = script.session.ask(wire.Operate, script.now, actions=[wire.Measurement(pair, Z)])
            script.say(wire.Results(ref, [0]))
        script.wait(60 * MS)
    script.sent()
    script.session.close(script.now)
    assert [line.pairs for line in script.sent() if isinstance(line, wire.Release)] == [kept]
