"""How long fulfilled stored orders took."""

from bisect import bisect_left
from collections import Counter

from entlink.model.time import MS
from entlink.wire.client_messages import WAIT_BUCKETS, WAIT_EDGES_MS


class WaitHistogram:
    def __init__(self) -> None:
        self.buckets: Counter[str] = Counter()
        self.sum_ms = 0.0

    def add(self, wait_ns: int) -> None:
        wait_ms = wait_ns / MS
        self.buckets[WAIT_BUCKETS[bisect_left(WAIT_EDGES_MS, wait_ms)]] += 1
        self.sum_ms += wait_ms
