"""One outcome, by the deadline."""

import pytest
from msgspec.structs import replace

from entlink.client import events
from entlink.client.errors import ClientClosed
from entlink.client.session import Session
from entlink.client.stream import Cursor
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.time import MS, NEVER
from entlink.wire import client_messages as wire
from tests.support.scripted_node import (
    INCOMING,
    KEEP,
    MEASURE,
    OWN,
    Script,
    lost,
    lost_run,
    measured,
    stored,
)


def verdicts(requests):
    return [(r.outcome, r.reason) for r in requests if isinstance(r, wire.Verdict)]


def test_fulfilled_needs_the_pairs_in_hand_as_well_as_complete():
    script = Script()
    order = script.acknowledged(KEEP)
    script.say(stored(OWN, 0, 2, script.now), wire.Complete(OWN, 2))
    assert script.outcomes() == []
    assert len(script.take(order)) == 2
    assert script.outcomes() == ["fulfilled"]
    ack, verdict = script.sent()
    assert (ack.through, ack.lost, verdict.outcome) == (2, (), "fulfilled")
    assert script.session.wake_at == NEVER


@pytest.mark.parametrize("alive", [True, False])
def test_a_silent_node_fails_the_order_a_margin_before_the_deadline(alive):
    script = Script()
    order = script.acknowledged(KEEP)
    if not alive:
        script.disconnect()
    script.wait(500 * MS)
    assert script.outcomes() == ["failed: deadline"]
    assert order.outcome.at_ns == order.submitted_ns + 200 * MS - KEEP.verdict_margin_ns


@pytest.mark.parametrize(("deadline_ms", "margin_ms"), [(6, 3), (32, 8), (200, 20), (5000, 50)])
def test_an_order_with_no_answer_fails_with_more_time_to_spare(deadline_ms, margin_ms):
    script = Script()
    order = script.place(replace(KEEP, deadline_ms=deadline_ms))
    script.wait(6000 * MS)
    assert script.outcomes() == ["failed: deadline"]
    assert order.outcome.at_ns == order.submitted_ns + (deadline_ms - margin_ms) * MS


def test_a_client_that_was_paused_past_its_deadline_does_not_fulfil():
    script = Script()
    order = script.acknowledged(KEEP)
    script.say(stored(OWN, 0, 2, script.now))
    script.take(order)
    script.now += 201 * MS  # no timer has run
    script.say(wire.Complete(OWN, 2))
    assert script.outcomes() == ["failed: deadline"]


@pytest.mark.parametrize(
    ("news", "reason"),
    [
        (wire.Ended(OWN, "failed", Reason.LINK_DARK), "link_dark"),
        (wire.Void(OWN, (lost_run(0, 1),)), "handover_missed"),
        (lost(OWN, 0, 1), "handover_missed"),
        (wire.Refused(OWN, Quote(0, Reason.OVERLOADED)), "overloaded"),
        (wire.Status(OWN, "unknown"), "history_lost"),
        (wire.Status(OWN, "failed", reason=Reason.CANCELLED), "cancelled"),
    ],
)
def test_the_first_bad_news_is_final(news, reason):
    script = Script()
    script.acknowledged(KEEP)
    script.say(news, wire.Complete(OWN, 0), wire.Ended(OWN, "failed", Reason.DEADLINE))
    script.wait(500 * MS)
    assert script.outcomes() == [f"failed: {reason}"]
    assert verdicts(script.sent()) == [("failed", reason)]


def test_a_verdict_is_repeated_until_it_is_recorded():
    script = Script()
    script.acknowledged(KEEP)
    script.disconnect()
    script.wait(500 * MS)
    for _ in range(2):
        assert [type(r) for r in script.connect()] == [wire.Resume, wire.Verdict]
        script.disconnect()
    script.connect()
    script.say(wire.Recorded(OWN))
    assert script.session.settled
    script.disconnect()
    assert script.connect() == []


@pytest.mark.parametrize("terms", [KEEP, MEASURE])
def test_an_order_that_was_never_answered_hands_over_nothing(terms):
    script = Script()
    order = script.place(terms)
    script.wait(2000 * MS)
    assert verdicts(script.sent()) == [("failed", "deadline")]
    pairs = stored(OWN, 0, 2, script.now) if terms is KEEP else measured(OWN, 0, 2)
    script.say(wire.Acknowledged(OWN, 0.99), pairs)
    assert script.told(events.OrderAcknowledged) == []
    assert script.take(order).lost
    assert script.sent()[0].lost == (lost_run(0, 2),)


def test_an_order_that_was_never_sent_needs_no_verdict():
    script = Script(connect=False)
    script.place(KEEP)
    script.wait(500 * MS)
    assert script.outcomes() == ["failed: node_unreachable"]
    assert script.connect() == []


def test_a_refusal_or_another_clients_order_is_no_outcome():
    script = Script()
    script.place(KEEP)
    script.say(wire.Refused(OWN, Quote(0.1, Reason.HOPELESS)))
    script.place(KEEP)  # the ID is free again
    script.say(wire.Status(OWN, "fulfilled"))
    script.wait(500 * MS)
    assert script.told(events.OrderRefused)[0].quote.reason == "hopeless"
    assert script.told(events.OrderKnown)[0].status.state == "fulfilled"
    assert script.outcomes() == verdicts(script.sent()) == []


def test_cancelling_waits_for_the_node_unless_a_stored_order_cannot_reach_it():
    script = Script()
    order = script.acknowledged(MEASURE)
    script.disconnect()
    script.session.cancel(order, script.now)
    assert script.outcomes() == []
    assert [type(r) for r in script.connect()] == [wire.Resume, wire.Cancel]

    script = Script()
    order = script.acknowledged(KEEP)
    script.disconnect()
    script.session.cancel(order, script.now)
    assert script.outcomes() == ["failed: cancelled"]


def test_closing_cancels_held_orders_and_spares_detached_ones():
    script = Script()
    script.acknowledged(KEEP)
    spared = script.session.place("b", "bob", MEASURE, script.now)
    script.session.detach(spared, script.now)
    script.session.close(script.now)
    last = script.sent()[-1]
    assert (last.order, last.reason) == (OWN, "cancelled")
    assert script.outcomes() == ["failed: cancelled"]
    with pytest.raises(ClientClosed):
        script.place(KEEP)


@pytest.mark.parametrize(
    ("news", "outcome"),
    [
        (wire.Ended(INCOMING, "fulfilled"), "fulfilled"),
        (wire.Ended(INCOMING, "unconfirmed"), "unconfirmed"),
        (wire.Status(INCOMING, "unknown"), "unconfirmed: history_lost"),
    ],
)
def test_a_receiver_waits_for_the_node_and_gives_no_verdict(news, outcome):
    script = Script()
    script.incoming(KEEP)
    script.wait(5000 * MS)
    script.say(news, news)
    assert script.outcomes() == [outcome]
    assert script.sent() == []


def test_pairs_of_an_order_whose_history_came_back_are_reported_lost_with_its_terms():
    script, terms = Script(), Terms.standing(1, 0.9, 10, 32)
    order = script.session.resume(Cursor(INCOMING, "b", 0, period=0), script.now)
    script.say(wire.Status(INCOMING, "unknown", claim=order.claim))
    script.disconnect()
    script.connect()
    script.say(wire.Status(INCOMING, "running", terms=terms), lost(INCOMING, 0, 3))
    assert script.outcomes() == ["unconfirmed: history_lost"]
    assert (script.reports(), order.terms) == ([(0, 3, True)], terms)


@pytest.mark.parametrize("left_ms", [2, 500, 2900, 5000, -500])
def test_a_client_that_comes_too_late_to_hold_an_order_has_an_outcome_by_its_deadline(left_ms):
    """Its node then falls silent. Past the deadline, it first gives the nodes 3 s to answer."""
    script = Script(connect=False)
    script.session = Session(script.session.credential, "c1", "clock")
    script.connect()
    deadline = script.now + left_ms * MS
    order = script.session.resume(Cursor(OWN, "b", 6, deadline=deadline, clock="clock"), script.now)
    script.say(wire.Status(OWN, "running", terms=MEASURE, reading=True, claim=order.claim))
    wait_ms = left_ms if left_ms > 0 else 3000
    if wait_ms > 100:
        script.wait((wait_ms - 100) * MS)
        assert script.outcomes() == []
    script.wait(min(wait_ms, 100) * MS - (left_ms > 0))
    assert script.outcomes() == ["unconfirmed"]


def test_such_a_client_that_is_told_no_deadline_waits_no_longer_than_the_whole_order():
    script = Script()
    order = script.session.resume(Cursor(OWN, "b", 6), script.now)
    script.say(wire.Status(OWN, "running", terms=MEASURE, reading=True, claim=order.claim))
    script.wait(MEASURE.deadline_ns // 2)
    assert script.outcomes() == []
    script.wait(MEASURE.deadline_ns // 2)
    assert script.outcomes() == ["unconfirmed"]
