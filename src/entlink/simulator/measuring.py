"""What both devices do under a rule that measures: the streams, their turns and their batches."""

import heapq
from collections.abc import Callable
from random import Random
from typing import NamedTuple

from entlink._native import Successes
from entlink.hardware.device import Rule, Streams
from entlink.model.recent import Recent
from entlink.model.time import NEVER
from entlink.simulator.streams import StreamProgress, StreamTurns
from entlink.simulator.werner import Readings, StreamStatistics, are_usable

_REMEMBERED_ACCOUNTS = 256


class ClosedBatch(NamedTuple):
    at: int
    first_at: int
    last_at: int
    stream: int
    epoch: tuple[int, int]
    readings: Readings
    fidelity: float
    setting: float


class Measuring:
    def __init__(self, fidelity: Callable[[float], float], seed: int) -> None:
        self.turns: StreamTurns | None = None
        """Who gets the coming successes. None while they are not measured."""
        self.closed: list[ClosedBatch] = []
        """A heap of the batches that the station has yet to take."""
        self._fidelity = fidelity  # of a new pair, by its setting
        self._seed = seed
        self._epoch = (0, 0)
        self._streams: dict[int, StreamProgress] = {}
        self._accounts = Recent[int, int](_REMEMBERED_ACCOUNTS)
        self._account: int | None = None  # the one that the present turns count towards

    def begin(self, epoch: tuple[int, int], now: int) -> None:
        self.follow(Streams((), []), Streams((), []), now)
        self._epoch = epoch

    def follow(self, lead: Streams, follower: Streams, now: int) -> None:
        """Both ends have the same streams, each with its own bases."""
        earlier, self._streams = self._streams, {}
        for terms, a, b in zip(lead.streams, lead.bases, follower.bases, strict=False):
            known = earlier.get(terms.stream)
            is_checked = known is not None and known.statistics.bases == (a, b)
            if terms.stream in self._streams or not (is_checked or all(map(are_usable, (a, b)))):
                continue
            statistics = StreamStatistics(self._fidelity(terms.setting), (a, b))
            progress = earlier.pop(terms.stream, None) or StreamProgress(
                terms, statistics, self._close
            )
            progress.revise(terms, statistics, now)
            self._streams[terms.stream] = progress
        for progress in earlier.values():
            progress.close(now)

    def follow_fidelity(self, now: int) -> None:
        for progress in self._streams.values():
            fidelity = self._fidelity(progress.terms.setting)
            statistics = StreamStatistics(fidelity, progress.statistics.bases)
            progress.revise(progress.terms, statistics, now)

    def choose(self, rule: Rule, table: Streams) -> None:
        self.turns, self._account = None, None
        for terms in table.streams[: rule.first]:
            if (progress := self._streams.get(terms.stream)) and progress.room > 0:
                self.turns = StreamTurns([progress], NEVER)
                return
        owed = rule.shared - (self._accounts.get(rule.account) or 0)
        sharing = [p for p in self._streams.values() if p.terms.weight and p.room > 0]
        if owed > 0 and sharing:
            self.turns, self._account = StreamTurns(sharing, owed), rule.account

    def deal(self, turns: StreamTurns, times: list[int]) -> None:
        turns.deal(times)
        if (account := self._account) is not None:
            self._accounts.put(account, (self._accounts.get(account) or 0) + len(times), times[-1])

    def close_ripe(self, now: int) -> None:
        for progress in self._streams.values():
            if progress.ripe_at <= now:
                progress.close(progress.ripe_at)

    def next_close(self, successes: Successes, until: int) -> int:
        """When a batch next closes, or the turns are over. It is exact only up to `until`."""
        soonest = self.closed[0].at if self.closed else NEVER
        for progress in self._streams.values():
            soonest = min(soonest, progress.ripe_at)
        if turns := self.turns:
            until_full = turns.until_full()
            for count, batch_ns in turns.openings():
                if count < until_full:
                    soonest = min(soonest, successes.time_of(count, min(soonest, until)) + batch_ns)
            soonest = min(soonest, successes.time_of(until_full, min(soonest, until)))
        return soonest

    def _close(self, progress: StreamProgress, times: list[int], now: int) -> None:
        # A generator for each batch, since a late wake-up closes them in a different order.
        statistics, terms = progress.statistics, progress.terms
        readings = statistics.draw(len(times), Random(self._seed + times[0]))
        made = readings, statistics.fidelity, terms.setting
        batch = ClosedBatch(now, times[0], times[-1], terms.stream, self._epoch, *made)
        heapq.heappush(self.closed, batch)
