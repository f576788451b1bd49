"""A store's changes in their order, for its twin and for whoever follows its rows.

A cursor names a change and the *run* that it was made in. Each writer that opens the store begins a
run, so a store can tell how much of a cursor's past it shares, even after it has been restored.
"""

import re

from msgspec import msgpack

from entlink.records import tables
from entlink.records.former import decode_known
from entlink.records.joining import Draft, changes_from
from entlink.records.repeats import Repeats
from entlink.records.rows import Row
from entlink.records.store import Store, Writer
from entlink.records.tables import KNOWN, Note
from entlink.wire.queries import Changes, GetChanges

BETWEEN = "change > ? AND change <= ?"
_PAGE_BYTES = 2 << 20
_decode_changes = msgpack.Decoder(tuple[list[Row], list[Note], list[Note]]).decode


class BadQuestion(Exception):
    pass


def cursor(store: Store, *changes: int) -> str:
    runs = store.db.every(tables.RUNS)
    return "-".join(map(str, (runs[-1][1] if runs else 0, *changes)))


def position(store: Store, cursor: str, length: int = 1) -> list[int]:
    """The changes through which the cursor's holder is sure to have this store's."""
    if not cursor:
        return [0] * length
    if not re.fullmatch(rf"[0-9]{{1,19}}(-[0-9]{{1,19}}){{{length}}}", cursor):
        raise BadQuestion(f"{cursor!r} is no cursor of a feed")
    run, *changes = map(int, cursor.split("-"))
    shared = store.counts()["changes"]
    for first_change, each in reversed(store.db.every(tables.RUNS)):
        if each == run:
            return [min(change, shared) for change in changes]
        shared = first_change - 1
    return [0] * length


def has_lost_past_of(store: Store, feed: str) -> bool:
    """Whether this cursor of a feed of rows is from the twin, or from before a restore."""
    place, _ = parts_of(feed)
    return bool(place) and position(store, place) != [int(place.rpartition("-")[2])]


def after_restore(feed: str, now_ms: int) -> str:
    """The feed may have had the outcome of any earlier order, which the only store has lost."""
    return f"{parts_of(feed)[0]}.{now_ms}" if now_ms else feed


def parts_of(feed: str) -> tuple[str, int]:
    """The cursor without what `after_restore` has added, and that time, or 0."""
    found = re.fullmatch(r"(.+)\.([0-9]{1,18})", feed)
    return (found[1], int(found[2])) if found else (feed, 0)


def changes(store: Store, question: GetChanges) -> Changes:
    """Spans come only on the last page, as the rows that they vouch for may have changed since."""
    db, (after, spans_after) = store.db, position(store, question.after, 2)
    later = f"change > ? ORDER BY change LIMIT {question.limit + 1}"
    rows = db.select(tables.ORDERS, f"WHERE {later}", after)
    notes = db.select(tables.NOTES, f"WHERE kind <> {KNOWN} AND {later}", after)
    through, size, spans = store.counts()["changes"], 0, []
    for count, each in enumerate(sorted(rows + notes, key=lambda each: each[-1])):
        if has_more := count == question.limit or size > _PAGE_BYTES:
            through = each[-1] - 1
            break
        size += len(each[-2])
    else:
        db.check_whole(tables.NOTES, f"kind = {KNOWN}")
        spans = db.select(tables.NOTES, f"WHERE kind = {KNOWN} AND change > ?", spans_after)
        has_more, spans_after = False, through
    db.check_whole(tables.ORDERS, BETWEEN, after, through, by="change")
    db.check_whole(tables.NOTES, f"kind <> {KNOWN} AND {BETWEEN}", after, through, by="change")
    page = [[each for each in found if each[-1] <= through] for found in (rows, notes, spans)]
    return Changes(tables.encode(page), cursor(store, through, spans_after), has_more)


def take(writer: Writer, twins: Changes, repeats: Repeats | None = None) -> None:
    rows, notes, spans = _decode_changes(twins.data)
    copies = [row for row in rows if not (repeats and repeats.has_row(row))]
    writer.add_rows(Draft(copies, changes_from(writer.db, copies), writer.counts["changes"]))
    if repeats:
        for row in copies:
            repeats.add(row)
    writer.add_notes([(note[:4], tables.entries_of(note.data)) for note in notes])
    known = writer.known(note.link for note in spans)
    for note in spans:
        known[note.link].join(decode_known(note.data), writer.now_s)
