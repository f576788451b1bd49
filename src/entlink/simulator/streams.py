"""One epoch's measured streams: who gets each success, and when a batch closes."""

from bisect import bisect_right
from collections.abc import Callable

from msgspec.structs import replace

from entlink.hardware.device import MAX_BATCH, Stream
from entlink.model.time import NEVER
from entlink.simulator.stride import StrideShare, deal, turns_until_any
from entlink.simulator.werner import StreamStatistics

BatchClosed = Callable[["StreamProgress", list[int], int], None]
"""Called with the stream, its pairs' attempt times, and the closing time."""


class StreamProgress:
    """One stream's count and open batch."""

    def __init__(self, terms: Stream, statistics: StreamStatistics, closed: BatchClosed) -> None:
        self.terms = terms
        self.statistics = statistics
        self.share = StrideShare()
        self.count = 0
        self._closed = closed
        self._times: list[int] = []

    @property
    def room(self) -> int:
        return self.terms.until - self.count

    @property
    def room_in_batch(self) -> int:
        return min(MAX_BATCH - len(self._times), self.room)

    @property
    def ripe_at(self) -> int:
        """When the open batch closes by age; NEVER if there is none."""
        return self._times[0] + self.terms.batch_ns if self._times else NEVER

    def revise(self, terms: Stream, statistics: StreamStatistics, now: int) -> None:
        self.terms = terms if terms.batch_ns >= 0 else replace(terms, batch_ns=0)
        self.share.set_weight(terms.weight)
        if self.room <= 0 or self.ripe_at <= now or statistics != self.statistics:
            self.close(now)
        self.statistics = statistics

    def add(self, times: list[int]) -> None:
        """Take at most `room` successes, closing batches as each would have in its time."""
        start = 0
        while start < len(times):
            if self.ripe_at < times[start]:
                self.close(self.ripe_at)
            ripe_at = min(self.ripe_at, times[start] + self.terms.batch_ns)
            full = start + self.room_in_batch
            stop = min(bisect_right(times, ripe_at, start), full)
            self._times += times[start:stop]
            self.count += stop - start
            if stop == full:
                self.close(times[stop - 1])
            start = stop

    def close(self, now: int) -> None:
        if self._times:
            self._closed(self, self._times, now)
            self._times = []


class StreamTurns:
    """Some streams that share the coming successes, until one of them has its count."""

    def __init__(self, streams: list[StreamProgress], limit: int) -> None:
        self.streams = streams
        self._shares = [progress.share for progress in streams]
        self.left = min(limit, self._until_any([progress.room for progress in streams]))

    def deal(self, times: list[int]) -> None:
        self.left -= len(times)
        if len(self.streams) == 1:
            self.streams[0].add(times)
            return
        for progress, turns in zip(self.streams, deal(self._shares, len(times)), strict=True):
            progress.add([times[turn] for turn in turns])

    def until_full(self) -> int:
        """How many successes it takes until a batch is full, or these turns are over."""
        return min(self.left, self._until_any([p.room_in_batch for p in self.streams]))

    def openings(self) -> list[tuple[int, int]]:
        """For each stream with no open batch: the successes until it has one, and its age limit."""
        return [
            (turns_until_any(self._shares, [(member, 1)]), progress.terms.batch_ns)
            for member, progress in enumerate(self.streams)
            if progress.ripe_at == NEVER
        ]

    def _until_any(self, counts: list[int]) -> int:
        return counts[0] if len(counts) == 1 else turns_until_any(self._shares, enumerate(counts))
