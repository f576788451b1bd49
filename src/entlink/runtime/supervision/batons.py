"""Lets a node that restarts under its supervisor know that its disk is the one that it left.

Each process gets a random mark, and writes it to its log when it stops cleanly. Only the next
process is told that mark. So no copy of the disk from any other time has it.
"""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from entlink.runtime.config import files
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.control import Baton


class _LastMarks(files.Versioned):
    """The next release reads this in an upgrade."""

    supervisor: str
    marks: dict[str, str]


class Batons:
    def __init__(self, path: Path, supervisors: Baton) -> None:
        """The supervisor has a baton too, as it is replaced in an upgrade."""
        self._path, self._supervisor = path, supervisors.own
        self._marks: dict[str, str] = {}  # of each part's last process
        self._first_version: int | None = None
        with suppress(NetworkError):
            left = files.read(path, _LastMarks)
            if supervisors.last and left.supervisor == supervisors.last:
                self._marks = left.marks

    def note_version(self, number: int) -> None:
        """Call with each version of the network file that the warden has confirmed."""
        if self._first_version is None:
            self._first_version = number

    def next(self, part: str) -> Baton:
        last, self._marks[part] = self._marks.get(part, ""), new_mark()
        return Baton(last, self._marks[part], None if last else self._first_version)

    def leave(self) -> None:
        """Call once every part has ended. If this fails, the nodes restart as after a kill."""
        if self._supervisor and self._marks:
            data = msgspec.json.encode(_LastMarks(self._supervisor, self._marks))
            with suppress(OSError):
                files.write(self._path, data, files.PRIVATE)


def new_mark() -> str:
    return os.urandom(8).hex()
