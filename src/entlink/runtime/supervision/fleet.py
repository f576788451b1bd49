"""The processes of one machine, forked from a parent that has already loaded all their code."""

import logging
import mmap
import os
import random
import select
import signal
import socket
import time
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, MutableSequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple, cast

import msgspec

from entlink.link.tickets.notes import TicketNotes
from entlink.model.machine import SHARED_CELLS, Machine
from entlink.model.names import ends_of
from entlink.model.time import MS, NEVER, SECOND
from entlink.runtime import linux
from entlink.runtime.config import changes, files, incarnations, upkeep
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.memory import VersionMemory
from entlink.runtime.config.network import is_hardware, is_node
from entlink.runtime.config.network_file import load_network, stamp_of
from entlink.runtime.errors import NetworkError
from entlink.runtime.io.loop import Loop
from entlink.runtime.parts import control, locks
from entlink.runtime.parts.control import STOP_GRACE_S, Baton, PartOptions, PartStatus
from entlink.runtime.parts.forking import fork
from entlink.runtime.parts.part import run_part
from entlink.runtime.supervision.affinity import BusyDisk, CpuAffinity
from entlink.runtime.supervision.batons import Batons
from entlink.runtime.supervision.news import News
from entlink.system.paths import exists

NODE_NICENESS, THRONG_NICENESS = 7, 15
"""On a full machine the nodes must be the ones to run late, as only they can refuse work.

At a still lower priority, any other busy program on the machine would starve them.
"""
_THRONG_PER_CPU = 100
"""So many nodes would together starve their stations."""
BACKGROUND_NICENESS = 3
"""It is added to that of the nodes, so that a heavy program takes no CPU from an order."""
RECORDER_NICENESS = 3
"""A recorder can refuse no work, so on a crowded machine it comes before the nodes."""
STABLE_NS = 5 * SECOND
"""A part that ran this long restarts at once. Otherwise the pause doubles, within these bounds."""
BACKOFF_NS = (20 * MS, 5 * SECOND)
HOLD_POLL_NS = 100 * MS
MAX_DEATHS = 1000
LAUNCHER = ".launcher"
"""Stands for the parent itself, among the names of parts."""
_ON_ARRIVAL = select.EPOLLIN | select.EPOLLET

log = logging.getLogger(__name__)


class Death(NamedTuple):
    """A part ended without being asked to by its supervisor."""

    part: str
    status: int
    """Its exit code, or minus the signal that killed it."""
    error: str | None = None

    def __str__(self) -> str:
        if self.status < 0:
            return f"{self.part} was killed by signal {-self.status}"
        return f"{self.part} failed: {self.error}" if self.error else f"{self.part} stopped"


@dataclass
class _Child:
    pid: int
    ended: int
    """A descriptor that is readable once it has. Its socket may live on in a driver's worker."""
    reports: socket.socket
    started: int
    error: str | None = None
    paused: bool = False
    status: PartStatus | None = None
    asked: bool = False


_Main = Callable[[socket.socket], None]


class Fleet:
    """A `target` is a node, a station, or a link, which stands for its station."""

    def __init__(
        self,
        loop: Loop,
        layout: Layout,
        host: str | None,
        options: PartOptions,
        *,
        pin: bool,
        cpu_share: float = 1,
    ) -> None:
        self._loop = loop
        self.layout = layout = replace(layout, excerpts=VersionMemory())
        self._host = host
        changes.follow_moves(layout)
        stamp, self._network = stamp_of(layout), load_network(layout)
        self.parts = self._network.placed_on(host)
        upkeep.tidy_up(layout, self._network)
        self._has_version = layout.memory is None
        """With take-over, no part starts until the warden has confirmed the network file."""
        if not self._has_version:
            self.parts = []
        self.first_runs: set[str] = set()
        """The parts that have moved here, and whose first process has not ended."""
        self._children: dict[str, _Child] = {}
        self._restart_at: dict[str, int] = {}
        self._held: set[str] = set()
        """Nodes that an operator has stopped, or that are withheld."""
        self._withheld: dict[str, int] = {}
        """The incarnations whose move may be on its way to etcd."""
        self._backoff_ns: dict[str, int] = {}
        self._deaths: deque[Death] = deque(maxlen=MAX_DEATHS)
        self._failing: dict[str, Death] = {}
        self.errors: dict[str, str] = {}
        """Why each part that awaits a restart has failed."""
        self._reaped_cpu_s: defaultdict[str, float] = defaultdict(float)
        cpus = list(os.sched_getaffinity(0))
        self._cpus = min(len(cpus), linux.cpu_quota()) * cpu_share
        shared = memoryview(mmap.mmap(-1, 8 * SHARED_CELLS))
        self._gauge = cast(MutableSequence[float], shared.cast("d"))
        """Shared across each fork."""
        self._notes = TicketNotes.shared()
        self._options = options
        marks_file = layout.run / f"{locks.supervisor_name(host)}.marks.json"
        self._batons = Batons(marks_file, options.baton, host)
        self._news = News(layout, self._cpus)
        self._news.share(self._network, self.parts, stamp)
        random.shuffle(cpus)  # so that two networks on one machine do not take the same first
        disk = BusyDisk(cpus, linux.disk_writes, linux.disk_interrupts_by_cpu)
        self._affinity = CpuAffinity(cpus, linux.idle_ns_by_cpu, linux.cpu_waits, disk=disk)
        # Under a quota, processes wait for their allowance and not for each other.
        if not pin or linux.cpu_quota() < len(cpus):
            self._affinity.review_at = NEVER

    def start_all(self) -> None:
        """Nodes start first, or the rest would greet absent nodes with the CPU that those need."""
        self._start(sorted(self.parts, key=is_node, reverse=True))

    def start(self, target: str) -> None:
        self._start([self.part_for(target)])

    def _start(self, parts: list[str]) -> None:
        """Each child keeps a copy of the pages written between two forks, so little runs there."""
        batons: dict[str, Baton] = {}
        for part in parts:
            with self._burying(part):
                if self._is_to_start(part):
                    batons[part] = self._next_baton(part)._replace(notes=self._notes)
        new: dict[str, _Child] = {}
        for part, main in self._mains(batons).items() if batons else ():
            with self._burying(part):
                self._children[part] = new[part] = _fork(part, main)
        for part, child in new.items():
            self.errors.pop(part, None)
            self._affinity.assign(part, child.pid)
            self._loop.watch(child.reports.fileno(), partial(self._hear, child), _ON_ARRIVAL)
            self._loop.watch(child.ended, partial(self._mourn, part))

    def _is_to_start(self, part: str) -> bool:
        self._restart_at.pop(part, None)
        if part in self._children:
            return False
        is_withheld = self._withheld.get(part) == self._network.incarnation(part).number
        if is_withheld or exists(self.layout.hold(part, "stopped")):
            self._held.add(part)
            self._restart_at[part] = linux.now_ns() + HOLD_POLL_NS
            return False
        self._held.discard(part)
        if why := incarnations.why_replaced(self.layout, self._network, part):
            self._retire(Death(part, 1, why))
        return not why

    @contextmanager
    def _burying(self, part: str) -> Iterator[None]:
        try:
            yield
        except (OSError, NetworkError) as error:
            self._bury(Death(part, 1, f"cannot start it: {error}"), ran_ns=0)

    def kill(self, target: str) -> None:
        self._end([self.part_for(target)], grace_s=0)

    def stop(self, target: str) -> None:
        self._end([self.part_for(target)], STOP_GRACE_S)

    def withhold(self, nodes: dict[str, int], since_ns: int, *, stops: bool) -> None:
        """Start none of these incarnations until `release`, unless one has restarted since then."""
        for node in nodes.keys() & self._children.keys():
            if self._children[node].started > since_ns:
                raise NetworkError(f"{node} has just restarted")
        self._withheld |= nodes
        if stops:
            self._end(own := [part for part in self.parts if part in nodes], STOP_GRACE_S)
            for node in own:
                self.start(node)

    def release(self, nodes: dict[str, int]) -> None:
        self._withheld = dict(self._withheld.items() - nodes.items())

    def end_all(self, grace_s: float) -> None:
        self._end(self.parts, grace_s)
        self._batons.leave()

    def pause(self, target: str) -> bool:
        """Returns once it stands still, and says whether it was running."""
        child = self._children.get(part := self.part_for(target))
        if child is None or child.paused:
            return False
        os.kill(child.pid, signal.SIGSTOP)
        os.waitid(os.P_PID, child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        while running := [pid for pid in _workers(part, child) if not linux.stands_still(pid)]:
            for pid in running:  # Their parent stands still, so it reaps none of them.
                os.kill(pid, signal.SIGSTOP)
            time.sleep(0.001)
        child.paused = True
        return True

    def resume(self, target: str) -> None:
        if child := self._children.get(part := self.part_for(target)):
            for pid in (*(_workers(part, child) if child.paused else ()), child.pid):
                os.kill(pid, signal.SIGCONT)
            child.paused = False

    def reload(self) -> None:
        self.rearrange()
        self.signal_all(control.RELOAD)

    def follow_version(self) -> None:
        """Take on the version that the warden has put in memory."""
        running, old = list(self._children), self._network
        self.rearrange()
        is_move = old.incarnations != self._network.incarnations
        self._news.tell(running, linux.now_ns(), is_move=is_move)

    def rearrange(self) -> list[str]:
        """Stop the parts that left the network file, and start new and failed ones afresh.

        Names all that should now run.
        """
        if self.layout.awaits_version:
            return []
        changes.follow_moves(self.layout)
        stamp, network = stamp_of(self.layout), load_network(self.layout)
        before = self.parts
        parts = network.parts_on(self._host)
        self._end([part for part in before if part not in parts], STOP_GRACE_S)
        self._news.share(network, parts, stamp)
        upkeep.tidy_up(self.layout, network)
        if self._has_version:
            self.first_runs |= {*parts} - {*before}
        self._network, self.parts, self._has_version = network, parts, True
        self._batons.note_version(network)
        self._backoff_ns.clear()
        self._start([part for part in parts if part not in before or part in self._restart_at])
        return self.started()

    def has_version(self) -> bool:
        return self._has_version

    def started(self) -> list[str]:
        """The parts that should now run."""
        return [part for part in (*self._children, *self._restart_at) if part not in self._held]

    def signal_all(self, number: int) -> None:
        for child in self._children.values():
            os.kill(child.pid, number)

    def forget_reports(self) -> list[str]:
        """Make `reports` start afresh, and name the parts that are able to give one."""
        for child in self._children.values():
            child.status, child.asked = None, False
        awake = (part for part, child in self._children.items() if not child.paused)
        return [*awake, *self._restart_at]

    def reports(self, parts: list[str]) -> dict[str, PartStatus | None]:
        """Each part's new report, if any, else ask it for one. Leaves out those held down."""
        reports: dict[str, PartStatus | None] = {}
        for part in parts:
            child = self._children.get(part)
            if death := self._failing.pop(part, None):
                reports[part] = PartStatus([], death.error)
            elif child and not child.paused:
                reports[part], child.status = child.status and self._excused(child.status), None
                if not child.asked and reports[part] is None:
                    child.asked = True
                    os.kill(child.pid, control.REPORT)
            elif part in self._restart_at and part not in self._held:
                reports[part] = None
        return reports

    def part_for(self, target: str) -> str:
        part = self._network.part_for(target)
        if part not in self.parts:
            raise NetworkError(f"{target} is not placed on {self._host}")
        return part

    def cpus_beside_nodes(self) -> list[int]:
        return self._affinity.cpus_beside_nodes

    def pids(self) -> dict[str, int]:
        return {part: child.pid for part, child in self._children.items()}

    def families(self) -> dict[str, list[int]]:
        """Each part's process, followed by any workers."""
        return {part: [child.pid, *_workers(part, child)] for part, child in self._children.items()}

    def cpu_by_part(self) -> dict[str, float]:
        cpu_s = {LAUNCHER: time.process_time(), **self._reaped_cpu_s}
        for part, family in self.families().items():
            for pid in family:
                with suppress(OSError):  # A worker has just ended.
                    cpu_s[part] = cpu_s.get(part, 0) + linux.cpu_s(pid)
        return cpu_s

    def deaths(self) -> list[Death]:
        return list(self._deaths)

    def tend(self) -> int:
        """Do the restarts, reloads and review of CPUs that are due, and say when to call again."""
        now = linux.now_ns()
        for part in [part for part, at in self._restart_at.items() if at <= now]:
            self.start(part)
        for child in filter(None, map(self._children.get, self._news.take_due(now))):
            os.kill(child.pid, control.RELOAD)
        if now >= self._affinity.review_at:
            self._affinity.review(now)
        return min([self._affinity.review_at, self._news.due_at, *self._restart_at.values()])

    def _excused(self, status: PartStatus) -> PartStatus:
        """Nobody waits for the links of a node that is meant to be stopped."""
        links = [link for link in status.unready_links if self._held.isdisjoint(ends_of(link))]
        return PartStatus(links, status.error)

    def _next_baton(self, part: str) -> Baton:
        """Without take-over, a node may have run by itself between two of these processes."""
        if not (is_node(part) and self._network.takeover):
            return Baton()
        files.read_bytes(self.layout.secrets(part))  # A process that fails would drop the baton.
        return self._batons.next(part)

    def _mains(self, batons: dict[str, Baton]) -> dict[str, _Main]:
        """A node with a whole CPU's share of the links must not give way to its neighbours."""
        nodes, here = sum(map(is_node, self.parts)), set(self.parts)
        machine = Machine(min(self._cpus / max(nodes, 1), 1.0), nodes, self._gauge)
        usual = THRONG_NICENESS if nodes >= _THRONG_PER_CPU * self._cpus else NODE_NICENESS
        ends = Counter(end for link in self._network.links for end in ends_of(link) if end in here)
        hub_links, mains = ends.total() / self._cpus, dict[str, _Main]()
        for part, baton in batons.items():
            niceness = usual * machine.is_crowded
            if part in self._network.recorders:
                niceness = RECORDER_NICENESS
            elif part == self._network.simulated_processors:
                niceness += BACKGROUND_NICENESS
            elif is_hardware(part) or ends[part] >= hub_links:
                niceness = 0
            options = replace(self._options, machine=machine, baton=baton)
            mains[part] = partial(_become, self.layout, part, options, niceness)
        return mains

    def _hear(self, child: _Child, _events: int = 0) -> None:
        with suppress(OSError):
            while report := child.reports.recv(control.MAX_STATUS_BYTES):
                child.status, child.asked = msgspec.msgpack.decode(report, type=PartStatus), False
                child.error = child.status.error

    def _mourn(self, part: str, _events: int) -> None:
        child = self._children[part]
        if not linux.is_readable(child.ended, 0):
            return  # The event was for a descriptor that has since been closed.
        self._hear(child)
        status = self._reap(part)
        death = Death(part, status, child.error if status else None)
        self._bury(death, linux.now_ns() - child.started)

    def _bury(self, death: Death, ran_ns: int) -> None:
        part, backoff_ns = death.part, 0
        self._deaths.append(death)
        if death.status > 0 and death.error:
            self._failing[part], self.errors[part] = death, death.error
        if ran_ns < STABLE_NS:
            backoff_ns = min(max(2 * self._backoff_ns.get(part, 0), BACKOFF_NS[0]), BACKOFF_NS[1])
        self._backoff_ns[part], self._restart_at[part] = backoff_ns, linux.now_ns() + backoff_ns
        is_replaced = not death.status and os.path.exists(self.layout.successor(part))
        if not (is_replaced or os.path.exists(self.layout.hold(part, "stopped"))):
            log.log(logging.WARNING if death.status else logging.INFO, "%s; restarting it", death)

    def _retire(self, death: Death) -> None:
        """Only a reload can bring the files that let a replaced part start again."""
        assert death.error is not None
        self._failing[death.part], self.errors[death.part] = death, death.error
        self._restart_at[death.part] = NEVER
        log.warning("%s", death.error)

    def _end(self, parts: Iterable[str], grace_s: float) -> None:
        children = {}
        for part in parts:
            self._restart_at.pop(part, None)
            self._failing.pop(part, None)
            self.errors.pop(part, None)
            self._held.discard(part)
            if part in self._children:
                children[part] = self._children[part]
        if grace_s:
            for child in children.values():
                os.kill(child.pid, signal.SIGTERM)
                os.kill(child.pid, signal.SIGCONT)
            deadline_s = time.monotonic() + grace_s
            for part, child in children.items():
                if not linux.outwait(child.pid, child.ended, deadline_s):
                    log.warning("%s has not stopped in time, and is killed", part)
        for part, child in children.items():
            self._kill(part, child)
        for part in children:
            self._reap(part)

    def _kill(self, part: str, child: _Child) -> None:
        """The kernel ends its workers too. They are waited for, as their disk may be replaced."""
        ending = []
        for pid in _workers(part, child):
            with suppress(OSError):  # It has just ended.
                ending.append(linux.pidfd_open(pid))
                self._reaped_cpu_s[part] += linux.cpu_s(pid)
        os.kill(child.pid, signal.SIGKILL)
        for ended in ending:
            linux.is_readable(ended, STOP_GRACE_S)
            os.close(ended)

    def _reap(self, part: str) -> int:
        child = self._children.pop(part)
        self.first_runs.discard(part)
        self._affinity.forget(part)
        self._loop.forget(child.reports.fileno())
        child.reports.close()
        self._loop.forget(child.ended)
        os.close(child.ended)
        with suppress(OSError):  # Until it is reaped, no other group can have its number.
            os.killpg(child.pid, signal.SIGKILL)
        _, status, usage = os.wait4(child.pid, 0)
        self._reaped_cpu_s[part] += usage.ru_utime + usage.ru_stime
        return os.waitstatus_to_exitcode(status)


def _workers(part: str, child: _Child) -> list[int]:
    return [] if is_hardware(part) else linux.children(child.pid)


def _fork(part: str, main: _Main) -> _Child:
    ours, theirs = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    pid = 0
    try:
        with theirs:
            pid = fork(part, partial(main, theirs))
        ours.setblocking(False)
        return _Child(pid, linux.pidfd_open(pid), ours, linux.now_ns())
    except OSError:
        ours.close()
        if pid:
            os.kill(pid, signal.SIGKILL)
            os.waitpid(pid, 0)
        raise


def _become(
    layout: Layout, part: str, options: PartOptions, niceness: int, reports: socket.socket
) -> None:
    if is_hardware(part):
        os.setpgid(0, 0)  # so that a driver's workers can be ended with it
    linux.close_files_except(reports.fileno())
    if niceness:
        linux.give_way(niceness)
    run_part(layout, part, options, reports)
