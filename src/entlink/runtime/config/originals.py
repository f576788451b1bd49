"""Files that can be told from their copies, and so show that their folder is from no backup.

Such a file holds the inodes and times of birth of itself and its folder. A new name, mode, owner or
hard link changes none of those. A snapshot of a whole file system passes for the original.
"""

import ctypes
import os
import struct
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from entlink.model.time import SECOND
from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.system.libc import libc
from entlink.system.paths import exists

_AT_FDCWD, _STATX_BTIME = -100, 0x800
_STATX = struct.Struct("I76xqI164x")
"""The mask and the time of birth."""
_COPIED_AFTER_NS = 2 * SECOND
"""Some file systems round the time of a change by up to this."""


def write_all(paths: Collection[Path]) -> None:
    """Each is a new file, so an earlier one's content is no original even if it is written over it.

    A power cut can leave them empty, and they are then neither originals nor copies.
    """
    files.write_all(dict.fromkeys(paths, b""), files.PRIVATE)
    for path in paths:
        path.write_bytes(_identity(path))
    files.flush(paths)


def is_original(path: Path) -> bool:
    try:
        return path.read_bytes() == _identity(path)
    except FileNotFoundError:
        return False


def is_copy(path: Path) -> bool:
    try:
        return path.read_bytes() not in (b"", _identity(path))
    except FileNotFoundError:
        return False


def notice_backup(layout: Layout) -> None:
    """Earlier releases wrote no anchor. But a backup keeps dates from before its files' births.

    That date is then renewed, so the operator need delete the anchor only once.
    """
    with suppress(FileNotFoundError):
        dated = layout.credentials
        is_restored = _born_ns(dated) > dated.stat().st_mtime_ns + _COPIED_AFTER_NS
        if is_restored and not layout.is_exported:
            if not exists(layout.anchor):
                files.write(layout.anchor, b"from a backup", files.PRIVATE)
            os.utime(dated)


def _identity(path: Path) -> bytes:
    """Inodes alone would not do, as a deleted folder's are soon used again."""
    return b"".join(b"%d %d\n" % (at.stat().st_ino, _born_ns(at)) for at in (path, path.parent))


def _born_ns(path: Path) -> int:
    """It is 0 if the system does not say."""
    found, statx = ctypes.create_string_buffer(_STATX.size), getattr(libc, "statx", None)
    if statx is None or statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, found):
        return 0
    mask, seconds, ns = _STATX.unpack(found)
    return int(seconds * SECOND + ns) if mask & _STATX_BTIME else 0
