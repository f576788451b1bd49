"""A client says `failed` only when that must stay true, and skips no position in silence."""

import os
import subprocess
import sys

import pytest
from msgspec.structs import replace

from entlink import Client
from entlink.client import events
from entlink.client.calls import orders
from entlink.client.errors import InvalidRequest
from entlink.client.reader import Reader
from entlink.client.stream import Cursor
from entlink.model.orders import Quote, Reason, Terms
from entlink.model.time import MS, SECOND
from entlink.system import births, lifeline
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

LONG = Terms("measure", 6, 0.9, 60_000)
STANDING = Terms.standing(2, 0.9, 100, 50)
RESUMABLE = pytest.mark.parametrize("terms", [LONG, STANDING], ids=["measured", "standing"])


@pytest.fixture
def script():
    return Script()


@pytest.fixture
def reading(script, monkeypatch):
    """Makes a reader that goes by the script's clock."""
    monkeypatch.setattr("entlink.client.reader.now_ns", lambda: script.now)
    return lambda order, auto_ack=True: Reader(script.session, order, auto_ack=auto_ack)


def next_block(reader):
    with pytest.raises(StopIteration) as stop:
        next(reader.next_block())
    return stop.value.value


def running(terms, **fields):
    return wire.Status(OWN, "running", holding=True, terms=terms, remaining_ms=5e4, **fields)


@RESUMABLE
def test_closing_without_a_node_fails_no_order_that_another_client_can_fulfil(script, terms):
    order = script.acknowledged(terms)
    script.disconnect()
    script.session.close(script.now)
    script.wait(SECOND)
    assert script.outcomes() == [] and order.detached and script.session.settled


@RESUMABLE
def test_closing_fails_it_once_the_nodes_have(script, terms):
    script.acknowledged(terms)
    script.session.close(script.now)
    assert [type(line) for line in script.sent()] == [wire.Cancel] and not script.session.settled
    script.say(wire.Ended(OWN, "failed", Reason.CANCELLED), wire.Recorded(OWN))
    assert script.outcomes() == ["failed: cancelled"] and script.session.settled


@RESUMABLE
def test_a_cancel_without_a_node_does_not_fail_it_before_the_deadline(script, terms):
    order = script.acknowledged(terms)
    script.disconnect()
    script.session.cancel(order, script.now)
    script.wait(terms.deadline_ns - 100 * MS)
    assert script.outcomes() == []
    script.wait(100 * MS)
    assert script.outcomes() == ["failed: cancelled"]


@pytest.mark.parametrize("terms", [LONG, STANDING, KEEP], ids=["measured", "standing", "stored"])
def test_a_holder_that_is_denied_says_unconfirmed_and_gives_no_verdict(script, terms):
    script.acknowledged(terms)
    script.say(wire.Error("denied", "wrong token"))
    script.wait(100 * SECOND)
    assert script.outcomes() == ["unconfirmed: node_unreachable"]
    assert script.sent() == script.session.unrecorded(script.now) == []


def test_a_holder_that_is_denied_still_gives_the_pairs_that_it_has(script, reading):
    reader = reading(script.place(LONG))
    script.say(
        wire.Acknowledged(OWN, 0.99, opened=7),
        measured(OWN, 0, 4),
        wire.Error("denied", "wrong token"),
    )
    assert len(next_block(reader)) == 4 and next_block(reader) is None
    (report,) = script.session.unrecorded(script.now)
    assert (report.ack.through, report.verdict, report.cancel) == (4, None, None)


def test_a_request_that_may_repeat_an_id_has_no_outcome_without_an_answer(script):
    order = script.session.place("b", "bob", KEEP, script.now, id="1", may_repeat=True)
    script.wait(SECOND)
    assert script.outcomes() == [] and len(script.told(events.OrderUnanswered)) == 1
    assert script.sent()[-1].submitted == order.submitted_ns


def test_closing_withdraws_an_unanswered_repeat_and_spares_the_earlier_order(script):
    order = script.session.place("b", "bob", MEASURE, script.now, id="1", may_repeat=True)
    script.sent()
    script.session.close(script.now)
    assert script.outcomes() == [] and len(script.told(events.OrderUnanswered)) == 1
    (verdict,) = (line for line in script.sent() if hasattr(line, "order"))
    assert verdict.submitted == order.submitted_ns


def test_pairs_that_come_after_the_loop_has_ended_are_not_acknowledged(script, reading):
    reader = reading(script.acknowledged(MEASURE))
    script.wait(SECOND)
    assert next_block(reader) is None
    script.say(measured(OWN, 0, 4))
    reader.collect_late()
    assert wire.Ack not in map(type, script.sent()) and reader.cursor.through == 0
    assert len(next_block(reader)) == reader.cursor.through == 4


def asked_for_room(script, reader):
    """Returns the runs that the client gives up."""
    script.say(wire.Void(OWN, (), crowded=True))
    reader.collect_late()
    acks = [line for line in script.sent() if isinstance(line, wire.Ack)]
    return [(run.position, run.end) for ack in acks for run in ack.lost]


def test_late_pairs_are_given_up_for_room_once_all_before_them_are_read_and_saved(script, reading):
    reader = reading(script.acknowledged(MEASURE), auto_ack=False)
    script.say(measured(OWN, 0, 2))
    script.wait(SECOND)
    assert asked_for_room(script, reader) == []
    assert len(next_block(reader)) == 2 and next_block(reader) is None
    script.say(measured(OWN, 2, 3))
    assert asked_for_room(script, reader) == []
    reader.acknowledge(None)
    assert asked_for_room(script, reader) == [(2, 5)]


def test_a_cursor_stops_short_of_lost_blocks_that_were_not_given(script, reading):
    reader = reading(script.acknowledged(LONG))
    script.say(lost(OWN, 0, 2), lost(OWN, 2, 2))
    assert (reader.cursor.through, reader.cursor.lost) == (0, ())
    next_block(reader)
    assert reader.cursor.through == reader.cursor.lost[0].end == 2


@pytest.mark.parametrize("were_lost", [False, True])
def test_positions_between_a_cursor_and_the_nodes_come_as_lost(script, were_lost):
    order = script.session.resume(Cursor(OWN, "b", 1), script.now, report_gap=True)
    runs = (lost_run(1, 3),) * were_lost
    script.say(
        running(LONG, acknowledged=(4, 4), lost=runs, claim=order.claim), measured(OWN, 4, 2)
    )
    gap, rest = script.take(order), script.take(order)
    assert (gap.position, gap.end, gap.lost, gap.in_doubt) == (1, 4, True, not were_lost)
    assert rest.position == 4


def test_periods_between_a_cursor_and_the_nodes_come_as_missed(script):
    order = script.session.resume(Cursor(OWN, "b", 2, period=1), script.now, report_gap=True)
    script.say(running(STANDING, acknowledged=(6, 6), period=3, claim=order.claim))
    gap, *blocks = iter(lambda: script.take(order), None)
    assert (gap.position, gap.end, gap.period) == (2, 6, None)
    assert [(b.period, b.lost, b.in_doubt) for b in blocks] == [(1, True, True), (2, True, True)]


def test_a_cursor_times_the_periods_while_the_node_has_no_clock(script):
    script.session._orders._clock = "boot"
    order = script.acknowledged(STANDING)
    script.say(wire.Period(OWN, 0, 100))
    cursor = order.cursor
    script.session.detach(order, script.now)
    order = script.session.resume(cursor, script.now)
    script.say(running(STANDING, claim=order.claim))
    script.wait(SECOND)
    assert script.told(events.PeriodsMissed)[-1].periods.stop == 9


def test_a_detached_order_is_not_resumed_before_its_verdict_is_recorded(script):
    order = script.acknowledged(MEASURE)
    script.wait(MEASURE.deadline_ns + SECOND)
    script.session.detach(order, script.now)
    with pytest.raises(InvalidRequest):
        script.session.resume(order.cursor, script.now)
    script.say(wire.Recorded(OWN))
    assert script.session.resume(order.cursor, script.now).resuming


def test_the_answer_to_a_resumption_that_was_given_up_is_not_taken_for_a_later_ones(script):
    first = script.session.resume(Cursor(OWN, "b"), script.now)
    script.session.detach(first, script.now)
    second = script.session.resume(Cursor(OWN, "b"), script.now)
    script.say(running(LONG, claim=first.claim), measured(OWN, 0, 2))
    assert second.resuming and not second.has_blocks


@pytest.mark.parametrize("reason", [Reason.FORGOTTEN, None])
def test_a_receiver_says_that_its_order_is_forgotten_only_if_its_node_does(script, reason):
    script.incoming(MEASURE)
    script.disconnect()
    script.wait(3 * SECOND)
    script.session.connection_made(script.now)
    script.say(
        wire.Welcome("a", wire.VERSION, 2000), wire.Status(INCOMING, "unknown", None, reason)
    )
    assert script.outcomes() == ["unknown: forgotten" if reason else "unconfirmed: history_lost"]


def test_a_lifeline_lasts_until_it_is_cut_or_its_process_ends():
    own = lifeline.Lifeline()
    assert lifeline.is_alive(own.text) is True
    own.cut()
    assert lifeline.is_alive(own.text) is False
    show = (
        "from entlink.system.lifeline import *; x = Lifeline(); print(x.text, flush=True); input()"
    )
    with subprocess.Popen([sys.executable, "-c", show], stdin=-1, stdout=-1, text=True) as child:
        text = child.stdout.readline().strip()
        assert lifeline.is_alive(text) is True
        child.kill()
    assert lifeline.is_alive(text) is False


def test_a_lifeline_from_elsewhere_or_from_another_boot_proves_nothing(monkeypatch):
    monkeypatch.setattr(lifeline, "_place", lambda: ("aa", "bb", "1"))
    (holder := lifeline.Lifeline()).cut()
    name = holder.text.removeprefix("aa.bb.1.")
    places = ["ab.bc.1", ".bc.1", "aa.bb.2", "junk", "aa.bc.1", "aa.bb.1"]
    assert [lifeline.is_alive(f"{place}.{name}") for place in places] == [*[None] * 5, False]


@pytest.mark.parametrize("clones_boot", ["one boot", "another"])
@pytest.mark.parametrize(
    ("first", "clone", "has_its_files"),
    [
        (("1", "x"), ("2", "x"), True),
        (("1", "x"), ("1", "y"), True),
        (("", "x"), ("", "y"), True),
        (("1", "x"), ("1", "x"), False),
    ],
)
def test_a_clone_proves_no_client_dead(
    monkeypatch, tmp_path, first, clone, has_its_files, clones_boot
):
    """Each is a machine ID and a host name. A clone from before the holder lacks its files."""

    def become(machine_id, host, boot, disk):
        texts = {"machine-id": machine_id, "boot_id": boot}
        monkeypatch.setattr(lifeline.Path, "read_text", lambda path: texts[path.name])
        monkeypatch.setattr(lifeline.socket, "gethostname", lambda: host)
        (tmp_path / disk).mkdir(exist_ok=True)
        monkeypatch.setattr(births, "FOLDERS", [tmp_path / disk])

    become(*first, "one boot", "first")
    (holder := lifeline.Lifeline()).cut()  # The clone has no such socket either.
    assert lifeline.is_alive(holder.text) is False
    become(*clone, clones_boot, "first" if has_its_files else "clone")
    assert lifeline.is_alive(holder.text) is None


@pytest.mark.parametrize("plant", [os.symlink, os.link])
def test_a_planted_table_of_clients_is_neither_written_nor_believed(monkeypatch, tmp_path, plant):
    monkeypatch.setattr(births, "FOLDERS", [tmp_path])
    (other := tmp_path / "other").touch()
    plant(other, tmp_path / f"entlink-clients-{os.geteuid()}")
    own = lifeline.Lifeline()
    assert lifeline.is_alive(own.text) is True
    own.cut()
    assert lifeline.is_alive(own.text) is None and other.read_bytes() == b""


def test_a_refusal_does_not_bar_a_resumption(script):
    script.place(LONG)
    script.say(wire.Refused(OWN, Quote(0.0, Reason.LINK_DOWN)))
    assert script.session.resume(Cursor(OWN, "b"), script.now).resuming


def test_a_position_that_is_no_whole_number_is_the_callers_mistake(script):
    order = script.acknowledged(LONG)
    script.say(measured(OWN, 0, 4))
    script.take(order)
    with pytest.raises(InvalidRequest):
        script.session.acknowledge(order, 4.0, script.now)


def test_a_set_that_was_held_up_does_not_put_off_later_misses(script):
    order = script.acknowledged(STANDING)
    began = script.now
    script.say(wire.Period(OWN, 0, 100))
    script.wait(80 * MS)
    script.say(replace(stored(OWN, 0, 2, script.now), period=0, left_ms=100))
    assert not script.take(order).lost
    script.wait(SECOND)
    assert script.told(events.PeriodsMissed)[0].at_ns <= began + 251 * MS


def test_verdicts_for_a_link_that_is_down_hold_up_none_for_another(script):
    for peer in [*"b" * 300, "c"]:
        script.session.place(peer, "bob", KEEP, script.now)
        script.wait(SECOND)
    script.disconnect()
    assert "c" in [line.peer for line in script.connect() if type(line) is wire.Verdict]


@pytest.mark.parametrize("name", [OWN, INCOMING])
def test_a_resume_that_is_given_up_just_after_its_answer_lets_go(script, monkeypatch, name):
    for module in "orders", "waiting":
        monkeypatch.setattr(f"entlink.client.calls.{module}.now_ns", lambda: script.now)
    client = Client(script.session.credential)
    client._session = script.session
    script.session.show_life("lifeline")
    next(call := orders.resume(client, Cursor(name, "b")))
    script.say(replace(running(LONG), order=name))
    call.close()
    assert script.sent()[-1] == wire.LetGo(name, "b", name == INCOMING, now=script.now)
    assert script.session.resume(Cursor(name, "b"), script.now).resuming


@pytest.mark.parametrize(("has_ended", "is_saved"), [(True, True), (True, False), (False, True)])
def test_a_closing_client_leaves_late_pairs_only_after_a_whole_loop(
    script, reading, has_ended, is_saved
):
    reader = reading(script.acknowledged(MEASURE), auto_ack=False)
    script.say(measured(OWN, 0, 2))
    script.wait(SECOND)
    assert len(next_block(reader)) == 2
    if has_ended:
        assert next_block(reader) is None
    if is_saved:
        reader.acknowledge(None)
    script.session.close(script.now)
    said = [line.through for line in script.sent() if isinstance(line, wire.Ack) and line.last]
    assert said == [2] * (has_ended and is_saved)
