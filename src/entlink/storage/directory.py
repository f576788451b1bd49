"""A node's data directory on a real file system."""

import errno
import fcntl
import os
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

from entlink.storage.archive import SqliteArchive
from entlink.storage.disk import Archive, Corrupt, LogFile
from entlink.storage.interface import DiskError

ARCHIVE = "archive.db"
LOGS = ("log.0", "log.1")
LOCK = "lock"
CONDEMNED = "condemned"
"""Holds the cause of corruption found while running, so that the next start acts on it."""
SET_ASIDE = "corrupt"

_flush = getattr(os, "fdatasync", os.fsync)


def _failure(doing: str, path: Path, error: OSError) -> DiskError:
    state = "full" if error.errno in (errno.ENOSPC, errno.EDQUOT) else "unusable"
    return DiskError(f"the disk is {state}: cannot {doing} {path}: {error.strerror}")


def _open_private(path: Path) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT, 0o600)


def _flush_directory(path: Path) -> None:
    fd = os.open(path, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


class File:
    """Implements `LogFile`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._fd = _open_private(path)

    def read(self) -> bytes:
        try:
            return self._path.read_bytes()
        except OSError as error:
            raise _failure("read", self._path, error) from error

    def write(self, offset: int, data: bytes | memoryview) -> None:
        try:
            written = os.pwrite(self._fd, data, offset)
            while written < len(data):
                written += os.pwrite(self._fd, data[written:], offset + written)
        except OSError as error:
            raise _failure("write", self._path, error) from error

    def hasten(self, offset: int) -> None:
        """On this advice Linux starts writing the page out, and keeps it unless all is named."""
        if hasattr(os, "posix_fadvise"):
            with suppress(OSError):
                os.posix_fadvise(self._fd, offset, 1, os.POSIX_FADV_DONTNEED)

    def flush(self) -> None:
        try:
            _flush(self._fd)
        except OSError as error:
            raise _failure("flush", self._path, error) from error

    def truncate(self, size: int) -> None:
        try:
            os.ftruncate(self._fd, size)
        except OSError as error:
            raise _failure("shrink", self._path, error) from error

    def close(self) -> None:
        os.close(self._fd)


class Directory:
    """Implements `Disk`. It holds the directory's lock from construction until `close`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._open_files = ExitStack()
        self._lock = ExitStack()
        try:
            if not path.is_dir():
                path.mkdir(0o700, parents=True, exist_ok=True)
                _flush_directory(path.parent)
            fd = _open_private(path / LOCK)
            self._lock.callback(os.close, fd)
            fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except OSError as error:
            self._lock.close()
            if isinstance(error, BlockingIOError):
                raise DiskError(f"{path} is in use by another entlink node") from None
            raise _failure("open", path, error) from error

    def __str__(self) -> str:
        return str(self._path)

    def open(self) -> tuple[Archive, tuple[LogFile, LogFile]]:
        try:
            if (self._path / CONDEMNED).exists():
                raise Corrupt((self._path / CONDEMNED).read_text(errors="replace"))
            logs = self._open_log(LOGS[0]), self._open_log(LOGS[1])
            os.close(_open_private(self._path / ARCHIVE))  # SQLite's own mode is not private.
            _flush_directory(self._path)
        except OSError as error:
            raise _failure("open", self._path, error) from error
        archive = SqliteArchive(self._path / ARCHIVE, on_corruption=self._condemn)
        self._open_files.callback(archive.close)
        return archive, logs

    def set_aside(self) -> None:
        """Only the latest set is kept, so that a failing disk does not also fill up."""
        self._open_files.close()
        aside = self._path / SET_ASIDE
        try:
            shutil.rmtree(aside, ignore_errors=True)
            aside.mkdir(0o700, exist_ok=True)
            for name in (*LOGS, f"{ARCHIVE}-wal", ARCHIVE, CONDEMNED):
                with suppress(FileNotFoundError):
                    (self._path / name).replace(aside / name)
        except OSError as error:
            raise _failure("set aside the files in", self._path, error) from error

    def close(self) -> None:
        self._open_files.close()
        self._lock.close()

    def _open_log(self, name: str) -> File:
        file = File(self._path / name)
        self._open_files.callback(file.close)
        return file

    def _condemn(self, cause: str) -> None:
        # If this fails too, the damage is simply found again.
        with suppress(OSError), open(_open_private(self._path / CONDEMNED), "w") as file:
            file.write(cause)
