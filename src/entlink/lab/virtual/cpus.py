"""A machine's CPUs, for tests in which computing takes time."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Iterator

from entlink.lab.audit.records import CpuLoad
from entlink.model.time import SECOND

HOST = "host"
"""Work that is booked under this name is none of the service's."""


class Cpus:
    """Processes take their turns on the first that is free, in the order that they asked."""

    def __init__(self, count: int, turn_ns: int) -> None:
        self.turn_ns = turn_ns
        """What a turn usually costs."""
        self._free_at = [0] * count
        self._used_ns: defaultdict[int, Counter[object]] = defaultdict(Counter)  # by second

    def book(self, process: object, cost_ns: int, now: int) -> int:
        """Returns the wait for a CPU."""
        start = max(self._free_at[0], now)
        heapq.heapreplace(self._free_at, start + cost_ns)
        self._used_ns[start // SECOND][process] += cost_ns
        return start - now

    def loads(self, nodes: tuple[str, ...]) -> Iterator[CpuLoad]:
        """In each second, that of all CPUs, or of the busiest process if that is higher."""
        for second, used_ns in self._used_ns.items():
            share = max(used_ns.total() / len(self._free_at), *used_ns.values()) / SECOND
            is_foreign = used_ns[HOST] > used_ns.total() / 2
            yield CpuLoad(second * SECOND, (second + 1) * SECOND, share, nodes, is_foreign)
