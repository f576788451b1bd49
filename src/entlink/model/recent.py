"""A table that is bounded by age as well as by size."""

from collections.abc import Iterator
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")


class Recent(Generic[K, V]):
    """With a limit on size alone, a quiet table would go on growing for hours."""

    __slots__ = ("_entries", "_limit")

    def __init__(self, limit: int) -> None:
        self._entries: dict[K, tuple[int, V]] = {}  # oldest first
        self._limit = limit

    def __contains__(self, key: K) -> bool:
        return key in self._entries

    @property
    def is_empty(self) -> bool:
        return not self._entries

    @property
    def size(self) -> int:
        return len(self._entries)

    def get(self, key: K) -> V | None:
        entry = self._entries.get(key)
        return entry[1] if entry else None

    def pop(self, key: K) -> V | None:
        entry = self._entries.pop(key, None)
        return entry[1] if entry else None

    def items(self) -> Iterator[tuple[K, V]]:
        return ((key, value) for key, (_, value) in self._entries.items())

    def put(self, key: K, value: V, at: int) -> K | None:
        """Returns the key that this crowds out, if any."""
        entries = self._entries
        entries.pop(key, None)
        entries[key] = at, value
        if len(entries) > self._limit:
            del entries[oldest := next(iter(entries))]
            return oldest
        return None

    def forget_oldest(self) -> None:
        del self._entries[next(iter(self._entries))]

    def forget_before(self, at: int) -> None:
        entries = self._entries
        while entries and entries[oldest := next(iter(entries))][0] < at:
            del entries[oldest]
