"""Reads the record store through the operator's commands, and as each application."""

import json
import shutil
import threading
import time
from contextlib import closing
from pathlib import Path

from . import network
from .network import Layout
from .probes import Line
from .processes import Process
from .record import Record, now

PATIENCE_S = 40  # for a store that has lately started, and for the last orders to end
FEED_EVERY_S = 3


def _lines(folder: Path, *words: str) -> tuple[int, list[dict]]:
    done = network.command(folder, *words, "--json")
    return done.returncode, [*map(json.loads, done.stdout.splitlines())]


def _read_once(folder: Path) -> dict | None:
    """None if the store does not answer, or if a row changed meanwhile."""
    listed, orders = _lines(folder, "orders")
    status, usage = _lines(folder, "usage", "--per=total")
    _, levels = _lines(folder, "levels", "--by=app", "--by=link")
    if listed == 2 or not (usage and levels) or _lines(folder, "orders")[1] != orders:
        return None
    return {"orders": orders, "usage": usage[0], "status": status, "levels": levels[0]["levels"]}


def read(folder: Path, is_ready=lambda reading: reading["status"] != 1) -> dict:
    """The first reading that is ready, or the last one."""
    give_up = time.monotonic() + PATIENCE_S
    while not ((reading := _read_once(folder)) and is_ready(reading)):
        if time.monotonic() > give_up:
            break
        time.sleep(1)
    silence = {"orders": [], "usage": {"links": [], "rows": [], "complete": False}, "levels": []}
    return (reading or silence | {"status": 2}) | {"wall_ms": (time.time_ns() - now()) / 1e6}


class Feed:
    """Follows the changes until it is stopped, and keeps the last copy of each row."""

    def __init__(self, folder: Path):
        self._folder, self._cursor, self._rows = folder, "start", {}
        self._is_over = threading.Event()
        self._thread = threading.Thread(target=self._follow)
        self._thread.start()

    def stop(self) -> None:
        self._is_over.set()
        self._thread.join()

    def rows(self) -> list[dict]:
        for row in _lines(self._folder, "orders", f"--after={self._cursor}")[1]:
            self._cursor = row.pop("cursor")
            self._rows[row["link"], row["opened"], row["order"]] = row
        return list(self._rows.values())

    def _follow(self) -> None:
        while not self._is_over.wait(FEED_EVERY_S):
            self.rows()


def read_every_way(
    layout: Layout, service: dict[str, Process], feed: Feed, apps: list[str], record: Record
) -> None:
    """With all recorders, and from each twin alone. This ends by stopping the nodes."""

    def with_feed(reading: dict) -> bool:
        reading["feed"] = feed.rows()
        return reading["status"] != 1 and _lines(layout.folder, "orders")[1] == reading["orders"]

    feed.stop()
    first = {"feed": []} | read(layout.folder, with_feed)
    own = {who: _read_own(layout, *who.split("/"), record) for who in apps}
    record.write("reading", source="the store", nodes_run=True, own=own, **first)
    if len(twins := [name for name, r in layout.recorders.items() if not r.get("database")]) != 2:
        return
    for name, other in twins, twins[::-1]:
        service[other].kill()
        record.write("reading", source=name, nodes_run=True, **read(layout.folder))
        service[other].start()
    for node in layout.nodes:
        record.observe("0.2 nothing crashes", service[node].stop(), f"{node} ignored SIGTERM")
    refilled = _refill(layout, service, *twins, len(first["orders"]))
    record.write("reading", source=f"{twins[0]}, from its twin", nodes_run=False, **refilled)


def _refill(layout: Layout, service: dict[str, Process], name: str, twin: str, rows: int) -> dict:
    service[name].kill()
    shutil.rmtree(layout.folder / "records" / name)
    service[name].start()
    for wait_s in 3, 10, 30:
        time.sleep(wait_s)
        service[twin].kill()
        reading = read(layout.folder, lambda _: True)
        service[twin].start()
        if len(reading["orders"]) >= rows:
            break
    return reading


def _read_own(layout: Layout, node: str, app: str, record: Record) -> dict:
    read = {"rows": [], "usage": []}
    with closing(Line(layout, node, app)) as line:
        for key, question in ("rows", "get_past_orders"), ("usage", "get_own_usage"):
            page, give_up = {}, time.monotonic() + PATIENCE_S
            while page is not None:
                answer = line.ask(question, **page)
                if answer.get("code") in ("busy", "no_store") and time.monotonic() < give_up:
                    time.sleep(0.1)
                    continue
                record.observe("11.11 only its own rows", "rows" in answer, (node, app, question))
                read[key] += answer.get("rows", ())
                page = {"after": answer["next"]} if answer.get("next") else None
    return read
