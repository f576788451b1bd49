"""The store's tables, which are the same in SQLite and PostgreSQL.

orders       a row for each order; all but plainly fulfilled stored ones keep their record too
notes        all else that the store is told of a link, by the kinds below
sums, stale  the sums for each link's hours and days, and the hours that have changed since
cursors      how far the store has got with each node and with its twin
runs         which changes each of its writers has made
days         the days that have records; `entlink_counts` has the store's format and counters
"""

from typing import Any, NamedTuple

from msgspec import msgpack

from entlink.records.database import Table
from entlink.records.rows import FINISHED, Row

VERSION = 2

KNOWN, HOLDS, REFUSALS, REFUSED, SHEET, FROZEN, WINDOWS, COUNTED = range(8)
"""The kinds of note. Each but the first maps keys to values, of which the greater is right.

    KNOWN     a link's `Known`, with no hour
    HOLDS     by process: (account) -> (qubits, microseconds)
    REFUSALS  by process: (requester's account, label, receiver if it is known) -> count
    REFUSED   by day and requester: (ID, label, time, name) -> a `RefusedOrder`, only the newest
    SHEET     an old release's usage: (requester, receiver, part) -> (version, amount)
    FROZEN    the sums of pruned rows: an unsettled order's stamp -> (how far on it was, `Sums`),
              and -1 -> (how far on all were, the others' `Sums`, those stamps, `Run`s, is whole)
    WINDOWS   by the hour of their end: (name, `opened`) -> (how far on it is, the `Window`)
    COUNTED   what the link's spans have counted, as `counts.notes_of` puts it
"""


class Note(NamedTuple):
    """Something other than an order that the store has been told of a link's hour."""

    kind: int
    hour: int
    link: str
    source: str
    data: bytes
    change: int = 0


NoteKey = tuple[int, int, str, str]
Entries = dict[Any, Any]
encode = msgpack.Encoder().encode
entries_of = msgpack.Decoder(Entries).decode


def _table(name: str, key_length: int, /, **columns: type) -> Table:
    types = {int: "int8", str: "text", bytes: "bytea"}
    return Table(name, {column: types[kind] for column, kind in columns.items()}, key_length)


ORDERS = _table("orders", 4, **Row.__annotations__)
NOTES = _table("notes", 4, **Note.__annotations__)
SUMS = _table("sums", 3, link=str, hours=int, hour=int, usage=bytes, levels=bytes)
STALE = _table("stale", 2, hour=int, link=str, due_s=int)
DAYS = _table("days", 1, day=int, first_seen_s=int)
CURSORS = _table("cursors", 2, node=str, worker=int, data=bytes)
RUNS = _table("runs", 1, first_change=int, run=int)
COUNTS = _table("entlink_counts", 1, what=str, number=int)
TABLES = ORDERS, NOTES, SUMS, STALE, DAYS, CURSORS, RUNS, COUNTS

UNFINISHED = f"phase < {FINISHED}"
INDEXES = (
    (ORDERS, "name", "(link, name)"),
    (ORDERS, "change", "(change)"),
    (ORDERS, "phase", f"(link, phase, admitted_ms) WHERE {UNFINISHED}"),
    (NOTES, "change", f"(change) WHERE kind <> {KNOWN}"),
)
