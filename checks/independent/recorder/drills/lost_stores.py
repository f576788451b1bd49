"""Both twins of the record store fail, beside nodes that soon forget their orders."""

import contextlib
import json
import shutil
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import cycle, product

from msgspec import to_builtins

import entlink

from ...checker import rows
from ...checker.findings import Findings
from .. import network, store_readings
from .bad_disks import SHORT_STREAM
from .stage import Stage, read_both

RETENTION_S, SPELL_S, RUNNING_S = 2, 12, 60
OUTCOMES = "fulfilled", "failed", "unconfirmed", "running", "failed_or_refused"
UNANSWERED = entlink.StoreUnavailable, entlink.NodeBusy, entlink.NodeUnreachable
DELETED_WITHIN_S = 90  # from a node's disk, once the stores have an order


class Tenant:
    """Places orders from b to a, and holds the store to them."""

    def __init__(self, stage: Stage):
        self._stage, self._claims = stage, {}
        stage.set_retention(RETENTION_S)

    def order(self, for_s: float = SPELL_S) -> None:
        stage, until = self._stage, time.monotonic() + for_s
        with stage.clients() as (client, receiver):
            while time.monotonic() < until:
                placed_ms = time.time() * 1000
                with contextlib.suppress(entlink.Refused):
                    order = client.create(stage.a, "probe", entlink.Terms(**SHORT_STREAM))
                    times = placed_ms, time.time() * 1000, None
                    here, there = read_both(order, receiver.receive())
                    told = f"{stage.a}:{stage.b}", "probe", SHORT_STREAM, order.chance, True, *times
                    ended = {order.outcome().state}, set(), len({*here} & {*there})
                    self._claims[order.name] = rows.Claim(*told, *ended)
                time.sleep(0.1)

    def check(self, *states: str) -> None:
        stage, findings = self._stage, Findings()

        def has_settled(reading: dict) -> bool:
            links = reading["usage"]["links"]
            return all(link["state"] not in ("unverified", "unavailable") for link in links)

        reading = store_readings.read(stage.layout.folder, has_settled) | {"source": stage.name}
        rows.check(reading, self._claims, {"probe"}, findings)
        for check in {*findings.passed, *findings.broken}:
            stage.record.observe(check, check not in findings.broken, findings.broken.get(check))
        links = reading["usage"]["links"]
        holds = links and links[0]["state"] in states
        stage.record.observe("11.3 usage knows its state", holds, (stage.name, links))


def _stop_recorders(stage: Stage, *, lose_files: bool) -> None:
    for name in stage.layout.recorders:
        stage.parts[name].kill()
        if lose_files:
            shutil.rmtree(stage.layout.folder / "records" / name)


def away(stage: Stage) -> None:
    """The nodes keep what has expired, even through a restart."""
    tenant = Tenant(stage)
    _stop_recorders(stage, lose_files=False)
    for node in stage.a, stage.b:
        tenant.order()
        stage.replace_disks({}, node)
    stage.start(*stage.layout.recorders)
    tenant.check("complete", "presumed")


def lost(stage: Stage) -> None:
    """What the nodes no longer have must be named as a gap, until a backup brings it back."""
    tenant, backup = Tenant(stage), str(stage.logs.with_name("records.backup"))
    first = next(iter(stage.layout.recorders))
    tenant.order()
    tenant.check("complete", "presumed")
    network.command(stage.layout.folder, "backup", first, backup).check_returncode()
    tenant.order(DELETED_WITHIN_S)
    _stop_recorders(stage, lose_files=True)
    stage.start(*stage.layout.recorders)
    tenant.order()
    tenant.check("complete", "presumed", "incomplete")
    network.command(stage.layout.folder, "restore", first, backup).check_returncode()
    tenant.check("complete", "presumed", "incomplete")


def all_disks_lost(stage: Stage) -> None:
    """The orders of an outage of the store are lost with both ends' disks."""
    tenant = Tenant(stage)
    tenant.order()
    tenant.check("complete", "presumed")
    _stop_recorders(stage, lose_files=False)
    tenant.order()
    stage.replace_disks({stage.a: None, stage.b: None})
    stage.start(*stage.layout.recorders)
    tenant.order()
    tenant.check("incomplete")


def running_hour(stage: Stage) -> None:
    """Usage is read while orders flow, and recorders and nodes are paused and killed."""
    check, link = "11.14 complete needs proof", f"{stage.a}:{stage.b}"
    counts, until = Counter[str](), time.monotonic() + RUNNING_S
    recorders = [*stage.layout.recorders]

    def strike(names: list[str], is_killed: bool) -> None:
        for process in (struck := [stage.parts[name] for name in names]):
            process.kill() if is_killed else process.pause()
        time.sleep(stage.rng.uniform(0.2, 3))
        for process in struck:
            process.start() if is_killed else process.resume()

    def leave_the_stores_behind() -> None:
        """They miss some orders, and then find both ends silent."""
        for name in recorders:
            stage.parts[name].kill()
        time.sleep(1)
        for node in stage.a, stage.b:
            stage.parts[node].pause()
        for name in recorders:
            stage.parts[name].start()
        time.sleep(7)
        for node in stage.a, stage.b:
            stage.parts[node].resume()

    single = product((recorders, [stage.a], [stage.b]), (False, True))
    faults = cycle([leave_the_stores_behind, *(partial(strike, *each) for each in single)])

    def order(client) -> None:
        while time.monotonic() < until:
            counts["called"] += 1
            with contextlib.suppress(entlink.Refused, entlink.Unanswered):
                placed = client.create(stage.a, "probe", entlink.Terms(**SHORT_STREAM))
                counts["acknowledged"] += 1
                placed.cancel()
            time.sleep(0.02)

    def as_operator() -> dict:
        done = network.command(stage.layout.folder, "usage", "--json", "--link", link)
        return json.loads(done.stdout or '{"links": [], "rows": []}')

    def judge(read: Callable[[], dict]) -> None:
        while time.monotonic() < until:
            least = counts["acknowledged"]
            with contextlib.suppress(*UNANSWERED):
                usage = read()
                if [each["state"] for each in usage["links"]] == ["complete"]:
                    found = sum(row[column] for row in usage["rows"] for column in OUTCOMES)
                    holds = least <= found <= counts["called"]
                    stage.record.observe(check, holds, f"{found} orders, after {least}")
                    counts["complete"] += 1
            time.sleep(0.2)

    with stage.clients() as (client, _), ThreadPoolExecutor() as pool:
        readers = as_operator, lambda: to_builtins(client.usage(peer=stage.a)._asdict())
        jobs = [pool.submit(order, client), *(pool.submit(judge, read) for read in readers)]
        while time.monotonic() < until:
            time.sleep(stage.rng.uniform(1, 3))
            next(faults)()
            stage.start()
        for job in jobs:
            job.result()
    stage.record.observe("0.1 the run did some work", counts["complete"] >= 10, counts)


DRILLS = {
    "stores-away": away,
    "stores-lost": lost,
    "stores-away-disks-lost": all_disks_lost,
    "stores-running-hour": running_hour,
}
