"""The admission rule. An order gets in if all of these hold.

1. Its chance is at least its confidence, and so is that of every order that it goes before.
2. It leaves the reserve free, further ahead than a newcomer could wait.
3. If its flow has had more than its share, an order of those that have had less still fits.
   Its flow's long orders fill no more than a part of that share in advance.
4. It leaves other flows' bookings their share, and their lines too unless its flow is light.
5. The qubits that it holds leave every booking its line, and every standing order its share.
"""

import math
from functools import partial

from msgspec.structs import replace

from entlink.model.orders import Cause, Quote
from entlink.model.physics import Calibration
from entlink.model.reservation import Place
from entlink.model.time import MS, SECOND
from entlink.policy import booking_admission, explanations, limits, standing_admission, starts
from entlink.policy.advice import Advice
from entlink.policy.booking_admission import is_booking
from entlink.policy.bookings import ROUND_NS
from entlink.policy.denial import MEMORY_NS
from entlink.policy.duration import risk
from entlink.policy.entries import Change, Entry, Judgement
from entlink.policy.holding import costs_of_holds, has_qubits, takes_the_reserve
from entlink.policy.job import Job
from entlink.policy.lobby import Wait, last_chance
from entlink.policy.margins import BARE, CALM_LOAD, EASY, MOST_CONFIDENT, NARROW, TIGHT, worth_at
from entlink.policy.plans import NEWCOMER_WAITS_NS, Plan, plan_for
from entlink.policy.room import (
    blame_timed_sets,
    leaves_gaps,
    leaves_room,
    nearly_fits,
    needs_room,
    shuts_out_ns,
    spare_qubits,
)
from entlink.policy.schedule import Schedule
from entlink.policy.shapes import Shapes
from entlink.policy.shares import HOARDING, Flow, Room, Shares, has_place
from entlink.policy.squeezes import passing
from entlink.policy.warming import WarmingClaim
from entlink.policy.windows import Slice

PLACES = 128
"""A link has this many places for orders that still need pairs."""
LEAST_RISK = 1 - MOST_CONFIDENT
_MOST_ALLOWANCE = 0.03
"""Flows with nearer deadlines may double an order's risk, but add no more than this to it."""
SHORT_QUEUE = 3
_IN_VAIN = 0.95
"""No job waits if the first in the queue is this sure to outlast its patience."""
_RISKY = 0.2
"""A job is risky if it would use up this part of the risk that its confidence allows."""


class Admission(Schedule):
    _shares: Shares
    _shares_on: tuple[int, Calibration] | None = None

    @property
    def _capacity(self) -> float:
        return self.standing.free - self.bookings.active_part

    def _wishes(self) -> dict[str, float]:
        return self.bookings.wishes(MEMORY_NS)

    def begin(self, clock: int, calibrated: Calibration, link: Calibration, now: int) -> None:
        super().begin(clock, calibrated, link, now)
        self._claim, self._shapes, self._advice = WarmingClaim(), Shapes(self), Advice(self)
        self._accounts: dict[Slice, Flow] = {}
        if self._shares_on != (clock, calibrated):
            self._shares = Shares(partial(needs_room, self), self._wishes, self.reserve)
            self._shares_on = clock, calibrated
        for job in list(self._shares.seated):
            self._shares.unseat(job, now)

    def set_windows(self, slices: list[Slice], now: int) -> None:
        super().set_windows(slices, now)
        self._accounts = {w: flow for w, flow in self._accounts.items() if w in self.slices.near}

    def quote(self, job: Job, now: int) -> Quote:
        if quote := self._without_the_queue(job, now):
            return self._advice.complete(job, quote, now) if quote.reason else quote
        self._shares.refresh(self._capacity, now)
        if refusal := self._shapes.of(job, worth_at(self._shares.load)).refusal:
            return self._advice.complete(job, refusal, now)
        flow = self._flow_as_it_is(job, now)
        flow.fade(now)
        return self._answer(job, flow, self.judge(job, flow, now), now)

    def try_out(self, job: Job, now: int) -> Quote:
        quote = self._without_the_queue(job, now) or explanations.impossible(self.link, job.terms)
        if quote:
            return quote
        judgement = self.judge(job, self._flow_as_it_is(job, now), now)
        if judgement.cause is None:
            return Quote(judgement.chance)
        return explanations.passing_refusal(judgement.chance, judgement.cause)

    def _without_the_queue(self, job: Job, now: int) -> Quote | None:
        """A limit's refusal, or any answer to a standing order. With None, `judge` is ready."""
        self.queue.catch_up()
        if job.limits and (refusal := limits.refusal(self, job, job.limits, now)):
            return refusal
        if job.terms.periods:
            return self._judge_standing(job, now).quote
        if self.standing.is_stale:
            self.standing.review()
        return None

    def _flow_as_it_is(self, job: Job, now: int) -> Flow:
        known = self._accounts.get(job.window) if job.window else self._shares.flows.get(job.flow)
        return known or Flow(job, self.plan(job, EASY), now)

    def admit(self, job: Job, now: int) -> Quote | None:
        if self.queue.entries:
            self.queue.catch_up()
        if job.limits and (refusal := limits.refusal(self, job, job.limits, now)):
            self.lobby.waits.pop(job, None)
            return self._advice.complete(job, refusal, now)
        if job.terms.periods:
            return self._admit_standing(job, now)
        if self.standing.is_stale:
            self.standing.review()
        lobby, shares = self.lobby, self._shares
        if wait := lobby.waits.get(job):
            is_behind = self.queue.entries and lobby.has_like_before(job, wait.flow, shares)
            if is_behind and now < wait.judge_at:
                return None
            flow = lobby.waits.pop(job).flow
        elif job.delays.opening.usual_ns and (refusal := self._advice.too_slow_again(job, now)):
            if known := shares.flows.get(job.flow):
                self._note(job, known.plan, now)
            return refusal
        elif refusal := (shape := self._shapes.of(job, worth := worth_at(shares.load))).refusal:
            return self._advice.complete(job, refusal, now)
        else:
            is_kept = shape.worth == worth and shape.rate == self.rate
            flow = self._note(job, (is_kept and shape.plan) or self.plan(job, worth), now)
            if shape.is_plain and self._is_free(job, flow, now) and worth == worth_at(shares.load):
                judgement = self._judge_plan(job, flow.plan, flow, now, is_free=True)
                if judgement.cause is None:
                    return self._take(job, flow, judgement, now)
        wait = self._may_wait(job, flow, wait, now)
        if wait and lobby.has_like_before(job, flow, shares) and lobby.add(job, wait, shares, now):
            return None
        is_choosy = wait is not None and not shares.is_modest(flow)
        judgement = self.judge(job, flow, now, is_choosy=is_choosy)
        if wait and judgement.cause in (Cause.QUEUE, Cause.SHARE):
            if lobby.add(job, wait, shares, now):
                return None
            judgement = self.judge(job, flow, now) if is_choosy else judgement
        if judgement.entry and shares.level < math.inf and shares.is_modest(flow):
            is_crowded = judgement.cause in (Cause.QUEUE, Cause.QUBITS) and nearly_fits(self, job)
            shares.answered(job, is_crowded, not self.bookings.active, now)
        if judgement.cause is None:
            return self._take(job, flow, judgement, now)
        return self._refuse(job, flow, judgement, now)

    def _is_free(self, job: Job, flow: Flow, now: int) -> bool:
        """Whether nothing but its chance can keep a plain job out, so no other rule need run."""
        shares = self._shares
        return (
            shares.level == math.inf
            and flow.holding <= HOARDING
            and now >= self.held.late_until
            and not (self.lobby.waits or self.bookings.lines or self.standing.bookings)
            and not (shares.seated and self._has_no_place(job))
        )

    def _refuse(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> Quote:
        """An idle memory starts to fill, if that would let the job's retry in."""
        queue, shares, before = self.queue, self._shares, self.warmth
        if is_booking(job.terms) and not job.window:
            shares.wanted(flow, flow.plan.cost_ns, self._capacity, now)
        if queue.timed:
            anew = job.like(job.terms, now)  # The job may have spent its time waiting for them.
            blame_timed_sets(self, shares, job, lambda: not self.judge(anew, flow, now).cause, now)
        if shares.timed_rest_ns(job, flow, now):
            flow.denial.is_held_back = True
        plan = judgement.entry and judgement.entry.plan
        if plan and plan.recipe and not queue.entries and plan.recipe.warmth != before:
            plans = (self.plan(job, worth) for worth in (plan.worth, *NARROW))
            chances = (explanations.alone(each, job.terms, is_warm=True) for each in plans)
            would_help = any(chance >= job.terms.confidence for chance in chances)
            if would_help and not self._claim.bars(job.flow, before, now):
                queue.warm_for(plan.recipe.warmth, now)
        quote = self._answer(job, flow, judgement, now)
        is_warming = self.warmth is not before and self.warmth.cutoff_ns
        if is_warming and quote.cause in (Cause.COLD, Cause.DELAY):
            retry_at = now + int((quote.retry_after_ms or 0) * MS)
            self._claim.make(job, self.warmth, retry_at, flow.pause_ns)
        return quote

    def restore(self, job: Job, now: int) -> bool:
        """A job whose place is held goes back to it, and is not judged."""
        reservation = job.reservation
        assert reservation is not None
        self.queue.catch_up()
        self.count_gap(now)
        plan = self.plan(job, reservation.worth)
        flow = self._shares.flow_of(job, plan, now)
        if job.terms.periods:
            self._stand(job, now)
        elif is_booking(job.terms):
            self._book(job, booking_admission.restored(self, job, now), now)
        elif reservation.place is Place.HELD:
            rank = job.deadline + reservation.behind_ns
            entry = self.queue.forecast(job, plan, rank, reservation.keep_percent / 100, now)
            entry.allowance = 1 - job.terms.confidence
            self._enter(entry, (), now)
        else:
            return self._place_again(job, plan, flow, reservation.place is Place.LAPSED, now)
        self._shares.seat(job, flow)
        return True

    def _place_again(self, job: Job, plan: Plan, flow: Flow, has_lapsed: bool, now: int) -> bool:
        """The job goes where it harms nobody. If it has lapsed, its holds are judged again."""
        entry, changes = self._place(job, plan, flow, self.reserve**2, now)
        entry.allowance = 1 - job.terms.confidence
        self.follow_holds(now)
        costs = costs_of_holds(self, entry, self._shares.is_modest(flow), now) if has_lapsed else []
        if costs is None or (has_lapsed and not has_qubits(self, entry, now)):
            return False
        self._take(job, flow, Judgement(0, None, entry, changes, costs=costs), now)
        return True

    def remove(self, job: Job, now: int) -> None:
        if job.starts is not None and (entry := self.queue.by_job.get(job)):
            self._charge_for_timed_set(entry, now)
        super().remove(job, now)
        self.lobby.waits.pop(job, None)
        self._shares.unseat(job, now)

    def reweigh(self, job: Job, weight: float) -> None:
        super().reweigh(job, weight)
        if flow := self._shares.flows.get(job.flow):
            flow.job.weight = weight

    def pace(self, job: Job, attended: bool, now: int) -> None:
        """A queued job that loses its place gets only the link's gaps."""
        if job in self.queue.by_job:
            has_place = self.queue.keeps_place(job, attended)
        else:
            has_place = job in self.bookings.lines
        if job.remaining and not has_place and is_booking(job.terms):
            self.restore(job, now)
        elif job.remaining and not has_place:
            assert job.reservation is not None
            super().remove(job, now)
            job.reservation = replace(job.reservation, place=Place.VACATED)
            self._book(job, booking_admission.unbooked(self, job, now), now)
        super().pace(job, attended, now)
        if not job.remaining:
            self.remove(job, now)

    def judge(self, job: Job, flow: Flow, now: int, *, is_choosy: bool = False) -> Judgement:
        """A job `is_choosy` if it can wait, and its flow has more orders than the link can take.

        It then gets no risky place. Waiting costs the link nothing, and fewer promises fail.
        """
        self.count_gap(now)
        if now < self.held.late_until:
            self.held.settle(now)
        if self._shares.seated and self._has_no_place(job):
            return Judgement(0, Cause.PLACES)
        if is_booking(job.terms):
            self.follow_holds(now)
            share = self._shares.most_booked(flow, self.standing.free, now)
            in_use, is_light = self._shares.light_part, self._shares.is_light(flow)
            return booking_admission.judge(self, job, share, in_use, is_light, now)
        worth = worth_at(self._shares.load)
        judgement = self._judge_queued(job, self.plan(job, worth), flow, now)
        if is_choosy and (entry := judgement.entry) and judgement.cause is not Cause.RESERVE:
            is_risky = entry.risk > _RISKY * (1 - job.terms.confidence)
            return replace(judgement, cause=Cause.QUEUE) if is_risky else judgement
        if judgement.cause not in (Cause.QUEUE, Cause.RESERVE):
            return judgement
        is_light = self._shares.is_light(flow)
        is_in_time = judgement.entry and judgement.entry.risk < 1 - job.terms.confidence
        for other in NARROW if is_light else (min(TIGHT, worth) if self.queue.entries else BARE,):
            may_help = other < worth or (other > worth and is_in_time)
            if may_help and judgement.cause in (Cause.QUEUE, Cause.RESERVE):
                judgement = self._judge_queued(job, self.plan(job, other), flow, now)
        may_go_first = judgement.cause is Cause.QUEUE and self.standing.bookings and is_light
        if may_go_first and not self._shares.timed_rest_ns(job, flow, now):
            return standing_admission.before_the_turns(self, job, now) or judgement
        return judgement

    def _note(self, job: Job, plan: Plan, now: int) -> Flow:
        """Charge the flow for the job's time at the head of the queue, and for its qubits' time."""
        cost_ns = 0.0 if job.terms.periods or is_booking(job.terms) else plan.cost_ns
        flow = self._shares.asked(job, plan, cost_ns, self._capacity, now)
        return self._account(job, job.window, plan, now) if job.window else flow

    def _account(self, job: Job, window: Slice, plan: Plan, now: int) -> Flow:
        """A window's orders count as a flow of their own, which is always within its share."""
        flow = self._accounts[window] = self._accounts.get(window) or Flow(job, plan, now)
        flow.job, flow.plan = job, plan
        return flow

    def _charge_for_timed_set(self, entry: Entry, now: int) -> None:
        """A group seldom needs all its rounds, so a leg pays even for its own use only now."""
        job, shares = entry.job, self._shares
        flow, used_ns = shares.seated[job], starts.used_ns(entry, now)
        if job.group and not job.window:
            shares.charge(flow, used_ns, starts.held_ns(entry), self._capacity, now)
            if self.bookings.active:
                shares.pay(flow, used_ns, self.standing.free, now)
        is_last = all(each is entry or each.job.flow != job.flow for each in self.queue.timed)
        shares.timed_set_ended(job, flow, used_ns, is_last, now)

    def _spare_qubits(self, job: Job, now: int) -> int:
        self._shares.refresh(self._capacity, now)
        return spare_qubits(self, self._shares, job)

    def _has_no_place(self, job: Job) -> bool:
        seated = self._shares.seated
        is_crowded = len(seated) + 1 > PLACES * (1 - self.reserve)
        return is_crowded and not has_place(PLACES, job, seated, self.reserve)

    def _take(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> Quote:
        shares = self._shares
        shares.seat(job, flow)
        for booking, cost in judgement.costs:
            booking.pay(cost, job.deadline, now)
        if entry := judgement.entry:
            if flow.asked > shares.share and not shares.is_modest(flow):
                shares.took(flow, entry, shuts_out_ns(self, shares, entry, flow, now), now)
            if not job.group:  # A leg pays when it ends.
                flow.had += flow.grain
                if self.bookings.active:
                    shares.pay(flow, entry.plan.cost_ns, self.standing.free, now)
            self._reserve(job, entry)
            self._enter(entry, judgement.changes, now)
        elif line := judgement.line:
            self.queue.change(judgement.changes)
            self._book(job, line, now)
            self._reserve(job, part=line.booked)
            if job.window:
                self._follow_windows(now)
        self._claim.admitted(job.flow)
        return Quote(judgement.chance)

    def _answer(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> Quote:
        if judgement.cause is None:
            return Quote(judgement.chance)
        shares, chance, cause = self._shares, judgement.chance, judgement.cause
        rest_ns = max(shares.rest_ns(job, flow, now), shares.timed_rest_ns(job, flow, now))
        quote, clear_ns = explanations.refusal(self, job, chance, cause, now, rest_ns)
        may_search = partial(shares.may_have_offers, flow, now)
        return self._advice.complete(job, quote, now, clear_ns, may_search)

    def _may_wait(self, job: Job, flow: Flow, so_far: Wait | None, now: int) -> Wait | None:
        """How the job could wait for an order to end, or to hear whether a hold overstays.

        A long queue will not run dry, so only a modest flow's job waits behind one.
        """
        queued, sure_at = len(self.queue.entries), self.held.sure_at(now)
        if not (queued or sure_at) or job.starts is not None:
            return None
        until = so_far.until if so_far else last_chance(job, flow.plan, now)
        if now < sure_at <= until:
            return Wait(flow, until, sure_at)
        if now >= until or not queued:
            return None
        if (timed := self.queue.timed) and any(entry.job.group for entry in timed):
            return Wait(flow, until, until)  # Most of a group's rounds are cancelled.
        if self._shares.load < CALM_LOAD:
            return None
        is_resting = self._shares.rest_ns(job, flow, now) > 0
        if is_resting or (queued > SHORT_QUEUE and not self._shares.is_modest(flow)):
            return None
        is_in_vain = risk(*self.queue.ahead(1, now), until - now) > _IN_VAIN
        return None if is_in_vain else Wait(flow, until, until)

    # Orders that are queued

    def _judge_queued(self, job: Job, plan: Plan, flow: Flow, now: int) -> Judgement:
        """An idle tunable link spends its spare time on better pairs, at no charge to the flow.

        A job that needs a warm memory makes do with the cut-off that it is warm under. If such
        halves would only be in a set's way, the station drops them.
        """
        if plan.setting > 1 and plan.recipe and not self.queue.entries:
            slower = self._slower(job, plan)
            if slower and not (judgement := self._judge_plan(job, slower, flow, now)).cause:
                return judgement
        judgement = self._judge_plan(job, plan, flow, now)
        if judgement.cause is not Cause.QUEUE or self.queue.entries or not plan.recipe:
            return judgement
        warm = self._claim.warm_plan(self.link, self.rate, job, plan, self.warmth)
        if warm and not (if_warm := self._judge_plan(job, warm, flow, now)).cause:
            return if_warm
        if plan.pairs > 1 and self.queue.shorter_cutoff_ns(plan, now) and job.starts is None:
            terms = replace(job.terms, fresh=True)
            emptying = plan_for(self.link, self.rate, terms, job.delays, plan.worth)
            if not (if_emptied := self._judge_plan(job, emptying, flow, now)).cause:
                return if_emptied
        return judgement

    def _slower(self, job: Job, fastest: Plan) -> Plan | None:
        """The plan at the lowest of 1, 2, 4... that keeps the link calm and the job early."""
        deadline_ns, load, setting = job.terms.deadline_ns, self._shares.load, 1.0
        early_ns = min(deadline_ns / 2, max(deadline_ns / 8, SECOND))
        while setting < fastest.setting and load < CALM_LOAD:
            plan = plan_for(self.link, self.rate, job.terms, job.delays, EASY, setting)
            is_calm = load * plan.alone.time[0] < CALM_LOAD * fastest.alone.time[0]
            if is_calm and plan.alone.risk(early_ns) < LEAST_RISK:
                return plan
            setting *= 2
        return None

    def _judge_plan(
        self, job: Job, plan: Plan, flow: Flow, now: int, is_free: bool = False
    ) -> Judgement:
        shares, confidence = self._shares, job.terms.confidence
        room = (
            None if is_free or job.window else shares.room(flow, plan.kept_ns if job.group else 0.0)
        )
        is_small = flow.had * job.weight <= self.reserve * (1 - self.reserve)
        keep = max(self.reserve**2 if is_small else self.reserve, room.part if room else 0)
        if job.terms.deadline_ns > NEWCOMER_WAITS_NS and not job.window:
            keep = max(keep, min(shares.hurried_part, 1 - self.reserve))
        if self.slices.all:
            long = self.calendar.in_windows(now)
            job.spared = self.calendar.spared(job, shares.is_modest(flow), long, now)
        entry, changes = self._place(job, plan, flow, keep, now)
        if job.window and self.queue.entries and entry.risk > LEAST_RISK and job.starts is None:
            entry, changes = self._place_first(entry, keep, now) or (entry, changes)
        chance = (1 - entry.risk) * (1 - plan.miss)
        if chance < confidence:
            if entry.kept_ns:
                late = self.queue.forecast(job, plan, entry.rank, 0, now).risk
                chance = (1 - late) * (1 - plan.miss)
            cause = Cause.QUEUE if chance < confidence else Cause.RESERVE
            return Judgement(min(chance, MOST_CONFIDENT), cause, entry)

        # Later orders with nearer deadlines may go first, for as long as they stay within this.
        is_longer = (deadline_ns := job.terms.deadline_ns) > shares.shortest_ns
        is_passed = is_longer or deadline_ns > NEWCOMER_WAITS_NS
        most = _MOST_ALLOWANCE if is_longer else 2 * LEAST_RISK
        wanted = max(LEAST_RISK - (1 - chance), 0)
        wanted += (LEAST_RISK + min(entry.risk, most)) * is_passed
        wanted += (1 - confidence) / 4 * bool(is_passed and (room or shares.level < math.inf))
        wanted += is_passed and shares.blame.of(flow) > 0
        if job.starts is not None:
            wanted = starts.allowance(entry)
        entry.allowance = max(min(wanted, chance - confidence), 0)
        chance = min(max(chance - entry.allowance, confidence), MOST_CONFIDENT)  # Sums round off.
        if is_free:
            return Judgement(chance, None, entry, changes)
        if takes_the_reserve(self, entry, now):
            return Judgement(chance, Cause.RESERVE, entry)
        if not job.window and self._is_over_its_share(entry, flow, room, now):
            return Judgement(chance, Cause.SHARE, entry)
        if (costs := costs_of_holds(self, entry, shares.is_modest(flow), now)) is None:
            return Judgement(chance, Cause.QUBITS, entry)
        return Judgement(chance, None, entry, changes, costs=costs)

    def _is_over_its_share(self, entry: Entry, flow: Flow, room: Room | None, now: int) -> bool:
        job, plan, shares = entry.job, entry.plan, self._shares
        is_behind = self.lobby.has_modest_before(flow, shares) if self.lobby.waits else False
        if self.bookings.active and job.terms.deadline_ns < 2 * ROUND_NS and not is_behind:
            is_behind = not shares.is_light(flow) and self.bookings.behind_ns(now) > 0
        is_behind |= shares.rest_ns(job, flow, now) > 0
        is_behind |= shares.timed_rest_ns(job, flow, now) > 0
        if job.terms.deadline_ns > NEWCOMER_WAITS_NS and (most := shares.most_queued(flow)) < 1:
            ahead = self.queue.entries[: self.queue.position_of(entry.rank)]
            own_ns = sum([each.time[0] for each in ahead if each.job.flow == job.flow])
            is_behind |= own_ns > max(most * job.terms.deadline_ns - entry.time[0], 0)
        if plan.is_rationed:  # Beside flows that need them, it is promised half of its qubits.
            needs = plan.grant * entry.time[0] / max(entry.expires - now - entry.kept_ns, 1)
            is_behind |= needs > max(spare_qubits(self, shares, job), plan.grant / 2)
        return is_behind or bool(room and not leaves_room(self, shares, room, entry, now))

    def _place(
        self, job: Job, plan: Plan, flow: Flow, keep: float, now: int
    ) -> tuple[Entry, list[Change]]:
        """The job goes by its deadline if the jobs behind can afford that, and otherwise last.

        Floods keep a patient job waiting until its deadline, and it takes a place all that time.
        So where places are short, a modest flow's brief job goes as early as the most urgent ones.
        """
        queue, own_ns = self.queue, plan.alone.time[0]
        kept = keep
        if own_ns > self.reserve * (job.deadline - now) and not job.window:
            kept = max(keep, self.reserve)
        if (
            queue.entries
            and len(self._shares.seated) >= PLACES * (1 - self.reserve)
            and self._shares.is_modest(flow)
        ):
            rank = now + self._shares.shortest_ns
            if now + own_ns < rank < job.deadline and job.starts is None:
                entry = queue.forecast(job, plan, rank, kept, now)
                changes = passing(queue, entry, keep, self._shares.is_light(flow), now)
                if changes is not None:
                    return entry, changes
        entry = queue.forecast(job, plan, job.deadline - job.early_ns, kept, now)
        if not queue.entries or queue.entries[-1].rank <= entry.rank:
            return entry, []
        changes = passing(queue, entry, keep, self._shares.is_light(flow), now)
        if changes is None:
            return queue.forecast(job, plan, queue.last_rank, kept, now), []
        return entry, changes

    def _place_first(self, late: Entry, keep: float, now: int) -> tuple[Entry, list[Change]] | None:
        """A window's job can pass those with earlier deadlines, in the time that they spared."""
        queue = self.queue
        rank = max([queue.entries[0].rank - 1, *[e.rank for e in queue.entries if e.job.window]])
        if rank >= late.rank:
            return None
        entry = queue.forecast(late.job, late.plan, rank, keep, now)
        changes = passing(queue, entry, keep, True, now) if entry.risk < late.risk else None
        return None if changes is None else (entry, changes)

    # Standing orders

    def _judge_standing(self, job: Job, now: int) -> standing_admission.StandingRuling:
        job.steps = None  # The lead has taken any that an earlier judgement left to it.
        refusal = standing_admission.beyond_the_hardware(self, self.reserve, job)
        if not refusal and self._has_no_place(job):
            refusal, _ = explanations.refusal(self, job, 0, Cause.PLACES, now)
        if refusal:
            return standing_admission.StandingRuling(refusal)
        ruling = standing_admission.judge(self, job, now)
        if (
            ruling.booking
            and not job.window
            and not leaves_gaps(self, self._shares, ruling.booking)
        ):
            return standing_admission.refuse(self, job, ruling.quote.chance, Cause.SHARE, now)
        return standing_admission.leaving_periods(ruling, job, self._shares.flows.values())

    def _admit_standing(self, job: Job, now: int) -> Quote:
        quote, booking, changes, trial = self._judge_standing(job, now)
        if booking and trial:
            self.count_gap(now)
            plan = self.plan(job, worth_at(self._shares.load))
            self._shares.seat(job, self._note(job, plan, now))
            job.share = quote.chance
            self._reserve(job)
            self.queue.change(changes)
            self.standing.add(booking)
            self.standing.adopt(trial)
            job.trial = None
            if job.window:
                self._follow_windows(now)
        elif quote.cause in (Cause.QUEUE, Cause.QUBITS):
            again = partial(standing_admission.judge, self, job, now)
            blame_timed_sets(self, self._shares, job, lambda: bool(again().booking), now)
        return self._advice.complete(job, quote, now) if quote.reason else quote
