"""Simple policies, to compare ours with. They state a chance of 0, as they work none out."""

from entlink.model.orders import Cause, Quote, Reason
from entlink.model.reservation import Place
from entlink.model.time import NEVER
from entlink.policy import explanations, limits, standing_admission
from entlink.policy.admission import PLACES
from entlink.policy.job import Job
from entlink.policy.margins import TIGHT
from entlink.policy.schedule import Schedule


class FirstComeFirstServed(Schedule):
    """The published protocol's policy, in which a failed order's halves are lost with it."""

    places = PLACES
    discards = True
    keeps_windows = False

    def quote(self, job: Job, now: int) -> Quote:
        if job.limits and (refusal := limits.refusal(self, job, job.limits, now)):
            return refusal
        if explanations.objection(self.link, job.terms):
            if job.terms.periods:
                return standing_admission.beyond_the_hardware(self, 0, job) or Quote(0.0)
            return explanations.beyond_the_hardware(self, job) or Quote(0.0)
        if len(self.queue.entries) >= self.places:
            return Quote(0.0, Reason.TOO_MANY_ORDERS, 100.0, cause=Cause.PLACES)
        return Quote(0.0)

    def admit(self, job: Job, now: int) -> Quote:
        if (quote := self.quote(job, now)).reason is None:
            self.restore(job, now)
        return quote

    def restore(self, job: Job, now: int) -> bool:
        """These policies promise no place, so a restored job goes where a new one would."""
        if job.reservation is None or job.reservation.place is not Place.HELD:
            self._reserve(job)
        if job.terms.periods:
            self._stand(job, now)
        else:
            plan = self.plan(job, TIGHT)
            rank = self._rank(job, plan.alone.time[0], now)
            self._enter(self.queue.forecast(job, plan, rank, 0, now), (), now)
        return True

    def _rank(self, job: Job, mean_ns: float, now: int) -> int:
        return now


class ShortQueue(FirstComeFirstServed):
    """The strongest simple rival that we know of for sensing orders."""

    places = 3
    discards = False


class EarliestDeadlineFirst(FirstComeFirstServed):
    discards = False

    def _rank(self, job: Job, mean_ns: float, now: int) -> int:
        return job.deadline


class WeightedFairQueueing(FirstComeFirstServed):
    """Orders are ranked by when they would end if each flow had its weighted part of the link."""

    def _rank(self, job: Job, mean_ns: float, now: int) -> int:
        own = [entry.rank for entry in self.queue.entries if entry.job.flow == job.flow]
        return min(max([now, *own]) + int(mean_ns / job.weight), NEVER)
