"""One link's physics: the optics that the station sees, and the hardware behind both devices.

Nothing is worked out until somebody looks or makes a change, and `wake_at` says when that will
next matter. The station is not told: it is only woken, as a detector would wake it.
"""

import heapq
from bisect import bisect_left, bisect_right, insort
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from hashlib import sha256
from itertools import chain, compress, repeat
from random import Random

from entlink.hardware.device import (
    MAX_BATCH,
    MIN_CUTOFF_NS,
    Begin,
    Operate,
    Outcomes,
    Rule,
    Sample,
    Sampled,
    Streams,
)
from entlink.hardware.optics import Batch, SampledPairs, Trigger
from entlink.model.names import measuring_nonce, pair_prefix
from entlink.model.physics import Calibration, werner_fidelity
from entlink.model.time import NEVER, SECOND
from entlink.simulator.measuring import Measuring
from entlink.simulator.memory import Half, Memory, Pair, Timers
from entlink.simulator.parcels import Parcel
from entlink.simulator.sampling import Sampling
from entlink.simulator.successes import Successes, settled, settling_ns
from entlink.simulator.truth import TruthWriter

_FORESEEN = 512
"""A set that is more successes away than this is looked for again after them."""
_WORTH_SKIPPING = 30
"""Fewer successes than this are played out, even in an idle memory."""
_MOST_MEASURED_AT_ONCE = 16 * MAX_BATCH
"""A process that has fallen further behind finds that the link was dark for the rest."""
_DIMMEST = 1e-30
_FASTEST = 0.1
"""Successes a nanosecond. Attempt times are whole nanoseconds."""
_LABELS = bytes(byte & 3 for byte in range(256))
_AS_CALIBRATED: tuple[Iterable[float | None], Iterable[float]] = repeat(None), repeat(1.0)


@dataclass(slots=True)
class _Orders:
    """What one end's device has been told."""

    epoch: tuple[int, int] | None = None
    rule: Rule = Rule()  # noqa: RUF009 (it is frozen)
    table: Streams = Streams((), [])  # noqa: RUF009


class Nature:
    """Of a fixed link. tunable.py has the other kind."""

    def __init__(
        self,
        link: str,
        calibration: Calibration,
        pairs: dict[int, Pair],
        timers: Timers,
        truth: TruthWriter,
        seed: str,
        now: int,
    ) -> None:
        def seed_for(purpose: str) -> int:
            return int.from_bytes(sha256(f"{seed}/{purpose}".encode()).digest())

        self.lit = True
        self.nonce: int | None = None
        self.cutoff_ns = self.longest_cutoff_ns = 0
        self.abandoned: list[int] = []
        self.counting = False
        self.trigger: Trigger | None = None
        self.is_stirred = False
        """Whether the last answer of `wake_at` is void."""
        self.memory = Memory(calibration, pairs, timers, Random(seed_for("memory")), truth)
        self.outcomes: list[tuple[Outcomes, Outcomes] | tuple[Sampled, Sampled]] = []
        """For the devices to push to their nodes."""
        self._link = link
        self._calibration = calibration
        self._delay_ns = calibration.herald_delay_ns
        self._truth = truth
        self._random = Random(seed_for("timed"))
        self._successes = self._new_successes(Random(seed_for("arrivals")))
        self._measuring = Measuring(self._fresh, seed_for("batches") - now)
        self._sampling: Sampling | None = None
        self._sampling_seed = seed_for("samples") - now
        self._ends = _Orders(), _Orders()
        self._timed: dict[int, int] = {}  # unclaimed pairs' resets by attempt time, oldest first
        self._held: list[int] = []  # the memory's busy qubits, as the successes reckon with them
        self._is_stale = False  # whether the memory may have changed since
        self._storing = False
        self._now = now  # every success up to this time has happened
        self._brightness = 1.0
        self._losses = [(0, 0.0)]  # from when new pairs lack how much fidelity
        # Later pairs have the calibration's fidelity.
        self._calibrated_since = 0 if calibration.best_fidelity is None else NEVER
        self._expected = (0.0, 0.0)  # before the conditions changed: truly, and as calibrated
        self._rates = self._rates_by_busy_qubits()

    # The station's side: see hardware/optics.py.

    def usable(self, trigger: Trigger, now: int) -> list[tuple[int, int]]:
        self.run(now)
        self.trigger = _, _, usable_ns, spare_ns, _ = trigger
        oldest, newest, reset_after = now - usable_ns, now - self._delay_ns, now + spare_ns
        return [p for p in self._timed.items() if oldest <= p[0] <= newest and p[1] >= reset_after]

    def settings(self, halves: list[int]) -> list[float]:
        return [1.0] * len(halves)

    def claim(self, halves: list[int], prefix: str, seq: int, bells: bytes, now: int) -> bytes:
        heralded = self._random.randbytes(len(halves)).translate(_LABELS)
        fidelities, settings = _AS_CALIBRATED
        if halves[0] <= self._calibrated_since:
            settings, usual = self.settings(halves), self._calibration.fidelity
            fidelities = [None if f == usual else f for f in map(self._fresh, settings, halves)]
        names = self._truth.born(halves, prefix, seq, bells, fidelities, settings, now)
        self._truth.attempted(now, self.so_far)
        pairs = map(Pair, names, heralded, [(Half(), Half()) for _ in halves], fidelities)
        self._hold(halves, pairs)
        return heralded

    def forget(self, now: int) -> bool:
        self.run(now)
        if halves := list(self._timed):
            self._hold(halves, [Pair(0, 0, (Half(), Half())) for _ in halves])
        self.longest_cutoff_ns = self.cutoff_ns
        return bool(halves)

    def next_batch(self, number: Callable[[int, int], int], now: int) -> Batch | None:
        closed = self._measuring.closed
        if not closed or closed[0].at > now - self._delay_ns:
            return None
        batch = heapq.heappop(closed)
        first_at, (epoch, nonce), readings = batch.first_at, batch.epoch, batch.readings
        seq = number(nonce, len(readings.bells))
        self._truth.measured(batch, pair_prefix(self._link, epoch, measuring_nonce(nonce)), seq)
        self._truth.attempted(now, self.so_far)
        lead = Outcomes(first_at, readings.bases_a, readings.bits_a)
        self.outcomes.append((lead, Outcomes(first_at, readings.bases_b, readings.bits_b)))
        return Batch(nonce, batch.stream, first_at, readings.bells, seq)

    def sampled(self, number: int, now: int) -> SampledPairs | None:
        if (sampling := self._sampling) is None or sampling.sample.number != number:
            return None
        self.run(now)
        if not sampling.is_over(now):
            return None
        self._sample_until(sampling, now)
        self._set_sampling(None, now)
        pairs, outcomes = sampling.results(self._fidelity)
        self.outcomes.append(outcomes)
        return pairs

    def attempts(self, now: int) -> tuple[float, int]:
        self.run(now, _WORTH_SKIPPING)
        successes = self._successes
        return self._expected[1] + successes.expected(now) / self._brightness, successes.taken

    # The devices' side: see hardware/device.py.

    def begin(self, end: int, begin: Begin, now: int) -> None:
        self.run(now)
        self.abandoned += self._timed
        self.forget(now)
        self.memory.begin(end, begin.keep, now + max(begin.within_ns, 0))
        orders, epoch = self._ends[end], (begin.epoch, begin.nonce)
        orders.epoch, orders.rule, orders.table = epoch, Rule(), Streams((), [])
        self._measuring.begin(epoch, now)
        self._choose(now)

    def set_rule(self, end: int, rule: Rule, now: int) -> None:
        self.run(now)
        self._ends[end].rule = rule
        self._choose(now)

    def set_streams(self, end: int, table: Streams, now: int) -> None:
        self.run(now)
        self._ends[end].table = table
        lead, follower = self._ends
        if lead.epoch == follower.epoch and lead.table.streams == follower.table.streams:
            self._measuring.follow(lead.table, follower.table, now)
        self._choose(now)

    def sample(self, end: int, sample: Sample, now: int) -> None:
        self.run(now)
        if now >= sample.until:
            return
        if (sampling := self._sampling) is None or sampling.sample != sample:
            random = Random(self._sampling_seed + now)
            sampling = Sampling(sample, random)
            self._set_sampling(sampling, now)
        sampling.ends.add(end)
        self._sample_until(sampling, now)

    def keep(self, end: int, halves: list[int], until: int, now: int) -> None:
        self.memory.keep(end, halves, min(max(until, now), NEVER))
        self._follow_memory()

    def release(self, end: int, halves: list[int], by_application: bool, now: int) -> None:
        self.memory.release(end, halves, by_application, now)
        self._follow_memory()

    def discard(self, end: int, before: int, now: int) -> None:
        self.release(end, [at for at in self.memory.unkept[end] if at <= before], False, now)

    def operate(self, end: int, command: Operate, now: int) -> list[int | Parcel | None]:
        for half, pauli in command.corrections.items():
            self.memory.correct(end, half, pauli)
        results = [self.memory.act(end, action, now) for action in command.actions]
        self._follow_memory()
        return results

    # The simulator's side.

    def set_conditions(self, lit: bool, brightness: float, fidelity_loss: float, now: int) -> None:
        """The true success chance and fidelity can depart from the calibration's."""
        self.run(now)
        if self._sampling:
            self._sample_until(self._sampling, now)
        self._successes.restart(now, (), [], 0)
        self._expected = self.so_far()[0], self.attempts(now)[0]
        self._successes.spent = 0.0
        self.lit, self._brightness = lit, max(brightness, _DIMMEST)
        self._rates = self._rates_by_busy_qubits()
        if fidelity_loss != self._losses[-1][1]:
            del self._losses[: self._loss_index(min(self._timed, default=now))]
            self._losses.append((now, fidelity_loss))
            if self._calibration.best_fidelity is None:
                self._calibrated_since = NEVER if fidelity_loss else now
            self._measuring.follow_fidelity(now)
        self._choose(now)

    def is_awaited(self) -> bool:
        """Whether the coming successes can give the station something to report."""
        return self.trigger is not None or self._measuring.turns is not None

    def so_far(self) -> tuple[float, int]:
        return self._expected[0] + self._successes.expected(self._now), self._successes.taken

    def run(self, now: int, counted: int = 0) -> None:
        """Let the successes up to `now` happen. Idle time is skipped, after `counted` of them."""
        if self._is_stale:
            self._amend()
        if now <= self._now:
            return
        if self._measuring.turns:
            self._measure_until(now)
        self._measuring.close_ripe(now)
        if self._sampling:
            self._sample_until(self._sampling, now)
        if self._storing:
            self._store_until(now, counted)
        timed = self._timed
        if timed and min(timed.values()) <= now:
            self._timed = {at: reset for at, reset in timed.items() if reset > now}
        self._now = now

    def wake_at(self, until: int) -> int:
        """When the trigger fires or a batch is ready. It looks no further ahead than `until`."""
        self.is_stirred = False
        at = self._measuring.next_close(self._successes, until)
        if self.trigger is not None:
            at = self._triggered_at(self.trigger, at, until)
        return at + self._delay_ns

    def _new_successes(self, random: Random) -> Successes:
        return Successes(random)

    def _rates_by_busy_qubits(self) -> list[float]:
        link = self._calibration
        rate = min(link.emitter_rate / SECOND, _FASTEST / link.emitters) * self._brightness
        rate *= 1 - (self._sampling.share if self._sampling else 0)
        return [min(link.emitters, free) * rate for free in range(link.qubits, -1, -1)]

    def _fresh(self, setting: float, attempt: int = NEVER) -> float:
        """The true fidelity of a new pair."""
        return self._fidelity(setting, 0, self._loss(attempt))

    def _fidelity(self, setting: float, age_ns: int, loss: float) -> float:
        link = self._calibration
        fresh = max(link.fresh(setting) - loss, 0.25)
        return werner_fidelity(fresh, link.decay_ms, age_ns) if age_ns else fresh

    def _loss(self, attempt: int) -> float:
        return self._losses[self._loss_index(attempt)][1]

    def _loss_index(self, attempt: int) -> int:
        return max(bisect_left(self._losses, (attempt,)) - 1, 0)

    def _hold(self, halves: list[int], pairs: Iterable[Pair]) -> None:
        """Their qubits stay busy for as long as before, so the successes are as foreseen."""
        resets = dict(zip(halves, map(self._timed.pop, halves), strict=True))
        self.memory.add(dict(zip(halves, pairs, strict=True)), resets)
        self._held = self.memory.busy(self._now)

    def _follow_memory(self) -> None:
        """The memory knows when its qubits were freed, so this can wait if nothing else does."""
        self._is_stale = True
        if self.is_awaited():
            self._amend()

    def _amend(self) -> None:
        now, self._is_stale = self._now, False
        earlier, self._held = self._held, self.memory.busy(now)
        if self._held != earlier[bisect_right(earlier, now) :]:
            self._successes.amend(now, self._busy(now))
            self.is_stirred = True

    def _choose(self, now: int) -> None:
        """Work out what the two devices' rules make of the next success."""
        (lead, follower), measuring = self._ends, self._measuring
        self.nonce = lead.epoch[1] if lead.epoch and lead.epoch == follower.epoch else None
        rule, measuring.turns = lead.rule, None
        may_measure = rule.first or rule.shared
        agreed = self.nonce is not None and rule == follower.rule
        if agreed and may_measure:
            agreed = lead.table.streams == follower.table.streams
        if agreed:
            if may_measure and self.lit:
                measuring.choose(rule, lead.table)
            stores = rule.cutoff_ns > 0 and not measuring.turns
            self.cutoff_ns = min(max(rule.cutoff_ns, MIN_CUTOFF_NS), NEVER) if stores else 0
        self.longest_cutoff_ns = max(self.cutoff_ns, self.longest_cutoff_ns if self._timed else 0)
        self._storing = agreed and self.lit and self.cutoff_ns > 0
        # Counting an idle link that is as calibrated could only show that it is.
        self.counting = measuring.turns is not None or self._brightness != 1
        self._restart(now)

    def _restart(self, now: int) -> None:
        self._held, self._is_stale, self.is_stirred = self.memory.busy(now), False, True
        rates = self._rates if self._storing or self._measuring.turns else ()
        self._successes.restart(now, rates, self._busy(now), self.cutoff_ns)

    def _busy(self, now: int) -> list[int]:
        busy = sorted([*self._held, *filter(now.__lt__, self._timed.values())])
        return busy[-self._calibration.qubits :]  # A restart may have taken qubits away.

    def _measure_until(self, now: int) -> None:
        successes, measuring, room = self._successes, self._measuring, _MOST_MEASURED_AT_ONCE
        while (turns := measuring.turns) and (times := successes.take(now, min(turns.left, room))):
            measuring.deal(turns, times)
            self._now, room = times[-1], room - len(times)
            if not turns.left:
                self._choose(self._now)
        if measuring.turns and not room:
            successes.restart(self._now, (), [], 0)
            self._restart(now)

    def _set_sampling(self, sampling: Sampling | None, now: int) -> None:
        """Its share of the attempts is taken from the rest."""
        self._sampling, rates = sampling, self._rates
        self._rates = self._rates_by_busy_qubits()
        if self._rates != rates:
            self._restart(now)

    def _sample_until(self, sampling: Sampling, now: int) -> None:
        """Call before the expired pairs are forgotten. Those measured at once lag by one call."""
        if len(sampling.ends) < len(self._ends):
            return
        since, loss = self._losses[-1]
        if sampling.share:
            sampling.take_share(self._now, self.so_far()[0], self._present_setting(), loss)
        if sampling.room > 0:
            if self._storing:
                self._start_timers(self._successes.take(now, sampling.room + len(self._rates)))
            timed, until = self._timed, min(now, sampling.sample.until)
            if expired := list(compress(timed, map(until.__ge__, timed.values()))):
                losses = repeat(loss) if expired[0] > since else map(self._loss, expired)
                sampling.expire(
                    expired, self.settings(expired), map(timed.__getitem__, expired), losses
                )

    def _present_setting(self) -> float:
        return 1.0

    def _store_until(self, now: int, counted: int) -> None:
        sampling = self._sampling  # Its share is of the attempts that are played.
        is_shared = sampling and sampling.share and self._now < sampling.sample.until
        is_watched = self.trigger is not None or is_shared
        if not is_watched and (now - self._now) * self._rates[0] > _WORTH_SKIPPING:
            if counted:
                self._start_timers(self._successes.take(now, counted))
            self._skip_idle_time(now)
        self._start_timers(self._successes.take(now))

    def _start_timers(self, times: list[int]) -> None:
        self._timed.update(zip(times, map(self.cutoff_ns.__add__, times), strict=True))

    def _skip_idle_time(self, until: int) -> None:
        """Go to the end of the last spell in which the memory was left alone until it settled."""
        held, cutoff_ns = self._held, self.cutoff_ns
        earliest = max([self._now, *self._timed.values()])
        while until - earliest > cutoff_ns:
            freed = bisect_left(held, until)
            since = max(held[freed - 1], earliest) if freed else earliest
            rates = self._rates[len(held) - freed :]
            if len(rates) > 1 and until - since > settling_ns(rates, cutoff_ns):
                self._successes.restart(self._now, (), [], 0)
                self._timed = {}
                self._start_timers(settled(rates, cutoff_ns, self._random, until))
                self._restart(until)
                return
            until = since

    def _triggered_at(self, trigger: Trigger, soonest: int, until: int) -> int:
        """The attempt whose herald fires it, or a time to look again, or `soonest`."""
        count, patience_ns, usable_ns, spare_ns, _ = trigger
        delay_ns = self._delay_ns
        patience_ns = max(patience_ns - delay_ns, 0)
        last_chances: list[int] = []  # for each pair, the last attempt with which it can be bound
        for at, reset in self._coming(trigger, until):
            if at >= soonest:
                break
            last_chance = min(at + usable_ns, reset - spare_ns) - delay_ns
            if last_chance >= at and last_chance + delay_ns >= self._now:
                insort(last_chances, last_chance)
                if len(last_chances) >= count and last_chances[-count] >= at:
                    return at
                if at + patience_ns <= last_chance:
                    soonest = min(soonest, at + patience_ns)
        times = self._successes.times
        return min(soonest, times[-1]) if len(times) >= _FORESEEN else soonest

    def _coming(self, trigger: Trigger, until: int) -> Iterable[tuple[int, int]]:
        """The attempt and reset times of the stored pairs, present and to come."""
        return chain(self._timed.items(), self._foreseen(trigger.pairs, until))

    def _foreseen(self, count: int, until: int) -> Iterator[tuple[int, int]]:
        successes, known = self._successes, 0
        while self._storing and known < count + _FORESEEN:
            successes.work_out(max(known + 4, count - len(self._timed)), until)
            if not (times := successes.times[known:]):
                return
            known += len(times)
            yield from zip(times, map(self.cutoff_ns.__add__, times), strict=True)
