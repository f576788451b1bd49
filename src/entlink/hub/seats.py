"""A receiver's `max_open` counts its orders on all of a hub's links."""

from collections.abc import MutableSequence
from contextlib import AbstractContextManager
from typing import NamedTuple

from entlink.node.service.incoming import Incoming


class Seats(NamedTuple):
    """The only memory that workers share: how many orders each connection is receiving."""

    counts: MutableSequence[int]
    """By connection number, wrapping around. Two that met here would only reach a limit sooner."""
    lock: AbstractContextManager[object]


class SharedIncoming(Incoming):
    def __init__(self, seats: Seats, connection: int) -> None:
        super().__init__(connection)
        self._counts, self._lock = seats
        self._index = connection % len(seats.counts)

    @property
    def count(self) -> int:
        return self._counts[self._index]

    def _recount(self, change: int, limit: int | None = None) -> bool:
        with self._lock:
            if limit is not None and self.count + change > limit:
                return False
            self._counts[self._index] += change
        return True
