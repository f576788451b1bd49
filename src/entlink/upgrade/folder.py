"""Brings a node's data folder from any earlier release to today's format.

One release gave a busy node a ledger for each of its processes. They are in `workers-N`, beside an
archive that is only a marker. They count for as long as that folder exists, so their merge can be
interrupted anywhere.
"""

import logging
import shutil
from contextlib import closing
from pathlib import Path

from entlink.storage.directory import DATABASE, flush_path, ledger_files
from entlink.storage.interface import Ledger
from entlink.storage.ledger import open_ledger
from entlink.system.paths import exists, matching
from entlink.upgrade.copying import copy_links
from entlink.upgrade.ledger import convert_ledger

_SCRATCH = "moving"
_MARKER_FORMAT, _FORMAT_OFFSET = 1000, 60
"""The marker's `user_version`, and where an SQLite file has that."""
_RETENTION_S = 1
"""No time passes during a merge, so no order expires."""

_log = logging.getLogger("entlink.storage")


def convert_folder(folder: Path, owner: str = "") -> None:
    """Call this before opening the folder's ledger. Raises `DiskError` or `OSError`.

    A disk that names another `owner` is left untouched.
    """
    shutil.rmtree(folder / _SCRATCH, ignore_errors=True)
    homes = sorted(matching(folder, "workers-*"), key=lambda home: len(list(home.iterdir())))
    if homes or _has_marker(folder):
        _merge(folder, homes)
    else:
        convert_ledger(folder, owner)
    for shares in matching(folder, "shares-*"):
        for home in matching(shares, "[0-9a-f]" * 8):
            convert_ledger(home, owner)


def _has_marker(folder: Path) -> bool:
    if not exists(folder / DATABASE):
        return False
    with (folder / DATABASE).open("rb") as archive:
        archive.seek(_FORMAT_OFFSET)
        return int.from_bytes(archive.read(4)) == _MARKER_FORMAT


def _merge(folder: Path, homes: list[Path]) -> None:
    """The retention time of finished orders starts afresh."""
    for path in ledger_files(folder):
        path.unlink()
    if homes:
        _log.info("merging the ledgers in %s into one", homes[-1])
        with closing(open_ledger(folder, _RETENTION_S)) as target:
            records = []
            for worker in sorted(homes[-1].iterdir()):
                convert_ledger(worker)
                with closing(open_ledger(worker, _RETENTION_S)) as source:
                    records += _copy(source, target)
            target.checkpoint(records, now=0)
    for home in homes:
        home.rename(folder / _SCRATCH)
        flush_path(folder)
        shutil.rmtree(folder / _SCRATCH)


def _copy(source: Ledger, target: Ledger) -> list[bytes]:
    """A link with damaged entries is left out, and so is fetched whole from its peer."""
    damaged = set(source.lacking)
    copied = copy_links(source, lambda link: None if link in damaged else target)
    return [record for _, record in copied]
