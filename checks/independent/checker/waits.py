"""Waits for a CPU, as the kernel counted them."""

from bisect import bisect


class Waits:
    def __init__(self):
        self._spans: list[tuple[int, int, int]] = []  # each one's end, start, and time waited
        self._longest = 0

    def add(self, entry: dict) -> None:
        """Call this in the order of their times."""
        self._spans.append((entry["t"], entry["since"], entry["ns"]))
        self._longest = max(self._longest, entry["t"] - entry["since"])

    def within(self, start: int, end: int) -> int:
        """The most that can have fallen between those times."""
        first, last = (bisect(self._spans, (t,)) for t in (start, end + self._longest))
        overlaps = ((min(b, end) - max(a, start), ns) for b, a, ns in self._spans[first:last])
        return sum(min(overlap, ns) for overlap, ns in overlaps if overlap > 0)

    def explain(self, asked: int, due: int, margin: int, told: int) -> bool:
        """Whether a client waited for as long as its answer was late.

        Waits count once its timer was due, and as it asked, before the library read the clock.
        """
        if (late := told - due) <= 0:
            return False
        timer, first = due - margin, bisect(self._spans, (asked,))
        read_by = next((b for b, a, _ in self._spans[first : first + 1] if a <= asked), asked)
        return self.within(asked, min(read_by, timer)) + self.within(timer, told) >= late
