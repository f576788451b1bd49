"""The library repeats a refusal for delays that the node has given many times in a row."""

import pytest
from msgspec.structs import replace

from entlink.model.orders import Cause, Quote, Reason
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from tests.support.scripted_node import KEEP, Script

SLOW = Quote(0.8, Reason.OVERLOADED, 250.0, cause=Cause.DELAY)


def place(script, terms=KEEP, peer="b", receiver="bob", **more):
    return script.session.place(peer, receiver, terms, script.now, **more)


def refused(times, every_ms=84, quote=SLOW):
    script = Script()
    for _ in range(times):
        script.wait(every_ms * MS)
        script.say(wire.Refused(place(script).name, quote))
    script.sent()
    return script


def test_five_refusals_withhold_nothing_and_nor_do_those_of_a_stall():
    assert not place(refused(5, 900)).is_over
    assert not place(refused(100, 3)).is_over


@pytest.mark.parametrize("cause", [Cause.DELAY, Cause.CPU])
def test_the_sixth_stands_for_a_while_and_the_node_hears_how_often(cause):
    script = refused(6, quote=(quote := replace(SLOW, cause=cause)))
    script.wait(9 * MS)
    assert [place(script).declined for _ in range(3)] == [quote] * 3 and not script.sent()
    script.wait(2 * MS)
    place(script), place(script)
    counts = [(line.withheld_for_delay, line.withheld or 0) for line in script.sent()]
    assert counts == [(3, 0) if cause is Cause.DELAY else (0, 3), (0, 0)]


@pytest.mark.parametrize(("retry_ms", "stands_ms"), [(5000.0, 60), (20.0, 20)])
def test_a_long_streak_s_refusal_stands_only_briefly(retry_ms, stands_ms):
    script = refused(6, 900, replace(SLOW, retry_after_ms=retry_ms))
    script.wait((stands_ms - 1) * MS)
    assert place(script).is_over
    script.wait(2 * MS)
    assert not place(script).is_over


@pytest.mark.parametrize(
    "other",
    [
        {"terms": replace(KEEP, pairs=1)},
        {"peer": "c"},
        {"receiver": "eve"},
        {"id": "mine", "may_repeat": True},
    ],
)
def test_unlike_orders_and_those_with_own_ids_are_sent(other):
    script = refused(6)
    assert place(script).is_over and not place(script, **other).is_over


def test_an_admission_ends_the_streak():
    script = refused(5)
    script.say(wire.Acknowledged(place(script).name, 0.99, opened=7))
    script.say(wire.Refused(place(script).name, SLOW))
    assert not place(script).is_over


def test_rare_refusals_and_those_for_other_causes_make_no_streak():
    assert not place(refused(9, 1100)).is_over
    assert not place(refused(9, quote=replace(SLOW, cause=Cause.QUEUE))).is_over


def test_a_streak_that_has_lapsed_is_forgotten():
    script = refused(3)
    script.wait(2000 * MS)
    script.say(wire.Acknowledged(place(script, receiver="eve").name, 0.99, opened=7))
    assert not script.session._holdback.streaks
