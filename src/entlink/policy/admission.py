"""The admission rule. An order gets in if all of these hold.

1. Its chance is at least its confidence, and so is that of every order that it goes before.
2. It leaves the reserve free, further ahead than a newcomer could wait.
3. If its flow has had more than its share, an order of those that have had less still fits.
4. The qubits that it holds leave every standing order its share.
"""

import math
from typing import NamedTuple

from entlink.model.orders import Cause, Quote
from entlink.model.physics import Calibration
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy import explanations, standing_admission
from entlink.policy.bookings import pace_of
from entlink.policy.duration import risk
from entlink.policy.interface import Job
from entlink.policy.plans import BARE, EASY, MOST_CONFIDENT, TIGHT, Plan, worth_at
from entlink.policy.queue import Change, Entry
from entlink.policy.schedule import Schedule
from entlink.policy.service import Holds, measured_work
from entlink.policy.shares import Flow, Room, Shares, allowed
from entlink.policy.standing import Booking

PLACES = 128
"""Orders that still need pairs, on one link."""
NEWCOMER_WAITS_NS = SECOND
BOOKING_NS = 5 * SECOND
"""A measured order with a later deadline than this is paced, and not queued."""
LEAST_RISK = 1 - MOST_CONFIDENT
PUT_OFF_NS = 80 * MS
"""The longest that an order waits for the one in front, to be judged again."""
SHORT_QUEUE = 3
_DRY_ODDS = 10
_SELDOM = 0.1


class Judgement(NamedTuple):
    chance: float
    cause: Cause | None = None
    """None if the order gets in."""
    entry: Entry | None = None
    changes: list[Change] = []  # noqa: RUF012 (never changed)
    part: float = 0.0
    """Of the link, for a booking."""
    costs: dict[Booking, float] = {}  # noqa: RUF012 (never changed)
    """The periods that its holds may cost each standing order."""


class Admission(Schedule):
    def __init__(self, link: Calibration, reserve: float) -> None:
        super().__init__(link, reserve)
        self._shares = Shares()
        self._flows: dict[Job, Flow] = {}  # of the admitted jobs
        self.waiting: dict[Job, Flow] = {}
        """The jobs whose answers are put off, in the order in which to judge them."""

    def begin(self, clock: int, now: int) -> None:
        if clock != self._clock:
            self._shares = Shares()
        super().begin(clock, now)
        for flow in self._flows.values():
            flow.queued = 0
        self._flows.clear()
        self.waiting.clear()

    def quote(self, job: Job, now: int) -> Quote:
        if job.terms.periods:
            return self._judge_standing(job, now).quote
        if refusal := explanations.beyond_the_hardware(self, self.reserve, job):
            return refusal
        flow = self._shares.flows.get(job.flow) or Flow(job, self.plan(job, EASY), now)
        return self._answer(job, flow, self.judge(job, flow, now), now)

    def admit(self, job: Job, now: int) -> Quote | None:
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
            return Quote(judgement.chance)
        if self._puts_off(job, flow, judgement, now):
            return None
        if judgement.entry and (recipe := judgement.entry.plan.recipe) and not self.queue.entries:
            self.queue.warm_for(recipe.warmth, now)
        return self._answer(job, flow, judgement, now)

    def restore(self, job: Job, now: int) -> None:
        """It goes where it harms nobody, and gets what the reserve allows."""
        self.count_gap(now)
        flow = self._shares.flows.get(job.flow) or Flow(job, self.plan(job, TIGHT), now)
        if job.terms.periods:
            self._seat(job, flow)
            self.stand(job, now)
            return
        if job.terms.mode == "measure" and job.terms.deadline_ns > BOOKING_NS:
            full_rate = self.plan(job, TIGHT).source.rate_beside(0)
            judgement = Judgement(0, part=min(pace_of(job, now) / full_rate, self.room_for(job)))
        else:
            entry, changes = self._place(job, self.plan(job, TIGHT), flow, 0.0, now)
            entry.allowance = 1 - job.terms.confidence
            judgement = Judgement(0, None, entry, changes)
        self._take(job, flow, judgement, now)

    def remove(self, job: Job, now: int) -> None:
        super().remove(job, now)
        self.waiting.pop(job, None)
        if flow := self._flows.pop(job, None):
            flow.queued -= 1

    def judge(self, job: Job, flow: Flow, now: int) -> Judgement:
        self.count_gap(now)
        if self._has_no_place(flow.queued):
            return Judgement(0, Cause.PLACES)
        if self._is_booking(job, now):
            return self._judge_booking(job, now)
        worth = worth_at(self._shares.load)
        judgement = self._judge_queued(job, self.plan(job, worth), flow, now)
        if judgement.cause in (Cause.QUEUE, Cause.RESERVE):
            narrower = TIGHT if self.queue.entries else BARE
            if narrower < worth:
                return self._judge_queued(job, self.plan(job, narrower), flow, now)
        return judgement

    def _note(self, job: Job, now: int) -> Flow:
        """An order is charged its time at the head of the queue, and its part of the memory's."""
        plan = self.plan(job, worth_at(self._shares.load))
        cost_ns = plan.alone.time[0] + plan.kept_ns * plan.pairs / self.link.qubits * bool(
            plan.recipe
        )
        cost_ns *= not (job.terms.periods or self._is_booking(job, now))
        return self._shares.asked(
            job, plan, cost_ns, self.standing.free - self.bookings.pace / self.full_rate, now
        )

    def _seat(self, job: Job, flow: Flow) -> None:
        self._flows[job] = flow
        flow.queued += 1

    def _has_no_place(self, queued: int) -> bool:
        return queued + 1 > allowed(PLACES, len(self._flows) - queued, self.reserve)

    def _take(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> None:
        self._seat(job, flow)
        for booking, cost in judgement.costs.items():
            booking.spent += cost
        if judgement.entry:
            flow.had += flow.grain
            self.enter(judgement.entry, judgement.changes, now)
        else:
            self.book(job, judgement.part, now)

    def _answer(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> Quote:
        if judgement.cause is None:
            return Quote(judgement.chance)
        offers = self._shares.is_modest(flow)
        return explanations.refusal(
            self, job, judgement.chance, judgement.cause, now,
            (lambda other: self._chance_of(other, flow, now)) if offers else None,
        )  # fmt: skip

    def _chance_of(self, job: Job, flow: Flow, now: int) -> float | None:
        if explanations.is_beyond_the_hardware(self.link, job.terms):
            return None
        judgement = self.judge(job, flow, now)
        return None if judgement.cause else judgement.chance

    def _puts_off(self, job: Job, flow: Flow, judgement: Judgement, now: int) -> bool:
        """Where the queue is short, the link would often idle before the next order came.

        So this one waits for the job in front to end, which holds no place and promises nothing.
        Of the flows over their share, only the two newest orders do.
        """
        shares, queued = self._shares, len(self.queue.entries)
        until = job.judge_at or now + min(PUT_OFF_NS, (job.deadline - now) * 2 // 5)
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
            return Judgement(min(chance, MOST_CONFIDENT), Cause.QUEUE, entry)

        # Later orders with nearer deadlines may go first, for as long as they stay within this.
        is_passed = job.terms.deadline_ns > min(shares.shortest_ns, NEWCOMER_WAITS_NS)
        wanted = max(LEAST_RISK - (1 - chance), 0) + (LEAST_RISK + entry.risk) * is_passed
        wanted += (1 - confidence) / 4 * bool(is_passed and (room or shares.level < math.inf))
        entry.allowance = max(min(wanted, chance - confidence), 0)
        chance = min(max(chance - entry.allowance, confidence), MOST_CONFIDENT)
        if self._takes_the_reserve(entry, keep, now):
            return Judgement(chance, Cause.RESERVE, entry)
        is_behind = not shares.is_modest(flow) and any(map(shares.is_modest, self.waiting.values()))
        if is_behind or (room and not self._leaves(room, entry, now)):
            return Judgement(chance, Cause.SHARE, entry)
        if not (self.standing.bookings and entry.work.leaves):
            return Judgement(chance, None, entry, changes)
        if (costs := self._costs_of_holding(entry, flow, now)) is None:
            return Judgement(chance, Cause.QUBITS, entry)
        return Judgement(chance, None, entry, changes, costs=costs)

    def _costs_of_holding(self, entry: Entry, flow: Flow, now: int) -> dict[Booking, float] | None:
        """None if a standing order cannot afford them. Half its credit is kept for modest flows."""
        plan, queue, costs = entry.plan, self.queue, {}
        ends = now + entry.start_ns + entry.time[0]
        holds = queue.holds(now + entry.start_ns, queue.position_of(entry.rank))
        holds = [(at - entry.time[0], count) for at, count in holds if at > entry.time[0]]
        leaves, for_ns = entry.work.leaves, plan.kept_ns
        if not plan.is_set:
            for_ns += (ends - now) / self.standing.free
        keep = 0 if self._shares.is_modest(flow) else 0.5
        for booking in self.standing.bookings.values():
            cost = booking.cost(holds, leaves, for_ns, entry.expires + plan.kept_ns, now)
            if cost > max(booking.credit(for_ns, keep, now), 0):
                return None
            costs[booking] = cost
        return costs

    def _place(
        self, job: Job, plan: Plan, flow: Flow, keep: float, now: int
    ) -> tuple[Entry, list[Change]]:
        """By its deadline if the jobs that this passes can afford it, or else last."""
        entry = self._forecast(job, plan, flow, job.deadline, now)
        changes = self.queue.passing(entry, keep, NEWCOMER_WAITS_NS, now)
        if changes is None:
            return self._forecast(job, plan, flow, self.queue.entries[-1].rank, now), []
        return entry, changes

    def _forecast(self, job: Job, plan: Plan, flow: Flow, rank: int, now: int) -> Entry:
        queue, bookings = self.queue, self.bookings
        if not bookings.pace:
            return queue.forecast(job, plan, rank, 0, now, is_warm=True)
        # The toll is for its whole wait. A long order pays it grant by grant.
        mean_ns = plan.alone.time[0] * job.remaining / plan.pairs
        first_ns = mean_ns * min(plan.grant / job.remaining, 1) if plan.recipe else mean_ns
        free = self.standing.free
        until = now + (queue.ahead(queue.position_of(rank), now)[0] + first_ns) / free
        # A measured order cannot pay one, so it starts while they are on pace, and then has slack.
        has_gap = not (plan.recipe or bookings.toll(now, now, lenient=False))
        toll = bookings.toll(until, now, lenient=has_gap or self._shares.is_modest(flow))
        toll_rate = bookings.pace / max(free - bookings.pace / self.full_rate, 0.01)
        if toll:  # It takes time too, in which they need more.
            toll = min(round(toll * toll_rate / bookings.pace), max(bookings.remaining, toll))
        later = round(toll_rate * (mean_ns - first_ns))
        entry = queue.forecast(job, plan, rank, toll + later, now, is_warm=False, bookings=bookings)
        entry.toll, entry.toll_rate = toll, toll_rate if later else 0.0
        if toll and not plan.recipe:
            entry.risk = 1.0
        return entry

    def _takes_the_reserve(self, entry: Entry, keep: float, now: int) -> bool:
        plan, limit = entry.plan, entry.expires - now
        if limit > NEWCOMER_WAITS_NS:
            busy_ns = (entry.start_ns + entry.time[0]) / self.standing.free
            own = entry.plan.alone.time[0] / limit
            keep = self.reserve if own > self.reserve else keep
            if busy_ns > limit - keep * (limit - NEWCOMER_WAITS_NS):
                return True
        if plan.kept_ns <= NEWCOMER_WAITS_NS:
            return False
        own, others = self.queue.long_held(
            entry.job.flow, now + NEWCOMER_WAITS_NS, NEWCOMER_WAITS_NS
        )
        own += sum([count for _, count in entry.work.leaves])
        is_too_many = own >= allowed(self.link.qubits, others, self.reserve) + 1
        source = plan.source.faster(self.bookings.setting / plan.setting)
        return is_too_many or source.rate_beside(own + others) < self.bookings.pace

    def _leaves(self, room: Room, entry: Entry, now: int) -> bool:
        """Whether the others' orders would fit in as well after this one as before, or well enough.

        No room is kept for an order that an idle link would refuse. And an idle link takes an order
        that is soon over, or that the others are unlikely to meet.
        """
        queue = self.queue
        examples = [flow for flow in room.examples if self._needs_room(flow, now)]
        if entry.toll and any(map(self._shares.is_modest, examples)):
            return False  # A gap serves the bookings as well, and keeps nobody waiting.
        is_idle = not queue.entries and self.standing.part < self.reserve
        if is_idle and entry.plan.kept_ns < self._shares.shortest_ns / 2:
            return True
        if not queue.entries:
            busy_ns = entry.time[0] + entry.plan.kept_ns
            examples = [flow for flow in examples if busy_ns > _SELDOM * flow.interval_ns(now)]
        with queue.supposing(entry, now):
            if (
                room.part and entry.job.terms.deadline_ns > self._shares.shortest_ns
            ):  # It must afford all that will go before it.
                mean, variance, third = queue.ahead(queue.position_of(entry.rank), now)
                passed_ns = entry.job.terms.deadline_ns - self._shares.shortest_ns
                mean += min(mean, passed_ns) * room.part / max(1 - room.part, self.reserve)
                if risk(mean, variance, third, entry.expires - now) > entry.risk + entry.allowance:
                    return False
            holds = queue.holds(now + entry.start_ns + entry.time[0], len(queue.entries))
            return all(self._fits(flow, holds, now) for flow in examples)

    def _needs_room(self, flow: Flow, now: int) -> bool:
        job = flow.job
        if job.terms.periods or self._is_booking(job, now):
            return False
        chance = explanations.alone(self.plan(job, TIGHT), job.terms, is_warm=False)
        return chance >= job.terms.confidence

    def _fits(self, flow: Flow, holds: Holds, now: int) -> bool:
        """Whether the flow's order would get in now, and also later, beside these `holds`.

        Where the link is unlikely to run dry for it, there is to be room for two.
        """
        last, plan = flow.job, self.plan(flow.job, TIGHT)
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
        entry = self._forecast(example, plan, flow, deadline, now)
        entry.time = entry.time[0] + bunch_ns, entry.time[1] * 2, entry.time[2] * 2
        if self.queue.passing(entry, 0.0, NEVER, now) is None:
            entry = self._forecast(example, plan, flow, self.queue.entries[-1].rank, now)
        return entry.risk <= 1 - last.terms.confidence

    # Standing orders

    def _judge_standing(self, job: Job, now: int) -> standing_admission.Ruling:
        flow = self._shares.flows.get(job.flow)
        refusal = standing_admission.beyond_the_hardware(self, self.reserve, job)
        if not refusal and self._has_no_place(flow.queued if flow else 0):
            refusal = explanations.refusal(self, job, 0, Cause.PLACES, now, None)
        if refusal:
            return standing_admission.Ruling(refusal)
        return standing_admission.judge(self, job, now)

    def _admit_standing(self, job: Job, now: int) -> Quote:
        quote, booking, changes = self._judge_standing(job, now)
        if booking:
            self.count_gap(now)
            self._seat(job, self._note(job, now))
            job.share = quote.chance
            self.queue.change(changes)
            self.standing.add(booking)
        return quote

    # Orders that are paced

    def _is_booking(self, job: Job, now: int) -> bool:
        """Tolls start only with new orders, so a long queue would keep it waiting."""
        if job.terms.mode != "measure" or job.terms.deadline_ns <= BOOKING_NS:
            return False
        return self.queue.ahead(len(self.queue.entries), now)[0] < job.terms.deadline_ns / 10

    def _judge_booking(self, job: Job, now: int) -> Judgement:
        queue, plan = self.queue, self.plan(job, TIGHT)
        own, others = self.booked(job.flow)
        waits_ns = queue.ahead(len(queue.entries), now)[0] / self.standing.free + plan.opening_ns
        limit = job.deadline - plan.closing_ns - now - waits_ns
        source = plan.source.faster(max(1 - own - others, 1e-9))
        work = measured_work(source, job.remaining, queue.holds(now + waits_ns, len(queue.entries)))
        chance = min(1 - risk(*work.time, limit), MOST_CONFIDENT) if limit > 0 else 0.0
        if chance < job.terms.confidence or not chance:
            return Judgement(chance, Cause.QUEUE)
        full_rate = plan.source.rate_beside(0)
        part = job.remaining / full_rate / limit
        if own + part > allowed(1, others, self.reserve):
            return Judgement(chance, Cause.RESERVE)
        if own + part > self._shares.share * job.weight:  # Only a link with time to spare has more.
            return Judgement(chance, Cause.SHARE)
        needed = (job.remaining + 3 * job.remaining**0.5) / full_rate / limit
        return Judgement(chance, part=min(needed, 1 - own - others))
