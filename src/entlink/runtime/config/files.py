"""Versioned JSON files, replaced atomically."""

import os
import stat
from collections.abc import Iterable
from pathlib import Path
from typing import TypeVar

import msgspec

from entlink.runtime.errors import NetworkError

VERSION = 1
PRIVATE = 0o600
PUBLIC = 0o644

T = TypeVar("T", bound="Versioned")


class Versioned(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    version: int = VERSION


class _AnyVersion(msgspec.Struct):
    version: int


def read(path: Path, kind: type[T], *, private: bool = False) -> T:
    try:
        with path.open("rb") as file:
            if private and os.fstat(file.fileno()).st_mode & (stat.S_IRWXG | stat.S_IRWXO):
                raise NetworkError(f"{path} holds secrets but is open to others: chmod 600 it")
            data = file.read()
    except OSError as error:
        raise NetworkError(f"cannot read {path}: {error.strerror}") from error
    try:
        try:
            content = msgspec.json.decode(data, type=kind)
        except msgspec.ValidationError:
            _check_version(path, msgspec.json.decode(data, type=_AnyVersion).version)
            raise
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise NetworkError(f"{path}: {error}") from error
    _check_version(path, content.version)
    return content


def _check_version(path: Path, version: int) -> None:
    if version != VERSION:
        raise NetworkError(f"{path} has version {version}, and this release reads {VERSION}")


def write(path: Path, data: bytes, mode: int) -> None:
    """Readers see the old content or the new, never a part."""
    draft = path.with_name(f".{path.name}.draft")
    make_private_directory(path.parent)
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, mode), "wb") as file:
        file.write(data)
    draft.replace(path)


def write_private(path: Path, content: msgspec.Struct) -> None:
    write(path, msgspec.json.format(msgspec.json.encode(content)) + b"\n", PRIVATE)


def flush(paths: Iterable[Path]) -> None:
    """Make these files and folders durable. After all the writes, they share the disk's commits."""
    for path in paths:
        fd = os.open(path, os.O_RDONLY)
        try:
            os.fsync(fd)
        finally:
            os.close(fd)


def make_private_directory(path: Path) -> None:
    """Create what is missing of `path`, for its owner only."""
    if not path.is_dir():
        make_private_directory(path.parent)
        path.mkdir(mode=0o700, exist_ok=True)
