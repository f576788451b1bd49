"""Reads of real files. A serving node waits only so long for one."""

import logging
import os
from concurrent.futures import Future, wait
from contextlib import suppress
from errno import ETIMEDOUT
from fcntl import fcntl
from threading import Thread

STEP_S, STEPS = 0.1, 10
"""The wait is counted in steps, so that a pause of the node is not blamed on its disk."""
MAX_STUCK = 3
"""With so many files stuck, the disk is not asked for any other."""
_F_GET_SEALS, _RWF_NOWAIT = 1034, 8  # Not every build of Python names these.

_log = logging.getLogger("entlink.storage")


def read_file(path: str, offset: int, size: int | None) -> bytes:
    """One call may return less than the file has, and never returns over 2 GiB."""
    fd, parts = os.open(path, os.O_RDONLY), []
    try:
        size = os.fstat(fd).st_size if size is None else size
        while size > 0 and (part := os.pread(fd, size, offset)):
            parts.append(part)
            offset, size = offset + len(part), size - len(part)
    finally:
        os.close(fd)
    return b"".join(parts)


class BoundedReads:
    """A thread reads what the kernel has not cached. A file is unreadable while that is stuck."""

    def __init__(self) -> None:
        self._overdue: dict[str, Future[bytes]] = {}

    @property
    def stuck(self) -> list[str]:
        return [path for path, read in self._overdue.items() if not read.done()]

    def read(self, path: str, offset: int, size: int | None) -> bytes:
        if path not in (stuck := self.stuck):
            if size and len(data := _cached(path, offset, size)) == size:
                return data
            if len(stuck) < MAX_STUCK:
                read = _begin(path, offset, size)
                if any(wait([read], STEP_S).done for _ in range(STEPS)):
                    return read.result()
                _log.error("the disk is too slow: a read of %s has not ended", path)
                others = {other: each for other, each in self._overdue.items() if not each.done()}
                self._overdue = others | {path: read}  # The thread that syncs may be looking.
        raise OSError(ETIMEDOUT, "a read has not ended")


def _cached(path: str, offset: int, size: int) -> bytes:
    """Not every file system can tell, and not every build of Python can ask."""
    with suppress(OSError):
        fd = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
        try:
            with suppress(OSError, NotImplementedError):
                count = os.preadv(fd, [data := bytearray(size)], offset, _RWF_NOWAIT)
                return bytes(memoryview(data)[:count])
            fcntl(fd, _F_GET_SEALS)  # This fails unless the file is in memory, as on tmpfs.
            return os.pread(fd, size, offset)
        finally:
            os.close(fd)
    return b""


def _begin(path: str, offset: int, size: int | None) -> Future[bytes]:
    read = Future[bytes]()

    def work() -> None:
        try:
            read.set_result(read_file(path, offset, size))
        except Exception as error:
            read.set_exception(error)

    try:
        Thread(target=work, name="read", daemon=True).start()
    except RuntimeError:  # The process is at a limit on tasks.
        work()
    return read
