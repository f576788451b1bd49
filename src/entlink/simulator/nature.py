"""One link's physics: the optics that the station sees, and the hardware behind both devices."""

import heapq
from hashlib import sha256
from random import Random

from entlink.model.physics import Basis, Calibration
from entlink.model.time import NEVER
from entlink.simulator.arrivals import Arrivals
from entlink.simulator.cutoff import TimedHalves
from entlink.simulator.memory import Memory, Pair
from entlink.simulator.truth import Truth
from entlink.simulator.werner import Readings, StreamStatistics
from entlink.wire.device_messages import Measure, Outcomes, Rotate

FIBRE_NS_PER_KM = 4_897
"""Light in silica at 1550 nm, whose group index is 1.468."""


class Nature:
    """The station must have collected the successes up to `now` before any change is made."""

    def __init__(
        self, calibration: Calibration, pairs: dict[int, Pair], truth: Truth, seed: str, now: int
    ) -> None:
        def seed_for(purpose: str) -> int:
            return int.from_bytes(sha256(f"{seed}/{purpose}".encode()).digest())

        self._calibration = calibration
        self._truth = truth
        self._arrivals = Arrivals(Random(seed_for("arrivals")))
        self._batch_seed = seed_for("batches") - now
        self._rates = [  # by the number of free qubits
            min(calibration.emitters, free) * calibration.emitter_rate
            for free in range(calibration.qubits + 1)
        ]
        self._timed = TimedHalves(self._rates, seed_for("timed") - now)
        self._attempting = False
        self._born_at = 0
        self._nonces: list[int | None] = [None, None]
        self._statistics: dict[int, StreamStatistics] = {}
        self.read_out: list[tuple[int, int, Readings]] = []
        """Batches for `next_outcomes`: a heap, by the time to leave."""
        self.bases: tuple[dict[int, tuple[Basis, ...]], ...] = ({}, {})
        self.memory = Memory(calibration, pairs, Random(seed_for("memory")), truth)
        self.delay_ns = round(calibration.km * FIBRE_NS_PER_KM)
        self.lit = True

    # The station's side: see station/optics.py.

    def has_success(self, until: int) -> bool:
        return self._arrivals.next_at <= until

    def begun(self, nonce: int) -> bool:
        return self._nonces[0] == self._nonces[1] == nonce

    def has_bases(self, stream: int) -> bool:
        return stream in self.bases[0] and stream in self.bases[1]

    def set_attempting(self, attempting: bool, now: int) -> None:
        stops, self._attempting = self._attempting and not attempting, attempting
        self._arrivals.set_rate(self._rates[self.memory.free] if attempting else 0.0, now)
        if stops and now > self._born_at:
            self._truth.attempted(*self._arrivals.so_far())

    def store(self, until: int, prefix: str, seq: int) -> tuple[int, int] | None:
        at = self._arrivals.take_one(until, self._rates[self.memory.free - 1])
        if at == NEVER:
            return None
        self._born_at = at
        return at, self.memory.store(at, prefix, seq, at, self._arrivals.so_far()[1])

    def set_cutoff(self, cutoff_ns: int, now: int) -> None:
        self._timed.change(cutoff_ns, self.memory.free, now)

    def claim(self, count: int, prefix: str, seq: int, now: int) -> list[tuple[int, int]]:
        halves = enumerate(self._timed.take(count, now), seq)
        return [(at, self.memory.store(at, prefix, number, now)) for number, at in halves]

    def measure(self, until: int, limit: int) -> list[int]:
        return self._arrivals.take(until, limit)

    def close_batch(
        self, stream: int, times: list[int], prefix: str, seqs: list[int], now: int
    ) -> bytes:
        if stream not in self._statistics:
            self._statistics[stream] = StreamStatistics(
                self._calibration.fidelity, self.bases[0][stream], self.bases[1][stream]
            )
        # A generator for each batch, since a late wake-up closes them in a different order.
        readings = self._statistics[stream].draw(len(times), Random(self._batch_seed + times[0]))
        self._truth.measured(times[0], times[-1], prefix, seqs, readings)
        self._truth.attempted(*self._arrivals.so_far())
        heapq.heappush(self.read_out, (now + self.delay_ns, times[0], readings))
        return readings.bells

    def forecast_stored(self, count: int, until: int) -> int:
        free = self.memory.free
        if count > free:
            return NEVER
        return self._arrivals.time_after(self._rates[free - 1 : free - count : -1], until)

    def forecast_timed(self, count: int, since: int, until: int) -> int:
        return self._timed.time_of(count, since, until) if count <= self.memory.free else NEVER

    def forecast_measured(self, count: int, until: int) -> int:
        return self._arrivals.time_of(count, until)

    # The devices' side: see wire/device_messages.py.

    def begin(self, end: int, nonce: int, keep: list[int], now: int) -> None:
        self._nonces[end] = nonce
        self.bases[end].clear()
        self._statistics.clear()
        self.set_cutoff(0, now)
        kept = set(keep)
        self.release(
            end, [half for half in self.memory.halves(end) if half not in kept], False, now
        )

    def set_bases(self, end: int, stream: int, bases: tuple[Basis, ...]) -> None:
        self._statistics.pop(stream, None)
        if bases:
            self.bases[end][stream] = bases
        else:
            self.bases[end].pop(stream, None)

    def release(self, end: int, halves: list[int], by_application: bool, now: int) -> None:
        self.memory.release(end, halves, by_application, now)
        self._qubits_freed(now)

    def operate(self, end: int, actions: list[Rotate | Measure], now: int) -> list[int | None]:
        results = [self.memory.act(end, action, now) for action in actions]
        self._qubits_freed(now)
        return results

    def next_outcomes(self, now: int) -> tuple[Outcomes, Outcomes] | None:
        """What each device pushes for the next batch that is due, at the time of its herald."""
        if not self.read_out or self.read_out[0][0] > now:
            return None
        _, first_at, readings = heapq.heappop(self.read_out)
        return (
            Outcomes(first_at, readings.bases_a, readings.bits_a),
            Outcomes(first_at, readings.bases_b, readings.bits_b),
        )

    def _qubits_freed(self, now: int) -> None:
        if self._attempting:
            self.set_attempting(True, now)
        elif self._timed.cutoff_ns:
            self.set_cutoff(self._timed.cutoff_ns, now)
