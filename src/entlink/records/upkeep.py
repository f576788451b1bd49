"""Stores the sums of past hours, and keeps the store within its bounds, a little at a time."""

import logging
from collections import defaultdict

from entlink.model.time import NEVER
from entlink.records import counts, sums, tables
from entlink.records.database import marks
from entlink.records.rows import NO_HOUR, OPEN
from entlink.records.store import Store, Writer
from entlink.records.stretches import within, without
from entlink.records.tables import COUNTED, FROZEN, HOLDS, REFUSALS, REFUSED, SHEET, WINDOWS
from entlink.wire.usage import DAY_S, HOUR_MS, HOUR_S, HOURS_A_DAY, ROW_DAYS, SUM_DAYS

_ORDERS_A_STEP = 20_000
_HOURS_A_STEP = 100
_SETTLED_AFTER_S = 60
"""By then, most of an hour's orders and hold times have come."""
_FULL = 0.9

_log = logging.getLogger("entlink.records")


def keep_house(store: Store, now_s: int) -> bool:
    """Returns whether it found work, so that more may be left."""
    with store.writing(now_s) as writer:
        return any(step(store, writer, now_s) for step in (_prune_rows, _refresh, _drop_sums))


def _refresh(store: Store, writer: Writer, now_s: int) -> bool:
    """An hour with open orders would be stale again at once, so that waits."""
    db, by_link, orders = writer.db, defaultdict(list), 0
    running = (now_s - _SETTLED_AFTER_S) // HOUR_S, now_s // HOUR_S
    due = "FROM stale WHERE hour NOT BETWEEN ? AND ? AND due_s NOT BETWEEN ? AND ?"
    found = db.run(
        f"SELECT hour, link {due} ORDER BY 1, 2 LIMIT {_HOURS_A_STEP}",
        *running,
        now_s + 1,
        now_s + HOUR_S,
    )
    for hour, link in found:
        if hour in _hours_with_open_orders(writer, link):
            db.put(tables.STALE, [(hour, link, now_s + HOUR_S // 4)])
        else:
            by_link[link].append(hour)
    for link, hours in by_link.items():
        counts.refresh(db, link, hours)
        if (orders := orders + sums.refresh(db, link, hours)) > _ORDERS_A_STEP:
            break
    return bool(found)


def _hours_with_open_orders(writer: Writer, link: str) -> set[int]:
    sql = f"SELECT hour FROM orders WHERE {tables.UNFINISHED} AND link = ? AND phase = {OPEN}"
    return {hour for (hour,) in writer.db.run(sql, link)}


def _old_days(writer: Writer, kept: int, now_s: int) -> list[int]:
    """Those that so many later days follow, and that the store has had for so long.

    So neither a wrong day from a node nor a wrong clock here can make a good day old.
    """
    days = writer.db.every(tables.DAYS)
    return [day for day, seen_s in days[: -kept - 1] if now_s - seen_s > (kept + 1) * DAY_S]


def _prune_rows(store: Store, writer: Writer, now_s: int) -> bool:
    db = writer.db
    first = "SELECT hour FROM orders WHERE hour >= ? ORDER BY hour LIMIT 1"
    for day in _old_days(writer, ROW_DAYS, now_s):
        hour = db.one(first, day * HOURS_A_DAY)
        if hour is not None and hour // HOURS_A_DAY == day:
            return _freeze(writer, hour, spares_open=False)
    used, room = db.space(writer.counts["orders"])
    if used < _FULL * min(room, store.max_bytes):
        return False
    for spares_open in True, False:
        hour = db.one(first, NO_HOUR)
        while hour is not None and hour < (now_s - _SETTLED_AFTER_S) // HOUR_S:
            if _freeze(writer, hour, spares_open=spares_open):
                if hour > writer.counts["pruned_early"]:
                    writer.counts["pruned_early"] = hour
                    age = now_s // HOUR_S - hour
                    _log.warning("%s is full: pruning rows that are %d h old", db.place, age)
                return True
            hour = db.one(first, hour + 1)
    return False


def _freeze(writer: Writer, hour: int, *, spares_open: bool) -> bool:
    """Replace some links' rows of this hour by their sums. Returns whether there were any."""
    db, link, pruned, steps = writer.db, "", 0, 0
    after = "SELECT link FROM orders WHERE hour = ? AND link > ? ORDER BY link LIMIT 1"
    while pruned < _ORDERS_A_STEP and steps < _HOURS_A_STEP and (link := db.one(after, hour, link)):
        if (is_open := hour in _hours_with_open_orders(writer, link)) and spares_open:
            continue
        held = sums.to_freeze(db, hour, link)
        if held.runs[0].series == 0:  # Nothing would show that it lacks an uncounted order.
            known = writer.known([link])[link]
            uncovered = without(((hour * HOUR_MS, (hour + 1) * HOUR_MS),), known.covered)
            lacking = within(without(uncovered, known.holes()[1]), known.began_ms, NEVER)
            is_covered = bool(known.covered) and not lacking
            held = held._replace(is_whole=held.is_whole and is_covered and not is_open)
        if spares_open and not held.is_whole:
            continue
        writer.add_notes([((FROZEN, hour, link, ""), sums.frozen_note(held))])
        pruned += db.one("SELECT count(*) FROM orders WHERE hour = ? AND link = ?", hour, link)
        db.run("DELETE FROM orders WHERE hour = ? AND link = ?", hour, link)
        steps += 1
    writer.counts["orders"] -= pruned
    day = hour - hour % HOURS_A_DAY
    db.run(f"DELETE FROM notes WHERE kind = {REFUSED} AND hour < ?", day)
    return bool(steps)


def _drop_sums(store: Store, writer: Writer, now_s: int) -> bool:
    db, kinds = writer.db, (HOLDS, REFUSALS, REFUSED, SHEET, FROZEN, COUNTED)
    if not (days := _old_days(writer, SUM_DAYS, now_s)):
        return False
    first, end = days[0] * HOURS_A_DAY, (days[0] + 1) * HOURS_A_DAY
    links = list(store.known())
    lengths = counts.SHORT, 1, HOURS_A_DAY
    of_links = f"FROM sums WHERE link IN {marks(len(links))} AND hours IN {lengths}"
    of_day = f"{of_links} AND hour >= {first} AND hour < {end}"
    had_sums = sorted({link for (link,) in db.run(f"SELECT link {of_day}", *links)})
    for known in writer.known(had_sums).values():
        known.dropped_ms = max(known.dropped_ms, end * HOUR_MS)
    db.run(f"DELETE {of_day}", *links)
    db.run(f"DELETE FROM notes WHERE kind IN {kinds} AND hour >= ? AND hour < ?", first, end)
    db.run(f"DELETE FROM notes WHERE kind = {WINDOWS} AND hour < ?", end)
    db.run("DELETE FROM stale WHERE hour >= ? AND hour < ?", first, end)
    db.run("DELETE FROM days WHERE day = ?", days[0])
    return True
