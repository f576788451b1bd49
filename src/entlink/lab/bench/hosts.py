"""Several hosts on one machine, each with its own loopback address, folder and supervisor."""

import shutil
import signal
import threading
from collections import defaultdict
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Self, TypeVar

from entlink.lab.bench.host_faults import host_strikes
from entlink.runtime.config import files, versions
from entlink.runtime.config.addresses import LOOPBACK
from entlink.runtime.config.export import export_hosts
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.faults import UNREACHABLE, Fault
from entlink.runtime.supervision.disks import Snapshot
from entlink.runtime.supervision.fleet import Death
from entlink.runtime.supervisor import Supervisor

T = TypeVar("T")


def host_layouts(first: Layout) -> dict[str, Layout]:
    """The folders of a network's hosts lie beside its first folder."""
    return {host: Layout(first.directory.with_name(host)) for host in load_network(first).hosts}


class LocalHosts:
    """A replay uses it as it would one `Supervisor`. A fault of a part finds it wherever it is."""

    def __init__(self, layout: Layout, seed: int | None) -> None:
        self.layout = layout
        self.network = load_network(layout)
        """As it was at the start."""
        self.layouts = host_layouts(layout)
        self.running: dict[str, Supervisor] = {}
        self._seed = seed
        self._lock = threading.RLock()
        self._schedule: tuple[list[Fault], int] = [], 0
        self._spent_cpu_s: dict[str, float] = {}
        self._deaths: list[Death] = []
        export_hosts(layout, {host: own.directory for host, own in self.layouts.items()})

    def __enter__(self) -> Self:
        try:
            with ThreadPoolExecutor() as threads:
                list(threads.map(self.start_host, self.layouts))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        with ThreadPoolExecutor() as threads:
            list(threads.map(Supervisor.close, self.running.values()))

    # Whole hosts

    def start_host(self, host: str) -> None:
        share = 1 / len({node.host for node in self.network.nodes.values()})
        supervisor = Supervisor(self.layouts[host], host, self._seed, cpu_share=share)
        with self._lock:
            self.running[host] = supervisor
        supervisor.set_faults(self._faults_of(host), self._schedule[1])

    def kill_host(self, host: str, *, with_disks: bool) -> None:
        """The audit's truth and the logs outlive the disks."""
        with self._lock:
            supervisor = self.running.pop(host)
            self._spent_cpu_s = _added([self._spent_cpu_s, supervisor.cpu_by_part()])
            self._deaths += supervisor.deaths()
            supervisor.signal_host(signal.SIGKILL)
        supervisor.close()
        if with_disks:
            own = self.layouts[host]
            for folder in (own.node_disk(""), own.nature, own.version(0).parent):
                shutil.rmtree(folder, ignore_errors=True)
            files.write(own.network_file, versions.newest(self.layout).data, files.PUBLIC)

    # As a supervisor

    def wait_ready(self, timeout_s: float) -> float:
        return sum(supervisor.wait_ready(timeout_s) for supervisor in list(self.running.values()))

    def set_faults(self, faults: Iterable[Fault], start_ns: int) -> None:
        self._schedule = list(faults), start_ns
        for host, supervisor in list(self.running.items()):
            supervisor.set_faults(self._faults_of(host), start_ns)

    def start(self, part: str) -> None:
        self._where_it_is(Supervisor.start, part)

    def kill(self, part: str) -> None:
        self._where_it_is(Supervisor.kill, part)

    def pause(self, part: str) -> None:
        self._where_it_is(Supervisor.pause, part)

    def resume(self, part: str) -> None:
        self._where_it_is(Supervisor.resume, part)

    def wipe(self, node: str) -> None:
        self._where_it_is(Supervisor.wipe, node)

    def snapshot(self, node: str) -> Snapshot:
        return self._where_it_is(Supervisor.snapshot, node) or {}

    def rollback(self, node: str, snapshot: Snapshot) -> None:
        self._where_it_is(lambda supervisor, _: supervisor.rollback(node, snapshot), node)

    def pids(self) -> dict[str, int]:
        return {part: pid for each in self._of_all(Supervisor.pids) for part, pid in each.items()}

    def cpu_s(self) -> float:
        return sum(self.cpu_by_part().values())

    def cpu_by_part(self) -> dict[str, float]:
        with self._lock:
            return _added([self._spent_cpu_s, *self._of_all(Supervisor.cpu_by_part)])

    def memory_mb(self) -> float:
        return sum(self._of_all(Supervisor.memory_mb))

    def memory_mb_by_part(self) -> dict[str, float]:
        return _added(self._of_all(Supervisor.memory_mb_by_part))

    def deaths(self) -> list[Death]:
        living = (death for deaths in self._of_all(Supervisor.deaths) for death in deaths)
        return [*self._deaths, *living]

    def _faults_of(self, host: str) -> list[Fault]:
        """A host that is cut off reaches no other and not etcd. Applications still reach it."""
        faults = list(self._schedule[0])
        for fault, victim in host_strikes(self._schedule[0], self.network):
            if fault.action == "cut_host":
                beyond = {*self.layouts, LOOPBACK} - {host} if host == victim else {victim}
                faults += (Fault(fault.at_s, UNREACHABLE, each, fault.for_s) for each in beyond)
        return faults

    def _of_all(self, method: Callable[[Supervisor], T]) -> list[T]:
        with self._lock:
            return [*map(method, self.running.values())]

    def _where_it_is(self, method: Callable[[Supervisor, str], T], part: str) -> T | None:
        for supervisor in filter(None, map(self.running.get, self.network.parts[part].hosts)):
            with suppress(NetworkError):  # It is on its other host.
                return method(supervisor, part)
        return None


Site = Supervisor | LocalHosts
"""All the processes that a replay runs on one machine."""


def layouts_of(first: Layout) -> list[Layout]:
    """The folders from which a replay's parts run."""
    return [first] if first.is_exported else [*host_layouts(first).values()] or [first]


def _added(tables: Iterable[dict[str, float]]) -> dict[str, float]:
    total: defaultdict[str, float] = defaultdict(float)
    for table in tables:
        for part, amount in table.items():
            total[part] += amount
    return total
