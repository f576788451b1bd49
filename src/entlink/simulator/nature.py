"""One link's physics: the optics that the station sees, and the hardware behind both devices.

Nothing is worked out until somebody looks or makes a change, and `wake_at` says when that will
next matter. The station is not told: it is only woken, as a detector would wake it.
"""

import heapq
from collections.abc import Callable
from dataclasses import dataclass
from hashlib import sha256
from random import Random

from entlink.hardware.device import Begin, Operate, Outcomes, Rule, Streams
from entlink.hardware.optics import Batch, Trigger
from entlink.model.names import measuring_nonce, pair_prefix
from entlink.model.physics import Calibration
from entlink.model.time import MS, NEVER, SECOND
from entlink.simulator.measuring import Measuring
from entlink.simulator.memory import Half, Memory, Pair, Timers
from entlink.simulator.successes import Successes, settled, settling_ns
from entlink.simulator.truth import Truth

_FORESEEN = 512
"""A set that is more successes away than this is looked for again after them."""
_WORTH_SKIPPING = 100
"""Fewer successes than this are played out, and so count as attempts, even in an idle memory."""
_DIMMEST = 1e-9
_RECORD_RESETS_WITHIN_NS = 2 * MS


@dataclass(slots=True)
class _Orders:
    """What one end's device has been told."""

    epoch: tuple[int, int] | None = None
    rule: Rule = Rule()  # noqa: RUF009 (it is frozen)
    table: Streams = Streams((), [])  # noqa: RUF009


class Nature:
    def __init__(
        self,
        link: str,
        calibration: Calibration,
        pairs: dict[int, Pair],
        timers: Timers,
        truth: Truth,
        seed: str,
        now: int,
    ) -> None:
        def seed_for(purpose: str) -> int:
            return int.from_bytes(sha256(f"{seed}/{purpose}".encode()).digest())

        self.lit = True
        self.nonce: int | None = None
        self.cutoff_ns = 0
        self.measuring = False
        self.trigger: Trigger | None = None
        self.memory = Memory(calibration, pairs, timers, Random(seed_for("memory")), truth)
        self.outcomes: list[tuple[Outcomes, Outcomes]] = []
        """For the devices to push to their nodes."""
        self._link = link
        self._calibration = calibration
        self._delay_ns = calibration.herald_delay_ns
        self._truth = truth
        self._random = Random(seed_for("timed"))
        self._successes = Successes(Random(seed_for("arrivals")))
        self._measuring = Measuring(calibration.fidelity, seed_for("batches") - now)
        self._ends = _Orders(), _Orders()
        self._timed: dict[int, int] = {}  # unclaimed pairs' resets by attempt time, oldest first
        self._attempting = False
        self._now = now  # everything up to this time has happened
        self._brightness = 1.0
        self._noisy: tuple[int, int, float] = (0, 0, 0.0)  # from, until and the new pairs' fidelity
        self._calibrated = (0.0, 0.0)  # expected successes when the brightness changed: ours, its
        self._rates = self._rates_by_busy_qubits()

    # The station's side: see hardware/optics.py.

    def usable(self, now: int) -> list[tuple[int, int]]:
        self.run(now)
        assert self.trigger is not None
        _, _, usable_ns, spare_ns = self.trigger
        oldest, newest, reset_after = now - usable_ns, now - self._delay_ns, now + spare_ns
        return [p for p in self._timed.items() if oldest <= p[0] <= newest and p[1] >= reset_after]

    def claim(self, halves: list[int], prefix: str, seq: int, bells: bytes, now: int) -> bytes:
        heralded = bytes([byte & 3 for byte in self._random.randbytes(len(halves))])
        names = self._truth.born(halves, prefix, seq, bells, now, self.so_far())
        pairs = {
            at: Pair(name, bell, (Half(), Half()))
            for at, name, bell in zip(halves, names, heralded, strict=True)
        }
        since, until, fidelity = self._noisy
        if halves[0] < until:
            for at in (at for at in halves if since <= at < until):
                pairs[at].fidelity = fidelity
        self.memory.add(pairs, {at: self._timed.pop(at) for at in halves})
        return heralded

    def forget(self, now: int) -> bool:
        self.run(now)
        timed, self._timed = self._timed, {}
        self.memory.add({at: Pair(0, 0, (Half(), Half())) for at in timed}, timed)
        return bool(timed)

    def next_batch(self, number: Callable[[int, int], int], now: int) -> Batch | None:
        closed = self._measuring.closed
        if not closed or closed[0].at > now - self._delay_ns:
            return None
        _, first_at, last_at, stream, (epoch, nonce), readings = heapq.heappop(closed)
        seq, prefix = (
            number(nonce, len(readings.bells)),
            pair_prefix(self._link, epoch, measuring_nonce(nonce)),
        )
        seqs = list(range(seq, seq + len(readings.bells)))
        self._truth.measured(first_at, last_at, prefix, seqs, readings)
        self._truth.attempted(now, self.so_far())
        lead = Outcomes(first_at, readings.bases_a, readings.bits_a)
        self.outcomes.append((lead, Outcomes(first_at, readings.bases_b, readings.bits_b)))
        return Batch(nonce, stream, first_at, readings.bells, seq)

    def attempts(self, now: int) -> tuple[float, int]:
        self.run(now)
        ours, its = self._calibrated
        expected, made = self.so_far()
        return its + (expected - ours) / self._brightness, made

    # The devices' side: see hardware/device.py.

    def begin(self, end: int, begin: Begin, now: int) -> None:
        self.forget(now)
        self.memory.begin(end, begin.keep, now + begin.within_ns)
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

    def keep(self, end: int, halves: list[int], until: int, now: int) -> None:
        self.run(now)
        self.memory.keep(end, halves, max(until, now))
        self._restart(now)

    def release(self, end: int, halves: list[int], by_application: bool, now: int) -> None:
        self.run(now)
        self.memory.release(end, halves, by_application, now)
        self._restart(now)

    def discard(self, end: int, before: int, now: int) -> None:
        self.release(end, [at for at in self.memory.unkept[end] if at <= before], False, now)

    def operate(self, end: int, command: Operate, now: int) -> list[int | None]:
        self.run(now)
        for half, pauli in command.corrections.items():
            self.memory.correct(end, half, pauli)
        results = [self.memory.act(end, action, now) for action in command.actions]
        self._restart(now)
        return results

    # The simulator's side.

    def set_conditions(self, lit: bool, brightness: float, fidelity_loss: float, now: int) -> None:
        """The true success chance and fidelity can depart from the calibration's."""
        its, _ = self.attempts(now)
        self._calibrated = self.so_far()[0], its
        self.lit, self._brightness = lit, max(brightness, _DIMMEST)
        self._rates = self._rates_by_busy_qubits()
        since, until, noisy = self._noisy
        fidelity = max(self._calibration.fidelity - fidelity_loss, 0.25)
        if fidelity != (noisy if until == NEVER else self._calibration.fidelity):
            self._noisy = (now, NEVER, fidelity) if fidelity_loss else (since, now, noisy)
            self._measuring.set_fidelity(fidelity, now)
        self._choose(now)

    def so_far(self) -> tuple[float, int]:
        return self._successes.expected(self._now), self._successes.taken

    def run(self, now: int) -> None:
        """Let everything happen, up to `now`."""
        if now <= self._now:
            return
        while (reset_at := self.memory.next_reset) <= now:
            self._attempt_until(reset_at)
            self.memory.reset_due(reset_at)
            self._restart(self._now)
        self._attempt_until(now)

    def wake_at(self) -> int:
        """When the station's trigger fires, a batch is ready, or the truth has news."""
        at = self._measuring.next_close(self._successes, self._rates[0], self._now)
        if self.trigger is not None:
            at = min(at, self._triggered_at(self.trigger))
        return min(at + self._delay_ns, self.memory.next_reset + _RECORD_RESETS_WITHIN_NS)

    def _rates_by_busy_qubits(self) -> list[float]:
        link = self._calibration
        rate = link.attempt_hz * min(link.success_prob * self._brightness, 1) / SECOND
        return [min(link.emitters, free) * rate for free in range(link.qubits, -1, -1)]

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
            self.cutoff_ns = 0 if measuring.turns else rule.cutoff_ns
        self.measuring = measuring.turns is not None
        self._attempting = self.measuring or (agreed and self.lit and self.cutoff_ns > 0)
        self._restart(now)

    def _restart(self, now: int) -> None:
        busy = sorted([*self.memory.busy(), *self._timed.values()])
        del busy[: -self._calibration.qubits]  # A restart may have taken qubits away.
        self._successes.restart(now, self._rates if self._attempting else (), busy, self.cutoff_ns)

    def _attempt_until(self, now: int) -> None:
        successes, measuring = self._successes, self._measuring
        while (turns := measuring.turns) and (times := successes.take(now, turns.left)):
            measuring.deal(turns, times)
            if not turns.left:
                self._now = times[-1]
                self._choose(times[-1])
        measuring.close_ripe(now)
        timed, cutoff_ns = self._timed, self.cutoff_ns
        if self._attempting and not self.measuring:
            if self.trigger is None and (rates := self._rates_once_settled(now - self._now)):
                successes.restart(self._now, (), [], 0)
                self._timed = {
                    at: at + cutoff_ns for at in settled(rates, cutoff_ns, self._random, now)
                }
                self._now = now
                self._restart(now)
                return
            for at in successes.take(now):
                timed[at] = at + cutoff_ns
        if timed and min(timed.values()) <= now:
            self._timed = {at: reset for at, reset in timed.items() if reset > now}
        self._now = max(now, self._now)

    def _rates_once_settled(self, idle_ns: int) -> list[float]:
        """By the number of timed halves, if the memory has been left alone for long enough."""
        if idle_ns < 2 * self.cutoff_ns or idle_ns * self._rates[0] < _WORTH_SKIPPING:
            return []
        rates = self._rates[len(self.memory.busy()) :]
        return rates if len(rates) > 1 and idle_ns > settling_ns(rates, self.cutoff_ns) else []

    def _triggered_at(self, trigger: Trigger) -> int:
        """The attempt whose herald fires it, or a time by which to look again."""
        count, patience_ns, usable_ns, spare_ns = trigger
        successes, delay_ns, now = self._successes, self._delay_ns, self._now
        # Each pair's attempt time, and the last attempt with which it can be bound.
        known = [(at, min(at + usable_ns, reset - spare_ns)) for at, reset in self._timed.items()]
        known = [(at, until - delay_ns) for at, until in known if until > now]
        window_ns = min(usable_ns, self.cutoff_ns - spare_ns) - delay_ns
        storing, present = self._attempting and not self.measuring, len(known)
        patient_until = NEVER
        for last in range(present + count + _FORESEEN):
            if last >= present:
                if not (storing and successes.work_out(last + 1 - present, patient_until)):
                    return patient_until
                at = successes.times[last - present]
                known.append((at, at + window_ns))
            if not last:
                patient_until = min(known[0][0] + max(patience_ns - delay_ns, 0), NEVER)
            if last >= count - 1 and known[last][0] <= known[last + 1 - count][1]:
                break
        return min(known[-1][0] if last >= present else known[last][0], patient_until)
