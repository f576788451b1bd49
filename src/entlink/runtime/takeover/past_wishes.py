"""The wishes that a host has seen end, so that a snapshot of etcd cannot bring one back.

Calling a move off makes no version, so nothing else would show that etcd has gone back.
"""

from collections.abc import Set
from contextlib import suppress

import msgspec

from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.errors import NetworkError

_KEPT = 1024


class PastWishes:
    def __init__(self, layout: Layout) -> None:
        self._file = layout.seen_wishes
        self._open: set[str] = set()
        self._ended: list[str] = []
        with suppress(NetworkError, OSError, msgspec.DecodeError):
            kind = tuple[set[str], list[str]]
            self._open, self._ended = msgspec.json.decode(files.read_bytes(self._file), type=kind)

    def sift(self, ids: Set[str]) -> set[str]:
        """Note that etcd has just these open wishes. Returns those that have never ended."""
        if (still_open := {*ids}.difference(self._ended)) != self._open:
            self._ended = [*self._ended, *self._open - still_open][-_KEPT:]
            self._open = still_open
            with suppress(NetworkError, OSError):  # A full disk must not keep parts from leaving.
                data = msgspec.json.encode((self._open, self._ended))
                files.write(self._file, data, files.PRIVATE)
        return still_open
