"""A store's backup, which is a store in one file. A restore adds it to what the store has."""

import shutil
import sqlite3
from contextlib import closing, suppress
from pathlib import Path

from entlink.records import feed
from entlink.records.database import StoreError
from entlink.records.salvage import salvage
from entlink.records.store import Store
from entlink.records.tables import COUNTS
from entlink.runtime.errors import NetworkError
from entlink.runtime.recorder import stores
from entlink.runtime.recorder.keeper import now_s
from entlink.runtime.recorder.stores import Place
from entlink.system.paths import exists
from entlink.wire.queries import GetChanges


@stores.named_errors()
def save(place: Place, path: Path) -> None:
    """Copy the store to a new file, while the recorder may go on writing."""
    copy = Place(str(path), place.network)
    with closing(stores.connect(place)) as store:
        stores.check_owner(store, place.network)
        if place.file:
            store.check()
            store.copy_to(copy.where)
        else:
            with closing(stores.open_store(copy)) as target:
                _pour(store, target)


def is_replaceable(path: Path, network: str) -> bool:
    """Whether it is missing, empty, or an earlier backup of this network's records."""
    if not exists(path) or (path.is_file() and not path.stat().st_size):
        return True
    return _owner_of(path) == stores.mark_of(network)


@stores.named_errors()
def restore(path: Path, place: Place, scratch: Path) -> bool:
    """Returns whether it has set a damaged store aside for that."""
    copy = Place(str(scratch / "backup.db"), place.network)
    shutil.copyfile(path, copy.where)  # Opening a store writes to its folder.
    if exists(log := Path(f"{path}-wal")):
        shutil.copyfile(log, f"{copy.where}-wal")
    if (owner := _owner_of(Path(copy.where), "mode=rw")) != stores.mark_of(place.network):
        what = "is from another network" if owner else "is damaged, or no backup of a record store"
        raise NetworkError(f"{path} {what}")
    with closing(stores.connect(copy)) as source:
        try:
            source.check()
        except StoreError as error:
            raise NetworkError(str(error).replace(copy.where, str(path))) from None
        if was_damaged := _is_damaged(place):
            stores.set_aside(place)
        with closing(stores.open_store(place)) as store:
            _pour(source, store)
            if (aside := place.damaged_file) and exists(aside):  # also after an interrupted run
                salvage(aside, store, stores.mark_of(place.network), now_s)
    return was_damaged


def _is_damaged(place: Place) -> bool:
    try:
        if place.inode:
            with closing(stores.connect(place)) as store:
                store.check()
    except StoreError as error:
        return error.is_damage
    return False


def _owner_of(path: Path, how: str = "immutable=1") -> int | None:
    address = f"{path.absolute().as_uri()}?{how}"
    with suppress(sqlite3.Error), closing(sqlite3.connect(address, uri=True)) as db:
        counts = dict[str, int](db.execute(f"SELECT {COUNTS.names()} FROM {COUNTS.name}"))
        return counts.get("network")
    return None


def _pour(source: Store, target: Store) -> None:
    question, has_more = GetChanges(), True
    while has_more:
        with source.db.transaction(writes=False):
            changes = feed.changes(source, question)
        with target.writing(now_s()) as writer:
            feed.take(writer, changes)
        question, has_more = GetChanges(changes.feed), changes.has_more
