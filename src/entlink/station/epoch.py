"""Runs one epoch's plans on the optics, and numbers the successes."""

from collections.abc import Callable
from enum import Enum, auto

from entlink.model.names import pair_prefix
from entlink.station.optics import Optics
from entlink.station.stored import StoredHeralds, Wishes
from entlink.station.streams import Streams
from entlink.wire.station_messages import MAX_BATCH, Herald, Measured, Plan, Stored

SPARE_BATCHES = 16
"""One run collects a full batch for each stream, and this many more. A station that is further
behind than that loses the rest of the time, as if the fibre had been dark."""


class _Work(Enum):
    NONE = auto()
    STORE = auto()
    MEASURE = auto()


class Epoch:
    """Every method but `run` expects that `run` has been called for the present time."""

    def __init__(
        self, link: str, plan: Plan, optics: Optics, herald: Callable[[Measured, int], None]
    ) -> None:
        """`herald` gets each closed batch, with the time at which it may leave."""
        self.plan = plan
        self.streams = Streams(optics, self._batch_closed)
        self._stored = StoredHeralds(optics)
        self._optics = optics
        self._herald = herald
        self._prefix = pair_prefix(link, plan.epoch, plan.nonce)
        self._next_seq = 1
        self._armed = False
        self._work = _Work.NONE

    def arm(self, plan: Plan, now: int) -> None:
        self.plan = plan
        self._armed = True
        self.streams.revise(plan.streams, now)
        self.choose_work(now)

    def disarm(self, now: int) -> None:
        self._armed = False
        self.choose_work(now)

    def choose_work(self, now: int) -> None:
        """Decide what the next success is for."""
        plan, optics = self.plan, self._optics
        if not (self._armed and now < plan.expires and optics.lit and optics.begun(plan.nonce)):
            self._work = _Work.NONE
        elif self.streams.serve(first=True):
            self._work = _Work.MEASURE
        elif self._stored.count < plan.keep_until:
            self._work = _Work.STORE
        elif self.streams.serve(first=False):
            self._work = _Work.MEASURE
        else:
            self._work = _Work.NONE
        optics.set_attempting(self._work is not _Work.NONE, now)

    def run(self, now: int) -> None:
        """Collect the successes up to `now`. How often this is called makes no difference."""
        until = min(now, self.plan.expires - 1)
        seq_limit = self._next_seq + (len(self.plan.streams) + SPARE_BATCHES) * MAX_BATCH
        more = True
        while more and self._work is not _Work.NONE:
            if self._next_seq >= seq_limit:
                self._optics.set_attempting(False, now)
                self.choose_work(now)
                break
            if self._work is _Work.STORE:
                more = self._store(until)
            else:
                more = self._measure(until, seq_limit - self._next_seq)
        if self._work is not _Work.NONE and now >= self.plan.expires:
            self.choose_work(now)
        self.streams.close_ripe(now)

    def report(self, wishes: Wishes, now: int) -> Stored | None:
        if self._stored.due_at(wishes, self.plan.keep_until) > now:
            return None
        as_of = now - self._optics.delay_ns
        return Stored(self.plan.nonce, as_of, self._stored.take(as_of))

    def wake_at(self, wishes: Wishes) -> int:
        """When a herald will next be due. Each change of work sends one, so none is foreseen."""
        until = self.plan.expires - 1
        storing, measuring = self._work is _Work.STORE, self._work is _Work.MEASURE
        return min(
            self._stored.due_at(wishes, self.plan.keep_until, until if storing else None),
            self.streams.next_close(until if measuring else None) + self._optics.delay_ns,
        )

    def _store(self, until: int) -> bool:
        success = self._optics.store(until, self._prefix, self._next_seq)
        if success is None:
            return False
        at, bell = success
        self._stored.add(Herald(self._next_seq, bell, at))
        self._next_seq += 1
        if self._stored.count >= self.plan.keep_until:
            self.choose_work(at)
        return True

    def _measure(self, until: int, limit: int) -> bool:
        left_in_rank = self.streams.left_in_rank()
        limit = min(limit, left_in_rank)
        times = self._optics.measure(until, limit)
        if times:
            self.streams.add(times, self._next_seq)
            self._next_seq += len(times)
        if len(times) == left_in_rank:
            self.choose_work(times[-1])
        return len(times) == limit

    def _batch_closed(self, stream: int, times: list[int], seqs: list[int], now: int) -> None:
        bells = self._optics.close_batch(stream, times, self._prefix, seqs, now)
        batch = Measured(self.plan.nonce, stream, times[0], seqs, bells)
        self._herald(batch, now + self._optics.delay_ns)
