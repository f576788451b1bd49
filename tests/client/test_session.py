"""Connections, resumption and the checks on what callers and nodes send."""

import math

import msgspec
import numpy as np
import pytest

from entlink.client import backlog, book, events
from entlink.client.errors import Denied, InvalidRequest, ProtocolError
from entlink.client.stream import Cursor
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.physics import Basis, X, Z
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from tests.support.scripted_node import (
    INCOMING,
    KEEP,
    MEASURE,
    OWN,
    Script,
    lost_run,
    measured,
    stored,
)


def running(order, **fields):
    fields = {"holding": True, "terms": MEASURE, "bases": (Z, X), "remaining_ms": 500} | fields
    return wire.Status(order, fields.pop("state", "running"), **fields)


def test_a_new_connection_is_told_everything_that_is_unsettled():
    script = Script()
    session = script.session
    session.accept(["*/bob"], script.now)
    script.acknowledged(KEEP)
    script.say(wire.Ended(OWN, "failed", Reason.DEADLINE))
    incoming = script.incoming(MEASURE)
    script.say(measured(INCOMING, 0, 2), measured(INCOMING, 2, 2))
    session.acknowledge(incoming, script.take(incoming).end, script.now)
    unanswered = session.place("b", "bob", MEASURE, script.now)
    session.ask(wire.GetLinks, script.now)
    script.disconnect()
    session.release(["pair"], script.now)
    script.wait(50 * MS)

    said = script.connect()
    assert [type(r).__name__ for r in said] == [
        "Resume", "Order", "Resume", "Verdict", "GetLinks", "Release", "Accept",
    ]  # fmt: skip
    assert (said[0].through, said[0].send_from) == (2, 4)
    assert said[1].submitted == unanswered.submitted_ns
    assert {request.now for request in said} == {script.now}


def test_the_last_acknowledgement_of_a_failed_order_is_repeated_if_it_may_be_lost():
    script = Script()
    script.incoming(KEEP)
    script.say(stored(INCOMING, 0, 2, script.now), wire.Ended(INCOMING, "failed", through=2))
    script.disconnect()
    verdict, resume = script.connect()
    assert (verdict.order, verdict.outcome, resume.lost) == (INCOMING, "failed", (lost_run(0, 2),))


def test_a_ping_is_answered_with_the_time():
    script = Script()
    script.say(wire.Ping())
    assert script.sent() == [wire.Pong(now=script.now)]


def test_a_take_over_counts_its_deadline_from_when_it_was_sent():
    script = Script()
    sent_at = script.now
    order = script.session.resume(Cursor(OWN, "b", 2), script.now)
    assert [(r.through, r.take_over) for r in script.sent()] == [(2, True)]
    script.wait(100 * MS)
    script.say(running(OWN, claim=order.claim), measured(OWN, 0, 4))
    assert script.take(order).position == 2
    script.wait(1000 * MS)
    assert script.outcomes() == ["failed: deadline"]
    assert 0 <= sent_at + 500 * MS - MEASURE.verdict_margin_ns - order.outcome.at_ns < MS


def test_a_take_over_that_the_node_does_not_grant_is_a_look_up():
    script = Script()
    order = script.session.resume(Cursor(OWN, "b"), script.now)
    script.sent()
    script.say(running(OWN, holding=False, claim=order.claim), wire.Complete(OWN, 0))
    assert len(script.told(events.OrderKnown)) == 1
    assert script.outcomes() == script.sent() == []


def test_a_holder_that_was_taken_over_gives_no_verdict():
    script = Script()
    script.acknowledged(MEASURE)
    script.say(running(OWN, holding=False))
    script.wait(5000 * MS)
    assert script.outcomes() == ["unconfirmed"]
    assert script.sent() == []


def test_an_order_that_ended_meanwhile_yields_its_last_pairs_before_its_outcome():
    script = Script()
    order = script.session.resume(Cursor(INCOMING, "b", 2), script.now)
    script.say(
        running(INCOMING, state="failed", reason=Reason.DEADLINE, committed=4, claim=order.claim)
    )
    assert script.outcomes() == []
    script.say(measured(INCOMING, 2, 2))
    assert script.outcomes() == ["failed: deadline"]
    assert script.take(order).outcomes == [0, 1]


def test_a_cursor_that_the_node_has_forgotten_is_not_called_a_failure():
    script = Script()
    order = script.session.resume(Cursor(OWN, "b", 6), script.now)
    script.say(wire.Status(OWN, "unknown", claim=order.claim))
    assert script.outcomes() == ["unconfirmed: history_lost"]


@pytest.mark.parametrize("answer", [wire.Error("denied", "bad token"), wire.Welcome("z", 1)])
def test_a_rejected_session_closes_and_fails_its_orders(answer):
    script = Script(connect=False)
    script.place(KEEP)
    script.session.connection_made(script.now)
    script.say(answer)
    assert isinstance(script.told(events.Rejected)[0].error, Denied)
    assert script.outcomes() == ["failed: node_unreachable"]
    with pytest.raises(Denied):
        script.place(KEEP)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"terms": Terms("keep", 0, 0.9, 200)}, "terms.pairs"),
        ({"terms": Terms("keep", 1, 90, 200)}, "terms.min_fidelity"),
        ({"terms": Terms("keep", 1, 0.9, math.nan)}, "terms.deadline_ms"),
        ({"terms": Terms("store", 1, 0.9, 200)}, "terms.mode"),
        ({"terms": Terms("measure", 1, 0.9, 200, together=True)}, "only to stored pairs"),
        ({"peer": "b c"}, "a name of 1 to 64 letters, .* at `peer`"),
        ({"id": "a/b"}, "an ID of 1 to 64 letters, .* at `id`"),
        ({"window": "a b"}, "an ID of 1 to 64 letters, .* at `window`"),
        ({"bases": ()}, "bases"),
        ({"bases": (Basis(weight=0),)}, "weight"),
        ({"bases": (Basis(weight=1e308),) * 2}, "weight"),
        ({"bases": (object(),)}, "object"),
    ],
)
def test_a_bad_order_names_its_fault_and_is_not_sent(changes, cause):
    script = Script()
    arguments = {"peer": "b", "receiver": "bob", "terms": KEEP, "now": script.now} | changes
    with pytest.raises(InvalidRequest, match=cause):
        script.session.place(**arguments)
    assert script.sent() == []


@pytest.mark.parametrize("sender", ["alice", "a/alice/*"])
def test_a_pattern_that_can_match_no_sender_is_a_mistake(sender):
    script = Script()
    script.session.accept(["*", "a*", "a/alice"], script.now)
    with pytest.raises(InvalidRequest, match="can match no sender"):
        script.session.accept(["*/bob", sender], script.now)


def test_numpy_scalars_are_good_input():
    script = Script()
    script.place(Terms("keep", np.int64(2), np.float32(0.5), np.float64(200)))
    assert script.sent()[0].terms == Terms("keep", 2, 0.5, 200)


def test_lines_may_be_split_anywhere():
    script = Script()
    order = script.acknowledged(MEASURE)
    for byte in msgspec.json.Encoder().encode_lines([measured(OWN, 0, 2), measured(OWN, 2, 1)]):
        script.session.data_received(bytes([byte]), script.now)
    assert [len(script.take(order)), len(script.take(order))] == [2, 1]


@pytest.mark.parametrize(
    "line",
    [
        b"HTTP/1.1 400 Bad Request",
        b'{"type":"surprise"}',
        b'{"type":"recorded","order":"\xff"}',
        b'{"type":"lost_pairs","order":"a/alice/1","position":0,"prefix":"","seqs":[1],"bells":[]}',
    ],
)
def test_garbage_from_the_node_is_a_protocol_error(line):
    script = Script()
    script.acknowledged(KEEP)
    with pytest.raises(ProtocolError):
        script.session.data_received(line + b"\n", script.now)


@pytest.mark.parametrize(
    "why",
    [
        "Object contains unknown field `opened`",
        "Invalid value 'choose' - at `$.type`",
        "Expected `str` matching regex '^[A-Za-z0-9_.:-]{1,64}' - at `$.id`",
    ],
)
def test_a_node_that_does_not_know_a_later_request_runs_an_earlier_release(why):
    script = Script()
    script.acknowledged(KEEP)
    line = f'{{"type":"error","code":"malformed","message":"cannot read the request: {why}"}}\n'
    script.session.data_received(line.encode(), script.now)
    with pytest.raises(ProtocolError, match="earlier release"):
        script.session.ensure_open()


def test_verdicts_for_a_dead_node_are_bounded(monkeypatch):
    monkeypatch.setattr(book, "MAX_UNRECORDED", 10)
    script = Script()
    for _ in range(300):
        script.session.place("b", "bob", KEEP, script.now)
        script.wait(10 * MS)
    script.wait(500 * MS)
    script.disconnect()
    assert len(script.outcomes()) == 300
    assert sum(isinstance(request, wire.Verdict) for request in script.connect()) == 10


def test_a_backlog_of_verdicts_is_repeated_a_window_at_a_time():
    """All at once would be over the node's limits, on every new connection."""
    script = Script()
    names = [script.session.place("b", "bob", KEEP, script.now).name for _ in range(1000)]
    script.disconnect()
    script.wait(500 * MS)
    said, repeated = script.connect(), []
    while window := [r.order for r in said if isinstance(r, wire.Verdict)]:
        assert len(window) <= backlog.MAX_REPEATING
        repeated += window
        script.say(*map(wire.Recorded, window))
        said = script.sent()
    assert repeated == names and script.session.settled


def test_it_remembers_only_so_many_orders_however_they_end(monkeypatch):
    monkeypatch.setattr(book, "MAX_FINISHED", 3)
    script = Script()
    session = script.session
    for number in range(20):
        ended, refused, detached = (
            session.place("b", "bob", MEASURE, script.now, id=f"{kind}{number}") for kind in "erd"
        )
        script.say(wire.Ended(ended.name, "failed", Reason.DEADLINE), wire.Recorded(ended.name))
        script.say(wire.Refused(refused.name, Quote(0, Reason.OVERLOADED)))
        session.detach(detached, script.now)
    assert list(session._orders.known) == [f"a/alice/e{number}" for number in (17, 18, 19)]


def test_a_new_connection_is_sent_only_the_last_of_the_waiting_accepts():
    script = Script(connect=False)
    refs = [script.session.accept([f"*/app{n}"], script.now) for n in range(200)]
    (accept,) = script.connect()
    assert accept.senders == ("*/app199",) and not script.told(events.Answered)
    script.say(wire.Ok(accept.ref))
    assert sorted(each.ref for each in script.told(events.Answered)) == refs


@pytest.mark.parametrize("is_answered", [False, True])
def test_an_accept_stands_on_a_new_connection_that_refuses_the_next(is_answered):
    script = Script()
    first = script.session.accept(["*/bob"], script.now)
    if is_answered:
        script.say(wire.Ok(first))
    script.disconnect()
    second = script.session.accept(["*/eve"], script.now)
    said = script.connect()
    script.say(wire.Error("invalid", "too many wildcards", second))
    assert first in [line.ref for line in said + script.sent()]
    script.say(wire.Ok(first))
    assert script.session.is_accepting
