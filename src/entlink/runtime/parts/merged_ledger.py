"""Opens a data folder that has a ledger for each of several processes, by merging them into one.

Such a folder has them in `workers-N`, beside an archive that is only a marker. They count for as
long as that folder exists, so the merge can be interrupted anywhere.
"""

import logging
import shutil
from collections.abc import Collection
from contextlib import closing
from pathlib import Path

from msgspec import msgpack

from entlink.runtime.config import files
from entlink.storage.directory import DATABASE, ledger_files
from entlink.storage.interface import Ledger
from entlink.storage.ledger import open_ledger
from entlink.wire.records import Marks

_SCRATCH = "moving"
_MARKER_FORMAT, _FORMAT_OFFSET = 1000, 60
"""The marker's `user_version`, and where an SQLite file has that."""
_BATCH = 4096

log = logging.getLogger(__name__)


def merge_ledgers(disk: Path, links: Collection[str], retention_s: float) -> None:
    """The retention time of finished orders starts afresh. Raises `DiskError` or `OSError`."""
    shutil.rmtree(disk / _SCRATCH, ignore_errors=True)
    homes = sorted(disk.glob("workers-*"), key=lambda home: len(list(home.iterdir())))
    if not (homes or _has_marker(disk)):
        return
    for path in ledger_files(disk):
        path.unlink()
    if homes:
        log.info("merging the ledgers in %s into one", homes[-1])
        with closing(open_ledger(disk, retention_s)) as target:
            records = []
            for folder in sorted(homes[-1].iterdir()):
                with closing(open_ledger(folder, retention_s)) as source:
                    records += _copy(source, target, links)
            target.checkpoint(records, now=0)
    for home in homes:
        home.rename(disk / _SCRATCH)
        files.flush([disk])
        shutil.rmtree(disk / _SCRATCH)


def _has_marker(disk: Path) -> bool:
    if not (disk / DATABASE).exists():
        return False
    with (disk / DATABASE).open("rb") as archive:
        archive.seek(_FORMAT_OFFSET)
        return int.from_bytes(archive.read(4)) == _MARKER_FORMAT


def _copy(source: Ledger, target: Ledger, links: Collection[str]) -> list[bytes]:
    """Files the source's archive in the target, and returns the records for its log.

    A link with damaged entries is left out, and so is fetched whole from its peer.
    """
    records, recovered, damaged = [], source.recover(), set(source.lacking)
    for link in set(links) - damaged:
        position = -1
        while len(entries := source.filed_after(link, position, _BATCH)) == _BATCH:
            position = entries[-1].position - 1  # the next batch may have more at that position
            for entry in entries:
                target.file(entry)
            target.checkpoint([], now=0)
        for entry in entries:
            target.file(entry)
        if forgotten := source.forgotten_through(link):
            records.append(msgpack.encode((link, Marks(0, 0, forgotten))))
    return records + [record for record in recovered if msgpack.decode(record)[0] not in damaged]
