"""Records a whole run on this machine, or only some nodes' applications."""

import asyncio
import itertools
import sys
import time
from collections.abc import Coroutine
from functools import partial
from pathlib import Path
from random import Random

from tests.support.postgres import LocalPostgres

from . import disks, host_stalls, load, network, probes, spanning, store_readings
from .application import PATIENCE_S, SECOND, SETTLE_S
from .faults import DISK_FAULTS, HUB_FAULTS, WORKER_FAULTS, Faults
from .firewall import Firewall
from .network import Layout
from .processes import Process
from .record import Record, clock_name, now, read_earlier
from .store_faults import StoreFaults
from .tap import Tap
from .upheavals import UPHEAVALS, Upheavals
from .waits import ServiceWaits

BACKGROUND_LOSS = 0.01
LONG_RUN_S = 30
STORE_FAULTS_RARER = 2.5
EXIT_TIMEOUT_S = SETTLE_S + PATIENCE_S + 60
ALL_APPS = [*load.ORDERS_PER_S, load.HEIR, *probes.APPS]


def whole_network(
    out: Path,
    seed: int,
    seconds: float,
    fault_gap_s: float,
    datagram_faults: bool = False,
    link_count: int | None = None,
    calm_s: float = 0,
    hub: bool = False,
    disk_faults: bool = False,
    tunable: bool = False,
    heirs: bool = False,
    split: bool = False,
    watch_host: bool = False,
    database: LocalPostgres | None = None,
) -> None:
    """Faults strike for `seconds`. The load and the store's faults go on for `calm_s` more."""
    out = out.resolve()
    firewall = Firewall(BACKGROUND_LOSS) if datagram_faults else None
    url = database.new_database() if database else ""
    network.create(out / "network", ALL_APPS, link_count, hub, tunable, url)
    if split:
        network.command(out / "network", "workers", "3").check_returncode()
    layout = Layout(out / "network")
    record = Record(out / "records", "conductor", role="conductor", seed=seed)
    service, apps = network.service_processes(layout, seed, out / "logs", heirs), {}
    waits = ServiceWaits(service, layout, record)
    watchers = host_stalls.watchers(out / "records", out / "logs") if watch_host else {}
    feed = store_readings.Feed(layout.folder)
    try:
        for process in (service | watchers).values():
            process.start()
        network.wait_until_listening(layout)
        probes.run(layout, record, waits, slow=seconds >= LONG_RUN_S)
        spanning.run(layout, record)
        faults_until = now() + round(seconds * SECOND)
        until = faults_until + round(calm_s * SECOND)
        apps = _start_applications(layout, list(layout.nodes), out, seed, until)
        injector = Faults
        if heirs:
            process = partial(application, layout, out, seed, until, False)
            taps = {node: Tap(layout, node, record) for node in layout.nodes}
            injector = partial(
                Upheavals, taps=taps, second=partial(process, load.HEIR, role="second")
            )
            for node, app in itertools.product(layout.nodes, (load.HEIR, load.OPERATOR)):
                apps[f"{node}/{app}"] = process(app, node)
                apps[f"{node}/{app}"].start()
        if fault_gap_s:
            victims = {name: app for name, app in apps.items() if not name.endswith(load.OPERATOR)}
            faults = injector(
                layout, service | victims, firewall, record, Random(seed), out / "disks"
            )
            more_kinds = HUB_FAULTS * hub + DISK_FAULTS * disk_faults + UPHEAVALS * heirs
            more_kinds += WORKER_FAULTS * split
            of_the_store = StoreFaults(
                layout, service, None, record, Random(-seed), out / "disks", database=database
            )
            asyncio.run(
                _side_by_side(
                    faults.run(faults_until, fault_gap_s, more_kinds),
                    of_the_store.run(until, STORE_FAULTS_RARER * fault_gap_s, []),
                )
            )
        _wait_for(apps, until, record)
        for name, process in service.items():
            record.observe("0.2 nothing crashes", process.exit_code() is None, name)
        tenants = [name for name in apps if not name.endswith(load.OPERATOR)]
        store_readings.read_every_way(layout, service, feed, tenants, record)
    finally:
        feed.stop()
        waits.stop()
        for name, process in (apps | service | watchers).items():
            record.observe("0.2 nothing crashes", process.stop(), f"{name} ignored SIGTERM")
    for log in sorted((out / "logs").iterdir()):
        record.observe("0.2 nothing crashes", "Traceback" not in log.read_text(), log)
    _check_secrecy(layout, out / "logs", record)


async def _side_by_side(*steps: Coroutine) -> None:
    await asyncio.gather(*steps)


def _check_secrecy(layout: Layout, logs: Path, record: Record) -> None:
    check, private = "6.8 secrets stay private", [layout.folder / "data", layout.folder / "records"]
    for folder in (logs, *private):
        leaks = disks.files_holding(folder, layout.secrets())
        record.observe(check, not leaks, f"a secret is in {leaks}")
    for path in (path for folder in private for path in folder.rglob("*")):
        record.observe(check, not path.stat().st_mode & 0o077, f"others may read {path}")


def applications_only(folder: Path, nodes: list[str], out: Path, seed: int, seconds: float):
    """On its own old records it carries on, until the end that its first life set."""
    out, name = out.resolve(), f"host-of-{nodes[0]}"
    earlier = read_earlier(out / "records", name)
    header = {"role": "host", "wall": time.time_ns()}
    record = Record(out / "records", f"{name}.{len(earlier):03}", durable=True, **header)
    first = next((life[0] for life in earlier if life), None)
    until = now() + round(seconds * SECOND) - (_time_since(first) if first else 0)
    apps = _start_applications(Layout(folder.resolve()), nodes, out, seed, until, durable=True)
    try:
        _wait_for(apps, until, record)
    finally:
        for process in apps.values():
            process.stop()


def _time_since(header: dict) -> int:
    """After a reboot, only the wall clock can tell."""
    if header["clock"] == clock_name():
        return now() - header["t"]
    return max(0, time.time_ns() - header["wall"])


def _start_applications(
    layout: Layout, nodes: list[str], out: Path, seed: int, until: int, durable: bool = False
) -> dict[str, Process]:
    apps = {}
    for node in nodes:
        for app in load.apps_at(node, next(iter(layout.links))):
            apps[f"{node}/{app}"] = application(layout, out, seed, until, durable, app, node)
            apps[f"{node}/{app}"].start()
    return apps


def application(
    layout: Layout,
    out: Path,
    seed: int,
    until: int,
    durable: bool,
    app: str,
    node: str,
    role: str = "",
) -> Process:
    arguments = map(str, [layout.folder, node, app, out / "records", seed, until, durable, role])
    command = [sys.executable, "-m", f"{__package__}.app_main", *arguments]
    return Process(command, out / "logs" / f"{node}.{app}.log")


def _wait_for(apps: dict[str, Process], until: int, record: Record) -> None:
    for name, process in apps.items():
        while process.exit_code() is None and now() < until + EXIT_TIMEOUT_S * SECOND:
            time.sleep(0.1)
        record.observe("0.2 nothing crashes", process.exit_code() == 0, name)
