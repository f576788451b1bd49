"""One epoch's measure-immediately streams: who gets each success, and when a batch closes."""

from bisect import bisect_right
from collections.abc import Callable, Sequence

from entlink.model.time import NEVER
from entlink.station.optics import Optics
from entlink.station.rota import Share, deal, turns_until_any
from entlink.wire.station_messages import MAX_BATCH, Stream

BatchClosed = Callable[[int, list[int], list[int], int], None]
"""Called with the stream, its pairs' attempt times and sequence numbers, and the closing time."""


class Progress:
    """One stream's count and open batch."""

    def __init__(self, terms: Stream, batch_closed: BatchClosed) -> None:
        self.terms = terms
        self.share = Share()
        self.count = 0
        self._batch_closed = batch_closed
        self._times: list[int] = []
        self._seqs: list[int] = []

    @property
    def goes_first(self) -> bool:
        return self.count < min(self.terms.first_until, self.terms.until)

    @property
    def left_in_rank(self) -> int:
        """How many more successes it takes before it stops or yields to stored pairs."""
        until = self.terms.until
        return (min(self.terms.first_until, until) if self.goes_first else until) - self.count

    @property
    def left_in_batch(self) -> int:
        return min(MAX_BATCH - len(self._times), self.left_in_rank)

    @property
    def batch_ns(self) -> int:
        return max(self.terms.batch_ns, 0)

    @property
    def ripe_at(self) -> int:
        """When the open batch closes by age; NEVER if there is none."""
        return self._times[0] + self.batch_ns if self._times else NEVER

    def revise(self, terms: Stream, now: int) -> None:
        went_first = self.goes_first
        self.terms = terms
        self.share.set_weight(terms.weight)
        if self.left_in_rank <= 0 or self.ripe_at <= now or (went_first and not self.goes_first):
            self.close(now)

    def add(self, times: list[int], seqs: Sequence[int]) -> None:
        """Take at most `left_in_rank` successes, closing batches as each would have in its time."""
        start = 0
        while start < len(times):
            if self.ripe_at < times[start]:
                self.close(self.ripe_at)
            ripe_at = min(self.ripe_at, times[start] + self.batch_ns)
            full = start + self.left_in_batch
            stop = min(bisect_right(times, ripe_at, start), full)
            self._times += times[start:stop]
            self._seqs += seqs[start:stop]
            self.count += stop - start
            if stop == full:
                self.close(times[stop - 1])
            start = stop

    def close(self, now: int) -> None:
        if self._times:
            self._batch_closed(self.terms.stream, self._times, self._seqs, now)
            self._times, self._seqs = [], []


class Streams:
    def __init__(self, optics: Optics, batch_closed: BatchClosed) -> None:
        self._optics = optics
        self._batch_closed = batch_closed
        self._known: dict[int, Progress] = {}
        self.planned: dict[int, Progress] = {}
        self._served: list[Progress] = []
        self._shares: list[Share] = []

    def revise(self, streams: tuple[Stream, ...], now: int) -> None:
        planned = {}
        for terms in streams:
            if terms.stream not in self._known:
                self._known[terms.stream] = Progress(terms, self._batch_closed)
            planned[terms.stream] = self._known[terms.stream]
            planned[terms.stream].revise(terms, now)
        dropped = [progress for stream, progress in self.planned.items() if stream not in planned]
        self.planned = planned
        for progress in dropped:
            progress.close(now)
        if dropped:
            self.forget_finished()

    def forget_finished(self) -> None:
        """A stream that has left the plan keeps its count for as long as it keeps its bases."""
        self._known = {
            stream: progress
            for stream, progress in self._known.items()
            if stream in self.planned or self._optics.has_bases(stream)
        }

    def serve(self, *, first: bool) -> bool:
        """Give the coming successes to the streams of one rank. False if it has none."""
        self._served = [
            progress
            for stream, progress in self.planned.items()
            if progress.goes_first == first
            and progress.left_in_rank > 0
            and self._optics.has_bases(stream)
        ]
        self._shares = [progress.share for progress in self._served]
        return bool(self._served)

    def left_in_rank(self) -> int:
        """How many successes it takes until one of the served streams leaves its rank."""
        return turns_until_any(self._shares, enumerate(p.left_in_rank for p in self._served))

    def add(self, times: list[int], first_seq: int) -> None:
        if len(self._served) == 1:
            self._served[0].add(times, range(first_seq, first_seq + len(times)))
            return
        for progress, turns in zip(self._served, deal(self._shares, len(times)), strict=True):
            progress.add([times[turn] for turn in turns], [first_seq + turn for turn in turns])

    def close(self, now: int, stream: int | None = None) -> None:
        """Close one stream's batch, or all."""
        for planned, progress in self.planned.items():
            if stream in (None, planned):
                progress.close(now)

    def close_ripe(self, now: int) -> None:
        for progress in self.planned.values():
            if progress.ripe_at <= now:
                progress.close(progress.ripe_at)

    def next_close(self, attempts_until: int | None) -> int:
        """When a batch next closes, if the served streams get the successes until that time."""
        soonest = NEVER
        for progress in self.planned.values():
            soonest = min(soonest, progress.ripe_at)
        if attempts_until is None:
            return soonest
        forecast = self._optics.forecast_measured
        shortest_ns = NEVER
        for member, progress in sorted(enumerate(self._served), key=lambda m: m[1].share.wait):
            # A batch that opens later can ripen sooner only if it is shorter.
            if progress.ripe_at == NEVER and progress.batch_ns < shortest_ns:
                shortest_ns = progress.batch_ns
                turns = turns_until_any(self._shares, [(member, 1)])
                soonest = min(soonest, forecast(turns, min(attempts_until, soonest)) + shortest_ns)
        turns = turns_until_any(self._shares, enumerate(p.left_in_batch for p in self._served))
        return min(soonest, forecast(turns, min(attempts_until, soonest)))
