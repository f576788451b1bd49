"""When failures or refusals were lately told. After a freeze, an outcome waits behind those."""

from bisect import bisect_right
from collections import deque

from entlink.model.time import SECOND

KEPT_NS = SECOND


class Setbacks:
    def __init__(self) -> None:
        self._times: deque[int] = deque()

    def add(self, now: int) -> None:
        times = self._times
        times.append(now)
        while times[0] < now - KEPT_NS:
            times.popleft()

    def count_since(self, at: int) -> int:
        return len(self._times) - bisect_right(self._times, at)
