"""Injects a seeded series of overlapping faults, each of which is undone in the end."""

import asyncio
import contextlib
import itertools
import os
import shutil
from collections.abc import Iterator
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP

from . import disks
from .echo import echo
from .firewall import Firewall
from .network import HUB, Layout
from .processes import STOP_TIMEOUT_S, Process
from .record import Record, now

DURATIONS_S = [0.01, 0.05, 0.3, 0.3, 1, 2, 4]
CATCH_UP_S = 3  # of calm on a node's links, before its neighbours may lose their disks too
PROCESS_FAULTS = [
    *["kill node", "pause node", "kill station", "kill app"] * 2,
    *["wipe node", "rollback node", "pause station", "pause app"],
    "kill_both link",
]
HUB_FAULTS = ["kill hub", "pause hub", "wipe hub", "rollback hub"]
WORKER_FAULTS = ["kill worker", "pause worker"] * 2
DATAGRAM_FAULTS = ["cut datagrams", "lose datagrams", "cut datagrams", "jumble datagrams"]
DROPPED = {"cut": 1, "lose": 0.3, "jumble": 0.3}
LOSES_DISK = ("wipe", "rollback", "corrupt")
DISK_FAULTS = ["corrupt node", "fill node"]
_NAMES = itertools.count()


class Faults:
    def __init__(
        self,
        layout: Layout,
        processes: dict[str, Process],
        firewall: Firewall | None,
        record: Record,
        rng: Random,
        scratch: Path,
    ):
        self._layout, self._processes, self._firewall = layout, processes, firewall
        self._record, self._rng, self._scratch = record, rng, scratch
        self._busy: set[str] = set()
        self._active: dict[str, set[str]] = {link: set() for link in layout.links}
        self._calm_since = dict.fromkeys(layout.links, 0)
        self._behind: dict[
            str, set[str]
        ] = {}  # for each link, the ends that may not have caught up

    async def run(self, until: int, mean_gap_s: float, more_kinds: list[str]) -> None:
        """Every kind of fault comes once before any comes again."""
        kinds = self._usual_kinds() + more_kinds
        async with asyncio.TaskGroup() as group:
            while True:
                for kind in self._rng.sample(kinds, len(kinds)):
                    gap_s = self._rng.expovariate(1 / mean_gap_s)
                    for_s = self._rng.choice(DURATIONS_S)
                    left_s = (until - now()) / 1e9 - gap_s
                    if left_s <= 0:
                        return
                    await asyncio.sleep(gap_s)
                    group.create_task(self._inject(*kind.split(), min(for_s, left_s)))

    def _usual_kinds(self) -> list[str]:
        return PROCESS_FAULTS + (DATAGRAM_FAULTS if self._firewall else [])

    async def _inject(self, action: str, what: str, for_s: float) -> None:
        targets = [
            t for t in self._targets(what) if action not in LOSES_DISK or self._may_lose_disk(t)
        ]
        if not targets:
            return
        target = self._rng.choice(targets)
        if what == "worker":
            await self._inject_in_worker(action, target, for_s)
            return
        if action == "kill_both":  # Their books of tickets are open.
            await self._restart(target.split(":"), for_s)
            return
        with self._during(action, target) as name:
            if what == "datagrams":
                await self._drop(name, action, target, for_s)
            else:
                await self._upset(action, target, for_s)

    async def _restart(self, parts: list[str], for_s: float) -> None:
        """It leaves out those that another fault has."""
        with contextlib.ExitStack() as faults:
            parts = [part for part in parts if part not in self._busy]
            for part in parts:
                faults.enter_context(self._during("kill", part))
                self._processes[part].kill()
            await asyncio.sleep(for_s)
            for part in parts:
                self._processes[part].start()

    async def _inject_in_worker(self, action: str, node: str, for_s: float) -> None:
        if workers := self._processes[node].workers():
            pid = self._rng.choice(workers)
            links = self._layout.links_of_worker(node, pid)
            with self._during(action, node, links_of_worker=links):
                await self._upset_worker(action, self._processes[node], pid, for_s)

    @contextlib.contextmanager
    def _during(self, action: str, target: str, **details: object) -> Iterator[str]:
        """Records a fault, and keeps others from its target meanwhile."""
        name, was_busy = str(next(_NAMES)), target in self._busy
        node, _, app = target.partition("/")
        links = self._layout.links_of(node)
        who = {"node": node, "app": app} if app else details
        self._record.write("fault", name=name, action=action, target=target, links=links, **who)
        self._busy.add(target)
        for link in links if not app else ():
            self._active[link].add(name)
            if action in LOSES_DISK:
                self._behind.setdefault(link, set()).add(target)
        yield name
        for link in links if not app else ():
            self._active[link].discard(name)
            self._calm_since[link] = now()
        if not was_busy:
            self._busy.discard(target)
        self._record.write("fault_ended", name=name)

    def _disk(self, node: str) -> Path:
        return self._layout.folder / "data" / node

    def _corrupt(self, disk: Path) -> None:
        disks.corrupt(disk, self._rng)

    def _targets(self, what: str) -> list[str]:
        nodes, stations = list(self._layout.nodes), list(self._layout.stations)
        apps = [name for name in self._processes if "/" in name]
        named = {"node": nodes, "station": stations, "app": apps, "datagrams": nodes + stations}
        named |= {"hub": [HUB], "worker": nodes, "link": list(self._layout.links)}
        return [name for name in named[what] if name not in self._busy]

    def _forget_caught_up(self) -> None:
        for link in list(self._behind):
            if not self._active[link] and now() > self._calm_since[link] + CATCH_UP_S * 1e9:
                del self._behind[link]

    def _may_lose_disk(self, node: str) -> bool:
        """The promises hold if one end of each link has its disk."""
        self._forget_caught_up()
        return all(self._behind.get(link, set()) <= {node} for link in self._layout.links_of(node))

    async def _drop(self, name: str, action: str, target: str, for_s: float) -> None:
        """To or from some of the target's correspondents: one way, or both."""
        links = self._layout.links_of(target)
        others = {
            part
            for link in links
            for part in [*link.split(":"), self._layout.links[link]["station"]]
            if part != target
        }
        here = self._layout.port(target)
        ports = [self._layout.port(other) for other in sorted(others)]
        routes = [route for port in ports for route in [(here, port), (port, here)]]
        routes = self._rng.sample(routes, self._rng.randint(1, len(routes)))
        self._firewall.drop(name, routes, DROPPED[action])
        if action == "jumble":
            self._record.write("echoed", count=await echo(routes, for_s, Random(name)))
        else:
            await asyncio.sleep(for_s)
        self._firewall.lift(name)

    async def _upset_worker(self, action: str, node: Process, pid: int, for_s: float) -> None:
        """A node whose worker is killed must end by itself, so that it can be started again."""
        os.kill(pid, SIGSTOP if action == "pause" else SIGKILL)
        await asyncio.sleep(for_s)
        if action == "pause":
            if pid in node.workers():
                os.kill(pid, SIGCONT)
            return
        await asyncio.to_thread(node.wait, STOP_TIMEOUT_S)
        self._record.observe("0.2 nothing crashes", node.exit_code() == -SIGKILL, f"worker {pid}")
        node.kill()
        node.start()

    async def _upset(self, action: str, target: str, for_s: float) -> None:
        process = self._processes[target]
        disk, old_disk = self._disk(target), self._scratch / target
        if action == "pause":
            process.pause()
            await asyncio.sleep(for_s)
            process.resume()
            return
        if action == "fill":
            with process.disk_full():
                await asyncio.sleep(for_s)
            return
        if action == "rollback":
            disks.copy(process, disk, old_disk)
            for_s /= 2
            await asyncio.sleep(for_s)
        self._record.observe("0.2 nothing crashes", process.exit_code() is None, target)
        process.kill()
        if action in ("wipe", "rollback"):
            shutil.rmtree(disk, ignore_errors=True)
        if action == "corrupt":
            self._corrupt(disk)
        if old_disk.exists():
            shutil.move(old_disk, disk)
        await asyncio.sleep(for_s)
        process.start()
