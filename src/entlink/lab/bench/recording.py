"""Files of audit records: written as things happen, packed for copying, and joined."""

import gzip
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
_encode_lines = msgspec.json.Encoder().encode_lines


class Recorder:
    """One part of a record file. A record outlives a kill once it is written or flushed."""

    def __init__(self, path: Path, clock: str) -> None:
        self._file = open(path, "ab", opener=_private)  # noqa: SIM115
        self.held: list[HistoryRecord | TruthRecord] = []
        """These wait for `flush`. Records cost far less in a batch, when the encoder is warm."""
        self.write(Header(VERSION, clock))

    def write(self, record: HistoryRecord | TruthRecord) -> None:
        self._file.write(_encode_lines((record,)))
        self._file.flush()

    def flush(self) -> None:
        """A signal's handler must not call this."""
        if self.held:
            self._file.write(_encode_lines(self.held))
            self._file.flush()
            self.held.clear()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._file:
            self.flush()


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
            while chunk := file.read(CHUNK_BYTES) + file.readline():
                yield chunk[: chunk.rfind(b"\n") + 1]
        except (EOFError, zlib.error, gzip.BadGzipFile) as error:
            raise BenchError(f"{path} is damaged or was not copied whole: {error}") from None


def _private(path: str, flags: int) -> int:
    """Records hold measurement outcomes."""
    return os.open(path, flags, PRIVATE)
