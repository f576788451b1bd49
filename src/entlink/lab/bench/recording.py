"""Files of audit records: written as things happen, packed for copying, and joined."""

import gzip
import mmap
import os
import zlib
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import IO, Self

import msgspec

from entlink.lab.audit.records import VERSION, Header, HistoryRecord, TruthRecord
from entlink.lab.bench.errors import BenchError
from entlink.runtime.config import files
from entlink.runtime.config.files import PRIVATE

CHUNK_BYTES = 1 << 22
HEADER_START = b'{"type":"header"'
TAIL_BYTES = 1 << 15
_PLACE_BYTES = 8
_encode = msgspec.json.Encoder().encode


class Recorder:
    """One part of a record file. A record outlives a kill once it is written.

    The latest records are in the part's *tail*, a small mapped file, and so need no system call.
    The tail starts with their place in the part, and zeros follow them.
    """

    def __init__(self, path: Path, clock: str) -> None:
        self._path, self._file = path, open(path, "ab", opener=_private)  # noqa: SIM115
        with open(tail_of(path), "w+b", buffering=0, opener=_private) as tail:
            tail.write(bytes(TAIL_BYTES))
            self._tail = mmap.mmap(tail.fileno(), TAIL_BYTES)
        self._spill(_encode(Header(VERSION, clock)) + b"\n")

    def write(self, record: HistoryRecord | TruthRecord) -> None:
        """A signal's handler must not call this."""
        line = _encode(record) + b"\n"
        try:
            self._tail.write(line)
        except ValueError:  # The line does not fit.
            self._spill(line)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._file, self._tail:
            self._spill(b"")
        tail_of(self._path).unlink()

    def _spill(self, line: bytes) -> None:
        """Move the tail's records to the part, and add this line."""
        file, tail = self._file, self._tail
        file.write(tail[_PLACE_BYTES : tail.tell()] + line)
        file.flush()
        tail[_PLACE_BYTES:] = bytes(TAIL_BYTES - _PLACE_BYTES)
        tail.seek(0)
        tail.write(file.tell().to_bytes(_PLACE_BYTES))


def tail_of(part: Path) -> Path:
    return part.with_name(f"{part.name}.tail")


def parts_in(folder: Path) -> list[Path]:
    """In the order of their names. A packed part replaces the plain one of the same name."""
    found = {path.name: path for path in folder.glob("*.jsonl")}
    found |= {path.stem: path for path in folder.glob("*.jsonl.gz")}
    return [found[name] for name in sorted(found)]


def next_part(folder: Path) -> Path:
    """Create an empty part that comes after those already there."""
    folder.mkdir(parents=True, exist_ok=True)
    path = folder / f"{len(parts_in(folder)):05}.jsonl"
    path.touch(PRIVATE, exist_ok=False)
    return path


def read_part(path: Path) -> Iterator[HistoryRecord]:
    decoder = msgspec.json.Decoder(HistoryRecord)
    for lines in _whole_lines(path):
        try:
            yield from decoder.decode_lines(lines)
        except msgspec.DecodeError as error:
            raise BenchError(f"{path} is damaged: {error}") from None


def join(parts: Iterable[Path], target: Path) -> None:
    with open(target, "wb", opener=_private) as out:
        for part in parts:
            out.writelines(_whole_lines(part))


def pack(part: Path, folder: Path, rename_clock: Callable[[str], str] = str) -> None:
    """Write a compressed copy into `folder`. It appears whole, or not at all."""
    folder.mkdir(parents=True, exist_ok=True)
    draft = folder / f"{part.name}.draft"
    with open(draft, "wb", opener=_private) as file, gzip.open(file, "wb", 5) as out:
        for lines in _whole_lines(part):
            out.write(_with_clocks_renamed(lines, rename_clock))
    files.flush([draft])
    draft.replace(folder / f"{part.name}.gz")


def _with_clocks_renamed(lines: bytes, rename: Callable[[str], str]) -> bytes:
    first, *rest = lines.split(HEADER_START)
    pieces = [first]
    for piece in rest:
        fields, newline, following = piece.partition(b"\n")
        try:
            header = msgspec.json.decode(HEADER_START + fields, type=Header)
        except msgspec.DecodeError:  # torn by a crash, and left for the audit to judge
            pieces += (HEADER_START, piece)
        else:
            renamed = Header(header.version, rename(header.clock))
            pieces += (msgspec.json.encode(renamed), newline, following)
    return b"".join(pieces)


def _whole_lines(path: Path) -> Iterator[bytes]:
    """The file in chunks that end with a line, without the line that a kill may have torn."""
    file: IO[bytes] | gzip.GzipFile = gzip.open(path) if path.suffix == ".gz" else path.open("rb")  # noqa: SIM115
    with file:
        try:
            place, latest = _read_tail(path)
            while chunk := file.read(CHUNK_BYTES) + file.readline():
                yield (lines := chunk[: chunk.rfind(b"\n") + 1])
                place -= len(lines)
            if latest and place <= 0:  # The part may have got some of these too.
                yield latest[-place : latest.rfind(b"\n") + 1]
        except (EOFError, zlib.error, gzip.BadGzipFile) as error:
            raise BenchError(f"{path} is damaged or was not copied whole: {error}") from None


def _read_tail(part: Path) -> tuple[int, bytes]:
    """The latest records of a recorder that has not closed, and their place in the part."""
    try:
        tail = tail_of(part).read_bytes()
    except FileNotFoundError:
        return 0, b""
    return int.from_bytes(tail[:_PLACE_BYTES]), tail[_PLACE_BYTES:].partition(b"\0")[0]


def _private(path: str, flags: int) -> int:
    """Records hold measurement outcomes."""
    return os.open(path, flags, PRIVATE)
