"""A waiting list of one: an order that would be refused waits for its chance to rise.

python -m benchmarks.planner.standby
"""

from multiprocessing import Pool
from random import Random

from benchmarks.planner.calibration import hardware, poisson
from benchmarks.planner.fairness import SENSING
from benchmarks.planner.link_model import Delays, LinkModel
from entlink.model.orders import Reason
from entlink.model.time import MS, SECOND, US
from entlink.planner import policies
from entlink.planner.admission import Admission
from entlink.planner.interface import Job
from entlink.scenario.capacity import physical_limit

SECONDS = 400
LINK = hardware(20, 20, 80)
DELAYS = Delays(400 * US, 700 * US, 2500 * US, 2 * MS, 5 * MS, 0.25)
VARIANTS = [  # longest wait in ms; chance to be admitted meanwhile, and at its end; least chance
    (0, 0, 0, 0),
    (50, 0.97, 0.95, 0.3),
    (50, 0.995, 0.96, 0.3),
    (100, 0.95, 0.95, 0.3),
    (100, 0.99, 0.95, 0.3),
    (140, 0.99, 0.95, 0.2),
]


class Standby(LinkModel):
    waiting = None

    def _arrive(self, request):
        terms = request.terms
        deadline = request.at + terms.deadline_ns - terms.verdict_margin_ns
        job = Job("", request.flow, request.weight, terms, deadline, terms.pairs, terms.pairs)
        self._answer()
        request.quote, request.waited_ns = self._policy.admit(job, self._view()), 0
        near = request.quote.reason is Reason.OVERLOADED and request.quote.chance >= self.least
        if request.admitted:
            self._take_on(job, request)
        elif self.wait_ns and near:
            self.waiting = (job, request)
            self._at(self._now + self.wait_ns, self._last_look, request)
        self._decide()

    def _take_on(self, job, request):
        self._requests[job], request.last_progress = request, self._now
        self._at(self._now + self._delays.ready_ns, self._ready, job)
        self._at(job.deadline, self._expire, job)

    def _answer(self):
        if self.waiting:
            self.waiting[1].waited_ns, self.waiting = self._now - self.waiting[1].at, None

    def _last_look(self, request):
        if self.waiting and self.waiting[1] is request:
            self._look(self.at_last)
            self._answer()
            self._decide()

    def _look(self, enough):
        (job, request), view, policy = self.waiting, self._view(), self._policy
        chance = Admission(policy._state, policy._forecast(view)).judge(job).chance
        if chance >= enough:
            request.quote = policy.admit(job, view)
            if request.admitted:
                self._take_on(job, request)
        if not self.least <= chance < enough:
            self._answer()

    def _heralds(self, halves, as_of):
        super()._heralds(halves, as_of)
        if self.waiting:
            self._look(self.meanwhile)
            self._decide()


def play(variant, seed):
    capacity, rng = physical_limit(LINK, SENSING).sets_per_s, Random(seed)
    requests = [r for end in "ab" for r in poisson(rng, end, SENSING, 0.75 * capacity, SECONDS)]
    model = Standby(LINK, policies.create("entlink", LINK, Random(1)), seed, DELAYS)
    model.wait_ns, model.meanwhile, model.at_last, model.least = variant[0] * MS, *variant[1:]
    model.run(requests, (SECONDS + 1) * SECOND)
    fulfilled = sum(r.fulfilled for r in requests)
    waits = sorted(r.waited_ns for r in requests)
    kept = fulfilled / sum(r.admitted for r in requests)
    waited = sum(map(bool, waits)) / len(waits)
    return fulfilled / SECONDS / capacity, kept, waited, waits[len(waits) * 99 // 100] / MS


if __name__ == "__main__":
    with Pool() as pool:
        for variant in VARIANTS:
            runs = pool.starmap(play, [(variant, 1), (variant, 2)])
            print(variant, [round(sum(pair) / 2, 4) for pair in zip(*runs, strict=True)])
