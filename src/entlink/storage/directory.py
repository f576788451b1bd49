"""A node's data directory on a real file system."""

import errno
import fcntl
import logging
import os
import shutil
import time
from contextlib import closing, suppress
from pathlib import Path

from entlink._native import Writer
from entlink.model.slotted import Slotted
from entlink.model.time import SECOND
from entlink.storage.disk import (
    FORMAT_VERSION,
    LOGS,
    SEGMENT_PREFIX,
    SHELF_PREFIX,
    SYNCED,
    File,
    NewerFormat,
    Put,
    read_patiently,
)
from entlink.storage.interface import DiskError
from entlink.storage.reads import BoundedReads, read_file
from entlink.storage.stub import STUB, declared_version
from entlink.system.paths import exists, matching

DATABASE = "archive.db"
LOCK = "lock"
SET_ASIDE = "corrupt"
_DATA = "data"
_ONLY_IN_FORMAT_1 = (f"{DATABASE}-wal", "condemned")

_flush = getattr(os, "fdatasync", os.fsync)
_log = logging.getLogger("entlink.storage")


def ledger_files(directory: Path) -> list[Path]:
    """Those that exist. The logs come first, as without them no start takes the rest as whole."""
    fixed = [directory / name for name in (*LOGS, SYNCED, *_ONLY_IN_FORMAT_1, DATABASE)]
    archive, shelf = (matching(directory, f"{each}*") for each in (SEGMENT_PREFIX, SHELF_PREFIX))
    return [*filter(exists, fixed), *archive, *shelf]


def _failure(doing: str, path: Path | str | bytes, error: OSError) -> DiskError:
    state = "full" if error.errno in (errno.ENOSPC, errno.EDQUOT) else "unusable"
    return DiskError(f"the disk is {state}: cannot {doing} {os.fsdecode(path)}: {error.strerror}")


def _open_private(path: Path) -> int:
    return os.open(path, os.O_RDWR | os.O_CREAT, 0o600)


def _is_at(path: Path | bytes, opened: os.stat_result, least_size: int = 0) -> bool:
    try:
        named = os.stat(path)
    except FileNotFoundError:
        return False
    except OSError:
        return True  # A folder that cannot be searched still has its files.
    return os.path.samestat(named, opened) and named.st_size >= least_size


def flush_path(path: Path) -> None:
    """Make a file's contents durable, or a folder's entries."""
    fd = os.open(path, os.O_RDONLY)
    try:
        os.fsync(fd)
    finally:
        os.close(fd)


def _make_durably(path: Path) -> None:
    new = [folder for folder in (path, *path.parents) if not exists(folder)]
    path.mkdir(0o700, parents=True, exist_ok=True)
    for folder in new:
        flush_path(folder.parent)


def _network_folder(path: Path) -> Path:
    """The folder that has the nodes' `data`, or the root for a directory that is elsewhere."""
    return next((each.parent for each in path.parents if each.name == _DATA), Path(path.anchor))


class RealFile(metaclass=Slotted):
    """Implements `File`."""

    def __init__(self, path: Path, folder: "Directory") -> None:
        self._path, self._folder = bytes(path), folder
        self._synced_path = bytes(path.with_name(SYNCED))
        self._fd = _open_private(path)
        self._opened = os.fstat(self._fd)
        self._least_size = self._opened.st_size
        self._identity = self._opened.st_dev, self._opened.st_ino
        folder.open_files.add(self)

    def put(self, offset: int, data: bytes | memoryview) -> None:
        try:
            written = os.pwrite(self._fd, data, offset)
            while written < len(data):
                written += os.pwrite(self._fd, data[written:], offset + written)
            _flush(self._fd)
        except OSError as error:
            raise _failure("write", self._path, error) from error
        if extra_ns := self._folder.extra_flush_ns():
            time.sleep(extra_ns / SECOND)
        if failure := self._note_put(offset + len(data), self.is_in_place()):
            raise failure

    def begin(self, put: Put, writer: Writer) -> bool:
        """Have the writer do that job, if it can get a thread. Give its status to `end`."""
        (device, inode), extra_ns = self._identity, self._folder.extra_flush_ns()
        return writer.start(
            self._fd, self._path, device, inode, self._least_size,
            put.offset, put.data, extra_ns, self._synced_path, put.reach,
        )  # fmt: skip

    def end(self, put: Put, status: int) -> DiskError | None:
        if status > 0:
            return _failure("write", self._path, OSError(status, os.strerror(status)))
        return self._note_put(put.offset + len(put.data), not status or self.is_in_place())

    def _note_put(self, end: int, is_in_place: bool) -> DiskError | None:
        if not is_in_place:
            name = os.fsdecode(self._path)
            return DiskError(f"{name} was deleted, replaced or shortened while in use")
        if end > self._least_size:
            self._least_size = end
        return None

    def is_in_place(self) -> bool:
        return _is_at(self._path, self._opened, self._least_size)

    def truncate(self, size: int) -> None:
        self._least_size = min(self._least_size, size)
        try:
            os.ftruncate(self._fd, size)
        except OSError as error:
            raise _failure("shrink", self._path, error) from error

    def close(self) -> None:
        self._folder.open_files.remove(self)
        os.close(self._fd)


class Directory:
    """Implements `Disk`. It holds the directory's lock from construction until `close`."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self.open_files: set[RealFile] = set()
        self._lock: int | None = None
        self._name, self._lock_name = str(path), bytes(path / LOCK)  # A `Path` is slow to use.
        self._reads, self._read = BoundedReads(), read_file
        try:
            if not path.is_dir():
                _make_durably(path)
            elif path.stat().st_mode & 0o077:
                with suppress(OSError):  # A volume may be another user's. The files are private.
                    path.chmod(0o700)
            self._network = _network_folder(path).stat()
        except OSError as error:
            raise _failure("open", path, error) from error
        self._take_lock()

    def __str__(self) -> str:
        return self._name

    @property
    def lock(self) -> int:
        """A forked process that keeps this descriptor holds the lock too."""
        assert self._lock is not None
        return self._lock

    @property
    def complaint(self) -> str | None:
        stuck = self._reads.stuck
        return f"the disk is too slow: a read of {stuck[0]} has not ended" if stuck else None

    def bound_reads(self) -> None:
        """Call once the node has started, for which it must wait however long that takes."""
        self._read = self._reads.read

    def extra_flush_ns(self) -> int:
        """An injected fault can make each flush take so much longer."""
        return 0

    def names(self) -> list[str]:
        try:
            return os.listdir(self._name)
        except OSError as error:
            raise _failure("list", self._path, error) from error

    def open(self, name: str) -> File:
        file = None
        try:
            file = RealFile(self._path / name, self)
            flush_path(self._path)
        except OSError as error:
            if file:
                file.close()
            raise _failure("open", self._path / name, error) from error
        return file

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        path = f"{self._name}/{name}"
        try:
            return self._read(path, offset, size)
        except FileNotFoundError:
            return b""
        except OSError as error:
            raise _failure("read", path, error) from error

    def size(self, name: str) -> int:
        try:
            return (self._path / name).stat().st_size
        except FileNotFoundError:
            return 0
        except OSError as error:
            raise _failure("read", self._path / name, error) from error

    def reserve(self, name: str, size: int) -> None:
        try:
            with open(_open_private(self._path / name), "wb") as file:
                os.posix_fallocate(file.fileno(), 0, size)
        except OSError as error:
            raise _failure("write", self._path / name, error) from error

    def cache(self, name: str, data: bytes) -> None:
        try:
            with open(_open_private(self._path / name), "wb") as file:
                file.write(data)
                file.truncate()
        except OSError as error:
            raise _failure("write", self._path / name, error) from error

    def hold(self) -> None:
        if self._lock is not None and not _is_at(self._lock_name, os.fstat(self._lock)):
            self._take_lock()
            _log.error("%s was deleted or replaced, and is made again", self._path / LOCK)

    def new_secret(self) -> int:
        return int.from_bytes(os.urandom(7))

    def remove(self, name: str) -> None:
        try:
            (self._path / name).unlink(missing_ok=True)
        except OSError as error:
            raise _failure("remove", self._path / name, error) from error

    def check_format(self) -> bool:
        declaration = read_patiently(self, DATABASE, 0, len(STUB))
        if (version := declared_version(declaration)) > FORMAT_VERSION:
            raise NewerFormat(self._path / DATABASE, version)
        return bool(declaration)

    def declare_format(self) -> None:
        if self.read(DATABASE, 0, len(STUB) + 1) != STUB:
            for name in _ONLY_IN_FORMAT_1:
                self.remove(name)
            with closing(self.open(DATABASE)) as file:
                file.truncate(0)
                file.put(0, STUB)

    def set_aside(self) -> None:
        """Only the latest set is kept, so that a failing disk does not also fill up."""
        self._close_files()
        aside = self._path / SET_ASIDE
        try:
            shutil.rmtree(aside, ignore_errors=True)
            aside.mkdir(0o700, exist_ok=True)
            for path in ledger_files(self._path):
                path.replace(aside / path.name)
        except OSError as error:
            raise _failure("set aside the files in", self._path, error) from error

    def close(self) -> None:
        self._close_files()
        if self._lock is not None:
            os.close(self._lock)
            self._lock = None

    def _take_lock(self) -> None:
        lock = None
        try:
            if not exists(self._path):
                self._make_again()
            lock = _open_private(self._path / LOCK)
            fcntl.flock(lock, fcntl.LOCK_EX | fcntl.LOCK_NB)
            lock, self._lock = self._lock, lock
        except BlockingIOError:
            raise DiskError(f"{self._path} is in use by another entlink node") from None
        except OSError as error:
            raise _failure("open", self._path, error) from error
        finally:
            if lock is not None:
                os.close(lock)

    def _make_again(self) -> None:
        """A network that has moved would never read what is written at its old path."""
        if not _is_at(network := _network_folder(self._path), self._network):
            raise DiskError(f"{network} was moved or deleted while in use")
        _make_durably(self._path)

    def _close_files(self) -> None:
        for file in list(self.open_files):
            file.close()
