"""Works out how copies of orders change the stored rows. Nothing here writes."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from entlink.records import rows
from entlink.records.database import Database, Values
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

    def final(self, db: Database) -> list[Change]:
        """Orders of any name that has changed since are joined again."""
        touched = set(db.run("SELECT link, name FROM orders WHERE change > ?", self.as_of))
        if not touched:
            return self.changes
        again = changes_from(db, [row for row in self.copies if row[1:3] in touched])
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
    return [(old.get(key), row) for key, row in new.items()]
