"""Notices that a store has gone back while its connection stayed open, as after `pg_restore`.

Its writer must then open it again. That begins a new run, from which feeds can tell what was lost,
and has the nodes and the twin go on from the cursors that the store now has.
"""

from typing import NamedTuple

from entlink.records import tables
from entlink.records.database import Database, StoreError


class Point(NamedTuple):
    changes: int
    run: int | None
    """The one that the last change was made in. Another writer may have used its number again."""
    origin: int


class Continuity:
    """Both methods need a transaction."""

    def __init__(self, db: Database) -> None:
        self.reached: Point | None = None
        """The last that is known to have been committed."""
        self._db = db

    def point(self, changes: int) -> Point:
        sql = "WHERE first_change <= ? ORDER BY first_change DESC LIMIT 1"
        run = next((run for _, run in self._db.select(tables.RUNS, sql, changes)), None)
        return Point(changes, run, self._db.origin(tables.COUNTS))

    def check(self, changes: int) -> None:
        """`changes` is the store's count now."""
        if (last := self.reached) and (changes < last.changes or self.point(last.changes) != last):
            raise StoreError(self._db.place, "it has been put back to an earlier state")
