"""A machine's CPUs, for tests in which computing takes time."""

import heapq


class Cpus:
    """Processes take their turns on the first that is free, in the order that they asked."""

    def __init__(self, count: int, turn_ns: int) -> None:
        self.turn_ns = turn_ns
        """What a turn usually costs."""
        self._free_at = [0] * count

    def book(self, cost_ns: int, now: int) -> int:
        """Returns the wait for a CPU."""
        start = max(self._free_at[0], now)
        heapq.heapreplace(self._free_at, start + cost_ns)
        return start - now
