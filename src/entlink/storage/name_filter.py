"""Which names the archive may hold. Nearly every look-up is of a new order, and stops here."""

from collections.abc import Iterable

_BITS = 1 << 18
"""With an hour of a metro node's orders, one new name in twenty gets through."""
MAX_NAMES_AT_START = 32_768
"""Reading more would delay the start, so a larger archive begins with no filter."""


class NameFilter:
    """Two Bloom filters with one hash. The older is dropped once all its rows are forgotten."""

    def __init__(self, names: list[object], last_row: int) -> None:
        self._newer = bytearray(_BITS // 8)
        self._age(last_row)
        if len(names) > MAX_NAMES_AT_START:
            self._older = bytearray(b"\xff" * len(self._newer))
        else:
            _set(self._older, names)

    def __contains__(self, name: str) -> bool:
        byte, bit = divmod(hash(name) % _BITS, 8)
        return (self._newer[byte] | self._older[byte]) >> bit & 1 == 1

    def add(self, names: Iterable[str]) -> None:
        _set(self._newer, names)

    def follow(self, first_row: int, last_row: int) -> None:
        """These are the archive's rows now."""
        if first_row > self._older_through:
            self._age(last_row)

    def _age(self, last_row: int) -> None:
        self._older, self._newer = self._newer, bytearray(_BITS // 8)
        self._older_through = last_row


def _set(bits: bytearray, names: Iterable[object]) -> None:
    for name in names:
        byte, bit = divmod(hash(name) % _BITS, 8)
        bits[byte] |= 1 << bit
