"""Measured pairs that came after their loop had ended. The node keeps them, for `resume`.

They count towards the application's limits there, so past a part of those the oldest are given up.
"""

from typing import Any

from entlink.client.reader import Reader
from entlink.model.limits import MAX_OPEN_PER_APPLICATION, MAX_UNSAVED_PAIRS

MAX_LATE_ORDERS = MAX_OPEN_PER_APPLICATION // 4
MAX_LATE_PAIRS = MAX_UNSAVED_PAIRS // 2


class LatePairs:
    def __init__(self) -> None:
        self._by_peer: dict[str, dict[Reader[Any], None]] = {}

    def collect(self, reader: Reader[Any]) -> None:
        if not reader.collect_late():
            return
        peer = reader.order.peer
        earlier = (each for each in self._by_peer.get(peer, ()) if each.late_pairs)
        readers = self._by_peer[peer] = dict.fromkeys((*earlier, reader))
        pairs = sum(each.late_pairs for each in readers)
        while len(readers) > MAX_LATE_ORDERS or pairs > MAX_LATE_PAIRS:
            del readers[oldest := next(iter(readers))]
            pairs -= oldest.late_pairs
            oldest.give_up_late()
