"""The Linux facilities that Python 3.11 does not wrap, or that its portable builds leave out."""

import ctypes
import errno
import math
import os
import resource
import select
import signal
import sys
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

from entlink._native import now_ns as now_ns
from entlink.model.time import SECOND
from entlink.system.libc import checked, libc

PR_SET_PDEATHSIG = 1
PR_SET_DUMPABLE = 4
PR_SET_NAME = 15
SAVING_S = 55
"""A node that is killed before its last sync leaves its tickets in doubt. systemd waits 90 s."""
CAPABILITY_VERSION_3 = 0x20080522
CPUCLOCK_SCHED = 2
SYS_PIDFD_OPEN = 434
MFD_CLOEXEC = 1
_WRITERS_NAME = b"log writer\n"


def pidfd_open(pid: int) -> int:
    """A descriptor that becomes readable when the process ends."""
    try:
        return checked(libc.syscall(SYS_PIDFD_OPEN, pid, 0))
    except OSError as error:
        if error.errno not in (errno.ENOSYS, errno.EPERM, errno.EACCES):
            raise
        needs = "Linux 5.3 or newer, and any filter of system calls must allow pidfd_open"
        raise OSError(error.errno, f"cannot watch processes, which needs {needs}") from error


def is_readable(fd: int, within_s: float) -> bool:
    """It waits for a day at most."""
    (poller := select.poll()).register(fd, select.POLLIN)
    return bool(poller.poll(min(max(within_s, 0), 86_400) * 1000))


def give_way(niceness: int) -> None:
    """Lower this process's priority, unless a filter of system calls forbids that."""
    with suppress(OSError):
        os.nice(niceness)


def memfd_create(name: str) -> int:
    """A file that exists only in memory."""
    return checked(libc.memfd_create(name.encode(), MFD_CLOEXEC))


def die_with_parent(parent: int) -> None:
    """Have the kernel kill this process, even while it is stopped, when `parent` ends."""
    checked(libc.prctl(PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0))
    if os.getppid() != parent:
        signal.raise_signal(signal.SIGKILL)


def create_files_for_owner_of(folder: Path) -> None:
    """As root, give every new file to the folder's owner, whose service must be able to use it.

    The process keeps root's rights. Call this before it has threads, or `die_with_parent`.
    """
    if os.geteuid() != 0 or not (owner := folder.stat()).st_uid:
        return
    sys.dont_write_bytecode = True  # That user must own no code which root runs.
    header, rights = (ctypes.c_uint32 * 2)(CAPABILITY_VERSION_3, 0), (ctypes.c_uint32 * 6)()
    checked(libc.capget(header, rights))
    libc.setfsgid(owner.st_gid)
    libc.setfsuid(owner.st_uid)
    # The kernel has just taken away the rights over files, and hidden the process's own /proc.
    checked(libc.capset(header, rights))
    checked(libc.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0))


def cpu_quota(root: Path = Path("/")) -> float:
    """The CPUs that this process's cgroup and those above it allow, in either version."""
    quota = math.inf
    with suppress(OSError):
        for line in (root / "proc/self/cgroup").read_text().splitlines():
            _, controllers, name = line.split(":", 2)
            if controllers and "cpu" not in controllers.split(","):
                continue
            names = ("cpu.cfs_quota_us", "cpu.cfs_period_us") if controllers else ("cpu.max",)
            group = Path(name.lstrip("/"))
            for level in (group, *group.parents):
                folder = root / "sys/fs/cgroup" / controllers / level
                with suppress(OSError, ValueError):  # no such file, or "max"
                    words = (word for name in names for word in (folder / name).read_text().split())
                    allowed, period = map(int, words)
                    quota = min(quota, allowed / period) if allowed > 0 else quota
    return quota


def times_by_cpu() -> dict[int, list[int]]:
    """In ns: user, nice, kernel, idle, disk, hard and soft interrupts, and withheld. It is empty if
    the kernel hides them."""
    tick_ns = SECOND // os.sysconf("SC_CLK_TCK")
    rows = [line.split() for line in _read_machine("stat")[1:] if line.startswith(b"cpu")]
    return {int(row[0][3:]): [int(ticks) * tick_ns for ticks in row[1:9]] for row in rows}


def idle_ns_by_cpu() -> dict[int, int]:
    """Waiting for a disk counts as idle."""
    return {cpu: sum(times[3:5]) for cpu, times in times_by_cpu().items()}


def disk_writes() -> int:
    """How many writes all disks have done. It is 0 if the kernel hides that."""
    return sum(int(line.split()[7]) for line in _read_machine("diskstats"))


def disk_interrupts_by_cpu() -> dict[int, int]:
    """How many of the disks' answers each CPU has handled. It is empty if the kernel hides that."""
    for line in _read_machine("softirqs"):
        if line.lstrip().startswith(b"BLOCK:"):
            return dict(enumerate(map(int, line.split()[1:])))
    return {}


def cpu_turns(thread: int) -> list[int]:
    """How long a thread has run and waited for a CPU, and how often. It is empty if it is gone."""
    return list(map(int, _read_proc(thread, "schedstat").split()[:3]))


def cpu_waits(pid: int) -> tuple[int, int]:
    """How long a process has waited for a CPU, and how often it has run. Zeros if it is gone."""
    _, waited_ns, runs = cpu_turns(pid) or (0, 0, 0)
    return waited_ns, runs


def set_affinity(pid: int, cpus: Iterable[int]) -> None:
    """Threads that had the old CPUs follow, unless to a single one. So do those of workers."""
    old, new = os.sched_getaffinity(pid), set(cpus)
    os.sched_setaffinity(pid, new)
    for thread in _threads_under(pid) if len(new) > 1 and old != new else ():
        with suppress(OSError):  # It has just ended.
            if os.sched_getaffinity(thread) == old:
                os.sched_setaffinity(thread, new)


def set_writers_affinity(pid: int, cpus: Iterable[int]) -> None:
    """Of the threads that sync the logs of a node and its workers."""
    for thread in _threads_under(pid):
        if _read_proc(thread, "comm") == _WRITERS_NAME:
            with suppress(OSError):  # It has just ended.
                os.sched_setaffinity(thread, cpus)


def close_files_except(*kept: int) -> None:
    """And the standard three. Before Linux 5.9, `os.closerange` tries every possible descriptor."""
    for fd in map(int, os.listdir("/proc/self/fd")):
        if fd > 2 and fd not in kept:
            with suppress(OSError):  # The listing's own is closed already.
                os.close(fd)


def children(pid: int) -> list[int]:
    """Those that a process's first thread has forked."""
    return list(map(int, _read_proc(pid, f"task/{pid}/children").split()))


def kill_after(pids: Iterable[int], grace_s: float) -> None:
    """Return once they have ended. Nobody else may reap them meanwhile."""
    deadline_s = time.monotonic() + grace_s
    for pid in pids:
        if not outwait(pid, ended := pidfd_open(pid), deadline_s):
            os.kill(pid, signal.SIGKILL)
            is_readable(ended, math.inf)
        os.close(ended)


def begin_saving() -> None:
    """This process is stopping, and only waits for its disk. It shows that by ignoring SIGTERM."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)


def is_saving(pid: int) -> bool:
    ignored = _read_proc(pid, "status").partition(b"SigIgn:")[2].split()[:1]
    return bool(ignored and int(ignored[0], 16) >> signal.SIGTERM - 1 & 1)


def outwait(pid: int, ended: int, deadline_s: float) -> bool:
    """Returns whether the process has ended by then, or in the further time that it may save."""
    if is_readable(ended, deadline_s - time.monotonic()):
        return True
    return is_saving(pid) and is_readable(ended, deadline_s + SAVING_S - time.monotonic())


def await_end(pid: int, within_s: float) -> None:
    """Return once the process has closed all its files, or after that time."""
    with suppress(OSError), open(pidfd_open(pid), "rb", buffering=0) as ended:
        is_readable(ended.fileno(), within_s)


def stands_still(pid: int) -> bool:
    """Whether the process is stopped, or has ended."""
    return _read_proc(pid, "stat").rpartition(b") ")[2][:1] in (b"T", b"t", b"Z", b"X", b"")


def set_process_name(name: str) -> None:
    """What `top` and `ps -e` show: forked parts all have the same command line."""
    checked(libc.prctl(PR_SET_NAME, name.encode(), 0, 0, 0))


def raise_open_file_limit() -> None:
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


def cpu_s(pid: int) -> float:
    """The CPU time of a process that has not been reaped, as by clock_getcpuclockid(3)."""
    return time.clock_gettime(~pid << 3 | CPUCLOCK_SCHED)


def pss_bytes(pid: int) -> int:
    """Proportional set size; 0 for a process that is gone."""
    lines = _read_proc(pid, "smaps_rollup").splitlines()
    return sum(int(line.split()[1]) * 1024 for line in lines if line.startswith(b"Pss:"))


def family_of(pid: int) -> list[int]:
    """A process and its descendants, parents first."""
    return [pid, *(each for child in children(pid) for each in family_of(child))]


def _threads_under(pid: int) -> Iterator[int]:
    with suppress(OSError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            yield int(task.name)
            for child in _read_proc(pid, f"task/{task.name}/children").split():
                yield from _threads_under(int(child))


def _read_machine(file: str) -> list[bytes]:
    """A service's /proc may show nothing but processes."""
    try:
        return Path("/proc", file).read_bytes().splitlines()
    except OSError:
        return []


def _read_proc(pid: int, file: str) -> bytes:
    try:
        return Path(f"/proc/{pid}/{file}").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return b""
