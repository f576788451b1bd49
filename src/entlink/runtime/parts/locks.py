"""Which processes of a network are running on this machine.

Each holds a lock on a file. The kernel says who holds it, so no stale process ID is ever signalled.
"""

import fcntl
import os
import struct
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from entlink.runtime.config.files import PRIVATE, make_private_directory
from entlink.runtime.config.layout import Layout
from entlink.runtime.errors import NetworkError
from entlink.system.paths import matching

_FLOCK = struct.Struct("hhqqi4x")
_POLL_S = 0.05


def supervisor_name(host: str | None) -> str:
    return f"supervisor.{host or 'all'}"


def is_supervisor(name: str) -> bool:
    return name.startswith("supervisor.")


def claim(layout: Layout, name: str) -> None:
    """Be the only process of this name, for as long as it lives."""
    make_private_directory(layout.run)
    fd = os.open(layout.lock(name), os.O_RDWR | os.O_CREAT, PRIVATE)
    try:
        fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        os.close(fd)
        raise NetworkError(
            f"{name} is already running, as {process(holder(layout, name))}"
        ) from None


@contextmanager
def turn_at(layout: Layout, node: str, timeout_s: float) -> Iterator[None]:
    """One command at a time copies, replaces, stops or starts a node."""
    fd = os.open(layout.node_disk(node), os.O_RDONLY | os.O_DIRECTORY)
    deadline_s = time.monotonic() + timeout_s
    try:
        while True:
            with suppress(BlockingIOError):
                fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
                break
            if time.monotonic() > deadline_s:
                why = f"after {timeout_s:g} s another command is still at work on {node}"
                raise NetworkError(why)
            time.sleep(_POLL_S)
        yield
    finally:
        os.close(fd)


def process(pid: int | None) -> str:
    return f"process {pid}" if pid else "a process of another container"


def is_running(layout: Layout, name: str) -> bool:
    return holder(layout, name) is not None


def holder(layout: Layout, name: str) -> int | None:
    """The process ID, which is 0 in another PID namespace and must then not be signalled.

    The holder itself must not ask: closing the file would end its claim.
    """
    try:
        with open(layout.lock(name), "rb") as file:
            asked = _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0)
            kind, *_, pid = _FLOCK.unpack(fcntl.fcntl(file, fcntl.F_GETLK, asked))
    except FileNotFoundError:
        return None
    return max(int(pid), 0) if kind != fcntl.F_UNLCK else None


def running(layout: Layout) -> dict[str, int]:
    """Process IDs by name, supervisors included."""
    holders = {path.stem: holder(layout, path.stem) for path in matching(layout.run, "*.lock")}
    return {name: pid for name, pid in holders.items() if pid is not None}
