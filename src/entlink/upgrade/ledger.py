"""Converts one ledger of an earlier disk format to today's, in place.

The converted orders are added after the end of the old archive, where the old log does not reach.
One checkpoint then moves the archive's start to them and replaces the log. Until that checkpoint is
whole, a start finds the old ledger and begins again. Formats 4 and 5 keep their archives, and
only their usage is added to those. Format 6 needs only the checkpoint.
"""

import logging
import time
from collections.abc import Iterator
from contextlib import closing, suppress
from itertools import islice
from pathlib import Path

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from entlink.storage.archive import Archive, Extent
from entlink.storage.directory import DATABASE, Directory
from entlink.storage.disk import FORMAT_VERSION, LOGS, Corrupt, Disk
from entlink.storage.index import Row
from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.jobs import run
from entlink.storage.ledger import Head, read_checkpoint, set_aside
from entlink.storage.log import declared_version
from entlink.storage.log_pair import LogPair
from entlink.storage.segments import Segments, scan
from entlink.upgrade import conversion, conversion_4, old_usage
from entlink.upgrade.sqlite_archive import read_archive

_CONVERTED_AT_ONCE = 4096

_log = logging.getLogger("entlink.storage")


def convert_ledger(folder: Path, owner: str = "") -> None:
    """A ledger of today's format is left alone. Raises `DiskError`."""
    with closing(Directory(folder)) as disk:
        if not any(0 < declared_version(disk, name) < FORMAT_VERSION for name in LOGS):
            return
        logs = LogPair(disk)
        try:
            if logs.current.version == 1:
                _from_sqlite(disk, logs, folder / DATABASE)
            elif logs.current.version in (2, 3):
                _from_files(disk, logs, owner)
            elif logs.current.version in (4, 5):
                _from_log(disk, logs, owner)
            elif logs.current.version == 6:
                _renumber(disk, logs, owner)
        except Corrupt as cause:
            set_aside(disk, cause)
        except DecodeError as error:
            raise DiskError(f"{disk} has a record that no release wrote: {error}") from error


def _from_sqlite(disk: Disk, logs: LogPair, database: Path) -> None:
    """In format 1, the archive said which log was current."""
    with read_archive(database) as old:
        if not logs.choose(old.generation):
            raise Corrupt(f"the log of generation {old.generation} is damaged or missing")
        head = Head(old.running_ns, Extent(disk.new_secret(), forgotten=old.forgotten))
        _write(disk, logs, head, logs.recover(), old.rows)


def _from_files(disk: Disk, logs: LogPair, owner: str) -> None:
    """Opening the old archive finds its damage, for which the links' peers then make up."""
    head, records = read_checkpoint(disk, logs, owner, Head)
    extent = Archive(disk, head.extent, head.running_ns).extent
    _write(disk, logs, replace(head, extent=extent), records, _rows(disk, extent))


def _from_log(disk: Disk, logs: LogPair, owner: str) -> None:
    old, records = read_checkpoint(disk, logs, owner, old_usage.OldHead)
    _announce(disk, logs)
    if logs.current.version == 4:
        records = conversion_4.log_records(records)
    records, notes = old_usage.split(disk, old.stock, records, int(time.time()))
    head = Head(old.running_ns, old.extent, old.owner, old.unarchived)
    if notes:
        archive = Archive(disk, old.extent, old.running_ns)
        entries = (ArchivedOrder.note("", msgpack.encode(note)) for note in notes)
        _add(disk, archive, ((old.running_ns, entry) for entry in entries))
        archive.pin()
        head.extent = archive.extent
    logs.advance([msgpack.encode(head), *records])
    for name in old_usage.shelf_files(disk):
        with suppress(DiskError):
            disk.remove(name)


def _renumber(disk: Disk, logs: LogPair, owner: str) -> None:
    """Today's types read its records as they are."""
    head, records = read_checkpoint(disk, logs, owner, Head)
    _announce(disk, logs)
    logs.advance([msgpack.encode(head), *records])


def _announce(disk: Disk, logs: LogPair) -> None:
    _log.info("%s: converting format %d to %d", disk, logs.current.version, FORMAT_VERSION)


def _rows(disk: Disk, extent: Extent) -> Iterator[Row]:
    """A file that cannot be read raises, because its orders could not be converted later."""
    segments = Segments(disk, extent.end)
    return (
        row
        for start, end in segments.spans(extent.floor)
        for place, _, row in scan(segments.read(start, end - start), start)
        if place >= extent.floor
    )


def _write(disk: Disk, logs: LogPair, old: Head, records: list[bytes], rows: Iterator[Row]) -> None:
    _announce(disk, logs)
    records = conversion.log_records(records)
    archive = Archive(disk, replace(old.extent, floor=old.extent.end, holes=[]))
    _add(disk, archive, ((filed_ns, _converted(entry)) for filed_ns, entry in rows))
    head = replace(old, extent=archive.extent, unarchived=list(map(_converted, old.unarchived)))
    logs.advance([msgpack.encode(head), *records])
    archive.drop_forgotten()
    with suppress(DiskError):  # The node's first checkpoint tries again.
        archive.tidy()


def _add(disk: Disk, archive: Archive, rows: Iterator[Row]) -> None:
    end = archive.end
    try:
        while batch := list(islice(rows, _CONVERTED_AT_ONCE)):
            run(archive.add(batch))
            archive.tidy()
    except DiskError:
        with suppress(DiskError):  # The machine's other nodes may need the space.
            Segments(disk, end)  # This removes the files from there on.
        raise


def _converted(entry: ArchivedOrder) -> ArchivedOrder:
    return entry._replace(body=conversion.archived_record(entry.body))
