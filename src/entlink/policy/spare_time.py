"""Admission on a tunable link, which spends its spare time on better pairs."""

from entlink.model.time import SECOND
from entlink.policy.admission import LEAST_RISK, Admission, Judgement
from entlink.policy.interface import Job
from entlink.policy.plans import CALM_LOAD, EASY, Plan, plan_for
from entlink.policy.shares import Flow


class TunableAdmission(Admission):
    """An order is charged for its fastest plan, whichever it gets."""

    def _judge_queued(self, job: Job, plan: Plan, flow: Flow, now: int) -> Judgement:
        if plan.recipe and not self.queue.entries and (slower := self._slower(job, plan)):
            judgement = super()._judge_queued(job, slower, flow, now)
            if judgement.cause is None:
                return judgement
        return super()._judge_queued(job, plan, flow, now)

    def _slower(self, job: Job, fastest: Plan) -> Plan | None:
        """At the lowest of the settings 1, 2, 4... that keeps the link calm and the order early."""
        deadline_ns, load, setting = job.terms.deadline_ns, self._shares.load, 1.0
        early_ns = min(deadline_ns / 2, max(deadline_ns / 8, SECOND))
        while setting < fastest.setting and load < CALM_LOAD:
            plan = plan_for(self.link, self.rate, job.terms, job.delays, EASY, setting)
            is_calm = load * plan.alone.time[0] < CALM_LOAD * fastest.alone.time[0]
            if is_calm and plan.alone.risk(early_ns) < LEAST_RISK:
                return plan
            setting *= 2
        return None
