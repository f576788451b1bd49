"""Only the rows on a file's bad pages are lost."""

import sqlite3
from contextlib import closing

import pytest

from entlink.records.salvage import salvage
from entlink.records.store import Store
from entlink.records.tables import ORDERS
from tests.support.recording import order

PAGE, COUNT = 4096, 600


@pytest.mark.parametrize("harm", ["none", "two pages", "cut short", "all"])
def test_the_rows_around_the_damage_are_kept(open_host, tmp_path, harm):
    (host := open_host(str(path := tmp_path / "old.db"))).send(*map(order, range(1, COUNT + 1)))
    with closing(sqlite3.connect(path)) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        rows = db.execute(f"SELECT {ORDERS.names(len(ORDERS.columns) - 1)} FROM orders").fetchall()
        leaves = "SELECT pageno, ncell FROM dbstat WHERE name = 'orders' AND pagetype = 'leaf'"
        pages = db.execute(leaves).fetchall()
    data, bad = bytearray(path.read_bytes()), [pages[1], pages[-2]] if harm == "two pages" else []
    for number, _ in bad:
        data[(number - 1) * PAGE : number * PAGE] = bytes(PAGE)
    if harm == "cut short":
        bad = [max(pages)]
        del data[(bad[0][0] - 1) * PAGE :]
    (damaged := tmp_path / "damaged.db").write_bytes(b"?" * PAGE if harm == "all" else data)
    with closing(Store.open(str(tmp_path / "new.db"), run=1)) as store:
        salvage(damaged, store, 1, lambda: host.now_s)
        kept = {row[:-1] for row in store.db.every(ORDERS)}
    lost = COUNT if harm == "all" else sum(cells for _, cells in bad)
    assert len(rows) == COUNT and kept <= {*rows}
    assert COUNT - lost - len(bad) <= len(kept) <= COUNT - lost
