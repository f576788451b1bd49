"""The admission rule. An order gets in if all of these hold.

1. Its chance is at least its confidence, and so is that of every order that it goes before.
2. It leaves the reserve free, further ahead than a newcomer could wait.
3. If its flow has had more than its share, an order of those that have had less still fits.
4. If its flow is not light, it does not keep bookings behind their lines.
5. The qubits that it holds leave every booking its line, and every standing order its share.
"""

import math
from typing import NamedTuple

from entlink.model.orders import Cause, Quote
from entlink.model.physics import Calibration
from entlink.model.slot import Slot
from entlink.model.time import MS, NEVER
from entlink.policy import booking_admission, explanations, standing_admission
from entlink.policy.booking_admission import is_booking
from entlink.policy.bookings import ROUND_NS, Line
from entlink.policy.duration import risk
from entlink.policy.entries import Change, Entry
from entlink.policy.interface import Job
from entlink.policy.plans import (
    BARE,
    BRIEF_HOLD_NS,
    EASY,
    MOST_CONFIDENT,
    NARROW,
    NEWCOMER_WAITS_NS,
    TIGHT,
    Plan,
    worth_at,
)
from entlink.policy.schedule import Schedule
from entlink.policy.service import Holds
from entlink.policy.shares import Flow, Room, Shares, has_place, holds_too_many
from entlink.policy.standing import Booking
from entlink.policy.warming import WarmingClaim

PLACES = 128
"""Orders that still need pairs, on one link."""
LEAST_RISK = 1 - MOST_CONFIDENT
PUT_OFF_NS = 80 * MS
"""The longest that an order waits for the one in front, to be judged again."""
SHORT_QUEUE = 3
OFFERS_EVERY_NS = 200 * MS
"""For a flow over its share, which keeps the refusal of a flood cheap."""
_RETURNS_EVERY_NS = 250 * MS
_DRY_ODDS = 10
_SELDOM = 0.1
_PASSING_COSTS = 2
"""Times what passers ask for. They come in bunches, and can undo what a set had gathered."""


class Judgement(NamedTuple):
    chance: float
    cause: Cause | None = None
    """None if the order gets in."""
    entry: Entry | None = None
    changes: list[Change] = []  # noqa: RUF012 (never changed)
    line: Line | None = None
    """For a booking."""
    costs: dict[Booking, float] = {}  # noqa: RUF012 (never changed)
    """The periods that its holds may cost each standing order."""


class Admission(Schedule):
    def __init__(self, link: Calibration, reserve: float) -> None:
        super().__init__(link, reserve)
        self._shares = Shares(self._needs_room, self.reserve)
        self._flows: dict[Job, Flow] = {}  # of the admitted jobs
        self._claim = WarmingClaim()
        self.waiting: dict[Job, Flow] = {}
        """The jobs whose answers are put off, in the order in which to judge them."""

    @property
    def _capacity(self) -> float:
        return self.standing.free - self.bookings.active_part

    def begin(self, clock: int, now: int) -> None:
        if clock != self._clock:
            self._shares = Shares(self._needs_room, self.reserve)
        super().begin(clock, now)
        for flow in self._flows.values():
            flow.queued = 0
        self._flows.clear()
        self._claim = WarmingClaim()
        self.waiting.clear()

    def quote(self, job: Job, now: int) -> Quote:
        if self.standing.is_stale and not job.terms.periods:
            self.standing.review()
        if job.terms.periods:
            return self._judge_standing(job, now).quote
        if refusal := explanations.beyond_the_hardware(self, self.reserve, job):
            return refusal
        self._shares.refresh(self._capacity, now)
        flow = self._shares.flows.get(job.flow) or Flow(job, self.plan(job, EASY), now)
        flow.fade(now)
        return self._answer(job, flow, self.judge(job, flow, now), now)

    def admit(self, job: Job, now: int) -> Quote | None:
        if self.standing.is_stale and not job.terms.periods:
            self.standing.review()
        if job in self.waiting:
            flow = self.waiting.pop(job)
        elif job.terms.periods:
            return self._admit_standing(job, now)
        elif refusal := explanations.beyond_the_hardware(self, self.reserve, job):
            return refusal
        else:
            flow = self._note(job, now)
        judgement = self.judge(job, flow, now)
        if judgement.cause is None:
            self._take(job, flow, judgement, now)
            if judgement.line:
                job.allotted = judgement.line.booked
            elif judgement.entry and judgement.entry.plan.kept_ns > BRIEF_HOLD_NS:
                job.allotted = 1 - self.reserve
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
        """An idle memory starts to fill for its retry."""
        queue, before = self.queue, self.warmth
        recipe = judgement.entry and judgement.entry.plan.recipe
        if recipe and not (queue.entries or self._claim.bars(job.flow, before, now)):
            queue.warm_for(recipe.warmth, now)
        quote = self._answer(job, flow, judgement, now)
        if quote.cause is Cause.COLD and self.warmth != before and self.warmth.cutoff_ns:
            self._claim.make(job.flow, self.warmth, int((quote.retry_after_ms or 0) * MS), now)
        return quote

    def restore(self, job: Job, now: int) -> None:
        """It goes back to its `rank`, or else where it harms nobody, within the reserve.

        If its qubits have been promised to others meanwhile, it has no place until they are spare.
        """
        self.count_gap(now)
        flow = self._shares.flow_of(job, self.plan(job, TIGHT), now)
        if job.terms.periods:
            self._seat(job, flow)
            self.stand(job, now)
            return
        if is_booking(job.terms):
            judgement = Judgement(0, line=booking_admission.restored(self, job, now))
        else:
            entry, changes = self._place(job, self.plan(job, TIGHT), flow, self.reserve**2, now)
            entry.allowance, costs = 1 - job.terms.confidence, None
            if job.has_lapsed:
                self.follow_holds(now)
                if (
                    self._takes_qubits(entry, now)
                    or (costs := self._costs(entry, flow, now)) is None
                ):
                    return  # It tries again when it asks for a grant.
                job.has_lapsed = False
            judgement = Judgement(0, None, entry, changes, costs=costs or {})
        self._take(job, flow, judgement, now)

    def grant(self, job: Job, now: int) -> tuple[int, Slot]:
        if job not in self._flows:
            self.restore(job, now)
        if job in self._flows:
            return super().grant(job, now)
        recipe, job.grant_at = self.plan(job, TIGHT).recipe, now + _RETURNS_EVERY_NS
        assert recipe is not None
        return 0, Slot(NEVER, now, recipe)

    def remove(self, job: Job, now: int) -> None:
        super().remove(job, now)
        self.waiting.pop(job, None)
        if flow := self._flows.pop(job, None):
            flow.queued -= 1
            if not flow.queued:
                self._shares.left(flow, now)

    def pace(self, job: Job, attended: bool, now: int) -> None:
        """A queued order keeps its place only for its first pairs, while its readers keep up."""
        entry = self._entries.get(job)
        if entry:
            has_left, entry.attended = entry.attended and not attended, attended
            is_unbooked = has_left or job.made + job.remaining > entry.most
        else:
            is_unbooked = job not in self.bookings.lines
        if is_unbooked and job.remaining and is_booking(job.terms):
            self.restore(job, now)
        elif is_unbooked and job.remaining:
            super().remove(job, now)
            job.has_lapsed = True
            self.book(job, booking_admission.unbooked(self, job, now), now)
        super().pace(job, attended, now)
        if not job.remaining:
            self.remove(job, now)

    def judge(self, job: Job, flow: Flow, now: int) -> Judgement:
        self.count_gap(now)
        if now < self.queue.held.late_until:
            self.queue.held.settle(now)
        if self._has_no_place(job):
            return Judgement(0, Cause.PLACES)
        if is_booking(job.terms):
            self.follow_holds(now)
            share, in_use = self._shares.share * job.weight, self._shares.light_part
            chance, cause, line, changes = booking_admission.judge(
                self, job, share, in_use, self._shares.is_light(flow), now
            )
            return Judgement(chance, cause, None, changes, line)
        worth = worth_at(self._shares.load)
        judgement = self._judge_queued(job, self.plan(job, worth), flow, now)
        if judgement.cause not in (Cause.QUEUE, Cause.RESERVE):
            return judgement
        is_light = self._shares.is_light(flow)
        for narrower in NARROW if is_light else (TIGHT if self.queue.entries else BARE,):
            if narrower < worth and judgement.cause in (Cause.QUEUE, Cause.RESERVE):
                judgement = self._judge_queued(job, self.plan(job, narrower), flow, now)
        if judgement.cause is Cause.QUEUE and self.standing.bookings and is_light:
            ruling = standing_admission.before_the_turns(self, job, now)
            if ruling:
                chance, entry, changes, costs = ruling
                return Judgement(chance, None, entry, changes, costs=costs)
        return judgement

    def _note(self, job: Job, now: int) -> Flow:
        """An order is charged its time at the head of the queue, and its part of the memory's."""
        plan = self.plan(job, worth_at(self._shares.load))
        cost_ns = plan.alone.time[0] + plan.kept_ns * plan.pairs / self.link.qubits * bool(
            plan.recipe
        )
        cost_ns *= not (job.terms.periods or is_booking(job.terms))
        return self._shares.asked(job, plan, cost_ns, self._capacity, now)

    def _seat(self, job: Job, flow: Flow) -> None:
        self._flows[job] = flow
        flow.queued += 1

    def _has_no_place(self, job: Job) -> bool:
        is_crowded = len(self._flows) + 1 > PLACES * (1 - self.reserve)
        return is_crowded and not has_place(PLACES, job.flow, self._flows, self.reserve)

    def _take(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> None:
        self._seat(job, flow)
        for booking, cost in judgement.costs.items():
            booking.pay(cost, job.deadline, now)
        if entry := judgement.entry:
            until, shut_ns = (
                entry.expires + entry.plan.kept_ns,
                self._shuts_out_ns(entry, flow, now),
            )
            self._shares.took(flow, entry.time[0], shut_ns, until, now)
            self.enter(entry, judgement.changes, now)
        elif judgement.line:
            self.queue.change(judgement.changes)
            self.book(job, judgement.line, now)

    def _answer(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> Quote:
        if judgement.cause is None:
            return Quote(judgement.chance)
        rest_ns, offers = 0, self._shares.is_modest(flow)
        if not offers:
            rest_ns = max(flow.rests_until - now, 0)
            if offers := not rest_ns and now >= flow.offers_at:
                flow.offers_at = now + OFFERS_EVERY_NS
        return explanations.refusal(
            self, job, judgement.chance, judgement.cause, now,
            (lambda other: self._chance_of(other, flow, now)) if offers else None, rest_ns,
        )  # fmt: skip

    def _chance_of(self, job: Job, flow: Flow, now: int) -> float | None:
        if explanations.is_beyond_the_hardware(self.link, job.terms):
            return None
        judgement = self.judge(job, flow, now)
        return None if judgement.cause else judgement.chance

    def _puts_off(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> bool:
        """Where the queue is short, the link would often idle before the next order came.

        So this one waits for the job in front to end, which holds no place and promises nothing.
        Of the flows over their share, only the two newest orders do. On any link, an order waits
        to hear whether a hold overstays.
        """
        shares, queued = self._shares, len(self.queue.entries)
        until = job.judge_at or now + min(PUT_OFF_NS, (job.deadline - now) * 2 // 5)
        sure_at = self.queue.held.sure_at(now) if judgement.cause is Cause.QUEUE else 0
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
        is_behind |= now < flow.rests_until and not shares.is_modest(flow)
        if is_behind or (room and not self._leaves(room, entry, now)):
            return Judgement(chance, Cause.SHARE, entry)
        if (costs := self._costs(entry, flow, now)) is None:
            return Judgement(chance, Cause.QUBITS, entry)
        return Judgement(chance, None, entry, changes, costs=costs)

    def _costs(self, entry: Entry, flow: Flow, now: int) -> dict[Booking, float] | None:
        """Of its holds, to each standing order. None if one, or a booking, cannot afford them."""
        if not entry.work.leaves:
            return {}
        if self.bookings.active and self._holds_up_bookings(entry, now):
            return None
        return self._costs_of_holding(entry, flow, now) if self.standing.bookings else {}

    def _holds_up_bookings(self, entry: Entry, now: int) -> bool:
        """No instalment can bring held qubits back, so they must be able to wait for them."""
        queue, bookings, for_ns = self.queue, self.bookings, entry.plan.kept_ns
        busy_ns = entry.start_ns + entry.time[0]
        holds = sorted(
            queue.holds(now + busy_ns, queue.position_of(entry.rank)) + entry.work.leaves
        )
        speed = self.speed(holds, for_ns + 1) * self.standing.free
        if speed >= bookings.active_part:
            return False
        behind_ns = bookings.behind_ns(now) + busy_ns * bookings.active_part
        if entry.job.terms.deadline_ns >= 2 * ROUND_NS:  # Instalments go before it.
            behind_ns = min(behind_ns, max(bookings.behind_ns(now), 0))
        return not bookings.can_spare(for_ns, speed, behind_ns)

    def _costs_of_holding(self, entry: Entry, flow: Flow, now: int) -> dict[Booking, float] | None:
        """None if a standing order cannot afford them. Half its credit is kept for modest flows."""
        plan, queue, costs = entry.plan, self.queue, {}
        ends = now + entry.start_ns + entry.time[0]
        first = queue.holds(now + entry.start_ns, queue.position_of(entry.rank))
        last = [(at - entry.time[0], count) for at, count in first if at > entry.time[0]]
        fullest = [last] if plan.is_set else [first, last]  # It takes each qubit as it comes free.
        leaves, for_ns = entry.fullest, plan.kept_ns
        if not plan.is_set:
            for_ns += (ends - now) / self.standing.free
        keep = 0 if self._shares.is_modest(flow) else 0.5
        for booking in self.standing.bookings.values():
            by = entry.expires + plan.kept_ns
            cost = max([booking.cost(holds, leaves, for_ns, by, now) for holds in fullest])
            if cost > max(booking.credit(for_ns, keep, now), 0):
                return None
            costs[booking] = cost
        return costs

    def _place(
        self, job: Job, plan: Plan, flow: Flow, keep: float, now: int
    ) -> tuple[Entry, list[Change]]:
        """At the rank that it has. Or by its deadline if those behind can afford it, or last."""
        queue, own_ns = self.queue, plan.alone.time[0]
        kept = max(keep, self.reserve) if own_ns > self.reserve * (job.deadline - now) else keep
        entry = queue.forecast(job, plan, job.rank or job.deadline, kept, now)
        if not queue.entries or queue.entries[-1].rank <= entry.rank:
            return entry, []
        changes = queue.passing(entry, keep, self._shares.is_light(flow), now)
        if changes is None and not job.rank:
            return queue.forecast(job, plan, queue.last_rank, kept, now), []
        return entry, changes or []

    def _takes_the_reserve(self, entry: Entry, now: int) -> bool:
        """Its chance allows for the reserve, but may be low. So its mean time must as well."""
        limit = entry.expires - now
        if limit > NEWCOMER_WAITS_NS:
            busy_ns = (entry.start_ns + entry.time[0]) / self.standing.free
            busy_ns += self.bookings.claim(entry.rank, 0.0, now)[0]
            if busy_ns > limit - entry.kept_ns:
                return True
        return entry.plan.kept_ns > BRIEF_HOLD_NS and self._takes_qubits(entry, now)

    def _takes_qubits(self, entry: Entry, now: int) -> bool:
        """Of the reserve."""
        plan, queue, reserve = entry.plan, self.queue, self.reserve_for(entry.job)
        is_slow = plan.kept_ns > BRIEF_HOLD_NS and not plan.is_rationed
        if is_slow and (held := queue.beside_ration(entry, now)):
            return holds_too_many(self.link.qubits, *held, reserve)
        if plan.kept_ns <= NEWCOMER_WAITS_NS:
            return False
        own, others = queue.long_held(entry.job.flow, now + NEWCOMER_WAITS_NS, NEWCOMER_WAITS_NS)
        own += sum([count for _, count in entry.fullest])
        return holds_too_many(self.link.qubits, own, others, reserve)

    def _leaves(self, room: Room, entry: Entry, now: int) -> bool:
        """Whether the others' orders would fit in as well after this one as before, or well enough.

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
            ):  # It must afford all that will go before it.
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
        """Whether it takes the reserve of qubits, with the slow holds that come before it."""
        if entry.plan.kept_ns <= BRIEF_HOLD_NS:
            return False
        others = sum(self.queue.long_held("", now + int(entry.start_ns), BRIEF_HOLD_NS))
        own = sum([count for _, count in entry.fullest])
        return others > 0 and holds_too_many(self.link.qubits, own + others, 0, self.reserve)

    def _needs_room(self, job: Job) -> bool:
        return not (job.terms.periods or is_booking(job.terms)) and bool(self._plan_alone(job))

    def _plan_alone(self, job: Job) -> Plan | None:
        """With which an idle link would admit it. Slow hand-overs leave only a narrow margin."""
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
        deadline = now + last.terms.deadline_ns - last.terms.verdict_margin_ns
        example = Job(last.flow, last.weight, last.terms, deadline, last.terms.pairs, last.delays)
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
            self._seat(job, self._note(job, now))
            job.share = quote.chance
            self.queue.change(changes)
            self.standing.add(booking)
            self.standing.adopt(trial)
            job.trial = None
        return quote
