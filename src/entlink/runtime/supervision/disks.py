"""Emptying, copying and rolling back a node's disk, for backups and to inject faults."""

import io
import shutil
import zipfile
import zlib
from pathlib import Path

from entlink.runtime.config.files import PRIVATE, flush, make_private_directory, write_all
from entlink.runtime.errors import NetworkError

Snapshot = dict[Path, bytes]
"""The content of each file, by its path within the disk."""


def copy(disk: Path) -> Snapshot:
    """Consistent only while the node stands still."""
    return {path.relative_to(disk): path.read_bytes() for path in disk.rglob("*") if path.is_file()}


def replace(disk: Path, snapshot: Snapshot) -> None:
    if disk.exists():
        shutil.rmtree(disk)
    make_private_directory(disk)
    flush([disk.parent])
    write_all({disk / path: content for path, content in snapshot.items()}, PRIVATE)


def save(snapshot: Snapshot, node: str, path: Path) -> None:
    data = io.BytesIO()
    with zipfile.ZipFile(data, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.comment = _label(node)
        for name, content in snapshot.items():
            archive.writestr(str(name), content)
    write_all({path: data.getvalue()}, PRIVATE)


def load(node: str, path: Path) -> Snapshot:
    try:
        with zipfile.ZipFile(path) as archive:
            if archive.comment != _label(node):
                raise NetworkError(f"{path} is not a backup of node {node}")
            snapshot = {Path(name): archive.read(name) for name in archive.namelist()}
    except (zipfile.BadZipFile, zlib.error, EOFError, RuntimeError, UnicodeError) as error:
        raise NetworkError(f"{path} is damaged, or not a backup: {error}") from None
    if any(name.is_absolute() or ".." in name.parts for name in snapshot):
        raise NetworkError(f"{path} names a file outside the node's disk")
    return snapshot


def _label(node: str) -> bytes:
    return f"entlink backup 1 of {node}".encode()
