"""A disk in memory that fails as real ones do, for running the ledger in a simulation."""

from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from entlink.storage.disk import Archive, Corrupt, Head, LogFile
from entlink.storage.interface import DiskError, Filed

SECTOR_BYTES = 512


class PowerCut(Exception):
    """The simulated machine died in the middle of disk I/O. Drop its ledger, and `crash` it."""


class Snapshot(NamedTuple):
    """The durable contents of a `MemoryDisk`. The default is an empty disk."""

    logs: tuple[bytes, ...] = (b"", b"")
    head: Head = Head()
    filed: tuple[tuple[Filed, int], ...] = ()
    forgotten: tuple[tuple[str, int], ...] = ()
    archive_is_corrupt: bool = False


class MemoryDisk:
    """Implements `Disk`. After any change but to `full`, open a new `DiskLedger` on it."""

    def __init__(self) -> None:
        self.full = False
        """While set, every write raises `DiskError`."""
        self._steps_to_fault: int | None = None
        self._fault: Exception = PowerCut()
        self.wipe()

    def __str__(self) -> str:
        return "simulated disk"

    def open(self) -> tuple[Archive, tuple[LogFile, LogFile]]:
        self._archive.check()
        return self._archive, (self._logs[0], self._logs[1])

    def set_aside(self) -> None:
        self.wipe()

    def close(self) -> None:
        pass

    def fail_after(self, steps: int, fault: Exception | None = None) -> None:
        """Let this many I/O steps pass, then raise `fault` (a `PowerCut` by default), once.

        A sync takes two steps, and a checkpoint six.
        """
        self._steps_to_fault, self._fault = steps, fault or PowerCut()

    def crash(self, rng: Random) -> None:
        """Lose power: each unflushed write is kept, dropped or torn."""
        self._steps_to_fault = None
        for log in self._logs:
            log.crash(rng)

    def snapshot(self) -> Snapshot:
        archive = self._archive
        return Snapshot(
            tuple(bytes(log.durable) for log in self._logs),
            archive.last_head,
            tuple(archive.filed.values()),
            tuple(archive.forgotten.items()),
            archive.is_corrupt,
        )

    def restore(self, snapshot: Snapshot) -> None:
        self._logs = [_MemoryFile(self, contents) for contents in snapshot.logs]
        self._archive = _MemoryArchive(self, snapshot)

    def wipe(self) -> None:
        self.restore(Snapshot())

    def corrupt(self, rng: Random) -> None:
        """Flip a bit in the part of the log that is in use."""
        contents = self._logs[self._archive.last_head.generation % 2].durable
        if used := len(contents.rstrip(b"\0")):
            contents[rng.randrange(used)] ^= 1 << rng.randrange(8)

    def corrupt_archive(self) -> None:
        """Make every use of the archive raise `DiskError`, until the next start sets it aside."""
        self._archive.is_corrupt = True

    def step(self) -> None:
        """One step of writing, at which a fault may strike."""
        if self.full:
            raise DiskError("the disk is full")
        if self._steps_to_fault == 0:
            self._steps_to_fault = None
            raise self._fault
        if self._steps_to_fault:
            self._steps_to_fault -= 1


def _overwrite(contents: bytearray, offset: int, data: bytes) -> None:
    contents.extend(bytes(max(0, offset - len(contents))))
    contents[offset : offset + len(data)] = data


class _MemoryFile:
    def __init__(self, disk: MemoryDisk, contents: bytes) -> None:
        self._disk = disk
        self.durable = bytearray(contents)
        self._unflushed: list[tuple[int, bytes]] = []

    def read(self) -> bytes:
        contents = self.durable.copy()
        for offset, data in self._unflushed:
            _overwrite(contents, offset, data)
        return bytes(contents)

    def write(self, offset: int, data: bytes | memoryview) -> None:
        self._disk.step()
        self._unflushed.append((offset, bytes(data)))

    def hasten(self, offset: int) -> None:
        pass

    def flush(self) -> None:
        if self._unflushed:
            self._disk.step()
        for offset, data in self._unflushed:
            _overwrite(self.durable, offset, data)
        self._unflushed.clear()

    def truncate(self, size: int) -> None:
        del self.durable[size:]

    def crash(self, rng: Random) -> None:
        for offset, data in self._unflushed:
            survival = rng.choice((0.0, 0.5, 1.0))
            for start in range(-(offset % SECTOR_BYTES), len(data), SECTOR_BYTES):
                if rng.random() < survival:
                    sector = data[max(0, start) : start + SECTOR_BYTES]
                    _overwrite(self.durable, offset + max(0, start), sector)
        self._unflushed.clear()


class _MemoryArchive:
    def __init__(self, disk: MemoryDisk, snapshot: Snapshot) -> None:
        self._disk = disk
        self.last_head = snapshot.head
        self.filed = {entry.name: (entry, filed_ns) for entry, filed_ns in snapshot.filed}
        self.forgotten = dict(snapshot.forgotten)
        self.is_corrupt = snapshot.archive_is_corrupt

    def check(self) -> None:
        if self.is_corrupt:
            raise Corrupt("the archive is corrupt")

    def head(self) -> Head:
        return self.last_head

    def commit(self, head: Head, entries: Sequence[Filed], forget_before_ns: int) -> None:
        self.check()
        self._disk.step()
        for entry, filed_ns in list(self.filed.values()):
            if filed_ns < forget_before_ns:
                del self.filed[entry.name]
                self.forgotten[entry.link] = max(self.forgotten_through(entry.link), entry.opened)
        self.filed.update({entry.name: (entry, head.running_ns) for entry in entries})
        self.last_head = head
        self._disk.step()

    def find(self, name: str) -> Filed | None:
        self.check()
        return self.filed[name][0] if name in self.filed else None

    def filed_after(self, link: str, position: int, limit: int) -> list[Filed]:
        self.check()
        entries = [e for e, _ in self.filed.values() if e.link == link and e.position > position]
        return sorted(entries, key=lambda entry: (entry.position, entry.name))[:limit]

    def forgotten_through(self, link: str) -> int:
        return self.forgotten.get(link, 0)
