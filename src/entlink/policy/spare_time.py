"""Admission on a tunable link, which spends its spare time on better pairs."""

from entlink.model.time import SECOND
from entlink.policy.admission import LEAST_RISK, Admission
from entlink.policy.interface import Job
from entlink.policy.plans import CALM_LOAD, EASY, Plan, plan_for


class TunableAdmission(Admission):
    def plan(self, job: Job, worth: int) -> Plan:
        """The lowest of the settings 1, 2, 4... that leaves the link calm and the order early."""
        fastest = super().plan(job, worth)
        if worth != EASY or fastest.recipe is None or self.queue.entries:
            return fastest
        deadline_ns, setting = job.terms.deadline_ns, 1.0
        early_ns = min(deadline_ns / 2, max(deadline_ns / 8, SECOND))
        while setting < fastest.setting:
            plan = plan_for(self.link, self.rate, job.terms, job.delays, worth, setting)
            load = self._shares.load * plan.alone.time[0] / fastest.alone.time[0]
            if load < CALM_LOAD and plan.alone.risk(early_ns) < LEAST_RISK:
                return plan
            setting *= 2
        return fastest
