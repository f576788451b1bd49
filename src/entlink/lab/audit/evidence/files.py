"""Streams the records out of a JSON-lines file."""

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import msgspec

from entlink.lab.audit.records import Header, HistoryRecord, TruthRecord
from entlink.lab.audit.report import RecordError

CHUNK_BYTES = 1 << 18


def read_history(path: Path) -> Iterator[HistoryRecord]:
    return _read(path, msgspec.json.Decoder(HistoryRecord))


def read_truth(path: Path) -> Iterator[TruthRecord]:
    return _read(path, msgspec.json.Decoder(TruthRecord))


def whole_line_chunks(path: Path) -> Iterator[bytes]:
    with path.open("rb") as file:
        while chunk := file.read(CHUNK_BYTES) + file.readline():
            yield chunk


def _read(path: Path, decoder: "msgspec.json.Decoder[Any]") -> Iterator[Any]:
    """A writer that was killed may have torn its last line. Any other bad line is an error."""
    lines_read = 0
    torn: RecordError | None = None
    for chunk in whole_line_chunks(path):
        records = _decode_whole(chunk, decoder) if lines_read and not torn else None
        if records is not None:
            lines_read += chunk.count(b"\n")
            yield from records
            continue
        for line in chunk.splitlines():
            lines_read += 1
            try:
                record = decoder.decode(line)
            except msgspec.DecodeError as error:
                problem = RecordError(f"{path}, line {lines_read}: {error}")
                if torn or lines_read == 1 or isinstance(error, msgspec.ValidationError):
                    raise torn or problem from None
                torn = problem
                continue
            if not isinstance(record, Header) and (torn or lines_read == 1):
                raise torn or RecordError(f"{path} does not start with a header")
            torn = None
            yield record


def _decode_whole(chunk: bytes, decoder: "msgspec.json.Decoder[Any]") -> list[Any] | None:
    try:
        return decoder.decode_lines(chunk)
    except msgspec.DecodeError:
        return None
