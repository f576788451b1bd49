"""Keeps a snapshot of etcd from bringing back a wish that has ended.

Calling a move off makes no version, so nothing else would show that etcd has gone back. A host
remembers the wishes that it has seen end. One that came while it was out of touch with etcd counts
only once its command has shown that it still waits.
"""

import math
from collections.abc import Iterable, Set
from contextlib import suppress

import msgspec

from entlink.runtime.config import files
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.moves import BEAT_EVERY_S, Move
from entlink.runtime.errors import NetworkError

_KEPT = 1024
_IN_TOUCH_S = 1.0
"""No etcd is restored between two looks that are so close."""
_ABANDONED_AFTER_S = 5 * BEAT_EVERY_S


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


class NewWishes:
    def __init__(self) -> None:
        self._looked_at_s = -math.inf
        self._live: set[str] = set()
        self._doubted: dict[str, tuple[int, float]] = {}  # each one's beats, and since when

    def look(self, wishes: Iterable[Move], now_s: float) -> tuple[list[Move], list[Move]]:
        """Returns those of this host's open wishes that count, and those that are abandoned."""
        is_in_touch, self._looked_at_s = now_s - self._looked_at_s < _IN_TOUCH_S, now_s
        known, live, doubted, abandoned = self._doubted if is_in_touch else {}, [], {}, []
        for wish in wishes:
            beats, since_s = known.get(wish.id, (wish.beats, now_s))
            is_new = is_in_touch and wish.id not in known
            if wish.id in self._live or wish.claim or is_new or wish.beats > beats:
                live.append(wish)
            elif now_s > since_s + _ABANDONED_AFTER_S:
                abandoned.append(wish)
            else:
                doubted[wish.id] = beats, since_s
        self._live, self._doubted = {wish.id for wish in live}, doubted
        return live, abandoned
