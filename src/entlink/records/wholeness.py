"""Proves that a store has all its tables' rows, which a restore loads one table at a time.

A table is loaded whole or not at all, so each writer notes which tables have rows. A dump without
that note is known by its primary keys, which a restore adds last.
"""

from collections import Counter

from entlink.records.database import Database, StoreError
from entlink.records.tables import COUNTS, TABLES

_FILLED = "filled"
_REMEDY = "wait for the restore to end, or restore it again if that has failed"


def note_filled(db: Database, counts: Counter[str]) -> None:
    """Call at the end of each write, before the `counts` are saved."""
    if db.is_restored_by_table:
        counts[_FILLED] = _filled(db) | 1 << TABLES.index(COUNTS)


def check(db: Database) -> None:
    """Call first in a transaction. No restore can then replace a table until that ends."""
    if not db.is_restored_by_table:
        return
    filled, counts = _filled(db), dict(db.every(COUNTS))
    expected = counts.get(_FILLED, 0) | bool(filled) << TABLES.index(COUNTS)
    lacking = [table.name for n, table in enumerate(TABLES) if (expected & ~filled) >> n & 1]
    if lacking:
        raise StoreError(db.place, f"the rows of {', '.join(lacking)} are missing: {_REMEDY}")
    if not db.has_keys(TABLES):
        raise StoreError(db.place, f"its tables lack their primary keys: {_REMEDY}")


def _filled(db: Database) -> int:
    """A bit for each of the `TABLES`. It locks `orders` first, as a restore does."""
    last = "(SELECT 1 FROM {} ORDER BY {} DESC LIMIT 1)"
    (found,) = db.run(f"SELECT {', '.join(last.format(t.name, t.names(1)) for t in TABLES)}")
    return sum(1 << n for n, has_rows in enumerate(found) if has_rows)
