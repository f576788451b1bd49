"""One link's physics: the optics that the station sees, and the hardware behind both devices.

Nothing is worked out until somebody looks or makes a change, and `wake_at` says when that will
next matter. The station is not told: it is only woken, as a detector would wake it.
"""

import heapq
from bisect import bisect_left
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from hashlib import sha256
from itertools import repeat
from random import Random

from entlink._native import Successes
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
from entlink.model.slotted import Slotted
from entlink.model.time import NEVER, SECOND
from entlink.simulator.measuring import Measuring
from entlink.simulator.memory import Half, Memory, Pair, Timers
from entlink.simulator.parcels import Parcel
from entlink.simulator.sampling import Sampling
from entlink.simulator.truth import TruthWriter

Course = tuple[float, float, int, int]
"""The fields of a `Ramp`. With no pairs, the setting stays at the first."""

_PLAIN_COURSE: Course = 1.0, 1.0, 0, 0
_WORTH_SKIPPING = 30
"""Fewer successes than this are played out, even in an idle memory."""
_MOST_MEASURED_AT_ONCE = 16 * MAX_BATCH
"""A process that has fallen further behind finds that the link was dark for the rest."""
_DIMMEST = 1e-30
_FASTEST = 0.1
"""Successes a nanosecond. Attempt times are whole nanoseconds."""
_LABELS = bytes(byte & 3 for byte in range(256))
_AS_CALIBRATED: tuple[Iterable[float | None], Iterable[float]] = repeat(None), repeat(1.0)


def within_bounds(number: int) -> int:
    """A command can have any number, but the native code takes only those of 64 bits."""
    return number if 0 <= number <= NEVER else NEVER * (number > 0)


@dataclass(slots=True)
class _Orders:
    """What one end's device has been told."""

    epoch: tuple[int, int] | None = None
    rule: Rule = Rule()  # noqa: RUF009 (it is frozen)
    table: Streams = Streams((), [])  # noqa: RUF009


class Nature(metaclass=Slotted):
    """Of a fixed link. tunable.py has the other kind."""

    times_sets = True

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
        self.has_news = False
        """Whether the station is to look at the optics, as the devices' rules have changed."""
        self.memory = Memory(calibration, pairs, timers, Random(seed_for("memory")), truth)
        self.outcomes: list[tuple[Outcomes, Outcomes] | tuple[Sampled, Sampled]] = []
        """For the devices to push to their nodes."""
        self._link = link
        self._calibration = calibration
        self._delay_ns = calibration.herald_delay_ns
        self._truth = truth
        self._random = Random(seed_for("timed"))
        arrivals_seed = seed_for("arrivals") % 2**64
        self._successes = Successes(
            calibration.qubits, calibration.emitters, self._delay_ns, arrivals_seed, now
        )
        self._measuring = Measuring(self._fresh, seed_for("batches") - now)
        self._sampling: Sampling | None = None
        self._sampling_seed = seed_for("samples") - now
        self._ends = _Orders(), _Orders()
        self._claimed = *timers, *self.memory.unkept
        self._has_streams = False
        self._storing = False
        self._now = now  # every success up to this time has happened
        self._brightness = 1.0
        self._losses = [(0, 0.0)]  # from when new pairs lack how much fidelity
        # Later pairs have the calibration's fidelity.
        self._calibrated_since = 0 if calibration.best_fidelity is None else NEVER
        self._expected = (0.0, 0.0)  # before the conditions changed: truly, and as calibrated
        self._rate = min(calibration.emitter_rate / SECOND, _FASTEST / calibration.emitters)
        self._worth_skipping_ns = 0.0
        self._follow_memory(now)

    # The station's side: see hardware/optics.py.

    def usable(self, trigger: Trigger, now: int) -> list[tuple[int, int]]:
        self.run(now)
        self.trigger = trigger
        return self._successes.usable(now, trigger)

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
        self._hold(halves, pairs, now)
        return heralded

    def forget(self, now: int) -> bool:
        self.run(now)
        if halves := self._unclaimed():
            self._hold(halves, [Pair(0, 0, (Half(), Half())) for _ in halves], now)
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
        self.abandoned += self._unclaimed()
        self.forget(now)
        self.memory.begin(end, begin.keep, now + max(begin.within_ns, 0))
        self._follow_memory(now)
        self.has_news = True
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
            self._has_streams = bool(table.streams)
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
        self.run(now)
        self.memory.keep(end, halves, min(max(until, now), NEVER))
        self._follow_memory(now)

    def release(self, end: int, halves: list[int], by_application: bool, now: int) -> None:
        self.run(now)
        self.memory.release(end, halves, by_application, now)
        self._follow_memory(now)

    def discard(self, end: int, before: int, now: int) -> None:
        self.release(end, [at for at in self.memory.unkept[end] if at <= before], False, now)

    def operate(self, end: int, command: Operate, now: int) -> list[int | Parcel | None]:
        self.run(now)
        for half, pauli in command.corrections.items():
            self.memory.correct(end, half, pauli)
        results = [self.memory.act(end, action, now) for action in command.actions]
        self._follow_memory(now)
        return results

    # The simulator's side.

    def set_conditions(self, lit: bool, brightness: float, fidelity_loss: float, now: int) -> None:
        """The true success chance and fidelity can depart from the calibration's."""
        self.run(now)
        if self._sampling:
            self._sample_until(self._sampling, now)
        self._expected = self.so_far()[0], self.attempts(now)[0]
        self.lit, self._brightness = lit, max(brightness, _DIMMEST)
        if fidelity_loss != self._losses[-1][1]:
            del self._losses[: self._loss_index(min(self._unclaimed(), default=now))]
            self._losses.append((now, fidelity_loss))
            if self._calibration.best_fidelity is None:
                self._calibrated_since = NEVER if fidelity_loss else now
            self._measuring.follow_fidelity(now)
        self._choose(now)
        self._successes.spent = 0.0

    def is_awaited(self) -> bool:
        """Whether the coming successes can give the station something to report."""
        return self.trigger is not None or self._measuring.turns is not None

    def so_far(self) -> tuple[float, int]:
        return self._expected[0] + self._successes.expected(self._now), self._successes.taken

    def run(self, now: int, counted: int = 0) -> None:
        """Let the successes up to `now` happen. Idle time is skipped, after `counted` of them."""
        if now <= self._now:
            return
        if self._has_streams:
            if self._measuring.turns:
                self._measure_until(now)
            self._measuring.close_ripe(now)
        if self.trigger is not None or now - self._now <= self._worth_skipping_ns:
            counted = NEVER
        if sampling := self._sampling:
            self._sample_until(sampling, now)
            if sampling.share and self._now < sampling.sample.until:
                counted = NEVER  # Its share is of the attempts that are played.
        self._successes.store(now, counted)
        self._now = now

    def wake_at(self, until: int) -> int:
        """When the trigger fires or a batch is ready. It looks no further ahead than `until`."""
        self.is_stirred, at = False, NEVER
        if self._has_streams or self._measuring.closed:
            at = self._measuring.next_close(self._successes, until) + self._delay_ns
        if self.trigger is not None:
            at = min(at, self._successes.fires_at(self._now, min(at, until), self.trigger))
        return at

    def _unclaimed(self) -> list[int]:
        return [at for at, _, _ in self._successes.unclaimed()]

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

    def _hold(self, halves: list[int], pairs: Iterable[Pair], now: int) -> None:
        self.memory.add(dict(zip(halves, pairs, strict=True)), self._successes.claim(halves))
        self._follow_memory(now)

    def _follow_memory(self, now: int) -> None:
        """Call after each change of the memory's timers. Nature must have run up to it."""
        self._successes.follow(now, *self._claimed)
        if self.trigger is not None or self._measuring.turns:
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
            self.has_news = True
            if may_measure and self.lit:
                measuring.choose(rule, lead.table)
            stores = rule.cutoff_ns > 0 and not measuring.turns
            self.cutoff_ns = min(max(rule.cutoff_ns, MIN_CUTOFF_NS), NEVER) if stores else 0
        if self.cutoff_ns > self.longest_cutoff_ns or not self._successes.count:
            self.longest_cutoff_ns = self.cutoff_ns
        self._storing = agreed and self.lit and self.cutoff_ns > 0
        # Counting an idle link that is as calibrated could only show that it is.
        self.counting = measuring.turns is not None or self._brightness != 1
        self._configure(now)

    def _configure(self, now: int) -> None:
        rate, course, self.is_stirred = 0.0, self._course(), True
        if self._storing or self._measuring.turns:
            rate = self._rate * self._brightness
            if self._sampling:  # Its share of the attempts is taken from the rest.
                rate *= 1 - self._sampling.share
        full_rate = rate * course[0] * self._calibration.emitters
        self._worth_skipping_ns = _WORTH_SKIPPING / full_rate if full_rate else NEVER
        cutoff_ns, timer, sets = self.cutoff_ns, self._ends[0].rule.set_timer, [0, 0, 0]
        if timer and cutoff_ns:
            cutoff_ns = within_bounds(max(timer.lone_cutoff_ns, MIN_CUTOFF_NS))
            sets = [*map(within_bounds, (timer.pairs, timer.within_ns, timer.set_cutoff_ns))]
        self._successes.configure(now, rate, cutoff_ns, course, *sets)

    def _course(self) -> Course:
        return _PLAIN_COURSE

    def _measure_until(self, now: int) -> None:
        successes, measuring, room = self._successes, self._measuring, _MOST_MEASURED_AT_ONCE
        while (turns := measuring.turns) and (times := successes.take(now, min(turns.left, room))):
            measuring.deal(turns, times)
            self._now, room = times[-1], room - len(times)
            if not turns.left:
                self._choose(self._now)
        if measuring.turns and not room:
            successes.configure(self._now, 0.0, 0, _PLAIN_COURSE, 0, 0, 0)
            successes.store(now, NEVER)
            self._configure(now)

    def _set_sampling(self, sampling: Sampling | None, now: int) -> None:
        self._sampling = sampling
        self._configure(now)

    def _sample_until(self, sampling: Sampling, now: int) -> None:
        """Call before the stored pairs expire. Those that are measured at once lag by one call."""
        if len(sampling.ends) < len(self._ends):
            return
        since, loss = self._losses[-1]
        if sampling.share:
            sampling.take_share(self._now, self.so_far()[0], self._course()[0], loss)
        if pairs := self._successes.expire(min(now, sampling.sample.until), sampling.room):
            is_steady = min(pairs)[0] > since
            sampling.expire(pairs, repeat(loss) if is_steady else [self._loss(p[0]) for p in pairs])
