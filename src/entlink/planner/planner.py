"""The default policy: admit on a computed chance, serve by deadline, and waste no half."""

from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.orders import Quote, Reason
from entlink.model.physics import Calibration
from entlink.model.time import MS, NEVER
from entlink.planner.admitting.admission import (
    MAX_ALLOWANCE,
    TOLERABLE_SURPRISE,
    Admission,
    Verdict,
)
from entlink.planner.admitting.offers import Refusals
from entlink.planner.admitting.placement import Placer, charge
from entlink.planner.backlog import Entry
from entlink.planner.chances.duration import stages
from entlink.planner.chances.forecast import Forecast, Outlook, Storing
from entlink.planner.interface import GLANCE_NS, Decision, Job, View
from entlink.planner.scheduling.dispatch import Dispatcher, earliest_completion
from entlink.planner.scheduling.pacing import batch_ns
from entlink.planner.scheduling.trickle import mark_starved
from entlink.planner.state import SHAPES_KEPT_NS, Gathering, LinkState

DOOMED_CHANCE = 0.005
"""Half of the 1% below which an order may be failed early."""
MAX_REBUFF_NS = 40 * MS


class _Rebuff(NamedTuple):
    verdict: Verdict
    quote: Quote
    until: int


class Planner:
    def __init__(self, calibration: Calibration) -> None:
        self._state = LinkState(calibration)
        self._refusals = Refusals(calibration.fidelity, calibration.qubits)
        self._storing: Storing | None = None
        self._rebuff: _Rebuff | None = None
        self._pacing = False  # the last decision may have had measured orders to account for

    def quote(self, job: Job, view: View) -> Quote:
        admission = Admission(self._state, self._forecast(view))
        return self._answer(admission, job, admission.judge(job), view.now)

    def admit(self, job: Job, view: View) -> Quote | Job:
        if rebuff := self._standing_rebuff(job, view.now):
            self._note(rebuff.verdict, view)
            return rebuff.quote
        admission = Admission(self._state, self._forecast(view))
        verdict = admission.judge(job)
        if ahead := admission.worth_waiting_for(verdict):
            ahead.awaited = True
            return ahead.job
        if admission.worth_gathering_for(verdict):
            self._state.gathering = Gathering(job.deadline, view.now + 2 * GLANCE_NS)
            return job
        self._note(verdict, view)
        if verdict.reason is None:
            assert verdict.placement is not None
            if self._state.queue:
                charge(verdict.placement)
                self._end_turn_for(verdict.entry, verdict.placement.outlook)
            self._state.queue.insert(verdict.placement.position, verdict.entry)
        quote = self._answer(admission, job, verdict, view.now)
        if quote.retry_after_ms and verdict.standing and verdict.standing.must_yield:
            until = view.now + int(min(quote.retry_after_ms * MS, MAX_REBUFF_NS))
            self._rebuff = _Rebuff(verdict, replace(quote, counter_offers=()), until)
        return quote

    def restore(self, job: Job, view: View) -> None:
        """Its earlier place is lost, so it goes by deadline, and keeps to its pace from here."""
        queue = self._state.queue
        entry = Admission(self._state, self._forecast(view)).entry(job)
        index = sum(other.job.deadline <= job.deadline for other in queue)
        queue.insert(index, entry)

    def remove(self, job: Job) -> None:
        state = self._state
        for index, entry in enumerate(state.queue):
            if entry.job is job:
                del state.queue[index]
                return

    def missed(self, flow: str, now: int) -> None:
        """Once a flow is known to be slow, its misses say nothing more of the link."""
        known = self._state.flows.get(flow)
        if not known or known.surprise.value(now) <= TOLERABLE_SURPRISE:
            self._state.handovers.surprise.missed(flow, now)
        if known:
            known.surprise.missed(now)

    def decide(self, view: View) -> Decision:
        state, now = self._state, view.now
        state.handovers.observe(view)
        awaited = now < state.gathering.until
        warm = None if view.strained and not awaited else state.warmth.warm(now)
        if not (state.queue or warm or self._pacing):
            self._storing = None
            return Decision(drop=view.halves, cutoff_ns=state.warmth.cutoff_ns(now))
        unheard_ns = self._storing.unheard_ns(view) if self._storing else 0
        timed_ns = 0 if view.halves else state.warmth.cutoff_ns(now)  # those may be on their way
        doomed = self._doomed(view, max(unheard_ns, timed_ns))
        queue = [entry for entry in state.queue if entry not in doomed] if doomed else state.queue
        active = [entry for entry in queue if not entry.stalled]
        stored = sum(entry.stored for entry in active)
        measuring = stored < len(active)
        dispatcher = Dispatcher(state.source, view, unheard_ns)
        dispatcher.serve(active)
        head = dispatcher.head
        if warm and measuring and not (awaited or state.pacer.spares_gaps(active, now)):
            warm = None
        decision = dispatcher.finish(state.warmth.patience_ns(stored, now), warm)
        if doomed:
            decision.fail = [(entry.job, Reason.DEADLINE) for entry in doomed]
        if self._pacing or stored < len(queue):
            self._pacing = stored < len(queue)
            state.pacer.account(queue, now, blocked=bool(head or warm))
            starves_at = mark_starved(queue, state.source.full_rate, now)
            if measuring:
                if now >= state.pacer.turn_at:
                    self._grant_turn(view)
                decision.shares = state.pacer.shares(active, head, now)
                decision.wake_at = min(decision.wake_at, state.pacer.turn_at, starves_at)
        if head:
            state.warmth.wanted(head, view)
        decision.cutoff_ns = state.warmth.cutoff_ns(now)
        if stored == 1 and not warm:  # or the halves are worth knowing of, to admit more
            dispatcher.gather()
        self._storing = Storing(head, decision.report_within_ns) if decision.stock else None
        return decision

    def _standing_rebuff(self, job: Job, now: int) -> _Rebuff | None:
        """A flood that repeats an order too soon gets the same answer, while the link has work."""
        rebuff, state = self._rebuff, self._state
        if rebuff is None or now >= rebuff.until:
            return None
        refused = rebuff.verdict.entry.job
        repeats = (refused.flow, refused.terms) == (job.flow, job.terms)
        return rebuff if repeats and any(map(state.pacer.competes, state.queue)) else None

    def _forecast(self, view: View) -> Forecast:
        state = self._state
        state.handovers.observe(view)
        if view.now - state.shapes_since > SHAPES_KEPT_NS:
            state.shapes, state.shapes_since = {}, view.now
        slowest_ns = state.handovers.slowest_ns(view)
        return Forecast(state.source, view, state.shapes, self._storing, slowest_ns)

    def _answer(self, admission: Admission, job: Job, verdict: Verdict, now: int) -> Quote:
        if verdict.reason is None:
            return Quote(verdict.chance)
        return self._refusals.explain(admission, job, verdict, now)

    def _note(self, verdict: Verdict, view: View) -> None:
        """Learn about demand from an order, whether it is admitted or not."""
        state, now, entry = self._state, view.now, verdict.entry
        job, terms = entry.job, entry.job.terms
        if verdict.standing is None:
            return
        if verdict.reason and entry.stored:
            state.warmth.refused(entry, verdict.reason, verdict.chance, state.queue, view)
        if verdict.reason is Reason.HOPELESS:
            return
        admitted = verdict.reason is None
        flow = state.flows.asked(job, verdict.cost_ns, now, admitted=admitted)
        if entry.stored:
            state.warmth.asked(verdict.cost_ns, now)
            if admitted:
                for surprise in state.handovers.surprise, flow.surprise:
                    surprise.expect(verdict.miss_risk / entry.surprise, now)
        flooding = verdict.standing.greedy and verdict.standing.contended
        if verdict.placement and not admitted and not flooding:
            wanted = min(1.5 * verdict.placement.wanted_allowance, MAX_ALLOWANCE)
            if state.wanted_allowance.raise_to(wanted, now):
                state.wanting_deadline_ns = terms.deadline_ns

    def _doomed(self, view: View, unheard_ns: int) -> list[Entry]:
        """The entries that would fail even with every emitter to themselves."""
        rate, doomed = self._state.source.full_rate, []
        last_commit = earliest_completion(view)
        for entry in self._state.queue:
            job = entry.job
            left_ns = job.deadline - last_commit
            if left_ns * rate > job.remaining:
                continue
            lacking = job.remaining - (len(view.halves) if entry.stored else 0)
            unseen_ns = unheard_ns if entry.stored else 2 * batch_ns(job, view.now) + 8 * MS
            if left_ns <= 0 or (
                lacking > 0
                and stages(lacking, rate).exceeds(left_ns + unseen_ns) > 1 - DOOMED_CHANCE
            ):
                doomed.append(entry)
        return doomed

    def _end_turn_for(self, new: Entry, outlook: Outlook) -> None:
        """A turn is not in the forecast, so it ends unless a new order can afford the rest."""
        state = self._state
        pairs = sum(max(entry.job.remaining - entry.turn_until, 0) for entry in state.queue)
        rest_ns = pairs / state.source.full_rate
        if pairs and outlook.risk(new.reserve_ns + 2 * rest_ns) > new.allowance:
            state.pacer.repay(-rest_ns)
            for entry in state.queue:
                entry.turn_until = NEVER

    def _grant_turn(self, view: View) -> None:
        """Let the measured orders go first for what they are owed, if the others can afford it."""
        state, pacer = self._state, self._state.pacer
        measured = [entry for entry in state.queue if not entry.stored and not entry.stalled]
        rate, granted_ns = state.source.full_rate, 0.0
        shares = pacer.shares(measured, None, view.now)
        weights = sum(share.weight for share in shares)
        placer = Placer(self._forecast(view), state.queue)
        debt_ns = pacer.owed_ns(view.now)
        for owed_ns in (debt_ns, debt_ns / 4, 0) if debt_ns else ():
            counts = [max(round(owed_ns * rate * share.weight / weights), 1) for share in shares]
            model = measured[0].job
            terms = replace(model.terms, pairs=sum(counts))
            turn = Job("", "", 1.0, terms, NEVER, terms.pairs, terms.pairs, ready=True)
            placement, blocked = placer.at(0, Entry(turn, NEVER, stored=False))
            if not blocked:
                charge(placement)
                for entry, count in zip(measured, counts, strict=True):
                    entry.turn_until = max(min(entry.turn_until, entry.job.remaining) - count, 0)
                granted_ns = terms.pairs / rate
                break
        pacer.took_turn(view.now, granted_ns)
