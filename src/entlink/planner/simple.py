"""Earliest deadline first, admitting on a Poisson count of successes."""

import math

from entlink.model.orders import Quote, Reason
from entlink.model.physics import Calibration
from entlink.model.time import MS, NEVER, SECOND
from entlink.planner.interface import Decision, Job, Share, View


class SimplePolicy:
    def __init__(self, calibration: Calibration) -> None:
        self._link = calibration
        self._jobs: list[Job] = []

    def quote(self, job: Job, view: View) -> Quote:
        link, terms = self._link, job.terms
        life = link.life_ns(terms.min_fidelity)
        if life < 0:
            return Quote(0, Reason.FIDELITY_UNREACHABLE)
        stored = terms.pairs if terms.together else 1
        if terms.mode == "keep" and stored > link.qubits:
            return Quote(0, Reason.TOO_FEW_QUBITS)
        rate = link.emitter_rate * min(link.emitters, link.qubits - stored / 2) / SECOND
        if terms.mode == "keep" and stored > 1 and rate * life < 0.7 * stored:
            return Quote(0, Reason.HOPELESS)
        need = terms.pairs + sum(j.remaining for j in self._jobs if j.deadline <= job.deadline)
        mean = max(rate * (job.deadline - view.now - view.slow_handover_ns), 1e-9)
        chance = min(0.999, math.erfc(math.sqrt(2) * (math.sqrt(need) - math.sqrt(mean))) / 2)
        return Quote(chance) if chance >= terms.confidence else Quote(chance, Reason.OVERLOADED, 50)

    def admit(self, job: Job, view: View) -> Quote:
        quote = self.quote(job, view)
        if quote.reason is None:
            self.restore(job, view)
        return quote

    def restore(self, job: Job, view: View) -> None:
        self._jobs.append(job)
        self._jobs.sort(key=lambda j: j.deadline)

    def remove(self, job: Job) -> None:
        if job in self._jobs:
            self._jobs.remove(job)

    def decide(self, view: View) -> Decision:
        decision, halves = Decision(), list(view.halves)
        for job in self._jobs:
            if job.terms.mode == "measure":
                batch_ns = min(SECOND, job.terms.deadline_ns // 10)
                decision.shares.append(Share(job, 1, 0, max(batch_ns, MS)))
            elif not decision.stock:
                life = self._link.life_ns(job.terms.min_fidelity) - view.slow_handover_ns
                while halves and halves[0] + life <= view.now:
                    decision.drop.append(halves.pop(0))
                count = min(len(halves), job.remaining, job.credit) if job.ready else 0
                if count == job.remaining or (count and not job.terms.together):
                    decision.assign.append((job, halves[:count]))
                    halves = halves[count:]
                else:
                    count = 0
                decision.stock = job.remaining - count
                if halves and decision.stock:
                    decision.wake_at = min(NEVER, halves[0] + life)
        if not decision.stock:
            decision.drop += halves
        return decision
