"""Emptying, copying and rolling back a node's disk, to inject faults."""

import shutil
from pathlib import Path

from entlink.runtime.config.files import PRIVATE, make_private_directory, write

Snapshot = dict[Path, bytes]
"""The content of each file, by its path within the disk."""


def copy(disk: Path) -> Snapshot:
    """Consistent only while the node stands still."""
    return {path.relative_to(disk): path.read_bytes() for path in disk.rglob("*") if path.is_file()}


def replace(disk: Path, snapshot: Snapshot) -> None:
    if disk.exists():
        shutil.rmtree(disk)
    make_private_directory(disk)
    for path, content in snapshot.items():
        write(disk / path, content, PRIVATE)
