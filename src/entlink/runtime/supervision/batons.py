"""Lets a node that restarts under its supervisor know that its disk is the one that it left.

Each process gets a random mark, and writes it to its log when it stops cleanly. Only the next
process is told that mark. So no copy of the disk from any other time has it. A supervisor
leaves its marks only to the very next one, which is told its own mark in the same way.
"""

import os
from contextlib import suppress
from pathlib import Path

import msgspec

from entlink.runtime.config import files
from entlink.runtime.config.network import Network
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.control import Baton
from entlink.runtime.takeover import recall


class _LastMarks(files.Versioned):
    """The next release reads this in an upgrade."""

    supervisor: str
    marks: dict[str, str]


class Batons:
    def __init__(self, path: Path, supervisors: Baton, host: str | None) -> None:
        """The supervisor has a baton too, as it is replaced in an upgrade."""
        self._path, self._supervisor, self._host = path, supervisors.own, host or ""
        self._marks: dict[str, str] = {}  # of each part's last process
        self._first: Network | None = None
        self._inherit(supervisors.last)

    def note_version(self, network: Network) -> None:
        """Call with each version of the network file that the warden has confirmed."""
        if self._first is None and network.takeover:
            self._first = network
            self._inherit(recall.take_stop(network, self._host))

    def next(self, part: str) -> Baton:
        last, self._marks[part] = self._marks.get(part, ""), new_mark()
        since = self._first.revision.number if self._first and not last else None
        return Baton(last, self._marks[part], since)

    def leave(self) -> None:
        """Call once every part has ended. If this fails, the nodes restart as after a kill."""
        if self._supervisor and self._marks:
            data = msgspec.json.encode(_LastMarks(self._supervisor, self._marks))
            with suppress(OSError):
                files.write(self._path, data, files.PRIVATE)
            if self._first:
                recall.note_stop(self._first, self._host, self._supervisor)

    def _inherit(self, supervisor: str) -> None:
        with suppress(NetworkError):
            if supervisor and (left := files.read(self._path, _LastMarks)).supervisor == supervisor:
                self._marks = left.marks


def new_mark() -> str:
    return os.urandom(8).hex()
