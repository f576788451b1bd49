"""Copying a node's disk, and emptying it or rolling it back to inject a fault."""

import shutil
from pathlib import Path

from entlink.runtime.config.files import PRIVATE, flush, make_private_directory, write_all
from entlink.runtime.parts.disk_swap import data_in
from entlink.system.paths import exists

Snapshot = dict[Path, bytes]
"""The content of each file, by its path within the disk."""


def copy(disk: Path) -> Snapshot:
    """Consistent only while the node stands still."""
    tops = data_in(disk) if exists(disk) else []
    paths = (path for top in tops for path in (top, *top.rglob("*")))
    return {path.relative_to(disk): path.read_bytes() for path in paths if path.is_file()}


def replace(disk: Path, snapshot: Snapshot) -> None:
    """Nothing is left of what it held."""
    if exists(disk):
        shutil.rmtree(disk)
    make_private_directory(disk)
    flush([disk.parent])
    write_all({disk / path: content for path, content in snapshot.items()}, PRIVATE)
