"""Works out how copies of orders change the stored rows. Nothing here writes."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from entlink.records import rows
from entlink.records.database import Database, Values, marks
from entlink.records.rows import Row
from entlink.records.tables import ORDERS

Change = tuple[Row | None, Row]
"""A row before and after."""
_ByKey = dict[tuple[object, ...], Row]


class Draft(NamedTuple):
    """It is made before a writer's turn, so that several recorders can work at once."""

    copies: list[Row]
    changes: list[Change]
    as_of: int
    """The store's last change at the time."""

    def final(self, db: Database, last_change: int) -> list[Change]:
        """Orders of any name that has changed since are joined again, while other writers wait.

        Most are plain rows that came from the other end too. As in `Repeats`, those are left out.
        """
        if last_change == self.as_of or not (links := {row.link for row in self.copies}):
            return self.changes
        # The upper bound and the `|| ''` keep PostgreSQL to the index of changes.
        where = f"change > ? AND change <= ? AND link || '' IN {marks(len(links))}"
        sql = f"SELECT {ORDERS.names(4)}, wait_us, length(record) FROM orders WHERE {where}"
        since = set(db.run(sql, self.as_of, last_change, *links))
        touched = {each[1:3] for each in since}
        copies = (row for row in self.copies if row[1:3] in touched)
        news = [r for r in copies if not r.is_plain or (*r[:4], r.wait_us, 0) not in since]
        again = changes_from(db, news)
        return [change for change in self.changes if change[1][1:3] not in touched] + again


def changes_from(db: Database, copies: list[Row]) -> list[Change]:
    old = named(db, (row[1:3] for row in copies))
    new: _ByKey = {}
    for row in copies:
        if before := new.get(key := row[:4]) or old.get(key):
            row = rows.joined(before, row)
        if row != before:
            new[key] = row
    return _with_namesakes(old, new)


def changes_of_phase(db: Database, phases: dict[tuple[object, ...], int]) -> list[Change]:
    old = named(db, (key[1:3] for key in phases))
    return _with_namesakes(old, {k: rows.in_phase(old[k], p) for k, p in phases.items()})


def named(db: Database, names: Iterable[Values]) -> _ByKey:
    """The rows with any of these links and names. Clocks can jump, so they may be of any hour."""
    found = db.find(ORDERS, list(dict.fromkeys(names)), start=Row._fields.index("link"))
    return {row[:4]: Row._make(row) for row in found}


def _with_namesakes(old: _ByKey, new: _ByKey) -> list[Change]:
    """A row that gets further may supersede another of its request, or cease to be superseded."""
    moved = [row for key, row in new.items() if key not in old or old[key].progress != row.progress]
    namesakes: dict[tuple[str, str], list[Row]] = defaultdict(list)
    for row in (old | new).values():
        namesakes[row[1:3]].append(row)
    for group in (namesakes[row[1:3]] for row in moved):
        for row in group if len(group) > 1 or group[0].superseded else ():
            if row.superseded != (is_superseded := rows.is_superseded(row, group)):
                new[row[:4]] = row._replace(superseded=int(is_superseded))
    return [(old.get(key), rows.sealed(row)) for key, row in new.items()]
