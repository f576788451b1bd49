"""How many pairs this run of the station has measured for each order.

Two nodes that have restarted cannot trust their disks. A count that is short of an order's number
shows them that no disk can have lost its fulfilment.
"""

from entlink.model.recent import Recent
from entlink.model.time import NEVER
from entlink.wire.station_messages import Totals

REMEMBERED_STREAMS = 256
"""Twice a link's queue."""


class StreamCounts:
    def __init__(self) -> None:
        self._counts = Recent[int, int](REMEMBERED_STREAMS)
        self._forgotten_through = 0

    def add(self, stream: int, count: int) -> None:
        if (so_far := self._counts.get(stream)) is None:
            so_far = NEVER if stream <= self._forgotten_through else 0
        crowded_out = self._counts.put(stream, min(so_far + count, NEVER), 0)
        self._forgotten_through = max(self._forgotten_through, crowded_out or 0)

    def totals(self, run: int) -> Totals:
        return Totals(run, dict(self._counts.items()), self._forgotten_through)
