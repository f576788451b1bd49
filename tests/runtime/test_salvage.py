"""Damage to old rows of a record store is noticed soon, and costs none of its sound rows."""

import sqlite3
from contextlib import closing

import pytest

from tests.runtime.test_recorder import FIRST, PAIR, SECOND, assert_stored
from tests.support.cluster import eventually
from tests.support.commands import command
from tests.support.traffic import assert_serves


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_restore_keeps_the_sound_rows_that_its_backup_lacks(make_cluster, tmp_path, is_damaged):
    cluster, backup = make_cluster(PAIR), tmp_path / "backup.db"
    layout = cluster.layout
    assert_serves(layout)
    assert_stored(layout, 1)
    assert command(layout, "backup", FIRST, backup) == 0
    with closing(sqlite3.connect(backup)) as db:
        (saved,) = db.execute("SELECT opened FROM orders").fetchone()
    assert_serves(layout)
    assert_stored(layout, 2)
    for recorder in FIRST, SECOND:
        cluster.supervisor.kill(recorder)
    if is_damaged:
        with closing(sqlite3.connect(layout.store_file(FIRST))) as db, db:
            db.execute("UPDATE orders SET receiver = 'rot' WHERE opened = ?", [saved])
    assert command(layout, "restore", FIRST, backup) == 0
    with closing(sqlite3.connect(layout.store_file(FIRST))) as db:
        assert db.execute("SELECT count(*) FROM orders").fetchone() == (2,)
        assert not db.execute("SELECT 1 FROM orders WHERE receiver = 'rot'").fetchall()


def test_damage_that_no_query_meets_is_mended_before_the_twin_is_damaged_too(make_cluster):
    cluster = make_cluster(PAIR)
    layout = cluster.layout
    assert_serves(layout)
    assert_stored(layout, 1)
    for recorder in FIRST, SECOND:
        cluster.supervisor.kill(recorder)
        with closing(sqlite3.connect(path := layout.store_file(recorder))) as db, db:
            db.execute("CREATE TEMP TABLE rotten AS SELECT * FROM orders")
            db.execute("UPDATE rotten SET link = 'x:y', name = 'x/rot', change = 0")
            db.execute("INSERT INTO orders SELECT * FROM rotten")
        cluster.supervisor.start(recorder)
        eventually(path.with_name("damaged.db").exists)
        assert_stored(layout, 1, [recorder])
