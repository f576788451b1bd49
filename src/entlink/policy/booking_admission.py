"""The admission of a long measured order. It gets in if all of these hold.

1. The time that other bookings leave gives it its chance.
2. It fits in the link's calendar, and is within its flow's share.
3. Every queued order keeps its chance beside its line.
"""

import math
from functools import partial

from entlink.model.orders import Cause, Terms
from entlink.model.time import MS
from entlink.policy.bookings import BOOKING_NS, ROUND_NS, BookingLine
from entlink.policy.calendar import allowed
from entlink.policy.demands import of_line
from entlink.policy.duration import quantile, risk
from entlink.policy.entries import Judgement
from entlink.policy.job import Job
from entlink.policy.margins import MOST_CONFIDENT, TIGHT
from entlink.policy.plans import Plan
from entlink.policy.schedule import Schedule
from entlink.policy.service import measured_work

_LAST_PAIRS = 12
"""Instalments make up for bad luck, but a line must leave time for that of its last pairs."""


def is_booking(terms: Terms) -> bool:
    return terms.mode == "measure" and terms.deadline_ns > BOOKING_NS


def judge(
    schedule: Schedule, job: Job, share: float, in_use: float, is_light: bool, now: int
) -> Judgement:
    """The job's flow may book the part `share`. Light flows use the part `in_use` without booking.

    A flow that `is_light` may use queued orders' reserve, if all that it books would fit in that.
    If the queued orders cannot afford the booking, its pace starts only once they are over, or
    as late as it may. A little of their reserve then pays for what it is still owed before them.
    """
    starting = partial(_judge, schedule, job, share, in_use, is_light, now)
    judgement, entries = starting(now), schedule.queue.entries
    if judgement.cause is Cause.QUEUE and entries:
        latest = now + min(BOOKING_NS, job.terms.deadline_ns // 3)
        starts = min(max([entry.rank for entry in entries]), latest)
        if now < starts and not (later := starting(starts)).cause:
            return later
    return judgement


def _judge(
    schedule: Schedule, job: Job, share: float, in_use: float, is_light: bool, now: int, starts: int
) -> Judgement:
    queue, bookings, plan = schedule.queue, schedule.bookings, schedule.plan(job, TIGHT)
    own, others = schedule.calendar.booked(job, now)
    free, limit = max(1 - own - others, 1e-9), _limit(job, plan, starts)
    holds = queue.holds(now, len(queue.entries))
    time = measured_work(plan.source.faster(free), job.remaining, holds).time
    chance = min(1 - risk(*time, limit), MOST_CONFIDENT) if limit > 0 else 0.0
    if chance < job.terms.confidence or not chance:
        return Judgement(chance, Cause.QUEUE)
    part = job.remaining / plan.source.rate_beside(0) / max(limit - job.early_ns, MS)
    if not job.window and own + part > allowed(1, others, schedule.reserve, in_use):
        return Judgement(chance, Cause.RESERVE)
    if not job.window and own + part > share:  # It is unlimited on a link with time to spare.
        return Judgement(chance, Cause.SHARE)
    left = bookings.speed * (schedule.standing.free - schedule.reserve**2) - bookings.booked
    if bookings.speed < 1 - schedule.reserve and part > left - schedule.unused_by_windows(
        job.window, now
    ):
        return Judgement(chance, Cause.QUBITS)
    spare_ns = limit - quantile(*time, 1 - MOST_CONFIDENT)
    line = _line(job, plan, job.remaining, limit, spare_ns, starts)
    line.heard_at = now
    line.booked, job.setting = min(line.booked, free), plan.setting
    if not schedule.calendar.has_time(of_line(job, line, now), now):
        return Judgement(chance, Cause.RESERVE)
    is_light &= bool(job.window) or own + part <= allowed(1, 1 - schedule.reserve, schedule.reserve)
    of_reserve = 1 - schedule.reserve if is_light or starts > now else 0
    changes = schedule.booking_costs(job, line, of_reserve, now)
    return (
        Judgement(chance, Cause.QUEUE)
        if changes is None
        else Judgement(chance, None, None, changes, line)
    )


def restored(schedule: Schedule, job: Job, now: int) -> BookingLine:
    """The job's line has the part that it booked, or what is left if the link now has less."""
    plan, terms = schedule.plan(job, TIGHT), job.terms
    if not (first := job.reservation and job.reservation.part):
        whole_ns = _limit(job, plan, job.submitted)
        first = _line(job, plan, terms.pairs, whole_ns, math.inf, now).booked * schedule.rate
    line = _line(job, plan, job.remaining + job.unsure, _limit(job, plan, now), math.inf, now)
    line.booked = min(line.booked, first)
    if (
        line.booked > 1 - schedule.bookings.booked - schedule.standing.part
    ):  # It goes before windows.
        line.booked = min(line.booked, schedule.room_for(job, now))
    return line


def unbooked(schedule: Schedule, job: Job, now: int) -> BookingLine:
    """The line of a queued job that has lost its place, which gets only the link's gaps."""
    plan = schedule.plan(job, TIGHT)
    line = _line(job, plan, job.remaining, _limit(job, plan, now), math.inf, now)
    line.booked, line.is_owed = 0.0, False
    return line


def _limit(job: Job, plan: Plan, now: int) -> int:
    return job.deadline - plan.closing_ns - plan.others_syncs_ns - plan.opening_ns - now


def _line(job: Job, plan: Plan, pairs: int, limit: float, spare_ns: float, now: int) -> BookingLine:
    """A line ends early by its slack, and by as much again in case an order in front overruns."""
    rate, early_ns = plan.source.rate_beside(0), max(min(job.early_ns, limit - MS), 0)
    limit = max(limit - early_ns, MS)
    slack_ns = max(min(ROUND_NS, limit / 20, spare_ns / 4), 0)
    length_ns = max(limit - 2 * slack_ns - _LAST_PAIRS / rate, limit / 2)
    starts = now + plan.opening_ns
    return BookingLine(
        pairs / rate / length_ns, starts + length_ns, slack_ns, starts, now, job.made, early_ns
    )
