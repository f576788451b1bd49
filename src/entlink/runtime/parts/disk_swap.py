"""Puts other files in the place of a node's, inside its folder, which may be a mount point.

The new files are written to `staging`. Renaming that to `incoming` decides the swap, which a start
then finishes if need be. The old files move through `outgoing` to `replaced-N`.
"""

import fcntl
import itertools
import os
import shutil
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path

from entlink.runtime.config import files
from entlink.runtime.errors import NetworkError
from entlink.storage.directory import LOCK
from entlink.system.paths import exists, matching

STAGING, _INCOMING, _OUTGOING, _REPLACED = "staging", "incoming", "outgoing", "replaced-"
RESTORED = "restored"
"""An empty file that says that the disk is old, until its node has logged that for each link."""
REDIVIDING = "redividing"
"""It holds the new ledgers while the number of workers changes."""
_NOT_DATA = {LOCK, STAGING, REDIVIDING, _INCOMING, _OUTGOING, "lost+found"}
_WORKERS_END_WITHIN_S, _POLL_S = 2, 0.005


class DiskInUse(NetworkError):
    pass


def lock(disk: Path) -> int:
    """Take the lock that a node holds while it runs. Closing the result gives it back."""
    fd = os.open(disk / LOCK, os.O_RDWR | os.O_CREAT, files.PRIVATE)
    try:
        files.give_to_folders_owner(disk / LOCK)
        fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:
        os.close(fd)
        if isinstance(error, BlockingIOError):
            raise DiskInUse(f"{disk} is in use by another process") from None
        raise
    return fd


@contextmanager
def locked(disk: Path) -> Iterator[None]:
    fd = lock(disk)
    try:
        yield
    finally:
        os.close(fd)


def outwait_last_workers(disk: Path) -> None:
    """Those of a node that was killed end a moment after it, and hold the lock until then."""
    deadline_s = time.monotonic() + _WORKERS_END_WITHIN_S
    while time.monotonic() < deadline_s:
        with suppress(DiskInUse):
            os.close(lock(disk))
            return
        time.sleep(_POLL_S)


def is_data(name: str) -> bool:
    return name not in _NOT_DATA and not name.startswith(_REPLACED)


def data_in(disk: Path) -> list[Path]:
    return sorted(path for path in disk.iterdir() if is_data(path.name))


def replaced_in(disk: Path) -> list[Path]:
    return matching(disk, f"{_REPLACED}*")


@contextmanager
def staged(disk: Path, contents: Mapping[Path, bytes]) -> Iterator[None]:
    """The node may run meanwhile."""
    staging = disk / STAGING
    shutil.rmtree(staging, ignore_errors=True)
    try:
        files.make_private_directory(staging)
        files.write_all({staging / path: data for path, data in contents.items()}, files.PRIVATE)
        yield
    finally:
        shutil.rmtree(staging, ignore_errors=True)


def swap(disk: Path) -> Path | None:
    """Take the staged files. Returns where the old ones are, if there were any."""
    outwait_last_workers(disk)
    with locked(disk):
        finish(disk)
        files.make_private_directory(disk / _OUTGOING)
        files.flush([disk])
        (disk / STAGING).rename(disk / _INCOMING)
        files.flush([disk])
        return finish(disk)


def finish_if_begun(disk: Path) -> None:
    if exists(disk / _INCOMING):
        with locked(disk):
            finish(disk)


def finish(disk: Path) -> Path | None:
    """The caller holds the lock."""
    incoming, outgoing, replaced = disk / _INCOMING, disk / _OUTGOING, None
    if not exists(incoming):
        return None
    if exists(outgoing):
        _move(data_in(disk), disk, outgoing)
        if any(outgoing.iterdir()):
            names = (disk / f"{_REPLACED}{number}" for number in itertools.count(1))
            replaced = outgoing.rename(next(path for path in names if not exists(path)))
        else:
            outgoing.rmdir()
        files.flush([disk])
    _move(list(incoming.iterdir()), incoming, disk)
    incoming.rmdir()
    files.flush([disk])
    return replaced


def _move(paths: list[Path], source: Path, target: Path) -> None:
    for path in paths:
        path.rename(target / path.name)
    files.flush([target, source])
