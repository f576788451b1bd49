"""Where each worker's ledger is in a node's folder, and how the links change ledgers.

A node of one process keeps its ledger in the folder itself. Otherwise each ledger is in
`shares-N/TAG`, which is named after the first tag of its worker's range. The highest N counts, and
the folder's own ledger counts only if there is none. So one rename decides each change, which can
be interrupted anywhere. Every ledger of a folder has the same owner.
"""

import gc
import logging
import os
import re
import shutil
from collections.abc import Collection
from contextlib import ExitStack, closing
from functools import partial
from pathlib import Path

from entlink.node.workers.division import Division
from entlink.runtime.config import files
from entlink.runtime.config.keyring import MAX_RETENTION_S
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.disk_swap import REDIVIDING, RESTORED
from entlink.runtime.parts.forking import fork
from entlink.storage.directory import DATABASE, Directory, ledger_files
from entlink.storage.interface import DiskError
from entlink.storage.ledger import DiskLedger
from entlink.system.paths import exists, matching
from entlink.upgrade.copying import copy_links, is_for_all

_SHARES = "shares-"
MANY_ORDERS = 10_000
"""One process copies fewer archived orders within a fifth of a second."""

log = logging.getLogger("entlink.storage")


def homes_in(folder: Path) -> list[Path]:
    """The folder of each worker's ledger."""
    for shares in _generations(folder)[-1:]:
        return sorted(matching(shares, "[0-9a-f]" * 8)) or [shares / _name(0)]
    return [folder]


def division_in(folder: Path) -> Division:
    """If a worker's folder is lost, the one before it fetches its links from the peers."""
    return Division((0, *(int(home.name, 16) for home in homes_in(folder)[1:])))


def divide(folder: Path, wanted: Division, owner: str, cpus: Collection[int] = ()) -> None:
    """Give each link's records to its worker. If this raises, the old ledgers still count."""
    with closing(Directory(folder)) as top:  # which holds the folder's lock
        _remove_leftovers(folder, top)
        is_misplaced = wanted == Division() and homes_in(folder) != [folder]
        if division_in(folder) != wanted or is_misplaced:
            try:
                _copy(folder, top, wanted, owner, cpus)
            finally:
                _remove_leftovers(folder, top)


def spread_restored_mark(folder: Path) -> None:
    """Each worker keeps the mark until its own links have logged it."""
    if exists(folder / RESTORED) and (homes := homes_in(folder)) != [folder]:
        files.write_all({home / RESTORED: b"" for home in homes}, files.PRIVATE)
        files.remove([folder / RESTORED])


def _name(start: int) -> str:
    return f"{start:08x}"


def _number(shares: Path) -> int:
    return int(shares.name.removeprefix(_SHARES))


def _generations(folder: Path) -> list[Path]:
    found = matching(folder, f"{_SHARES}*")
    return sorted((p for p in found if re.fullmatch(rf"{_SHARES}\d+", p.name)), key=_number)


def _copy(
    folder: Path, top: Directory, wanted: Division, owner: str, cpus: Collection[int]
) -> None:
    old_homes, generations, scratch = homes_in(folder), _generations(folder), folder / REDIVIDING
    is_split = wanted != Division()
    new_homes = [scratch / _name(start) for start in wanted.starts] if is_split else [folder]
    log.info("sharing its links among %d workers", len(new_homes))
    if any(exists(home / RESTORED) for home in old_homes):
        files.write(folder / RESTORED, b"", files.PRIVATE)
    if not is_split:  # A new ledger starts only in a folder that no release has declared its own.
        files.remove([folder / DATABASE])
    with ExitStack() as stack:

        def opened(home: Path) -> DiskLedger:
            disk = top if home == folder else stack.enter_context(closing(Directory(home)))
            return DiskLedger(disk, MAX_RETENTION_S, owner=owner)

        sources = [opened(home) for home in old_homes if ledger_files(home)]
        targets = dict(enumerate(map(opened, new_homes))) if sources else {}
        orders = sum(source.size(link) for source in sources for link in source.links)
        if orders >= MANY_ORDERS and is_split and len(cpus) > 1:
            _share_out_side_by_side(sources, targets, wanted, cpus)
        else:
            _share_out(sources, targets, wanted)
    if is_split:
        for home in new_homes:
            files.make_private_directory(home)
        files.flush([scratch])
        scratch.rename(folder / f"{_SHARES}{max(map(_number, generations), default=0) + 1}")
    else:
        generations[-1].rename(scratch)
    files.flush([folder])


def _share_out(
    sources: list[DiskLedger], targets: dict[int, DiskLedger], division: Division
) -> None:
    """Fill the ledgers of these workers."""
    records: dict[int, list[bytes]] = {worker: [] for worker in targets}

    def target_of(link: str) -> DiskLedger | None:
        return targets.get(division.worker_of(link))

    for source in sources:
        for link, record in copy_links(source, target_of):
            is_common = not link and is_for_all(record)
            for worker in targets if is_common else [division.worker_of(link)]:
                records[worker].append(record)
        if source.has_unreadable_entries:
            raise DiskError("a part of the archive cannot be read")
        for link, position in source.lacking.items():
            if target := target_of(link):  # Its peer will send the damaged entries.
                target.lacking[link] = position
    for worker, own in records.items():
        targets[worker].checkpoint(own, now=0)


def _share_out_side_by_side(
    sources: list[DiskLedger],
    targets: dict[int, DiskLedger],
    division: Division,
    cpus: Collection[int],
) -> None:
    """The node does not serve meanwhile, so each ledger is filled by a process of its own."""

    def fill(worker: int) -> None:
        os.sched_setaffinity(0, cpus)
        gc.disable()
        try:
            _share_out(sources, {worker: targets[worker]}, division)
        except DiskError as error:
            log.error("%s", error)
            raise NetworkError(str(error)) from error

    pids = []
    try:
        for worker in targets:
            pids.append(fork(f"copy+{worker}", partial(fill, worker)))
    finally:
        statuses = [os.waitpid(pid, 0)[1] for pid in pids]
    if any(statuses):
        raise DiskError("the copy for one of the new workers has failed")


def _remove_leftovers(folder: Path, top: Directory) -> None:
    """Ledgers that no longer count may hold measurement outcomes, which must not linger."""
    generations = _generations(folder)
    for stale in filter(exists, (folder / REDIVIDING, *generations[:-1])):
        shutil.rmtree(stale)
        files.flush([folder])
    if generations:
        files.remove([path for path in ledger_files(folder) if path.name != DATABASE])
        top.declare_format()  # An earlier release would otherwise start empty here.
