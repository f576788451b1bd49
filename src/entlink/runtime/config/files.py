"""Versioned JSON files, replaced atomically and durably."""

import fcntl
import json
import os
import stat
import threading
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from pathlib import Path
from typing import TypeVar

import msgspec

from entlink.runtime.errors import NetworkError
from entlink.runtime.progress import counted
from entlink.storage.directory import flush_path
from entlink.system.libc import checked, libc
from entlink.system.paths import exists

VERSION = 1
PRIVATE = 0o600
PUBLIC = 0o644
_FLUSHED_SINGLY = 200

T = TypeVar("T", bound="Versioned")

_Former = dict[Path, tuple[bytes, int] | None]
"""The content and the mode that each file had, if it was there."""
_steps: ContextVar[list[_Former] | None] = ContextVar("steps", default=None)


class Versioned(msgspec.Struct, kw_only=True, forbid_unknown_fields=True):
    version: int = VERSION


class _AnyVersion(msgspec.Struct):
    version: int


def read_bytes(path: Path, *, private: bool = False) -> bytes:
    try:
        with path.open("rb") as file:
            if private and os.fstat(file.fileno()).st_mode & (stat.S_IRWXG | stat.S_IRWXO):
                raise NetworkError(f"{path} holds secrets but is open to others: chmod 600 it")
            return file.read()
    except OSError as error:
        raise NetworkError(f"cannot read {path}: {error.strerror}") from error


def read(path: Path, kind: type[T], *, private: bool = False) -> T:
    return decode(read_bytes(path, private=private), path, kind)


def decode(data: bytes, path: object, kind: type[T]) -> T:
    """Errors name the `path`."""
    try:
        try:
            content = msgspec.json.decode(data, type=kind)
        except msgspec.ValidationError:
            _check_version(path, msgspec.json.decode(data, type=_AnyVersion).version)
            raise
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise NetworkError(f"{path}{_line_of_mistake(data)}: {error}") from error
    _check_version(path, content.version)
    return content


def _line_of_mistake(data: bytes) -> str:
    """msgspec names only the byte at which a text stops being JSON, which no editor shows."""
    try:
        json.loads(data)
    except json.JSONDecodeError as error:
        return f", line {error.lineno}"
    except (ValueError, RecursionError):
        pass
    return ""


def _check_version(path: object, version: int) -> None:
    if version != VERSION:
        raise NetworkError(f"{path} has version {version}, and this release reads {VERSION}")


def stamp(path: Path) -> int:
    """It changes with a file, or with any file that is renamed into a folder."""
    with suppress(OSError):
        return path.stat().st_ctime_ns
    return 0


def write(path: Path, data: bytes, mode: int) -> None:
    write_all({path: data}, mode)


def write_all(contents: Mapping[Path, bytes], mode: int, *, for_owner: bool = True) -> None:
    """A reader, or a start after a power cut, finds each file's old content or its new.

    All are durable on return. Written together, they share the disk's commits. With
    `for_owner`, each belongs to its folder's owner.
    """
    _note_step(contents)
    writer = threading.get_native_id()  # A warden takes no lock, so writers share no draft.
    drafts = {path: path.with_name(f".{writer}.{path.name}.draft") for path in contents}
    folders, last = set[Path](), None
    for path, draft in counted("Writing files", drafts.items()):
        if (folder := os.path.dirname(path)) != last:
            last, at = folder, path.parent
            folders.add(at)
            if not at.is_dir():
                folders.update(each.parent for each in path.parents if not each.is_dir())
                make_private_directory(at)
            is_anothers = for_owner and _belongs_to_another(at)
        with suppress(FileNotFoundError):
            os.unlink(draft)
        with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
            if is_anothers:
                give_to_folders_owner(draft)
            file.write(contents[path])
    flush(drafts.values())
    for path, draft in drafts.items():
        os.replace(draft, path)
    flush(folders)


def is_abandoned(draft: Path) -> bool:
    """Whether the thread that was writing it has ended."""
    writer = draft.name.split(".")[1]
    return not (writer.isdecimal() and os.path.exists(f"/proc/{writer}"))


def link_or_copy(source: Path, path: Path, mode: int) -> None:
    """As `write`, but both names may share the disk's one copy until either is written again."""
    draft = path.with_name(f".{threading.get_native_id()}.{path.name}.draft")
    try:
        if _belongs_to_another(path.parent) or _belongs_to_another(source.parent):
            raise PermissionError
        os.link(source, draft)
    except OSError:
        write(path, source.read_bytes(), mode)
    else:
        os.replace(draft, path)
        flush([path.parent])


def write_private(contents: Mapping[Path, msgspec.Struct]) -> None:
    write_all({path: encode(content) for path, content in contents.items()}, PRIVATE)


def encode(content: msgspec.Struct) -> bytes:
    return msgspec.json.format(msgspec.json.encode(content)) + b"\n"


def remove(paths: Iterable[Path]) -> None:
    """Durably, if they exist."""
    found = [path for path in paths if exists(path)]
    _note_step(found)
    for path in found:
        path.unlink()
    flush({path.parent for path in found})


@contextmanager
def undoable() -> Iterator[Callable[[], None]]:
    """Gives a function that takes back all writes and removals since, the last one first."""

    def undo() -> None:
        _steps.set(None)
        while steps:
            step = steps.pop()
            remove(path for path, was in step.items() if was is None)
            for mode in {was[1] for was in step.values() if was}:
                write_all({p: was[0] for p, was in step.items() if was and was[1] == mode}, mode)

    token = _steps.set(steps := list[_Former]())
    try:
        yield undo
    finally:
        _steps.reset(token)


def _note_step(paths: Iterable[Path]) -> None:
    if (steps := _steps.get()) is not None:
        steps.append(former := dict.fromkeys(paths))
        for path in filter(exists, former):
            former[path] = path.read_bytes(), stat.S_IMODE(path.stat().st_mode)


def flush(paths: Iterable[Path]) -> None:
    """Make these files and folders durable. For many, it syncs their whole file systems."""
    if len(paths := [*paths]) <= _FLUSHED_SINGLY:
        for path in paths:
            flush_path(path)
        return
    for path in {os.stat(path).st_dev: path for path in paths}.values():
        fd = os.open(path, os.O_RDONLY)
        try:
            checked(libc.syncfs(fd))
        finally:
            os.close(fd)


def make_private_directory(path: Path) -> None:
    """Create what is missing of `path`, for its owner only."""
    if not path.is_dir():
        make_private_directory(path.parent)
        path.mkdir(mode=0o700, exist_ok=True)
        give_to_folders_owner(path)


def give_to_folders_owner(path: Path) -> None:
    """What root makes in a service's folder must be of use to that service."""
    if _belongs_to_another(path.parent):
        folder = path.parent.stat()
        with suppress(OSError):  # some file systems have no owners
            os.chown(path, folder.st_uid, folder.st_gid, follow_symlinks=False)


def _belongs_to_another(folder: Path) -> bool:
    return os.geteuid() == 0 and folder.stat().st_uid != 0


@contextmanager
def locked(folder: Path) -> Iterator[None]:
    """Whoever writes a network's files, or copies them, holds this lock."""
    fd = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        fcntl.flock(fd, fcntl.LOCK_EX)
        yield
    finally:
        os.close(fd)
