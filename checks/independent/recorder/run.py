"""Records a whole run on this machine, or only some nodes' applications."""

import asyncio
import itertools
import json
import sys
import time
from functools import partial
from pathlib import Path
from random import Random

from . import disks, host_stalls, load, network, probes, spanning
from .application import PATIENCE_S, SECOND, SETTLE_S
from .faults import DISK_FAULTS, HUB_FAULTS, WORKER_FAULTS, Faults
from .firewall import Firewall
from .network import Layout
from .processes import Process
from .record import Record, clock_name, now, read_earlier
from .tap import Tap
from .upheavals import UPHEAVALS, Upheavals
from .waits import ServiceWaits

BACKGROUND_LOSS = 0.01
LONG_RUN_S = 30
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
) -> None:
    """Faults strike for `seconds`, and the load goes on for `calm_s` more."""
    out = out.resolve()
    firewall = Firewall(BACKGROUND_LOSS) if datagram_faults else None
    network.create(out / "network", ALL_APPS, link_count, hub, tunable)
    if split:
        network.command(out / "network", "workers", "3").check_returncode()
    layout = Layout(out / "network")
    record = Record(out / "records", "conductor", role="conductor", seed=seed)
    service, apps = network.service_processes(layout, seed, out / "logs", heirs), {}
    waits = ServiceWaits(service, layout, record)
    watchers = host_stalls.watchers(out / "records", out / "logs") if watch_host else {}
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
            process = partial(_application, layout, out, seed, until, False)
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
            asyncio.run(faults.run(faults_until, fault_gap_s, more_kinds))
        _wait_for(apps, until, record)
        _read_usage(layout, record)
        for name, process in service.items():
            record.observe("0.2 nothing crashes", process.exit_code() is None, name)
    finally:
        waits.stop()
        for name, process in (apps | service | watchers).items():
            record.observe("0.2 nothing crashes", process.stop(), f"{name} ignored SIGTERM")
    for log in sorted((out / "logs").iterdir()):
        record.observe("0.2 nothing crashes", "Traceback" not in log.read_text(), log)
    _check_secrecy(layout, out / "logs", record)


def _read_usage(layout: Layout, record: Record) -> None:
    """As each node has it, so that both ends of every link are judged."""
    for node in layout.nodes:
        done = network.command(layout.folder, "usage", f"--at={node}", "--per=total", "--json")
        report = json.loads(done.stdout) if done.stdout else {"links": [], "rows": []}
        expected = layout.links_of(node)
        record.write("usage", at=node, expected=expected, status=done.returncode, **report)


def _check_secrecy(layout: Layout, logs: Path, record: Record) -> None:
    check, data = "6.8 secrets stay private", layout.folder / "data"
    for folder in (logs, data):
        leaks = disks.files_holding(folder, layout.secrets())
        record.observe(check, not leaks, f"a secret is in {leaks}")
    for path in data.rglob("*"):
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
            apps[f"{node}/{app}"] = _application(layout, out, seed, until, durable, app, node)
            apps[f"{node}/{app}"].start()
    return apps


def _application(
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
