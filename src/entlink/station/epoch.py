"""Runs one epoch's plans on the optics, and numbers the successes."""

from collections.abc import Callable

from entlink.model.names import pair_prefix
from entlink.model.physics import idle_cutoff_ns
from entlink.model.time import MS, NEVER
from entlink.station.optics import Optics
from entlink.station.stored import StoredHeralds
from entlink.station.streams import Streams
from entlink.wire.station_messages import MAX_BATCH, Arm, Herald, Measured, Plan, Stored

SPARE_BATCHES = 16
"""One run collects a full batch for each stream, and this many more. A station that is further
behind than that loses the rest of the time, as if the fibre had been dark."""

_FORESEEN_CUTOFFS = 32
_FORESEEN_NS = 10 * MS
"""A set that is further off than the longer of these is looked for again then."""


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
        # What the next success is for. Timed halves are those of a set, or of a warm memory.
        self._storing = self._measuring = self._timing = self._gathering = False
        self._gathered_until = 0

    def arm(self, plan: Plan, now: int) -> None:
        self.plan = plan
        self._armed = True
        if plan.streams or self.streams.planned:
            self.streams.revise(plan.streams, now)
        if self._timing and self._lacking > 0 and plan.cutoff_ns > 0 and not plan.gather:
            self._optics.set_cutoff(plan.cutoff_ns, now)
            self._claim(now)
        self.choose_work(now)
        if self._gathering:
            self._gather(now)

    def disarm(self, now: int) -> None:
        self._armed = False
        self.choose_work(now)

    def choose_work(self, now: int) -> None:
        """Decide what the next success is for."""
        plan, optics, streams = self.plan, self._optics, self.streams
        storing = measuring = timing = gathering = False
        if self._armed and now < plan.expires and optics.lit and optics.begun(plan.nonce):
            if streams.planned and streams.serve(first=True):
                measuring = True
            elif self._stored.count < plan.keep_until:
                timing = gathering = plan.gather and plan.cutoff_ns > 0
                storing = not gathering
            elif streams.planned:
                measuring = streams.serve(first=False)
            else:
                timing = plan.cutoff_ns > 0
        if timing or self._timing:
            idle_ns = idle_cutoff_ns(plan.cutoff_ns, gather=plan.gather) if timing else 0
            optics.set_cutoff(plan.cutoff_ns if gathering else idle_ns, now)
        self._storing, self._measuring = storing, measuring
        self._timing, self._gathering, self._gathered_until = timing, gathering, now
        optics.set_attempting(storing or measuring, now)

    def run(self, now: int) -> None:
        """Collect the successes up to `now`. How often this is called makes no difference."""
        if self._storing or self._measuring or self._timing:
            if self._gathering or self._optics.has_success(now):
                self._collect(now)
            if now >= self.plan.expires:
                self.choose_work(now)
        if self.streams.planned:
            self.streams.close_ripe(now)

    def report(self, wishes: Arm, now: int) -> Stored | None:
        stored = self._stored
        if not stored.unreported or stored.due_at(wishes, self.plan.keep_until) > now:
            return None
        as_of = now - self._optics.delay_ns
        return Stored(self.plan.nonce, as_of, stored.take(as_of))

    def wake_at(self, wishes: Arm) -> int:
        """When a herald will next be due. Each change of work sends one, so none is foreseen."""
        plan, due = self.plan, NEVER
        if self._storing:
            due = self._stored.due_at(wishes, plan.keep_until, plan.expires - 1)
        elif self._stored.unreported:
            due = self._stored.due_at(wishes, plan.keep_until)
        if self._gathering:
            due = min(due, self._set_due_at())
        if self.streams.planned:
            closes_at = self.streams.next_close(plan.expires - 1 if self._measuring else None)
            due = min(due, closes_at + self._optics.delay_ns)
        return due

    @property
    def _lacking(self) -> int:
        return self.plan.keep_until - self._stored.count

    def _set_due_at(self) -> int:
        plan, since = self.plan, self._gathered_until
        until = min(since + max(_FORESEEN_CUTOFFS * plan.cutoff_ns, _FORESEEN_NS), plan.expires - 1)
        at = self._optics.forecast_timed(self._lacking, since, until)
        return min(at, until + 1) + self._optics.delay_ns

    def _gather(self, until: int) -> bool:
        at = self._optics.forecast_timed(self._lacking, self._gathered_until, until)
        if at == NEVER:
            self._gathered_until = until
            return False
        self._claim(at)
        self.choose_work(at)
        return True

    def _claim(self, now: int) -> None:
        for at, bell in self._optics.claim(self._lacking, self._prefix, self._next_seq, now):
            self._stored.add(Herald(self._next_seq, bell, at))
            self._stored.held_until = at + self._optics.delay_ns
            self._next_seq += 1

    def _collect(self, now: int) -> None:
        until = min(now, self.plan.expires - 1)
        seq_limit = self._next_seq + (len(self.plan.streams) + SPARE_BATCHES) * MAX_BATCH
        more = True
        while more and (self._storing or self._measuring or self._gathering):
            if self._next_seq >= seq_limit:
                self._optics.set_attempting(False, now)
                self.choose_work(now)
                break
            if self._storing:
                more = self._store(until)
            elif self._gathering:
                more = self._gather(until)
            else:
                more = self._measure(until, seq_limit - self._next_seq)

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
