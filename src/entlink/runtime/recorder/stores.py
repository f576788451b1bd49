"""Finds and opens a recorder's store, and sets a damaged one aside."""

import os
import secrets
import time
import zlib
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import NamedTuple

from entlink.records.database import StoreError
from entlink.records.store import Store
from entlink.records.urls import without_password
from entlink.runtime.config import files, recorders
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import Network
from entlink.runtime.errors import NetworkError

_COMPANIONS = "", "-wal", "-shm"


class Place(NamedTuple):
    where: str
    """A file, or a URL with its password."""
    network: str = ""
    """The `id` of the network whose store it must be."""
    max_bytes: int | None = None

    @property
    def file(self) -> Path | None:
        return None if "://" in self.where else Path(self.where)

    @property
    def shown(self) -> str:
        return without_password(self.where)

    @property
    def inode(self) -> int:
        """It changes when the file is deleted or replaced."""
        try:
            return self.file.stat().st_ino if self.file else 0
        except OSError:
            return 0

    @property
    def is_missing(self) -> bool:
        """An empty file counts too. Whoever opens that deletes its log, and makes a new store."""
        try:
            return bool(self.file and not self.file.stat().st_size)
        except OSError:
            return True

    @property
    def damaged_file(self) -> Path | None:
        return self.file and self.file.with_name("damaged.db")


def place_of(layout: Layout, network: Network, recorder: str) -> Place:
    entry = network.recorders[recorder]
    where = recorders.load_url(layout) if entry.database else layout.store_file(recorder).absolute()
    return Place(str(where), network.id, round(entry.max_gb * 1e9) if entry.max_gb else None)


@contextmanager
def named_errors() -> Iterator[None]:
    """A command reports only a `NetworkError`."""
    try:
        yield
    except StoreError as error:
        raise NetworkError(str(error)) from None


@named_errors()
def try_database(url: str, network: str) -> None:
    """A `network` that has no `id` yet can take only a database that is nobody's."""
    with closing(connect(Place(url))) as store:
        check_owner(store, network)


def connect(place: Place) -> Store:
    return Store.open(place.where, run=secrets.randbits(63), max_bytes=place.max_bytes)


def open_store(place: Place) -> Store:
    """Creates it if need be. Raises `StoreError`, also for another network's."""
    try:
        if place.file and not place.inode:
            files.make_private_directory(place.file.parent)
            place.file.touch(files.PRIVATE)
            files.give_to_folders_owner(place.file)
            files.flush(place.file.parents[:3])
    except OSError as error:
        raise StoreError(place.where, error.strerror) from None
    store = connect(place)
    try:
        if not check_owner(store, place.network):
            with store.writing(int(time.time())) as writer:
                writer.counts["network"] = mark_of(place.network)
    except StoreError:
        store.close()
        raise
    return store


def check_owner(store: Store, network: str) -> bool:
    """Returns whether it has one."""
    with store.db.transaction(writes=False):
        owner = store.counts()["network"]
    if owner not in (0, mark_of(network)):
        raise StoreError(store.db.place, "it holds the records of another network")
    return bool(owner)


def mark_of(network: str) -> int:
    return 1 + zlib.crc32(network.encode())


def set_aside(place: Place) -> None:
    """It takes the place of any that was set aside before."""
    for ending in reversed(_COMPANIONS):
        Path(f"{place.damaged_file}{ending}").unlink(missing_ok=True)
        if os.path.exists(place.where + ending):
            os.replace(place.where + ending, f"{place.damaged_file}{ending}")
