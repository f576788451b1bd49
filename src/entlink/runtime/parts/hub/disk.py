"""Where a node's ledgers are: one in its data folder, or one for each worker in `workers-N` there.

A `workers-N` appears only when it is complete, and counts for more than the single ledger. So a
change in the number of workers can be interrupted anywhere.
"""

import logging
import shutil
import sqlite3
from contextlib import ExitStack, closing, suppress
from pathlib import Path

from entlink.hub.ledgers import redistribute
from entlink.hub.shares import MAX_WORKERS
from entlink.model.config import NodeConfig
from entlink.model.names import link_name
from entlink.runtime.config import files
from entlink.runtime.errors import NetworkError
from entlink.storage.directory import DATABASE, ledger_files
from entlink.storage.interface import DiskError
from entlink.storage.ledger import open_ledger

_SCRATCH = "moving"
_HUB_FORMAT = 1000
"""Of an empty archive beside `workers-N`. Release 0.1 refuses it, and so does not start afresh."""
_FORMAT_OFFSET = 60
"""Of `user_version`, in an SQLite file."""

log = logging.getLogger(__name__)


def ledger_folders(disk: Path, config: NodeConfig, workers: int) -> list[Path]:
    """One for each worker, with the history of its links, wherever that was."""
    try:
        _rearrange(disk, config, workers)
    except (DiskError, OSError) as error:
        raise NetworkError(f"cannot arrange {disk} for {workers} workers: {error}") from error
    return _folders(_home(disk, workers), workers)


def _rearrange(disk: Path, config: NodeConfig, workers: int) -> None:
    found = [count for count in range(2, MAX_WORKERS + 1) if _home(disk, count).exists()]
    before = workers if workers in found else max(found, default=1)
    scratch = disk / _SCRATCH
    shutil.rmtree(scratch, ignore_errors=True)
    if found or _is_marked_as_hub(disk):
        _remove_single_ledger(disk)
    if before != workers:
        sources = [each for each in _folders(_home(disk, before), before) if each.exists()]
        if workers == 1:
            _copy(sources, [disk], config)
        else:
            files.make_private_directory(scratch)
            if found or (disk / DATABASE).exists():
                _copy(sources, _folders(scratch, workers), config)
            _rename(scratch, _home(disk, workers))
            _remove_single_ledger(disk)
    for stale in set(found) - {workers}:
        _rename(_home(disk, stale), scratch)
        shutil.rmtree(scratch)
    if workers > 1:
        _mark_as_hub(disk)


def _mark_as_hub(disk: Path) -> None:
    with closing(sqlite3.connect(":memory:")) as empty, suppress(OSError):  # on a full disk
        empty.execute(f"PRAGMA user_version = {_HUB_FORMAT}")
        files.write(disk / DATABASE, empty.serialize(), files.PRIVATE)


def _is_marked_as_hub(disk: Path) -> bool:
    with suppress(FileNotFoundError), (disk / DATABASE).open("rb") as archive:
        archive.seek(_FORMAT_OFFSET)
        return int.from_bytes(archive.read(4)) == _HUB_FORMAT
    return False


def _copy(sources: list[Path], targets: list[Path], config: NodeConfig) -> None:
    log.info("moving the links' history from %d ledgers to %d", len(sources), len(targets))
    with ExitStack() as stack:
        old, new = (
            [stack.enter_context(closing(open_ledger(each, config.retention_s))) for each in paths]
            for paths in (sources, targets)
        )
        redistribute(old, new, [link_name(config.name, end.peer) for end in config.links])


def _home(disk: Path, workers: int) -> Path:
    return disk if workers == 1 else disk / f"workers-{workers}"


def _folders(home: Path, workers: int) -> list[Path]:
    return [home] if workers == 1 else [home / str(number) for number in range(workers)]


def _rename(old: Path, new: Path) -> None:
    old.rename(new)
    files.flush([new.parent, new.parent.parent])


def _remove_single_ledger(disk: Path) -> None:
    for path in ledger_files(disk):
        path.unlink()
