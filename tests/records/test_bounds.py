"""Rows go before sums, no wrong clock prunes a good day, and the nodes keep their disk."""

import os
import shutil
from contextlib import closing
from random import Random

import pytest

from entlink.records import sums, tables
from entlink.records.database import StoreError
from entlink.records.recorder import Recorder
from entlink.wire import queries
from tests.support.recording import HOUR, HOUR_MS, MEASURED, START_MS, Host, numbered, order, span

DAY_MS = 24 * HOUR_MS


def live(host, days, first=0):
    for day in range(first, first + days):
        at_ms = START_MS + day * DAY_MS
        host.now_s = at_ms // 1000 + 7200
        host.send(order(day, at_ms=at_ms), spans=[span(START_MS, host.now_s * 1000)])
        host.keep_house()


def test_rows_last_35_days_and_sums_128(host, open_host):
    live(host, 100)
    assert [row.hour for row in host.rows()] == [HOUR + 24 * day for day in range(63, 100)]
    assert [(row.fulfilled, row.state) for row in host.usage("day")] == [(1, "complete")] * 100
    live(host, 35, 100)
    assert [(row.fulfilled, row.state) for row in host.usage()] == [(130, "incomplete")]
    assert [row.state for row in host.usage("month")] == ["incomplete", *["complete"] * 4]
    assert {row.state for row in host.usage("day")} == {"complete"}
    kept = host.usage(since=HOUR + 5 * 24)
    assert [(row.fulfilled, row.state) for row in kept] == [(130, "complete")]
    assert host.coverage().since_s == (START_MS + 5 * DAY_MS) // 1000
    assert host.coverage(since=HOUR).gaps == [(START_MS // 1000, host.coverage().since_s)]
    twin = open_host(now_s=host.now_s)
    twin.fill_from(host)
    assert twin.ask(queries.GetUsage()) == host.ask(queries.GetUsage())
    assert twin.ask(queries.GetLevels()) == host.ask(queries.GetLevels())


@pytest.mark.parametrize("is_summed", [False, True])
@pytest.mark.parametrize("per", ["day", "month"])
def test_time_that_a_backup_brings_back_after_its_sums_is_a_gap(host, open_host, per, is_summed):
    live(backup := open_host(), 2)
    live(host, 170)
    kept = host.usage(per)
    host.recorder = Recorder(host.store)  # A restore knows no repeats.
    host.fill_from(backup)
    if is_summed:
        host.keep_house()
    rows = host.usage(per)
    assert rows[-len(kept) :] == kept
    assert {row.state for row in rows[: -len(kept)]} == {"incomplete"}
    assert host.ask(queries.GetUsage(per=per)).links[0].state == "incomplete"


def test_a_recorder_whose_clock_goes_back_still_says_what_it_has_pruned(host):
    live(host, 40)
    told = host.ask(queries.GetState()).pruned_until, host.coverage().pruned
    host.now_s = 1000
    assert (host.ask(queries.GetState()).pruned_until, host.coverage().pruned) == told
    assert told[1]


def test_a_row_that_comes_again_after_pruning_is_not_billed_again(host, open_host):
    twin = open_host()
    live(twin, 3)
    live(host, 40)
    host.fill_from(twin)
    twin.now_s = host.now_s
    twin.fill_from(host)
    for each in host, twin:
        assert [row.fulfilled for row in each.usage("day")] == [1] * 40


def test_wrong_clocks_prune_no_good_day(host):
    live(host, 3)
    far_days = [*range(1000, 1200), -9000]
    host.send(*(order(10_000 + day, at_ms=START_MS + day * DAY_MS) for day in far_days))
    host.keep_house()
    assert len(host.rows()) == 3 + len(far_days)


def test_a_recorder_whose_clock_jumps_ahead_prunes_nothing(host):
    live(host, 30)
    host.now_s += 10**9
    host.keep_house()
    assert len(host.rows()) == 30


def fill(host, hours, each=400):
    for hour in range(hours):
        at_ms = START_MS + hour * HOUR_MS
        host.now_s = at_ms // 1000 + 1800
        host.send(*(order(hour * each + n, at_ms=at_ms + n) for n in range(1, each + 1)))
        yield hour


def test_a_full_store_prunes_its_oldest_finished_rows_and_says_so(open_host, new_place, caplog):
    host, running = open_host(new_place(), 600_000), order(0, "running", terms=MEASURED)
    host.send(open=[running])
    for _ in fill(host, 20):
        host.vouch(open=[running])
        host.keep_house()
        assert host.ask(queries.GetState()).size_bytes < 600_000
    hours = sorted({row.hour - HOUR for row in host.rows()})
    assert hours == [0, *range(hours[1], 20)]
    assert host.ask(queries.GetState()).pruned_early == HOUR + hours[1] - 1 > HOUR
    assert host.ask(queries.GetState()).pruned_until == HOUR + hours[1]
    assert "pruning rows" in caplog.text
    assert [(r.fulfilled, r.running, r.state) for r in host.usage()] == [(8000, 1, "complete")]


@pytest.mark.parametrize("end", ["comes", "is_lost"])
def test_a_pruned_hour_is_complete_while_its_order_runs(open_host, new_place, end):
    host = open_host(new_place(), 1, START_MS // 1000 + 5400)
    running, short = both = numbered([order(1, "running", terms=MEASURED), order(2)])
    host.send(short, open=[running])
    host.vouch(open=[running], of=both)
    for _ in range(2):
        assert [(r.fulfilled, r.running, r.state) for r in host.usage()] == [(1, 1, "complete")]
        host.keep_house()
        assert host.rows() == []
    if end == "comes":
        host.send(*numbered([order(1, terms=MEASURED)]))
    host.now_s += 10
    host.vouch(of=both)
    for _ in range(2):
        expected = (2, "complete") if end == "comes" else (1, "incomplete")
        assert [(row.fulfilled, row.state) for row in host.usage()] == [expected]
        host.keep_house()


def test_time_that_was_pruned_before_a_span_covered_it_stays_a_gap(open_host, new_place):
    host = open_host(new_place(), 1)
    list(fill(host, 2, each=1))
    host.keep_house()
    host.send(order(5))
    host.vouch()
    assert [row.state for row in host.usage("hour")] == ["incomplete", "complete"]


@pytest.mark.parametrize("is_pruned", [False, True])
def test_a_verdict_that_returns_with_old_disks_is_billed(open_host, is_pruned):
    host = open_host(max_bytes=1 if is_pruned else None, now_s=START_MS // 1000 + 5400)
    host.send(order(1), open=[order(2, "running", terms=MEASURED)])
    host.vouch()
    host.keep_house()
    host.send(order(2, terms=MEASURED))
    assert host.rows()[-1].billed
    assert [(row.fulfilled, row.state) for row in host.usage()] == [(2, "complete")]


@pytest.mark.parametrize("seed", range(8))
def test_twins_that_prune_at_once_bill_late_news_as_one_that_keeps_all(open_host, new_place, seed):
    rng, now_s, places = Random(seed), START_MS // 1000 + 5400, (new_place(), ":memory:")
    whole, twins = open_host(now_s=now_s), [open_host(place, 1, now_s) for place in places]
    first = [order(n, rng.choice(("fulfilled", "unconfirmed")), terms=MEASURED) for n in range(30)]
    news = [
        order(n, rng.choice(("fulfilled", "failed")), terms=MEASURED, pairs=500)
        for n in range(30)
        if first[n].verdict.state == "unconfirmed" and rng.random() < 0.8
    ]
    for host in whole, *twins:
        host.send(*first)
        host.vouch()
    whole.send(*news)
    late = [(host, copy) for host in twins for copy in news + rng.sample(first, 10)]
    for host, copy in rng.sample(late, len(late)):
        host.send(copy)
        if rng.random() < 0.3:
            host.keep_house()
        if rng.random() < 0.3:
            host.fill_from(twins[host is twins[0]], rng.randrange(1, 9), pages=2)
        assert sum(row.fulfilled + row.failed + row.unconfirmed for row in host.usage()) == 30
    for host in twins * 2:
        host.fill_from(twins[host is twins[0]])
        assert host.usage() == whole.usage()
        assert host.ask(queries.GetLevels()) == whole.ask(queries.GetLevels())
        host.keep_house()
        assert host.rows() == []


def test_a_pruned_hour_with_too_many_unconfirmed_orders_is_a_gap(open_host):
    host = open_host(max_bytes=1, now_s=START_MS // 1000 + 5400)
    host.send(*(order(n, "unconfirmed") for n in range(sums.MAX_APART + 1)))
    host.vouch()
    host.keep_house()
    assert [(r.unconfirmed, r.state) for r in host.usage()] == [(sums.MAX_APART + 1, "incomplete")]


def test_a_store_leaves_the_nodes_their_part_of_the_disk(open_host, tmp_path, monkeypatch):
    host, total, others = open_host(tmp_path / "records.db"), 100 << 20, 93 << 20
    usage = type(shutil.disk_usage(tmp_path))

    def disk_usage(path):
        used = others + os.path.getsize(path)
        return usage(total, used, total - used)

    monkeypatch.setattr(shutil, "disk_usage", disk_usage)
    host.store.db.run("PRAGMA wal_autocheckpoint = 1")
    with pytest.raises(StoreError, match=r"records\.db cannot be used: its disk is full"):
        for _ in fill(host, 100):
            host.vouch()
    assert disk_usage(host.place).free >= total // 20
    stored = host.usage()[0].fulfilled
    host.keep_house()
    host.send(*(order(10**6 + n, at_ms=host.now_s * 1000) for n in range(400)))
    assert host.usage()[0].fulfilled == stored + 400


def test_a_gap_in_pruned_time_spares_a_twin_that_has_it_all(open_host):
    host, twin = open_host(max_bytes=1), open_host(now_s=START_MS // 1000 + 5400)
    twin.send(order(5), order(6))
    twin.vouch()
    host.now_s = twin.now_s
    host.fill_from(twin, limit=1, pages=1)
    host.keep_house()
    for taker, giver in (host, twin), (twin, host):
        taker.fill_from(giver)
    assert (host.coverage().state, twin.coverage().state) == ("incomplete", "complete")
    twin.store.max_bytes = 1
    twin.keep_house()
    host.fill_from(twin)
    for each in host, twin:
        assert [(row.fulfilled, row.state) for row in each.usage()] == [(2, "complete")]


@pytest.mark.parametrize("seed", range(6))
def test_orders_that_come_after_their_hour_was_pruned_are_billed_once(open_host, new_place, seed):
    rng, now_s = Random(seed), START_MS // 1000 + 5400
    twins = [open_host(place, 1, now_s) for place in (new_place(), ":memory:")]
    orders = numbered(order(n) for n in range(1, 700))
    for host in twins:
        host.vouch(of=orders)
        late = orders + rng.sample(orders, 100)
        late = rng.sample(late, len(late)) if seed % 2 else late
        for start in range(0, len(late), 250):
            assert host.coverage().state == "incomplete" or host.usage()[0].fulfilled == len(orders)
            host.send(*late[start:][:250])
            host.keep_house()
            assert host.rows() == []
        assert [(row.fulfilled, row.state) for row in host.usage()] == [(len(orders), "complete")]
        if seed > 3:
            twins[1].fill_from(twins[0])


def test_a_new_twin_does_not_call_short_frozen_sums_complete(open_host):
    host, twin = (open_host(max_bytes=size, now_s=START_MS // 1000 + 5400) for size in (1, None))
    orders = numbered(order(n) for n in range(1, 11))
    host.send(*orders[:6])
    host.keep_house()
    twin.send(*orders[7:])
    twin.vouch(of=orders)
    twin.fill_from(host)
    assert [(row.fulfilled, row.state) for row in twin.usage()] == [(9, "incomplete")]
    twin.send(orders[6])
    assert [(row.fulfilled, row.state) for row in twin.usage()] == [(10, "complete")]


def test_an_application_is_told_whose_rows_were_pruned(open_host):
    host = open_host(max_bytes=1, now_s=START_MS // 1000 + 5400)
    host.send(order(1), order(3601))
    host.vouch()
    own = queries.Selection(party=queries.Party("a", "alice", (0, 0)))
    assert host.ask(queries.ListOrders(own)).doubts == []
    host.keep_house()
    page, first_hour = host.ask(queries.ListOrders(own)), (HOUR * 3600, (HOUR + 1) * 3600)
    assert len(page.rows) == 1 and [each.pruned for each in page.doubts] == [[first_hour]]
    assert host.coverage(party=own.party).pruned == [first_hour]
    assert host.coverage(since=HOUR + 1, party=own.party).pruned == []


def test_sums_that_format_1_has_frozen_keep_their_figures_and_take_news(host):
    host.now_s += 3600
    host.send(order(1), order(2, "unconfirmed"))
    host.vouch()
    host.store.max_bytes = 1
    host.keep_house()
    with (db := host.store.db).transaction(writes=True):
        (note,) = db.every(tables.NOTES, f"kind = {tables.FROZEN}")
        old = {key: [v[0][:5], *v[1:4]] for key, v in tables.entries_of(note[4]).items()}
        db.put(tables.NOTES, [(*note[:4], tables.encode(old), note[5])])
    host.close()
    host.open()
    for copy, figures in (order(1), (1, 1)), (order(2), (2, 0)):
        host.send(copy)
        (row,) = host.usage()
        assert (row.fulfilled, row.unconfirmed, row.state) == (*figures, "complete")


@pytest.mark.xfail(reason="each page sorts its link's hour", raises=AssertionError, strict=True)
def test_a_page_costs_no_more_in_a_busier_hour():
    def steps_among(count):
        with closing(Host()) as host:
            host.send(*(order(number, at_ms=START_MS) for number in range(1, count + 1)))
            steps = []
            host.store.db._db.set_progress_handler(lambda: steps.append(None), 10)
            host.ask(queries.ListOrders(limit=20))
            return len(steps)

    assert steps_among(2000) < 1.2 * steps_among(200)
