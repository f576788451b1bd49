"""The admission rule. An order gets in if all of these hold.

1. Its chance is at least its confidence, and so is that of every order that it goes before.
2. It leaves the reserve free, further ahead than a newcomer could wait.
3. If its flow has had more than its share, an order of those that have had less still fits.
4. If its flow is not light, it does not keep bookings behind their lines.
5. The qubits that it holds leave every booking its line, and every standing order its share.
"""

import math
from functools import partial

from msgspec.structs import replace

from entlink.model.orders import Cause, Quote
from entlink.model.physics import Calibration
from entlink.model.reservation import Place
from entlink.model.time import MS, SECOND
from entlink.policy import booking_admission, explanations, standing_admission
from entlink.policy.booking_admission import is_booking
from entlink.policy.bookings import ROUND_NS
from entlink.policy.duration import risk
from entlink.policy.entries import Change, Entry, Judgement
from entlink.policy.job import Job
from entlink.policy.plans import (
    BARE,
    BRIEF_HOLD_NS,
    CALM_LOAD,
    EASY,
    MOST_CONFIDENT,
    NARROW,
    NEWCOMER_WAITS_NS,
    TIGHT,
    Plan,
    plan_for,
    worth_at,
)
from entlink.policy.schedule import Schedule
from entlink.policy.service import Holds
from entlink.policy.shares import Flow, Room, Shares, has_place, holds_too_many
from entlink.policy.standing import Booking
from entlink.policy.warming import WarmingClaim

PLACES = 128
"""A link has this many places for orders that still need pairs."""
LEAST_RISK = 1 - MOST_CONFIDENT
PUT_OFF_NS = 80 * MS
"""The longest that an order waits for the one in front, to be judged again."""
SHORT_QUEUE = 3
_DRY_ODDS = 10
_SELDOM = 0.1
_PASSING_COSTS = 2
"""Passing orders cost this many times their demand, as they bunch and can spoil a set."""
_Costs = list[tuple[Booking, float]]


class Admission(Schedule):
    _shares: Shares
    _shares_on: tuple[int, Calibration] | None = None

    @property
    def _capacity(self) -> float:
        return self.standing.free - self.bookings.active_part

    def begin(self, clock: int, calibrated: Calibration, link: Calibration, now: int) -> None:
        super().begin(clock, calibrated, link, now)
        self._claim = WarmingClaim()
        if self._shares_on != (clock, calibrated):
            self._shares, self._shares_on = (
                Shares(self._needs_room, self.reserve),
                (clock, calibrated),
            )
        for job in list(self._shares.seated):
            self._shares.unseat(job, now)

    def quote(self, job: Job, now: int) -> Quote:
        if job.terms.periods:
            return self._judge_standing(job, now).quote
        if self.standing.is_stale:
            self.standing.review()
        if refusal := explanations.beyond_the_hardware(self, self.reserve, job):
            return refusal
        self._shares.refresh(self._capacity, now)
        flow = self._shares.flows.get(job.flow) or Flow(job, self.plan(job, EASY), now)
        flow.fade(now)
        return self._answer(job, flow, self.judge(job, flow, now), now)

    def admit(self, job: Job, now: int) -> Quote | None:
        if job.terms.periods:
            return self._admit_standing(job, now)
        if self.standing.is_stale:
            self.standing.review()
        if job in self.waiting:
            flow = self.waiting.pop(job)
        elif refusal := explanations.beyond_the_hardware(self, self.reserve, job):
            return refusal
        else:
            flow = self._note(job, now)
        judgement = self.judge(job, flow, now)
        if judgement.cause is None:
            self._take(job, flow, judgement, now)
        elif self._puts_off(job, flow, judgement, now):
            return None
        if judgement.entry and self._shares.level < math.inf and self._shares.is_modest(flow):
            is_crowded = judgement.cause in (Cause.QUEUE, Cause.QUBITS)
            self._shares.answered(job, is_crowded, not self.bookings.active, now)
        if judgement.cause is None:
            self._claim.admitted(job.flow)
            return Quote(judgement.chance)
        return self._refuse(job, flow, judgement, now)

    def _refuse(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> Quote:
        """An idle memory starts to fill, so that the job's retry finds it warm."""
        queue, before = self.queue, self.warmth
        recipe = judgement.entry and judgement.entry.plan.recipe
        if recipe and not (queue.entries or self._claim.bars(job.flow, before, now)):
            queue.warm_for(recipe.warmth, now)
        quote = self._answer(job, flow, judgement, now)
        if quote.cause is Cause.COLD and self.warmth != before and self.warmth.cutoff_ns:
            self._claim.make(job.flow, self.warmth, int((quote.retry_after_ms or 0) * MS), now)
        return quote

    def restore(self, job: Job, now: int) -> bool:
        """A job whose place is held goes back to it, and is not judged."""
        reservation = job.reservation
        assert reservation is not None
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
        costs = self._costs(entry, flow, now) if has_lapsed else []
        if costs is None or (has_lapsed and self._takes_qubits(entry, now)):
            return False
        self._take(job, flow, Judgement(0, None, entry, changes, costs=costs), now)
        return True

    def remove(self, job: Job, now: int) -> None:
        super().remove(job, now)
        self.waiting.pop(job, None)
        self._shares.unseat(job, now)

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

    def judge(self, job: Job, flow: Flow, now: int) -> Judgement:
        self.count_gap(now)
        if now < self.held.late_until:
            self.held.settle(now)
        if self._has_no_place(job):
            return Judgement(0, Cause.PLACES)
        if is_booking(job.terms):
            self.follow_holds(now)
            share, in_use = self._shares.share * job.weight, self._shares.light_part
            is_light = self._shares.is_light(flow)
            return booking_admission.judge(self, job, share, in_use, is_light, now)
        worth = worth_at(self._shares.load)
        judgement = self._judge_queued(job, self.plan(job, worth), flow, now)
        if judgement.cause not in (Cause.QUEUE, Cause.RESERVE):
            return judgement
        is_light = self._shares.is_light(flow)
        for narrower in NARROW if is_light else (TIGHT if self.queue.entries else BARE,):
            if narrower < worth and judgement.cause in (Cause.QUEUE, Cause.RESERVE):
                judgement = self._judge_queued(job, self.plan(job, narrower), flow, now)
        if judgement.cause is Cause.QUEUE and self.standing.bookings and is_light:
            return standing_admission.before_the_turns(self, job, now) or judgement
        return judgement

    def _note(self, job: Job, now: int) -> Flow:
        """Charge the flow for the job's time at the head of the queue, and for its qubits' time."""
        plan = self.plan(job, worth_at(self._shares.load))
        cost_ns = plan.alone.time[0] + plan.kept_ns * plan.pairs / self.link.qubits * bool(
            plan.recipe
        )
        cost_ns *= not (job.terms.periods or is_booking(job.terms))
        return self._shares.asked(job, plan, cost_ns, self._capacity, now)

    def _has_no_place(self, job: Job) -> bool:
        is_crowded = len(self._shares.seated) + 1 > PLACES * (1 - self.reserve)
        return is_crowded and not has_place(PLACES, job.flow, self._shares.seated, self.reserve)

    def _take(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> None:
        self._shares.seat(job, flow)
        for booking, cost in judgement.costs:
            booking.pay(cost, job.deadline, now)
        if entry := judgement.entry:
            until, shut_ns = (
                entry.expires + entry.plan.kept_ns,
                self._shuts_out_ns(entry, flow, now),
            )
            self._shares.took(flow, entry.time[0], shut_ns, until, now)
            self._reserve(job, entry)
            self._enter(entry, judgement.changes, now)
        elif line := judgement.line:
            self.queue.change(judgement.changes)
            self._book(job, line, now)
            self._reserve(job, part=line.booked)

    def _answer(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> Quote:
        if judgement.cause is None:
            return Quote(judgement.chance)
        has_offers = self._shares.may_have_offers(flow, now)
        trial = partial(self._chance_of, flow, now) if has_offers else None
        rest_ns = self._shares.rest_ns(flow, now)
        return explanations.refusal(
            self, job, judgement.chance, judgement.cause, now, trial, rest_ns
        )

    def _chance_of(self, flow: Flow, now: int, job: Job) -> float | None:
        if explanations.objection(self.link, job.terms):
            return None
        judgement = self.judge(job, flow, now)
        return None if judgement.cause else judgement.chance

    def _puts_off(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> bool:
        """Whether the job's answer waits, lest a link with a short queue idle until the next order.

        So this one waits for the job in front to end, which holds no place and promises nothing.
        Of the flows over their share, only the two newest orders do. On any link, an order waits
        to hear whether a hold overstays.
        """
        shares, queued = self._shares, len(self.queue.entries)
        until = job.judge_at or now + min(PUT_OFF_NS, (job.deadline - now) * 2 // 5)
        sure_at = self.held.sure_at(now) if judgement.cause is Cause.QUEUE else 0
        if now < min(sure_at, until) and sure_at <= until and len(self.waiting) <= SHORT_QUEUE:
            self.waiting[job], job.judge_at = flow, sure_at
            return True
        is_near = judgement.cause in (Cause.QUEUE, Cause.SHARE) and queued and now < until
        if not (worth_at(shares.load) == TIGHT and is_near):
            return False
        if not shares.is_modest(flow):
            rivals = [other for other, whose in self.waiting.items() if not shares.is_modest(whose)]
            displaced = sorted([*rivals, job], key=lambda other: other.deadline)[:-2]
            if queued > SHORT_QUEUE or job in displaced:
                return False
            for other in displaced:
                other.judge_at = now
        elif len(self.waiting) > SHORT_QUEUE:
            return False
        waiting, job.judge_at = [*self.waiting.items(), (job, flow)], until
        waiting.sort(key=lambda entry: (not shares.is_modest(entry[1]), entry[0].deadline))
        self.waiting = dict(waiting)
        return True

    # Orders that are queued

    def _judge_queued(self, job: Job, plan: Plan, flow: Flow, now: int) -> Judgement:
        """An idle tunable link spends its spare time on better pairs, at no charge to the flow."""
        if plan.setting > 1 and plan.recipe and not self.queue.entries:
            slower = self._slower(job, plan)
            if slower and not (judgement := self._judge_plan(job, slower, flow, now)).cause:
                return judgement
        return self._judge_plan(job, plan, flow, now)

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

    def _judge_plan(self, job: Job, plan: Plan, flow: Flow, now: int) -> Judgement:
        shares, confidence = self._shares, job.terms.confidence
        room = shares.room(flow)
        is_small = flow.had * job.weight <= self.reserve * (1 - self.reserve)
        keep = max(self.reserve**2 if is_small else self.reserve, room.part if room else 0)
        entry, changes = self._place(job, plan, flow, keep, now)
        chance = (1 - entry.risk) * (1 - plan.miss)
        if chance < confidence:
            if entry.kept_ns:
                chance = (1 - self.queue.forecast(job, plan, entry.rank, 0, now).risk) * (
                    1 - plan.miss
                )
            cause = Cause.QUEUE if chance < confidence else Cause.RESERVE
            return Judgement(min(chance, MOST_CONFIDENT), cause, entry)

        # Later orders with nearer deadlines may go first, for as long as they stay within this.
        is_passed = job.terms.deadline_ns > min(shares.shortest_ns, NEWCOMER_WAITS_NS)
        wanted = max(LEAST_RISK - (1 - chance), 0) + (LEAST_RISK + entry.risk) * is_passed
        wanted += (1 - confidence) / 4 * bool(is_passed and (room or shares.level < math.inf))
        wanted += is_passed and shares.blame.of(flow) > 0
        entry.allowance = max(min(wanted, chance - confidence), 0)
        chance = min(max(chance - entry.allowance, confidence), MOST_CONFIDENT)
        if self._takes_the_reserve(entry, now):
            return Judgement(chance, Cause.RESERVE, entry)
        is_behind = not shares.is_modest(flow) and any(map(shares.is_modest, self.waiting.values()))
        if self.bookings.active and job.terms.deadline_ns < 2 * ROUND_NS and not is_behind:
            is_behind = not self._shares.is_light(flow) and self.bookings.behind_ns(now) > 0
        is_behind |= shares.rest_ns(flow, now) > 0
        if is_behind or (room and not self._leaves(room, entry, now)):
            return Judgement(chance, Cause.SHARE, entry)
        if (costs := self._costs(entry, flow, now)) is None:
            return Judgement(chance, Cause.QUBITS, entry)
        return Judgement(chance, None, entry, changes, costs=costs)

    def _costs(self, entry: Entry, flow: Flow, now: int) -> _Costs | None:
        """What the entry's holds cost each standing order. None if any booking cannot afford it."""
        if not entry.work.leaves:
            return []
        if self.bookings.active and self._holds_up_bookings(entry, now):
            return None
        return self._costs_of_holding(entry, flow, now) if self.standing.bookings else []

    def _holds_up_bookings(self, entry: Entry, now: int) -> bool:
        """Whether the entry's holds would put the bookings further behind than they can afford."""
        queue, bookings, for_ns = self.queue, self.bookings, entry.plan.kept_ns
        busy_ns = entry.start_ns + entry.time[0]
        holds = sorted(
            queue.holds(now + busy_ns, queue.position_of(entry.rank)) + entry.work.leaves
        )
        speed = self.speed(holds, for_ns + 1) * self.standing.free
        if speed >= bookings.active_part:
            return False
        behind_ns = bookings.behind_ns(now) + busy_ns * bookings.active_part
        if entry.job.terms.deadline_ns >= 2 * ROUND_NS:  # Instalments go before such a job.
            behind_ns = min(behind_ns, max(bookings.behind_ns(now), 0))
        return not bookings.can_spare(for_ns, speed, behind_ns)

    def _costs_of_holding(self, entry: Entry, flow: Flow, now: int) -> _Costs | None:
        """As `_costs`. Half of each standing order's credit is kept for modest flows."""
        plan, queue, costs = entry.plan, self.queue, []
        ends = now + entry.start_ns + entry.time[0]
        first = queue.holds(now + entry.start_ns, queue.position_of(entry.rank))
        last = [(at - entry.time[0], count) for at, count in first if at > entry.time[0]]
        fullest = [last] if plan.is_set else [first, last]  # Lone pairs take qubits as they free.
        leaves, for_ns = entry.fullest, plan.kept_ns
        if not plan.is_set:
            for_ns += (ends - now) / self.standing.free
        keep = 0 if self._shares.is_modest(flow) else 0.5
        for booking in self.standing.bookings.values():
            by = entry.expires + plan.kept_ns
            cost = max([booking.cost(holds, leaves, for_ns, by, now) for holds in fullest])
            if cost > max(booking.credit(for_ns, keep, now), 0):
                return None
            costs.append((booking, cost))
        return costs

    def _place(
        self, job: Job, plan: Plan, flow: Flow, keep: float, now: int
    ) -> tuple[Entry, list[Change]]:
        """The job goes by its deadline if the jobs behind can afford that, and otherwise last."""
        queue, own_ns = self.queue, plan.alone.time[0]
        kept = max(keep, self.reserve) if own_ns > self.reserve * (job.deadline - now) else keep
        entry = queue.forecast(job, plan, job.deadline, kept, now)
        if not queue.entries or queue.entries[-1].rank <= entry.rank:
            return entry, []
        changes = queue.passing(entry, keep, self._shares.is_light(flow), now)
        if changes is None:
            return queue.forecast(job, plan, queue.last_rank, kept, now), []
        return entry, changes

    def _takes_the_reserve(self, entry: Entry, now: int) -> bool:
        """The entry's chance allows for the reserve, but may be low, so its mean time must too."""
        limit = entry.expires - now
        if limit > NEWCOMER_WAITS_NS:
            busy_ns = (entry.start_ns + entry.time[0]) / self.standing.free
            busy_ns += self.bookings.claim(entry.rank, 0.0, now)[0]
            if busy_ns > limit - entry.kept_ns:
                return True
        return entry.plan.kept_ns > BRIEF_HOLD_NS and self._takes_qubits(entry, now)

    def _takes_qubits(self, entry: Entry, now: int) -> bool:
        """Whether the entry would hold qubits that are reserved for newcomers."""
        plan, queue, reserve = entry.plan, self.queue, self.reserve_for(entry.job)
        is_slow = plan.kept_ns > BRIEF_HOLD_NS and not plan.is_rationed
        if is_slow and (held := queue.beside_ration(entry, now)):
            return holds_too_many(self.link.qubits, *held, reserve)
        if plan.kept_ns <= NEWCOMER_WAITS_NS:
            return False
        own, others = queue.long_held(entry.job.flow, now + NEWCOMER_WAITS_NS, NEWCOMER_WAITS_NS)
        return holds_too_many(self.link.qubits, own + entry.most_held, others, reserve)

    def _leaves(self, room: Room, entry: Entry, now: int) -> bool:
        """Whether other flows' orders would still fit beside the entry, or fit as well as before.

        No room is kept for an order that an idle link would refuse. And an idle link takes an order
        that is soon over, or that the others are unlikely to meet.
        """
        queue = self.queue
        examples = [flow for flow in room.examples if self._needs_room(flow.job)]
        is_idle = not queue.entries and self.standing.part < self.reserve
        if is_idle and entry.plan.kept_ns < self._shares.shortest_ns / 2:
            return True
        if any(flow.plan.kept_ns <= BRIEF_HOLD_NS for flow in examples) and self._hoards(
            entry, now
        ):
            return False
        if not queue.entries:
            busy_ns = entry.time[0] + entry.plan.kept_ns
            examples = [flow for flow in examples if busy_ns > _SELDOM * flow.interval_ns(now)]
        with queue.supposing(entry, now):
            if (
                room.part and entry.job.terms.deadline_ns > self._shares.shortest_ns
            ):  # The entry must afford all the orders that will go before it.
                mean, variance, third = queue.ahead(queue.position_of(entry.rank), now)
                passed_ns = entry.job.terms.deadline_ns - self._shares.shortest_ns
                part = room.part * _PASSING_COSTS
                mean += min(mean, passed_ns) * part / max(1 - part, self.reserve, 0.01)
                if risk(mean, variance, third, entry.expires - now) > entry.risk + entry.allowance:
                    return False
            holds = queue.holds(now + entry.start_ns + entry.time[0], len(queue.entries))
            return all(self._fits(flow, holds, now) for flow in examples)

    def _shuts_out_ns(self, entry: Entry, flow: Flow, now: int) -> float:
        """For how long another flow's order could neither pass this one, nor wait for it."""
        if entry.time[0] < 2 * self._shares.shortest_ns or self._shares.is_modest(flow):
            return 0.0
        room = self._shares.room(flow)
        with self.queue.supposing(entry, now):
            spans = [
                entry.time[0] - other.job.terms.deadline_ns / 2
                for other in (room.examples if room else ())
                if self._needs_room(other.job) and not self._fits(other, [], now)
            ]
        return max(spans, default=0.0)

    def _hoards(self, entry: Entry, now: int) -> bool:
        """Whether the entry and the slow holds before it together take the reserve of qubits."""
        if entry.plan.kept_ns <= BRIEF_HOLD_NS:
            return False
        others = sum(self.queue.long_held("", now + int(entry.start_ns), BRIEF_HOLD_NS))
        own = entry.most_held
        return others > 0 and holds_too_many(self.link.qubits, own + others, 0, self.reserve)

    def _needs_room(self, job: Job) -> bool:
        return not (job.terms.periods or is_booking(job.terms)) and bool(self._plan_alone(job))

    def _plan_alone(self, job: Job) -> Plan | None:
        """The plan with which an idle link would admit the job, if any would do."""
        for worth in NARROW:
            plan = self.plan(job, worth)
            if explanations.alone(plan, job.terms, is_warm=False) >= job.terms.confidence:
                return plan
        return None

    def _fits(self, flow: Flow, holds: Holds, now: int) -> bool:
        """Whether the flow's order would get in now, and also later, beside these `holds`.

        Where the link is unlikely to run dry for it, there is to be room for two.
        """
        last = flow.job
        if (plan := self._plan_alone(last)) is None:
            return True
        odds = math.pow(min(self._shares.load, _DRY_ODDS), len(self.queue.entries))
        bunch_ns = plan.alone.time[0] * min(odds / _DRY_ODDS, 1)
        example = last.like(last.terms, now)
        deadline = example.deadline
        limit = deadline - now - plan.closing_ns
        work = plan.work(plan.pairs, holds) if holds and holds[-1][0] > limit / 4 else None
        allowed_risk = (1 - last.terms.confidence) / 10  # The rest is for a wait behind another.
        if work and risk(*work.time, limit) > risk(*plan.alone.time, limit) + allowed_risk:
            return False
        example.deadline -= int(min(bunch_ns, last.terms.deadline_ns / 4))
        entry = self.queue.forecast(example, plan, deadline, 0.0, now)
        entry.time = entry.time[0] + bunch_ns, entry.time[1] * 2, entry.time[2] * 2
        if self.queue.passing(entry, 0.0, self._shares.is_light(flow), now) is None:
            entry = self.queue.forecast(example, plan, self.queue.last_rank, 0.0, now)
        return (1 - entry.risk) * (1 - plan.miss) >= last.terms.confidence

    # Standing orders

    def _judge_standing(self, job: Job, now: int) -> standing_admission.StandingRuling:
        job.steps = None  # The lead has taken any that an earlier judgement left to it.
        refusal = standing_admission.beyond_the_hardware(self, self.reserve, job)
        if not refusal and self._has_no_place(job):
            refusal = explanations.refusal(self, job, 0, Cause.PLACES, now, None)
        if refusal:
            return standing_admission.StandingRuling(refusal)
        return standing_admission.judge(self, job, now)

    def _admit_standing(self, job: Job, now: int) -> Quote:
        quote, booking, changes, trial = self._judge_standing(job, now)
        if booking and trial:
            self.count_gap(now)
            self._shares.seat(job, self._note(job, now))
            job.share = quote.chance
            self._reserve(job)
            self.queue.change(changes)
            self.standing.add(booking)
            self.standing.adopt(trial)
            job.trial = None
        return quote
