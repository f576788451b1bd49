"""Starts a network on this machine, watches it, and injects faults into it."""

import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection
from typing import Concatenate, ParamSpec, Self, TypeVar, cast

import msgspec

from entlink.runtime import linux
from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import is_node
from entlink.runtime.errors import LauncherEnded, NetworkError, NotReady, PartFailed, first_of
from entlink.runtime.faults import Fault
from entlink.runtime.parts import control, heap, locks
from entlink.runtime.parts.control import (
    STOP_GRACE_S,
    Baton,
    FaultSchedule,
    PartOptions,
    PartStatus,
)
from entlink.runtime.supervision import disks
from entlink.runtime.supervision.batons import new_mark
from entlink.runtime.supervision.disks import Snapshot
from entlink.runtime.supervision.fleet import Death, Fleet

POLL_S = 0.01
CONFIRM_TIMEOUT_S = 30
MAX_NAMED = 10
"""Links or parts that one error message lists."""

P = ParamSpec("P")
T = TypeVar("T")


class Supervisor:
    """Runs every part of a network, or those placed on `host`, each in its own process.

        with Supervisor(layout) as supervisor:
            supervisor.wait_ready()
            supervisor.kill("n0007")
            supervisor.start("n0007")

    A `part` is a node, a station, or a link `a:b`, which stands for its station's process. Parts
    that die unasked are restarted. None outlives the process that made this object. Methods block,
    and may be called from any thread.
    """

    def __init__(
        self,
        layout: Layout,
        host: str | None = None,
        seed: int | None = None,
        *,
        record_truth: bool = True,
        pin: bool = True,
        release: str = "",
        cpu_share: float = 1,
        last_mark: str = "",
    ) -> None:
        """With take-over, the host names its `release` in etcd.

        Several hosts that are tried on one machine each have a `cpu_share` of it.
        """
        self.layout = layout
        self.mark = new_mark()
        """It names this run. In an upgrade, it is the next supervisor's `last_mark`."""
        self._schedule_file = layout.run / f"{locks.supervisor_name(host)}.faults.json"
        self._lock = threading.RLock()
        ours, theirs = socket.socketpair()
        with theirs, _free_to_write_in_background():
            fd = theirs.fileno()
            self._launcher = subprocess.Popen(
                [
                    sys.executable,
                    "-Pm",
                    "entlink.runtime.supervision",
                    str(fd),
                    str(os.getpid()),
                ],
                stdin=subprocess.DEVNULL,
                stdout=subprocess.DEVNULL,
                pass_fds=[fd],
                process_group=0,  # Ctrl-C is for the owner to handle.
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"} | heap.environment(),
            )
        self._connection = Connection(ours.detach())
        options = PartOptions(
            seed, record_truth, True, self._schedule_file, baton=Baton(last_mark, self.mark)
        )
        try:
            self._exchange((layout, host, options, pin, release, cpu_share))
            self._call(Fleet.start_all)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Stop every part gracefully."""
        self._launcher.terminate()
        try:
            self._launcher.wait(2 * STOP_GRACE_S + linux.SAVING_S)
        except subprocess.TimeoutExpired:
            pass
        finally:
            self._launcher.kill()
            self._launcher.wait()
            self._connection.close()

    def wait(self) -> int:
        """Block until something else ends the network, and return the launcher's exit status."""
        if self._launcher.poll() is None:
            with open(linux.pidfd_open(self._launcher.pid), "rb", buffering=0) as ended:
                # A signal that comes just before a system call is handled only once that returns.
                while not linux.is_readable(ended.fileno(), 1):
                    pass
        return self._launcher.wait()

    def wait_ready(self, timeout_s: float = 60) -> float:
        """Wait until every running node says that all its links serve. Returns the time taken.

        Like `reload` and `set_faults`, it raises at once if a part has failed since the last call.
        """
        started_s = time.monotonic()
        while not self._call(Fleet.has_version):
            if time.monotonic() > started_s + timeout_s:
                raise NotReady(
                    "neither etcd nor the other hosts have confirmed the network file (if this "
                    "folder has not been restored, `entlink takeover trust-files` does)"
                )
            time.sleep(POLL_S)
        waiting = self._poll(lambda status: not status.unready_links, timeout_s)
        if waiting:
            links = {link for status in waiting.values() if status for link in status.unready_links}
            silent = [part for part, status in waiting.items() if not status]
            late = first_of([*silent, *sorted(links)], MAX_NAMED)
            raise NotReady(f"not ready after {timeout_s:g} s: {late}")
        return time.monotonic() - started_s

    def set_faults(self, faults: Iterable[Fault], start_ns: int) -> None:
        """Have all parts, present and future, apply the network actions, `dark` and `skew`."""
        schedule = FaultSchedule(list(faults), start_ns)
        files.write(self._schedule_file, msgspec.json.encode(schedule), files.PRIVATE)
        self._call(Fleet.signal_all, control.READ_SCHEDULE)
        self._confirm()

    def reload(self) -> None:
        """Make the running parts match the files."""
        self._call(Fleet.reload)
        self._confirm()

    def reload_soon(self) -> None:
        """Like `reload`, but safe in a signal handler. Errors are logged."""
        self._launcher.send_signal(control.RELOAD)

    def start(self, part: str) -> None:
        self._call(Fleet.start, part)

    def kill(self, part: str) -> None:
        """SIGKILL. The part stays down until `start`."""
        self._call(Fleet.kill, part)

    def stop(self, part: str) -> None:
        self._call(Fleet.stop, part)

    def restart(self, part: str) -> None:
        self.stop(part)
        self.start(part)

    def pause(self, part: str) -> None:
        self._call(Fleet.pause, part)

    def resume(self, part: str) -> None:
        self._call(Fleet.resume, part)

    def signal_host(self, number: int) -> None:
        """Kill, pause or wake every process. A pause spares the launcher, so that it answers."""
        launcher, *others = self.all_pids()
        for pid in others if number == signal.SIGSTOP else (launcher, *others):
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def wipe(self, node: str) -> None:
        """Kill the node and empty its disk."""
        self.rollback(node, {})

    def snapshot(self, node: str) -> Snapshot:
        """The node's disk as a kill would leave it now. The node pauses while it is read."""
        self._check_node(node)
        with self._lock:
            was_running = self._call(Fleet.pause, node)
            try:
                return disks.copy(self.layout.node_disk(node))
            finally:
                if was_running:
                    self.resume(node)

    def rollback(self, node: str, snapshot: Snapshot) -> None:
        """Kill the node and put an earlier disk in place of its own."""
        self._check_node(node)
        with self._lock:
            self.kill(node)
            disks.replace(self.layout.node_disk(node), snapshot)

    def cpus_beside_nodes(self) -> list[int]:
        """The CPUs on which busy applications keep the fewest nodes waiting."""
        return self._call(Fleet.cpus_beside_nodes)

    def pids(self) -> dict[str, int]:
        return self._call(Fleet.pids)

    def all_pids(self) -> list[int]:
        """The launcher's comes first."""
        return linux.family_of(self._launcher.pid)

    def cpu_s(self) -> float:
        """CPU time so far of all parts, living and dead, and of their launcher."""
        return sum(self.cpu_by_part().values())

    def cpu_by_part(self) -> dict[str, float]:
        return self._call(Fleet.cpu_by_part)

    def memory_mb(self) -> float:
        """The proportional set size of all parts and their launcher."""
        return linux.pss_bytes(self._launcher.pid) / 1e6 + sum(self.memory_mb_by_part().values())

    def memory_mb_by_part(self) -> dict[str, float]:
        families = self._call(Fleet.families)
        return {part: sum(map(linux.pss_bytes, pids)) / 1e6 for part, pids in families.items()}

    def deaths(self) -> list[Death]:
        return self._call(Fleet.deaths)

    def _check_node(self, node: str) -> None:
        if not is_node(self._call(Fleet.part_for, node)):
            raise NetworkError(f"{node} is not a node, and only nodes have disks")

    def _confirm(self) -> None:
        if silent := self._poll(lambda _: True, CONFIRM_TIMEOUT_S):
            raise NetworkError(f"no answer from {first_of([*silent], MAX_NAMED)}")

    def _poll(
        self, done: Callable[[PartStatus], bool], timeout_s: float
    ) -> dict[str, PartStatus | None]:
        """Ask for reports until each part's is `done`. Returns the last word of the others."""
        deadline_s = time.monotonic() + timeout_s
        waiting: dict[str, PartStatus | None] = dict.fromkeys(self._call(Fleet.forget_reports))
        while True:
            reports = self._call(Fleet.reports, list(waiting))
            for part, status in reports.items():
                if status and status.error:
                    raise PartFailed(f"{part}: {status.error}")
            waiting = {
                part: status or waiting[part]
                for part, status in reports.items()
                if not (status and done(status))
            }
            if not waiting or time.monotonic() > deadline_s:
                return waiting
            # Each round wakes every part that is not done, which a slow start cannot afford.
            waited_s = time.monotonic() - (deadline_s - timeout_s)
            time.sleep(min(POLL_S + waited_s / 10, 1))

    def _call(
        self, method: Callable[Concatenate[Fleet, P], T], *arguments: P.args, **_: P.kwargs
    ) -> T:
        return cast(T, self._exchange((method, arguments)))

    def _exchange(self, request: object) -> object:
        with self._lock:
            try:
                self._connection.send(request)
                result = self._connection.recv()
            except (EOFError, OSError) as error:
                raise LauncherEnded("the network's processes have ended") from error
        if isinstance(result, Exception):
            raise result
        return result


@contextmanager
def _free_to_write_in_background() -> Iterator[None]:
    """Under `stty tostop`, a terminal stops a background group that writes to it.

    It spares a process that blocks the signal, as all that are started here will.
    """
    mask = signal.pthread_sigmask(signal.SIG_BLOCK, {signal.SIGTTOU})
    try:
        yield
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, mask)
