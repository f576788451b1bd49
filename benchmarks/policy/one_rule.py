"""One rule of sharing, with qubit time and a virtual finish time for each flow."""
import math, os
from entlink.model.orders import Cause
from entlink.policy import admission as A, blame as B, shares as S
from entlink.policy.duration import quantile, plus
from entlink.policy.entries import Judgement
from entlink.policy.room import needs_room

SHUT, PART = float(os.environ.get("SHUT", .12)), float(os.environ.get("PART", .5))
plain = A.Admission._judge_plan
A.shuts_out_ns = lambda *a: 0.0
B.Blame.kept_out = lambda *a: None
S.Shares.room = lambda *a, **k: None
finish, owes = {}, {}

def judge(self, job, plan, flow, now, *rest, **more):
    j = plain(self, job, plan, flow, now, *rest, **more); sh = self._shares; q = self.queue
    if j.cause or plan.is_rationed or (sh.is_modest(flow) and flow.holding <= .25): return j
    others = [f for f in sh.flows.values() if f is not flow and now - f.job.submitted < 2e9 and 0 < f.pause_ns < 3e9]
    floods = [f for f in others if not sh.is_modest(f)]
    if q.entries and any(f.had + f.grain < flow.had for f in floods):
        return Judgement(j.chance, Cause.SHARE, j.entry)
    modest = [f for f in others if sh.is_modest(f) and needs_room(self, f.job)]
    if not modest: return j
    tight = min(modest, key=lambda f: f.job.terms.deadline_ns - quantile(*f.plan.alone.time, .05))
    slack = PART * (tight.job.terms.deadline_ns - quantile(*tight.plan.alone.time, .05))
    held = sum(ns * n for ns, n in q.holds(now, len(q.entries))) / self.link.qubits + plan.cost_ns - plan.alone.time[0]
    busy = q.ahead(len(q.entries), now)[0] + j.entry.time[0]
    spare = j.entry.expires - now - quantile(*plus(q.ahead(len(q.entries), now), j.entry.time), .02)
    passable = job.terms.deadline_ns > tight.job.terms.deadline_ns and spare > 3 * tight.plan.alone.time[0] + sh._owed * 2 * busy
    blocked = max(held + busy * (not passable) - slack, 0)
    if blocked and (q.entries or now < finish.get(flow, 0)):
        return Judgement(j.chance, Cause.SHARE, j.entry)
    owes[flow] = blocked
    return j

take = A.Admission._take
def _take(self, job, flow, judgement, now):
    if blocked := owes.pop(flow, 0):
        finish[flow] = max(finish.get(flow, 0), now - 1e9) + blocked / SHUT; flow.rests_until = int(finish[flow])
    return take(self, job, flow, judgement, now)
A.Admission._judge_plan, A.Admission._take = judge, _take
