"""Brings a node's data folder from any earlier release to today's format.

One release gave a busy node a ledger for each of its processes. They are in `workers-N`, beside an
archive that is only a marker. They count for as long as that folder exists, so their merge can be
interrupted anywhere.
"""

import itertools
import logging
import shutil
from contextlib import closing
from pathlib import Path

from entlink.storage.directory import DATABASE, Directory, flush_path, ledger_files
from entlink.storage.disk import FORMAT_VERSION, LOGS
from entlink.storage.ledger import DiskLedger, open_ledger
from entlink.storage.log import declared_version
from entlink.system.paths import exists, matching
from entlink.upgrade.copying import copy_links
from entlink.upgrade.ledger import convert_ledger

_SCRATCH = "moving"
_WORKER = "[0-9a-f]" * 8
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
    _set_aside_overwritten_shares(folder)
    homes = sorted(matching(folder, "workers-*"), key=lambda home: len(list(home.iterdir())))
    if homes or _has_marker(folder):
        _merge(folder, homes)
    else:
        convert_ledger(folder, owner)
    for shares in _shares_in(folder):
        for home in matching(shares, _WORKER):
            convert_ledger(home, owner)


def _shares_in(folder: Path) -> list[Path]:
    """Oldest first."""
    return sorted(matching(folder, "shares-*"), key=lambda path: (len(path.name), path.name))


def _set_aside_overwritten_shares(folder: Path) -> None:
    """Workers' ledgers are copied from converted ones, and otherwise outrank those.

    So a ledger of an earlier format that they would outrank has been put back since, and counts.
    """
    if not (every := _shares_in(folder)):
        return
    earliest = 1 if _has_marker(folder) else _format_of(folder) or FORMAT_VERSION
    for shares in every:
        version = max(map(_format_of, matching(shares, _WORKER)), default=0)
        if earliest < min(version, FORMAT_VERSION):
            names = (folder / f"replaced-{number}" for number in itertools.count(1))
            aside = shares.rename(next(path for path in names if not exists(path)))
            flush_path(folder)
            _log.warning("an earlier release's files were put back, so %s is now %s", shares, aside)
        earliest = min(earliest, version or earliest)


def _format_of(home: Path) -> int:
    with closing(Directory(home)) as disk:
        return max(declared_version(disk, name) for name in LOGS)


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


def _copy(source: DiskLedger, target: DiskLedger) -> list[bytes]:
    """A link with damaged entries is left out, and so is fetched whole from its peer."""
    damaged = set(source.lacking)
    copied = copy_links(source, lambda link: None if link in damaged else target)
    return [record for _, record in copied]
