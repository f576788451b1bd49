"""A backup's file, and the check that a node could start from it."""

import io
import logging
import zipfile
import zlib
from contextlib import closing, suppress
from pathlib import Path

from entlink.runtime.config import files
from entlink.runtime.config.keyring import MAX_RETENTION_S
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.disk_swap import is_data
from entlink.runtime.supervision import disks
from entlink.runtime.supervision.disks import Snapshot
from entlink.runtime.workers.ledgers import homes_in
from entlink.storage.directory import SET_ASIDE, ledger_files
from entlink.storage.interface import DiskError
from entlink.storage.ledger import open_ledger
from entlink.system.paths import exists
from entlink.upgrade.folder import convert_folder


def save(snapshot: Snapshot, node: str, path: Path) -> None:
    data = io.BytesIO()
    with zipfile.ZipFile(data, "w", zipfile.ZIP_DEFLATED) as archive:
        archive.comment = _label(node)
        for name, content in snapshot.items():
            archive.writestr(str(name), content)
    files.write_all({path: data.getvalue()}, files.PRIVATE, for_owner=False)


def is_replaceable(node: str, owner: str, path: Path, scratch: Path) -> bool:
    """Whether it is missing, empty, or an earlier backup of this node of this network."""
    if not exists(path) or (path.is_file() and not path.stat().st_size):
        return True
    if not (path.is_file() and zipfile.is_zipfile(path)):
        return False
    with suppress(zipfile.BadZipFile), zipfile.ZipFile(path) as archive:
        if archive.comment == _label(node):
            with suppress(NetworkError):  # A damaged one is of no use to anybody.
                return check(load(node, path), path, scratch) in ("", owner)
            return True
    return False


def load(node: str, path: Path) -> Snapshot:
    """From a backup's file, or from a folder that was a disk."""
    if path.is_dir():
        return disks.copy(path) if any(map(ledger_files, homes_in(path))) else {}
    try:
        with zipfile.ZipFile(path) as archive:
            if archive.comment != _label(node):
                raise NetworkError(f"{path} is not a backup of node {node}")
            snapshot = {Path(name): archive.read(name) for name in archive.namelist()}
    except (zipfile.BadZipFile, zlib.error, EOFError, RuntimeError, UnicodeError) as error:
        raise NetworkError(f"{path} is damaged, or not a backup: {error}") from None
    if any(name.is_absolute() or ".." in name.parts or not name.parts for name in snapshot):
        raise NetworkError(f"{path} names a file outside the node's disk")
    return {name: content for name, content in snapshot.items() if is_data(name.parts[0])}


def check(snapshot: Snapshot, what: object, folder: Path) -> str:
    """Open a copy of it in an empty `folder`, as a node would. Returns the owner that it names."""
    for name, content in snapshot.items():
        if SET_ASIDE not in name.parts:
            (folder / name).parent.mkdir(parents=True, exist_ok=True)
            (folder / name).write_bytes(content)
    if not any(map(ledger_files, homes := homes_in(folder))):
        raise NetworkError(f"{what} holds no node's records")
    logging.disable()  # It would speak of the scratch copy.
    try:
        convert_folder(folder)
        owner = ""
        for home in homes:
            with closing(open_ledger(home, MAX_RETENTION_S, owner=owner)) as ledger:
                owner = ledger.owner
    except DiskError as error:
        raise NetworkError(f"cannot open a copy of {what}: {error}") from error
    finally:
        logging.disable(logging.NOTSET)
    if any(exists(home / SET_ASIDE) for home in homes):
        raise NetworkError(f"{what} is damaged: a node would start empty from it")
    return owner


def _label(node: str) -> bytes:
    return f"entlink backup 1 of {node}".encode()
