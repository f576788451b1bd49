"""A child process that can be killed, paused and started again, always by its own pid."""

import contextlib
import os
import re
import resource
import signal
import subprocess
from collections.abc import Iterator
from pathlib import Path

STOP_TIMEOUT_S = 10
ROOM_TO_LOG = 8192
REPOSITORY = Path(__file__).parents[3]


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

    def confine(self, cpu: int) -> None:
        os.sched_setaffinity(self._child.pid, {cpu})

    @contextlib.contextmanager
    def disk_full(self, can_log: bool = True) -> Iterator[None]:
        """Its writes fail, but for those so near the start of a file that it `can_log`."""
        pids = self.pids()
        for pid in pids:
            _limit_files(pid, (self._log.stat().st_size + ROOM_TO_LOG) * can_log)
        try:
            yield
        finally:
            for pid in pids:
                _limit_files(pid, resource.RLIM_INFINITY)

    def pids(self) -> list[int]:
        return [child.pid, *self.workers()] if (child := self._child) else []

    def workers(self) -> list[int]:
        """The processes that a node of several workers has started."""
        with contextlib.suppress(OSError, AttributeError):
            pid = self._child.pid
            return list(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
        return []

    def signal(self, number: int) -> None:
        if self._child:
            self._child.send_signal(number)

    def tell(self, number: int) -> None:
        """Signals it once it has a handler. One that is still starting reads its files anyway."""
        with contextlib.suppress(OSError, AttributeError):
            status = Path(f"/proc/{self._child.pid}/status").read_text()
            masks = re.findall(r"Sig(?:Cgt|Blk):\s*(\w+)", status)
            if any(int(mask, 16) >> (number - 1) & 1 for mask in masks):
                self.signal(number)

    def wait(self, timeout_s: float) -> None:
        if self._child:
            with contextlib.suppress(subprocess.TimeoutExpired):
                self._child.wait(timeout_s)

    def pause(self) -> None:
        """Returns once the process has really stopped, so that its files stand still."""
        self.signal(signal.SIGSTOP)
        while self._child and self._child.poll() is None and not _is_stopped(self._child.pid):
            pass
        for pid in self.workers():
            os.kill(pid, signal.SIGSTOP)
            while not _is_stopped(pid):
                pass

    def resume(self) -> None:
        for pid in self.workers():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGCONT)
        self.signal(signal.SIGCONT)

    def kill(self) -> None:
        if self._child:
            workers = self.workers()
            self._child.kill()
            self._child.wait()
            self._child = None
            for pid in workers:
                with contextlib.suppress(OSError):
                    while not _is_stopped(pid):
                        pass

    def stop(self) -> bool:
        """Returns whether SIGTERM was enough."""
        if self._child:
            self.resume()
            self._child.terminate()
            self.wait(STOP_TIMEOUT_S)
        ended = not self.is_running()
        self.kill()
        return ended


def family(pid: int) -> list[int]:
    """The process and all its descendants, parents first."""
    children = []
    with contextlib.suppress(OSError):  # It has ended.
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                children += (thread / "children").read_text().split()
    return [pid, *(each for child in children for each in family(int(child)))]


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def open_files(pid: int) -> list[Path]:
    paths = []
    with contextlib.suppress(OSError):
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(FileNotFoundError):
                paths.append(descriptor.readlink())
    return paths


def _limit_files(pid: int, size: int) -> None:
    with contextlib.suppress(ProcessLookupError):
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


def _is_stopped(pid: int) -> bool:
    threads = Path(f"/proc/{pid}/task").glob("*/stat")
    return all(stat.read_text().rpartition(")")[2].split()[0] in "TZ" for stat in threads)
