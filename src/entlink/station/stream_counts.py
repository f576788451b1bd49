"""How many pairs this run of the station has measured, or bound, for each order.

Two nodes that have restarted cannot trust their disks. A count that is short of an order's number
shows them that no disk can have lost its fulfilment.
"""

from entlink.model.time import NEVER
from entlink.station.last_counts import LastCounts
from entlink.wire.station_messages import Totals

REMEMBERED_STREAMS = 256
"""Twice a link's queue."""


class StreamCounts:
    def __init__(self) -> None:
        self._counts = LastCounts(REMEMBERED_STREAMS)

    def add(self, stream: int, count: int) -> None:
        stream = min(stream, NEVER)  # A message can name a larger one than can be packed.
        if (so_far := self._counts.get(stream)) is None:
            so_far = NEVER if stream <= self._counts.forgotten_through else 0
        self._counts.put(stream, min(so_far + count, NEVER))

    def totals(self, run: int, *, are_stored: bool = False) -> Totals:
        return Totals(run, dict(self._counts.items()), self._counts.forgotten_through, are_stored)
