"""A stream connection between an application and its node."""

from random import Random
from typing import Protocol

from entlink.lab.virtual.loop import VirtualLoop
from entlink.lab.virtual.timing import Span


class StreamEnd(Protocol):
    def stream_data(self, stream: "VirtualStream", data: bytes) -> None: ...

    def stream_closed(self, stream: "VirtualStream") -> None: ...


class VirtualStream:
    """Bytes arrive in order, and those written before a close arrive before it."""

    def __init__(
        self,
        number: int,
        ends: tuple[StreamEnd, StreamEnd],
        loop: VirtualLoop,
        latency: Span,
        rng: Random,
    ):
        self.number = number
        self._ends = ends
        self._loop = loop
        self._latency = latency
        self._rng = rng
        self._last_arrival = [0, 0]
        self._broken = False

    def write(self, writer: StreamEnd, data: bytes) -> None:
        side = self._other_side(writer)
        self._loop.call_at(self._arrival(side), self._deliver, self._ends[side], data)

    def close(self, closer: StreamEnd) -> None:
        side = self._other_side(closer)
        self._loop.call_at(self._arrival(side), self._ends[side].stream_closed, self)

    def sever(self, noticed_after_ns: tuple[int, int]) -> None:
        """Lose all that is on its way. Until an end notices, it writes into the void."""
        self._broken = True
        for end, delay_ns in zip(self._ends, noticed_after_ns, strict=True):
            self._loop.call_in(delay_ns, end.stream_closed, self)

    def _other_side(self, end: StreamEnd) -> int:
        return 1 if end is self._ends[0] else 0

    def _arrival(self, side: int) -> int:
        time = max(self._loop.now + self._latency.draw(self._rng), self._last_arrival[side])
        self._last_arrival[side] = time
        return time

    def _deliver(self, reader: StreamEnd, data: bytes) -> None:
        if not self._broken:
            reader.stream_data(self, data)
