"""A store that is put back under its open connection says so, and no feed skips a row."""

import shutil
import sqlite3
import subprocess
import sys
import time
from contextlib import closing

import pytest

from entlink.records import feed
from entlink.records.database import StoreError
from entlink.records.tables import TABLES
from entlink.runtime.recorder.service import latest_ms
from entlink.wire.queries import Failure, FollowOrders, GetUsage, ListOrders
from tests.support.recording import MEASURED, numbered, order


def dump(host):
    with host.store.db.transaction(writes=False):
        for table in TABLES:
            host.store.db.run(f"CREATE TABLE old_{table.name} AS SELECT * FROM {table.name}")


def restore(host, how="DELETE FROM"):
    with host.store.db.transaction(writes=True):
        for table in TABLES:
            host.store.db.run(f"{how} {table.name}")
            host.store.db.run(f"INSERT INTO {table.name} SELECT * FROM old_{table.name}")


@pytest.mark.parametrize("is_overtaken", [False, True])
def test_a_writer_notices_a_restore_and_a_feed_then_misses_nothing(
    open_host, new_place, is_overtaken
):
    host, operator = open_host(place := new_place()), open_host(place)
    host.send(order(1))
    dump(operator)
    host.send(order(2), order(3))
    cursor = host.ask(FollowOrders()).feed
    restore(operator)
    later = [order(number) for number in range(4, 10)]
    if is_overtaken:
        open_host(place).send(*later)
    with pytest.raises(StoreError, match="put back to an earlier state") as raised:
        host.send(*later)
    assert not raised.value.is_damage
    (host := open_host(place)).send(*later)
    assert len(host.ask(FollowOrders(after=cursor)).rows) == len(later)


def test_a_feed_is_not_told_what_a_restored_store_makes_of_an_outcome_that_it_lost(
    open_host, new_place
):
    host = open_host(place := new_place())
    host.send(open=[order(1, "running", terms=MEASURED), order(2, "running", terms=MEASURED)])
    dump(host)
    host.send(order(1, terms=MEASURED))
    cursor = host.ask(FollowOrders()).feed
    assert not feed.has_lost_past_of(host.store, cursor)
    restore(host)
    (host := open_host(place)).send(order(2, terms=MEASURED))
    host.vouch()
    assert feed.has_lost_past_of(host.store, cursor)
    page = host.ask(FollowOrders(after=feed.after_restore(cursor, host.now_s * 1000)))
    assert [(row.order, row.outcome) for row in page.rows] == [("a/alice/order-2", "fulfilled")]
    host.send(open=[order(4000, "running", terms=MEASURED)])
    assert [row.outcome for row in host.ask(FollowOrders(after=page.feed)).rows] == ["running"]


@pytest.mark.parametrize("state", ["fulfilled", "unconfirmed"])
def test_an_old_backup_brings_no_open_copy_of_a_pruned_order_back(open_host, new_place, state):
    host, backup = open_host(new_place(), max_bytes=1), open_host()
    running = numbered(order(n, "running", terms=MEASURED) for n in (1, 2))
    backup.send(open=running)
    host.send(*numbered([order(1, state, terms=MEASURED, pairs=500)]))
    host.now_s += 7200
    host.vouch()
    host.keep_house()
    assert host.rows() == []
    host.fill_from(backup)
    assert [row.order for row in host.ask(FollowOrders()).rows] == ["a/alice/order-2"]


def test_a_writer_that_has_been_idle_since_the_dump_notices_too(open_host, postgres):
    idle = open_host(place := postgres.new_database())
    idle.send(order(1))
    dump(operator := open_host(place))
    restore(operator, "TRUNCATE")
    with pytest.raises(StoreError, match="put back"):
        idle.send(order(2))


def billed_host(open_host, postgres):
    """It has an hour with stored sums, and one without."""
    (host := open_host(postgres.new_database())).now_s += 3600
    host.send(*(both := numbered([order(1), order(3601)])))
    host.vouch(of=both)
    host.keep_house()
    dump(host)
    return host


def assert_refused(host, open_host, words):
    for question in GetUsage(), ListOrders(), FollowOrders():
        found = host.ask(question)
        assert isinstance(found, Failure) and words in found.message and not found.is_damage
    with pytest.raises(StoreError, match=words):
        open_host(host.place)


@pytest.mark.parametrize("table", ["orders", "notes", "sums", "stale", "days", "entlink_counts"])
def test_nothing_is_answered_while_a_restore_has_left_a_table_empty(open_host, postgres, table):
    host = billed_host(open_host, postgres)
    host.store.db.run(f"TRUNCATE {table}")
    assert_refused(host, open_host, f"the rows of {table} are missing")
    restore(host)
    assert [(row.fulfilled, row.state) for row in open_host(host.place).usage()] == [
        (2, "complete")
    ]


def test_nothing_is_answered_before_a_restore_has_added_the_keys(open_host, postgres):
    host = billed_host(open_host, postgres)
    host.store.db.run("DELETE FROM entlink_counts WHERE what = 'filled'")  # as in an old dump
    host.store.db.run("TRUNCATE orders")
    host.store.db.run("ALTER TABLE sums DROP CONSTRAINT sums_pkey")
    assert_refused(host, open_host, "lack their primary keys")


def empty_log(path):
    with closing(sqlite3.connect(path)) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")


def copy_over(source, target):
    """In another process, as closing a file drops this one's locks on it."""
    code = "import shutil, sys; shutil.copyfile(*sys.argv[1:])"
    subprocess.run([sys.executable, "-c", code, source, target], check=True)


@pytest.mark.parametrize("first", ["writer", "reader", "restart"])
@pytest.mark.parametrize("source", ["backup", "twin"])
def test_a_file_that_is_copied_under_a_log_is_damaged_for_good(open_host, tmp_path, source, first):
    host, old = open_host(path := tmp_path / "records.db"), tmp_path / "old.db"
    empty_log(path)
    host.send(order(1))
    if source == "backup":
        host.store.copy_to(str(old))
    else:
        (twin := open_host(old)).send(order(1))
        twin.close()
    host.send(*map(order, range(2, 200)))
    empty_log(path)
    host.vouch()
    if first == "restart":
        shutil.copyfile(f"{path}-wal", f"{old}-wal")
        path = old
    else:
        copy_over(old, path)
    with pytest.raises(StoreError, match="is damaged: its file is not the one"):
        host.keep_house() if first == "writer" else open_host(path)
    host.close()
    with pytest.raises(StoreError, match="is damaged"):
        open_host(path)


def test_a_file_stays_sound_whoever_writes_to_it_or_empties_its_log(open_host, tmp_path):
    hosts = [open_host(path := tmp_path / "records.db"), open_host(path)]
    for number in range(12):
        hosts[number % 2].send(order(number))
        if number % 3 == 0:
            empty_log(path)
        hosts[0].store.copy_to(str(backup := tmp_path / f"{number}.db"))
        for each in path, backup:
            assert open_host(each).ask(GetUsage(per="total")).rows[0].fulfilled == number + 1


@pytest.mark.parametrize("at", [18, 19, 20, 21, 44, 47, 56, 59, 60, 63, 68, 71])
def test_a_flipped_bit_in_the_files_header_is_damage_or_harmless(open_host, tmp_path, at):
    (whole := open_host(tmp_path / "whole.db")).send(order(1))
    whole.close()
    for bit in range(8):
        data = bytearray((tmp_path / "whole.db").read_bytes())
        data[at] ^= 1 << bit
        (path := tmp_path / f"{bit}.db").write_bytes(data)
        try:
            (host := open_host(path)).send(order(2))
        except StoreError as error:
            assert error.is_damage
        else:
            assert len(host.rows()) == 2


def test_a_restore_is_dated_by_the_nodes_if_the_recorders_clock_is_slow():
    now_s = int(time.time())
    assert latest_ms([now_s, now_s + 3600]) >= (now_s + 3601) * 1000
    assert latest_ms([now_s, now_s - 3600]) <= time.time() * 1000
