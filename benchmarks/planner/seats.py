"""Provisional seats: an order that just misses its confidence queues, and is answered later.

python -m benchmarks.planner.seats
"""

from multiprocessing import Pool
from random import Random

from msgspec.structs import replace

from benchmarks.planner.calibration import hardware, poisson
from benchmarks.planner.fairness import SENSING
from benchmarks.planner.link_model import DELAYS, LinkModel
from entlink.model.orders import Quote, Reason
from entlink.model.time import MS, SECOND
from entlink.planner.admission import _chance
from entlink.planner.interface import Job
from entlink.planner.planner import Planner
from entlink.scenario.capacity import physical_limit

SECONDS, SEEDS = 200, 4
LINK = hardware(20, 20, 80)
VARIANTS = [  # chance to be seated, confirmed and unseated; longest wait in ms
    *[(least, 0, 0, 0) for least in (0.95, 0.93, 0.9, 0.8, 0.6, 0.05)],
    *[(0.8, 0.97, 0.5, wait_ms) for wait_ms in (50, 100, 190)],
    *[(0.6, 0.98, 0.3, wait_ms) for wait_ms in (100, 190)],
]


class Seats(LinkModel):
    def __init__(self, variant, seed):
        super().__init__(LINK, Planner(LINK), seed, DELAYS["brisk"])
        self._least, self._confirmed, self._unseated, self._wait_ms = variant
        self._pending = {}

    def _arrive(self, request):
        terms = replace(request.terms, confidence=self._least)
        deadline = request.at + terms.deadline_ns - terms.verdict_margin_ns
        job = Job("", request.flow, 1.0, terms, deadline, terms.pairs, terms.pairs)
        request.quote, request.waited_ns = self._policy.admit(job, self._view()), 0
        if request.admitted:
            self._requests[job] = request
            self._at(deadline, self._expire, job)
            if request.quote.chance >= SENSING.confidence or not self._wait_ms:
                self._at(self._now + self._delays.ready_ns, self._ready, job)
            else:
                self._pending[job] = request
                self._at(self._now + self._wait_ms * MS, self._last_look, job)
        self._decide()

    def _chance(self, job):
        forecast, queue = self._policy._forecast(self._view()), self._policy._state.queue
        index = [entry.job for entry in queue].index(job)
        return _chance(forecast, queue[index], forecast.walk(queue)[index])

    def _answer(self, job, chance, enough):
        request = self._pending.pop(job)
        request.waited_ns = self._now - request.at
        request.quote = Quote(chance, None if chance >= enough else Reason.OVERLOADED)
        if request.admitted:
            self._at(self._now + self._delays.ready_ns, self._ready, job)
        else:
            self._end(job)

    def _end(self, job):
        if job in self._pending:
            self._answer(job, 0.0, 1.0)
        else:
            super()._end(job)

    def _last_look(self, job):
        if job in self._pending:
            self._answer(job, self._chance(job), SENSING.confidence)
            self._decide()

    def _heralds(self, halves, as_of):
        super()._heralds(halves, as_of)
        for job in list(self._pending):
            if not self._unseated <= (chance := self._chance(job)) < self._confirmed:
                self._answer(job, chance, self._confirmed)
                self._decide()


def play(variant, seed):
    capacity, rng = physical_limit(LINK, SENSING).sets_per_s, Random(seed)
    requests = [r for end in "ab" for r in poisson(rng, end, SENSING, 0.75 * capacity, SECONDS)]
    Seats(variant, seed).run(requests, (SECONDS + 1) * SECOND)
    fulfilled = sum(r.fulfilled for r in requests)
    waits = sorted(r.waited_ns for r in requests)
    kept = fulfilled / sum(r.admitted for r in requests)
    waited = sum(map(bool, waits)) / len(waits)
    return fulfilled / SECONDS / capacity, kept, waited, waits[len(waits) * 99 // 100] / MS


if __name__ == "__main__":
    with Pool(SEEDS) as pool:
        for variant in VARIANTS:
            runs = pool.starmap(play, [(variant, seed) for seed in range(SEEDS)])
            print(variant, [round(sum(column) / SEEDS, 4) for column in zip(*runs, strict=True)])
