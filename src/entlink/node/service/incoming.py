"""The orders that one connection receives, and that have not ended."""


class Incoming:
    """A hub's workers override how they are counted, as each has only some of them."""

    def __init__(self, connection: int) -> None:
        self._names: set[str] = set()

    @property
    def count(self) -> int:
        return len(self._names)

    def add(self, name: str, limit: int | None = None) -> bool:
        """Returns whether there was room for it."""
        if name in self._names or self._recount(+1, limit):
            self._names.add(name)
        return name in self._names

    def discard(self, name: str) -> None:
        if name in self._names:
            self._recount(-1)
            self._names.remove(name)

    def clear(self) -> None:
        for name in list(self._names):
            self.discard(name)

    def _recount(self, change: int, limit: int | None = None) -> bool:
        return limit is None or self.count + change <= limit
