"""Filters, service levels, refusals, and who may read what."""

from base64 import urlsafe_b64decode

import pytest

from entlink.model.config import ABOVE_GENERATIONS
from entlink.model.orders import Cause, Quote, Reason
from entlink.records.selecting import bookmark
from entlink.wire import queries
from entlink.wire.queries import Party, Selection
from entlink.wire.recording import OldUsage, RefusalTotal, RefusedOrder, Totals
from entlink.wire.usage import Figures
from tests.support.recording import HOUR, STANDING, START_MS, STORED, order


def refusals(count, numbers=(), *, run=1, link="a:b", app_id=0):
    quote = Quote(0.1, Reason.OVERLOADED, cause=Cause.QUEUE)
    latest = [RefusedOrder(f"a/alice/no-{n}", "bob", STORED, quote, START_MS + n) for n in numbers]
    total = RefusalTotal(link, HOUR, "a/alice", app_id, quote.reason, quote.cause, count, latest)
    return Totals(run, [], [total])


@pytest.fixture
def busy(host):
    host.send(
        order(1, ids=(5, 9)),
        order(2, ids=(6, 9)),  # A later alice
        order(3, flow="b/alice", receiver="carol"),
        order(4, flow="b/bob", receiver="alice", ids=(9, 5)),
        order(5, "failed", flow="b/bob", receiver="alice", ids=(9, 0), receiver_bases=None),
        notes=[refusals(3, [1], app_id=5)],
    )
    host.send(order(6, flow="b/alice", ids=(5, 0)), order(3607, flow="c/x_"), link="b:c")
    return host


@pytest.mark.parametrize(
    ("of", "numbers"),
    [
        ({}, [1, 2, 3, 4, 5, 6, 3607]),
        ({"since": HOUR + 1}, [3607]),
        ({"until": HOUR + 1, "nodes": ("c",)}, [6]),
        ({"links": ("a:b",), "apps": ("alice",)}, [1, 2, 3]),
        ({"apps": ("b/alice", "x_")}, [3, 6, 3607]),
        ({"apps": ("x%", "') OR 1=1 --")}, []),
        ({"receivers": ("alice", "carol")}, [3, 4, 5]),
        ({"party": Party("a", "alice", (5, 5))}, [1, 4]),
        ({"party": Party("a", "alice", (6, 6))}, [2]),
        ({"party": Party("a", "alice", (0, 0))}, []),
        ({"party": Party("a", "alice", (5, 5)), "links": ("b:c",)}, []),
        ({"party": Party("b", "bob", (0, 9))}, [1, 2, 4, 5, 3607]),
    ],
)
def test_every_question_selects_the_same_orders(busy, of, numbers):
    followed = busy.every(queries.FollowOrders(Selection(**of), limit=2))
    for rows in busy.rows(**of), followed:
        assert sorted(int(row.order.rpartition("-")[2]) for row in rows) == numbers
    levels = busy.ask(queries.GetLevels(Selection(**of))).levels
    for rows in busy.usage(**of), levels:
        assert sum(row.fulfilled + row.failed for row in rows) == len(numbers)


def test_an_application_finds_nothing_of_its_namesake(busy):
    for app_id, count in (5, 1), (6, 0):
        party = Party("a", "alice", (app_id, app_id))
        assert len(busy.ask(queries.FindOrder("a/alice/order-1", party)).rows) == count
        assert bool(busy.ask(queries.FindOrder("a/alice/no-1", party)).refusal) == count
        assert len(busy.ask(queries.GetRefusals(Selection(party=party))).groups) == count
    assert not busy.ask(queries.FindOrder("a/alice/no-1", Party("b", "bob", (0, 9)))).refusal


def test_no_cursor_names_an_order_of_a_namesake(busy):
    page = busy.ask(queries.ListOrders(Selection(party=Party("a", "alice", (6, 6))), limit=1))
    assert [row.order for row in page.rows] == ["a/alice/order-2"]
    assert b"a/alice/order-2" in urlsafe_b64decode(page.next)


def test_a_row_has_the_terms_times_and_outcome(host):
    host.send(order(1))
    (row,) = host.ask(queries.FindOrder("a/alice/order-1")).rows
    assert (row.terms, row.chance, row.admitted_ms, row.wait_ms) == (
        STORED,
        0.99,
        START_MS + 1000,
        30,
    )
    assert (row.outcome, row.pairs, row.qubit_s_booked) == ("fulfilled", 4, 0.04)
    assert [row.period for per in ("hour", "day", "month") for row in host.usage(per)] == [
        "2027-01-15T00:00:00Z",
        "2027-01-15",
        "2027-01",
    ]


def test_service_levels_count_causes_periods_and_waits(host):
    waits_ms = [4] * 50 + [30] * 40 + [140] * 9 + [7000]
    host.send(
        *(order(n, decided_after_us=1000 * wait) for n, wait in enumerate(waits_ms)),
        order(100, terms=STANDING, pairs=20),
        order(101, "failed", terms=STANDING, pairs=10, reason=Reason.CANCELLED),
        order(102, "failed"),
        notes=[refusals(2), refusals(5), refusals(1, run=2), refusals(4, link="")],
    )
    (level,) = host.ask(queries.GetLevels(by_app=True)).levels
    assert (level.node, level.app, level.asked, level.fulfilled) == ("a", "alice", 113, 101)
    assert level.refused_by == {"overloaded:queue": 10}
    assert level.failed_by == {"cancelled": 1, "deadline": 1}
    assert (level.periods_due, level.periods_served) == (65, 15)
    waits = level.waits
    assert (waits.count, waits.p50_ms, waits.p90_ms, waits.p99_ms) == (100, 5, 35, 150)
    assert (waits.mean_ms, waits.max_ms) == (sum(waits_ms) / 100, 7000)


def test_refusals_keep_the_newest_of_each_kind(host):
    host.send(order(1, "failed"), notes=[refusals(20, range(10, 20)), refusals(1, link="")])
    host.send(notes=[refusals(9, range(9))])
    groups = host.every(queries.GetRefusals(limit=1), "groups")
    assert [(g.link, g.outcome, g.cause, g.count) for g in groups] == [
        ("", "refused", Cause.QUEUE, 1),
        ("a:b", "failed", None, 1),
        ("a:b", "refused", Cause.QUEUE, 20),
    ]
    assert [one.order for one in groups[1].recent] == ["a/alice/order-1"]
    assert [one.order for one in groups[2].recent] == [f"a/alice/no-{n}" for n in range(19, 11, -1)]
    assert [each.link for each in host.ask(queries.GetUsage()).links] == ["a:b"]


def test_what_an_earlier_release_counted_is_a_gap_in_levels_and_in_own_usage(host):
    host.now_s += 3600
    old = OldUsage("a:b", [((HOUR, "a/alice", "bob", 0), (1, Figures(10, pairs=40)))])
    host.send(order(3000), order(3601), notes=[old])
    host.vouch()
    own = host.usage("hour", party=Party("a", "alice", (0, 0)))
    levels = host.ask(queries.GetLevels(per="hour")).levels
    for rows in own, levels:
        assert [(row.fulfilled, row.state) for row in rows] == [(1, "incomplete"), (1, "complete")]
    assert [(row.fulfilled, row.state) for row in host.usage()] == [(12, "complete")]
    assert host.ask(queries.GetState()).migrated_until == HOUR + 1


@pytest.mark.parametrize(
    "cursor", ["nonsense", "1-2-3-4", "é", "kQE=", "9" * 99 + "-1", bookmark(HOUR, "a:b", 0, "\0")]
)
def test_a_bad_cursor_is_named(busy, cursor):
    for kind in [
        "GetUsage",
        "ListOrders",
        "FollowOrders",
        "GetRefusals",
        "GetLevels",
        "GetChanges",
    ]:
        failure = busy.ask(getattr(queries, kind)(after=cursor))
        assert failure.is_bad_question
        assert cursor in failure.message


def test_a_bill_keeps_namesakes_apart(host):
    former, present = ABOVE_GENERATIONS + 5, ABOVE_GENERATIONS + 6
    ids = 0, 3, former, present, present  # An application from before 0.6.0 has several.
    host.send(*(order(number, ids=(id, number)) for number, id in enumerate(ids, 1)))
    billed = [(row.app_id, row.fulfilled) for row in host.usage()]
    assert billed == [(0, 2), (former, 1), (present, 2)]
    assert [row.app_id for row in host.rows()] == [0, 0, former, present, present]
