"""A disk in memory that fails as real ones do, for running the ledger in a simulation."""

from random import Random

from entlink.storage.disk import File
from entlink.storage.interface import DiskError

SECTOR_BYTES = 512
PAGE_BYTES = 4096

Snapshot = dict[str, bytes]
"""The durable contents of each file."""


class PowerCut(Exception):
    """The simulated machine died in the middle of disk I/O. Drop its ledger, and `crash` it."""


class MemoryDisk:
    """Implements `Disk`. After `crash`, `restore` or `wipe`, open a new `DiskLedger` on it."""

    complaint = None

    def __init__(self) -> None:
        self.full = False
        """While set, every write raises `DiskError`."""
        self.capacity: int | None = None
        """A write that takes the files past this many bytes is cut short there, and raises."""
        self.reads = 0
        self.failing_reads = range(0)
        """Those that raise `DiskError`, as `reads` numbers them."""
        self._steps_to_fault: int | None = None
        self._fault: Exception = PowerCut()
        self._files: dict[str, _MemoryFile] = {}

    def __str__(self) -> str:
        return "simulated disk"

    def names(self) -> list[str]:
        return list(self._files)

    def open(self, name: str) -> File:
        return self._files.setdefault(name, _MemoryFile(self, b""))

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        self.reads += 1
        if self.reads in self.failing_reads:
            raise DiskError(f"the disk is unusable: cannot read {name}")
        contents = self._files[name].contents() if name in self._files else b""
        return bytes(contents[offset : None if size is None else offset + size])

    def size(self, name: str) -> int:
        return len(self._files[name].contents()) if name in self._files else 0

    def reserve(self, name: str, size: int) -> None:
        growth = max(0, size - len(self._files[name].durable))
        if self.full or self.room_for(growth) < growth:
            raise DiskError("the disk is full")
        self._files[name].durable.extend(bytes(growth))

    def has(self, file: File) -> bool:
        return file in self._files.values()

    def hold(self) -> None:
        pass

    def room_for(self, size: int) -> int:
        """How many of so many more bytes fit."""
        if self.capacity is None:
            return size
        return min(size, max(0, self.capacity - sum(map(self.size, self._files))))

    def cache(self, name: str, data: bytes) -> None:
        if not self.full and self.room_for(len(data)) == len(data):
            self._files[name] = _MemoryFile(self, b"", unflushed=data)

    def new_secret(self) -> int:
        return 0x9E_3779_B97F_4A7C  # so that runs repeat

    def remove(self, name: str) -> None:
        self._files.pop(name, None)

    def check_format(self) -> bool:
        return False

    def declare_format(self) -> None:
        pass

    def set_aside(self) -> None:
        self.wipe()

    def close(self) -> None:
        pass

    def fail_after(self, steps: int, fault: Exception | None = None) -> None:
        """Let this many I/O steps pass, then raise `fault` (a `PowerCut` by default), once.

        A sync takes two steps, and a checkpoint up to six. A `DiskError` at a flush acts as on
        Linux: the pages can still be read, but no later flush writes them unless they change again.
        """
        self._steps_to_fault, self._fault = steps, fault or PowerCut()

    def crash(self, rng: Random) -> None:
        """Lose power: each unflushed write is kept, dropped or torn."""
        self._steps_to_fault = None
        for file in self._files.values():
            file.crash(rng)

    def snapshot(self) -> Snapshot:
        return {name: bytes(file.durable) for name, file in self._files.items()}

    def restore(self, snapshot: Snapshot) -> None:
        self._files = {name: _MemoryFile(self, contents) for name, contents in snapshot.items()}

    def wipe(self) -> None:
        self.restore({})

    def corrupt(self, rng: Random, bits: int = 1) -> None:
        """Flip bits, in the parts of the logs and the archive that are in use."""
        files = [file.durable for file in self._files.values()]
        used = [len(contents.rstrip(b"\0")) for contents in files]
        for index in rng.choices(range(len(files)), used, k=bits) if any(used) else ():
            files[index][rng.randrange(used[index])] ^= 1 << rng.randrange(8)

    def step(self) -> None:
        """One step of writing, at which a fault may strike."""
        if self.full:
            raise DiskError("the disk is full")
        if self._steps_to_fault == 0:
            self._steps_to_fault = None
            raise self._fault
        if self._steps_to_fault:
            self._steps_to_fault -= 1


class MemoryFolder:
    """Implements `Disk` for those files of a disk whose names start with `prefix`."""

    complaint = None

    def __init__(self, disk: MemoryDisk, prefix: str) -> None:
        self._disk, self._prefix = disk, prefix
        self.new_secret, self.hold, self.close = disk.new_secret, disk.hold, disk.close
        self.check_format, self.declare_format = disk.check_format, disk.declare_format

    def __str__(self) -> str:
        return f"{self._prefix} of a {self._disk}"

    def names(self) -> list[str]:
        own = (name for name in self._disk.names() if name.startswith(self._prefix))
        return [name.removeprefix(self._prefix) for name in own]

    def open(self, name: str) -> File:
        return self._disk.open(self._prefix + name)

    def read(self, name: str, offset: int = 0, size: int | None = None) -> bytes:
        return self._disk.read(self._prefix + name, offset, size)

    def size(self, name: str) -> int:
        return self._disk.size(self._prefix + name)

    def reserve(self, name: str, size: int) -> None:
        self._disk.reserve(self._prefix + name, size)

    def cache(self, name: str, data: bytes) -> None:
        self._disk.cache(self._prefix + name, data)

    def remove(self, name: str) -> None:
        self._disk.remove(self._prefix + name)

    def set_aside(self) -> None:
        for name in self.names():
            self.remove(name)


def _overwrite(contents: bytearray, offset: int, data: bytes) -> None:
    contents.extend(bytes(max(0, offset - len(contents))))
    contents[offset : offset + len(data)] = data


def _pages(offset: int, data: bytes) -> range:
    """Where each page begins that this write touches."""
    return range(offset - offset % PAGE_BYTES, offset + len(data) if data else 0, PAGE_BYTES)


class _MemoryFile:
    def __init__(self, disk: MemoryDisk, contents: bytes, unflushed: bytes = b"") -> None:
        self._disk = disk
        self.durable = bytearray(contents)
        self._unflushed = [(0, unflushed)] if unflushed else []
        self._stranded: dict[int, bytes] = {}
        """By offset, the pages of failed flushes. The cache has them, and takes them for clean."""

    def contents(self) -> bytearray:
        contents = self.durable.copy() if self._unflushed or self._stranded else self.durable
        for offset, data in (*self._stranded.items(), *self._unflushed):
            _overwrite(contents, offset, data)
        return contents

    def put(self, offset: int, data: bytes | memoryview) -> None:
        self._disk.step()
        fits = self._cache(offset, data)
        self._flush()
        if not fits:
            raise DiskError("the disk is full")
        if not self.is_in_place():
            raise DiskError("a file was deleted while in use")

    def is_in_place(self) -> bool:
        return self._disk.has(self)

    def _cache(self, offset: int, data: bytes | memoryview) -> bool:
        """Returns whether the disk had room for all of the data."""
        size = max([len(self.durable), *(at + len(each) for at, each in self._unflushed)])
        growth = offset + len(data) - size
        excess = growth - self._disk.room_for(growth)
        written = bytes(data[: len(data) - excess])
        for page in _pages(offset, written) if self._stranded else ():
            if page in self._stranded:
                self._unflushed.append((page, self._stranded.pop(page)))
        self._unflushed.append((offset, written))
        return not excess

    def _flush(self) -> None:
        try:
            self._disk.step()
        except DiskError:
            cached = self.contents()
            for page in (page for write in self._unflushed for page in _pages(*write)):
                self._stranded[page] = bytes(cached[page : page + PAGE_BYTES])
            self._unflushed.clear()
            raise
        for offset, data in self._unflushed:
            _overwrite(self.durable, offset, data)
        self._unflushed.clear()

    def truncate(self, size: int) -> None:
        del self.durable[size:]
        self._stranded = {at: data[: size - at] for at, data in self._stranded.items() if at < size}

    def close(self) -> None:
        pass

    def crash(self, rng: Random) -> None:
        """A failed flush may have written any part of its pages."""
        for offset, data in (*self._stranded.items(), *self._unflushed):
            survival = rng.choice((0.0, 0.5, 1.0))
            for start in range(-(offset % SECTOR_BYTES), len(data), SECTOR_BYTES):
                if rng.random() < survival:
                    sector = data[max(0, start) : start + SECTOR_BYTES]
                    _overwrite(self.durable, offset + max(0, start), sector)
        self._unflushed.clear()
        self._stranded.clear()
