"""A count for each of the last few grants or streams, by its stamp."""

from array import array
from collections.abc import Iterator


class LastCounts:
    """Packed, as nothing says when one is no longer needed, and a quiet link fills for hours."""

    def __init__(self, limit: int) -> None:
        self.forgotten_through = 0
        """No later stamp has been crowded out."""
        self._limit = limit
        self._latest = 0  # Most stamps are later still, and need no search.
        self._stamps, self._counts = array("q"), array("q")  # oldest first

    def __contains__(self, stamp: int) -> bool:
        return stamp <= self._latest and stamp in self._stamps

    def items(self) -> Iterator[tuple[int, int]]:
        return zip(self._stamps, self._counts, strict=True)

    def get(self, stamp: int) -> int | None:
        return self._counts[self._stamps.index(stamp)] if stamp in self else None

    def put(self, stamp: int, count: int) -> None:
        stamps, counts = self._stamps, self._counts
        if stamp <= self._latest and stamp in stamps:
            at = stamps.index(stamp)
            del stamps[at], counts[at]
        elif len(stamps) >= self._limit:
            self.forgotten_through = max(self.forgotten_through, stamps[0])
            del stamps[0], counts[0]
        self._latest = max(self._latest, stamp)
        stamps.append(stamp)
        counts.append(count)
