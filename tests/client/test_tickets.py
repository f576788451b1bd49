"""A client's lanes of tickets, and what it does about tickets in doubt."""

import logging

import pytest
from msgspec.structs import replace

from entlink.client import book, events, lanes
from entlink.client.aio import AsyncClient
from entlink.client.calls.questions import look_up
from entlink.client.errors import InvalidRequest
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.tickets import TicketId, parse_ticket
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire
from tests.support.scripted_node import KEEP, MEASURE, PREFIX, Script

DOUBT = wire.Doubt("b", "b/bob/c9~a~3", [5, 7], PREFIX, 1000, 4, 16)


@pytest.fixture
def script():
    script = Script()
    script.wait(MS)
    return script


def place(script, terms=KEEP, peer="b", receiver="bob"):
    return script.session.place(peer, receiver, terms, script.now)


def id_of(order):
    return order.name.rpartition("/")[2]


def run(script):
    order = place(script)
    script.say(wire.Acknowledged(order.name, 0.99, opened=7))
    script.sent()
    return order


def fail(script, order):
    script.say(wire.Ended(order.name, "failed", Reason.DEADLINE))


def reconnect(script):
    """Returns all that the client says until it is welcomed."""
    script.disconnect()
    script.wait(MS)
    return script.connect() + script.sent()


def of_type(kind, lines):
    return [line for line in lines if type(line) is kind]


def test_each_peer_and_receiver_has_a_lane_of_its_own(script):
    places = ("b", "bob"), ("c", "bob"), ("b", "bob"), ("b", "eve"), ("c", "bob")
    ids = [id_of(place(script, KEEP, *each)) for each in places]
    assert ids == ["c1~b~1.1", "c1~c~2.1", "c1~b~1.2", "c1~b~3.1", "c1~c~2.2"]
    assert [(line.id, line.new_id) for line in script.sent()] == [(id, True) for id in ids]


@pytest.mark.parametrize(
    "terms",
    [MEASURE, replace(KEEP, deadline_ms=1001), Terms.standing(1, 0.9, 10, 2, deadline_ms=500)],
)
def test_other_orders_take_no_ticket(script, terms):
    ids = [id_of(place(script, each)) for each in (KEEP, terms, KEEP)]
    assert ids == ["c1~b~1.1", "c1~1", "c1~b~1.2"]


def test_an_order_that_is_not_sent_takes_no_ticket(script):
    busy = Quote(0, Reason.OVERLOADED)
    script.say(wire.Refused(place(script).name, busy, stands_ms=5))
    assert id_of(place(script)) == "c1~1"
    with pytest.raises(InvalidRequest, match="peer"):
        place(script, peer="b~")
    script.wait(10 * MS)
    assert id_of(place(script)) == "c1~b~1.2"


def test_a_look_up_knows_an_order_that_was_not_sent(script):
    script.say(wire.Refused(place(script).name, Quote(0, Reason.OVERLOADED), stands_ms=5))
    with pytest.raises(StopIteration) as answer:
        next(look_up(script, place(script).name))
    status = answer.value.value
    assert (status.state, status.terms, status.refusal.cause) == ("unknown", KEEP, "cpu")


def test_terms_that_equal_valid_ones_are_still_checked(script):
    place(script)
    with pytest.raises(InvalidRequest, match="pairs"):
        place(script, replace(KEEP, pairs=2.0))


def test_the_longest_names_make_a_valid_ticket():
    script = Script()
    script.session.lanes._client_id = "c" * 64
    order = place(script, peer="p" * 64)
    assert parse_ticket(order.name) == TicketId("c" * 64, "p" * 64, 1, 1)
    assert len(script.sent()) == 1  # The node's own decoder has read it.


@pytest.mark.parametrize("id", ["c~b~01.1", "c~b~1.0", "c~b~1", "c~1.1", "c~b~d~1.1", "c~b~1.1x"])
def test_a_ticket_has_one_spelling(id):
    assert parse_ticket(id) is parse_ticket(f"a/alice/{id}") is None


def test_a_new_connection_has_new_lanes_and_repeats_under_the_old_ids(script):
    place(script)
    assert [line.id for line in reconnect(script)] == ["c1~b~1.1"]
    script.disconnect()
    script.disconnect()
    offline = place(script)
    script.connect()
    assert (id_of(offline), id_of(place(script))) == ("c1~b~2.1", "c1~b~2.2")


def test_a_verdict_has_its_terms_only_on_a_later_connection(script):
    order = run(script)
    fail(script, order)
    (first,), (again,) = script.sent(), of_type(wire.Verdict, reconnect(script))
    assert first.terms is None
    assert (again.terms, again.placed) == (KEEP, order.submitted_ns)


def test_a_verdict_that_is_left_for_a_later_client_has_its_terms(script):
    fail(script, run(script))
    (report,) = script.session.unrecorded(script.now)
    assert (report.verdict.terms, report.verdict.client) == (KEEP, "c1")


def test_a_lane_is_retired_once_its_verdicts_are_recorded_and_until_it_is_answered(script):
    decided, running = run(script), run(script)
    fail(script, decided)
    said = reconnect(script)
    script.say(wire.Recorded(decided.name))
    fail(script, running)
    assert not of_type(wire.Retire, said + script.sent())
    script.say(wire.Recorded(running.name))
    (retire,) = script.sent()
    assert (retire.peer, retire.lane, retire.last) == ("b", 1, 2)
    script.say(wire.Error("busy", "", retire.ref))
    assert not script.sent()
    script.wait(SECOND)
    script.say(wire.Ping())
    assert len(of_type(wire.Retire, script.sent())) == 1
    (retire,) = of_type(wire.Retire, reconnect(script))
    script.say(wire.Ok(retire.ref))
    assert not of_type(wire.Retire, reconnect(script))


def test_a_lane_with_a_forgotten_verdict_is_never_retired(script, monkeypatch):
    monkeypatch.setattr(book, "MAX_UNRECORDED", 1)
    for order in run(script), (last := run(script)):
        fail(script, order)
    said = reconnect(script)
    script.say(wire.Recorded(last.name))
    assert not of_type(wire.Retire, said + script.sent())


def test_the_tables_of_lanes_are_bounded(script):
    def fill():
        orders = [place(script, receiver=f"r{n}") for n in range(lanes.MAX_LANES + 1)]
        script.say(*(wire.Refused(order.name, Quote(0, Reason.HOPELESS)) for order in orders))
        assert [parse_ticket(order.name) for order in orders].count(None) == 1
        script.sent()
        return of_type(wire.Retire, reconnect(script))

    retiring = [fill() for _ in range(3)][-1]
    assert (len(script.session.lanes.old), len(retiring)) == (
        lanes.MAX_OLD_LANES,
        lanes.MAX_RETIRING,
    )
    script.say(*(wire.Ok(each.ref) for each in retiring))
    assert len(script.sent()) == lanes.MAX_RETIRING


@pytest.mark.parametrize("begin", [place, run])
def test_an_open_order_in_doubt_fails_and_is_restored_and_resumed(script, begin):
    order = begin(script)
    reconnect(script)
    script.say(wire.Status(order.name, "unconfirmed", reason=Reason.IN_DOUBT))
    (verdict,) = script.sent()
    assert (script.outcomes(), verdict.terms) == (["failed: history_lost"], KEEP)
    script.say(wire.Recorded(order.name))
    assert [type(line) for line in script.sent()] == [wire.Resume, wire.Retire]
    script.say(wire.Recorded(order.name))
    assert not script.sent()


def test_another_clients_ticket_in_doubt_is_only_looked_up(script):
    order = script.session.place("b", "bob", KEEP, script.now, id="c0~b~1.1", may_repeat=True)
    script.sent()
    script.say(wire.Status(order.name, "unconfirmed", reason=Reason.IN_DOUBT))
    assert len(script.told(events.OrderKnown)) == 1
    assert script.outcomes() == script.sent() == []


def test_a_notice_is_shown_once_and_noted_each_time(script):
    script.session.accept(["*"], script.now)
    assert script.sent()[0].doubts
    script.say(DOUBT, DOUBT)
    (told,) = script.told(events.TicketsInDoubt)
    assert told.orders == {
        "b/bob/c9~a~3.5": (f"{PREFIX}{1016:012x}", f"{PREFIX}{1031:012x}"),
        "b/bob/c9~a~3.7": (f"{PREFIX}{1048:012x}", f"{PREFIX}{1063:012x}"),
    }
    assert script.sent() == [wire.Noted("b", PREFIX, 1000, now=script.now)] * 2


def test_a_client_logs_the_notice_and_passes_it_on(script, caplog):
    script.say(DOUBT)
    seen = []
    with caplog.at_level(logging.WARNING):
        AsyncClient(on_event=seen.append)._dispatch(told := script.told(events.TicketsInDoubt)[0])
    assert seen == [told] and "lost orders from b" in caplog.text
