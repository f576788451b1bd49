"""A recorder's connection to a node of several workers.

The worker that took it opens a lane to each of the others, which treat that as the connection
itself. It gives them every line of the recorder's, and passes their lines back.
"""

from collections.abc import Callable
from typing import Protocol


class _Streams(Protocol):
    def dial(self, worker: int, client: int | None = None) -> int: ...

    def write(self, number: int, data: bytes) -> None: ...

    def close(self, number: int) -> None: ...


class RecorderLanes:
    def __init__(self, streams: Callable[[], _Streams], others: list[int]) -> None:
        self.callers: dict[int, int] = {}
        """By lane, the number of its recorder's connection."""
        self._streams = streams
        self._others = others
        self._partial: dict[int, bytes] = {}  # by lane

    def relay(self, caller: int, line: bytes) -> None:
        streams = self._streams()
        if not self._lanes_of(caller):
            self.callers |= {streams.dial(worker, caller): caller for worker in self._others}
        for lane in self._lanes_of(caller):
            streams.write(lane, line)

    def lane_said(self, lane: int, data: bytes) -> None:
        lines, newline, self._partial[lane] = (self._partial.get(lane, b"") + data).rpartition(
            b"\n"
        )
        if newline:
            self._streams().write(self.callers[lane], lines + newline)

    def close(self, caller: int) -> None:
        for lane in self._lanes_of(caller):
            del self.callers[lane]
            self._streams().close(lane)
        self._partial = {lane: data for lane, data in self._partial.items() if lane in self.callers}

    def _lanes_of(self, caller: int) -> list[int]:
        return [lane for lane, each in self.callers.items() if each == caller]
