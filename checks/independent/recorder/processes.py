"""A child process that can be killed, paused and started again, always by its own pid."""

import contextlib
import os
import resource
import select
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

STOP_TIMEOUT_S = 10
ROOM_TO_LOG = 8192
REPOSITORY = Path(__file__).parents[3]


class Worker:
    """A process's child, held by a descriptor, so that a reused pid is never signalled."""

    def __init__(self, pid: int):
        self.pid, self._fd = pid, os.pidfd_open(pid)

    def signal(self, number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self._fd, number)

    def pause(self) -> None:
        self.signal(signal.SIGSTOP)
        while not self.has_ended() and not _is_stopped(self.pid):
            pass

    def has_ended(self) -> bool:
        return bool(select.select([self._fd], [], [], 0)[0])

    def close(self) -> None:
        os.close(self._fd)


class Process:
    def __init__(self, command: list[str], log: Path):
        self._command = command
        self._log = log
        self._child: subprocess.Popen | None = None

    def start(self) -> None:
        self._log.parent.mkdir(parents=True, exist_ok=True)
        with self._log.open("ab") as log:
            self._child = subprocess.Popen(
                self._command, cwd=REPOSITORY, stdin=subprocess.DEVNULL, stdout=log, stderr=log
            )

    def exit_code(self) -> int | None:
        """Not None if the process ended of its own accord."""
        return self._child.poll() if self._child else None

    def is_running(self) -> bool:
        return self._child is not None and self._child.poll() is None

    @contextlib.contextmanager
    def workers(self) -> Iterator[list[Worker]]:
        """Those that it has now."""
        found = []
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pid = self._child.pid
            for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split():
                found.append(Worker(int(child)))
        try:
            yield found
        finally:
            for worker in found:
                worker.close()

    def confine(self, cpu: int) -> None:
        os.sched_setaffinity(self._child.pid, {cpu})

    @contextlib.contextmanager
    def disk_full(self) -> Iterator[None]:
        """Its writes fail, but for those so near the start of a file that it can still log."""
        with self.workers() as workers:
            pids = [self._child.pid, *(worker.pid for worker in workers)]
        _limit_files(pids, self._log.stat().st_size + ROOM_TO_LOG)
        try:
            yield
        finally:
            _limit_files(pids, resource.RLIM_INFINITY)

    def signal(self, number: int) -> None:
        if self._child:
            self._child.send_signal(number)

    def pause(self) -> None:
        """Returns once the process has really stopped, so that its files stand still."""
        self.signal(signal.SIGSTOP)
        while self._child and self._child.poll() is None and not _is_stopped(self._child.pid):
            pass

    def resume(self) -> None:
        self.signal(signal.SIGCONT)

    def kill(self) -> None:
        if self._child:
            self._child.kill()
            self._child.wait()
            self._child = None

    def stop(self) -> bool:
        """Returns whether SIGTERM was enough."""
        if self._child:
            self.resume()
            self._child.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._child.wait(STOP_TIMEOUT_S)
        ended = not self.is_running()
        self.kill()
        return ended


def _limit_files(pids: list[int], size: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def _is_stopped(pid: int) -> bool:
    threads = Path(f"/proc/{pid}/task").glob("*/stat")
    return all(stat.read_text().rpartition(")")[2].split()[0] in "TZ" for stat in threads)
