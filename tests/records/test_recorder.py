"""What the recorder makes of batches, and what it tells the nodes."""

import pytest
from msgspec.structs import replace

from entlink.link.usage.amounts import amount_of
from entlink.model.milestones import Topic, name_digest
from entlink.wire import queries
from entlink.wire.recording import (
    AskName,
    AskOpen,
    Batch,
    HoldTotal,
    OldUsage,
    OpenOrder,
    Stored,
    Totals,
)
from entlink.wire.records import RecordedVerdict
from entlink.wire.usage import Counted, Figures
from tests.support.recording import HOUR, HOUR_MS, MEASURED, START_MS, order, span


def test_a_batch_is_confirmed_with_its_cursor_stored(host):
    assert host.recorder.hello("a", "recorder.0", "token").cursors == []
    assert host.send(order(1), cursor=b"first") == [("a", Stored(0, 1))]
    host.close()
    host.open()
    assert host.recorder.hello("a", "recorder.0", "token").cursors == [b"first"]
    assert host.recorder.hello("b", "recorder.0", "token").cursors == []
    assert [row.order for row in host.rows()] == ["a/alice/order-1"]


def test_a_new_connection_gets_no_confirmation_from_the_last(host):
    host.receive("a", Batch(0, 9, b"", [("a:b", order(1))]))
    host.recorder.hello("a", "recorder.0", "token")
    assert host.recorder.commit(host.now_s) == []


def test_a_node_neither_writes_nor_reads_another_link(host):
    host.send(order(1))
    holds = Totals(1, [HoldTotal("a:b", HOUR, "a/alice", 0, "bob", 0, 1, 1)], [])
    old = OldUsage("a:b", [((HOUR, "a/alice", "bob", 0), (1, Figures(9)))], (0, 1 << 40))
    before = host.ask(queries.GetState()).changes
    host.send(order(2), node="c", notes=[holds, old], spans=[span(START_MS, START_MS + 5000)])
    assert host.ask(queries.GetState()).changes == before
    host.receive("c", AskName(1, "a/alice/order-1", 10**9))
    host.receive("c", AskOpen(2, "a:b", [asked(order(1))]))
    assert [copies.found for _, copies in host.recorder.commit(host.now_s)] == [[], []]


def asked(record):
    return OpenOrder(record.hour, record.opened, record.ticket.name, record.submitted)


def test_old_disks_get_the_verdict_and_hear_of_a_later_admission(host):
    failed, first, reused = (order(n, "failed", terms=MEASURED) for n in (1, 2, 3))
    again = order(4000, terms=MEASURED, name=first.ticket.name, submitted=first.submitted)
    host.send(failed, again, order(5, name=reused.ticket.name))
    host.receive("b", AskOpen(7, "a:b", [asked(failed), asked(first), asked(reused)]))
    assert host.recorder.is_urgent
    ((node, copies),) = host.recorder.commit(host.now_s)
    assert (node, copies.ref, copies.readmitted) == ("b", 7, [first.ticket.name])
    assert [(copy.record, copy.is_open) for copy in copies.found] == [(failed, False)]


def test_a_look_up_gets_the_last_order_of_a_name_while_that_is_in_use(host):
    last = order(2990, name="a/alice/mine", ids=(7, 8))
    host.send(order(1, "failed", name="a/alice/mine"), last)
    for within_ms, expected in (60_000, [last]), (5000, []):
        host.receive("a", AskName(1, "a/alice/mine", within_ms))
        ((_, copies),) = host.recorder.commit(host.now_s)
        assert [told(copy.record) for copy in copies.found] == list(map(told, expected))


def told(record):
    ticket, receiver_id = record.ticket, record.notes.receiver_id
    return ticket, receiver_id, record.opened, record.verdict, amount_of(record, False)


def test_an_order_with_two_outcomes_is_flagged_and_billed_once(host):
    doubted = {"both_ends_restarted": True}
    host.send(order(1), order(2, "failed", **doubted), order(3, "unconfirmed"))
    host.send(order(1, "failed", **doubted), order(2), order(3))
    assert [row.two_outcomes for row in host.rows()] == [True, True, False]
    assert host.ask(queries.GetState()).two_outcomes == 2
    assert [(row.fulfilled, row.failed) for row in host.usage()] == [(3, 0)]


@pytest.mark.parametrize("jump_ms", [100_000, 600_000, 400 * HOUR_MS, -400 * HOUR_MS])
@pytest.mark.parametrize("step", [1, -1], ids=["in order", "reversed"])
def test_a_request_that_old_disks_admit_again_in_any_hour_is_billed_once(host, jump_ms, step):
    at_ms = START_MS + HOUR_MS - 50_000
    first = order(1, "unconfirmed", at_ms=at_ms, both_ends_restarted=True)
    for each in [first, order(1, at_ms=at_ms + jump_ms, opened=1 << 40)][::step]:
        host.send(each)
    assert [(row.fulfilled, row.unconfirmed) for row in host.usage()] == [(1, 0)]


def test_a_client_cannot_have_orders_for_free_by_repeating_its_clock(host):
    host.send(*(order(n, name="a/alice/same", submitted=(1 << 64) - 1) for n in range(3)))
    assert host.usage()[0].fulfilled == 3


def test_a_refused_admission_supersedes_nothing_and_is_no_usage(host):
    real = order(1, "failed", pairs=1, both_ends_restarted=True)
    verdict = RecordedVerdict("failed", refused=True)
    host.send(
        real, order(2, "failed", name=real.ticket.name, submitted=real.submitted, verdict=verdict)
    )
    assert [(row.outcome, row.billed) for row in host.rows()] == [
        ("failed", True),
        ("refused", False),
    ]
    assert [(row.failed, row.pairs) for row in host.usage()] == [(1, 1)]


def test_a_lost_order_is_unconfirmed_until_its_disks_return(host):
    running = order(1, "running", terms=MEASURED, pairs=9)
    for is_open, outcome in (True, "running"), (False, "unconfirmed"), (True, "running"):
        host.now_s += 1
        host.send(open=[running])
        host.vouch(open=[running] * is_open)
        assert [(row.outcome, row.pairs) for row in host.rows()] == [(outcome, 9)]


def test_orders_from_before_the_store_are_billed_for_what_the_sheets_lack(host):
    early = order(1, "unconfirmed", admitted_ms=0)
    early.counted = Counted(5, 0, amount_of(early, False), ())
    late_news = replace(order(1, admitted_ms=0), counted=early.counted)
    sheets = [(5, Figures(10, 0, 1, pairs=40)), (4, Figures(9, pairs=36))]
    notes = [OldUsage("a:b", [((HOUR, "a/alice", "bob", 0), value)]) for value in sheets]
    host.send(
        early, late_news, order(2, admitted_ms=0), order(3, admitted_ms=0, hour=None), notes=notes
    )
    assert [(row.fulfilled, row.unconfirmed, row.pairs) for row in host.usage()] == [(12, 0, 48)]
    assert [(row.hour, row.billed) for row in host.rows()] == [(None, False)] + [(HOUR, True)] * 2


def test_a_hurry_goes_to_each_connected_end(host):
    recorder = host.recorder
    for node, links in ("a", ["a:b", "a:c"]), ("b", ["a:b"]), ("c", ["a:c"]):
        recorder.hello(node, "recorder.0", "token")
        host.send(node=node, links=links)
    assert [node for node, _ in recorder.hurry(["a:b"])[1]] == ["a", "b"]
    recorder.forget("c")
    assert [(node, each.links) for node, each in recorder.hurry()[1]] == [
        ("a", ["a:b", "a:c"]),
        ("b", ["a:b"]),
    ]


def test_a_store_that_is_ahead_of_the_disks_names_their_lost_and_open_orders(host):
    made_up, running = order(1, name="a/alice/c~1"), order(2, "running", terms=MEASURED, ordinal=1)
    reach = {(int(Topic.ADMISSIONS), 5): START_MS + 9000}
    host.send(made_up, order(3, name="a/alice/mine"), open=[running], reached=[("a:b", reach)])
    host.receive("a", AskOpen(1, "a:b", [], {}, 3_600_000))
    host.receive("a", AskOpen(2, "a:b", [], reach, 3_600_000, {running.series: 1}))
    (_, behind), (_, level) = host.recorder.commit(host.now_s)
    assert behind.reach == level.reach == reach
    assert behind.lost_names == name_digest("a/alice/mine") + name_digest(running.ticket.name)
    assert behind.unfinished == [running]
    assert (level.lost_names, level.unfinished) == (b"", [])
