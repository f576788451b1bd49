"""The admission of a standing order. It gets in if all of these hold.

1. The share of its periods that will be served is at least its confidence, with some leeway.
2. Every other standing order keeps its share, and every queued order its chance. For that its
   first period may start up to two seconds late, unless the order names its start.
3. It fits in the link's calendar.
4. The link has a place for it.
"""

import math
from collections import deque
from collections.abc import Iterable, Sequence
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.delays import Delays
from entlink.model.orders import (
    Cause,
    CounterOffer,
    Quote,
    Reason,
    Terms,
)
from entlink.model.physics import Calibration
from entlink.model.refusals import too_busy
from entlink.model.time import MS
from entlink.policy import demands, explanations, starts
from entlink.policy.duration import quantile
from entlink.policy.entries import Change, Judgement
from entlink.policy.interruptions import shares_halves
from entlink.policy.job import Job
from entlink.policy.margins import MOST_CONFIDENT, TIGHT
from entlink.policy.periods import best_share, most_for, promise, rhythm_for
from entlink.policy.plans import BRIEF_HOLD_NS, NEWCOMER_WAITS_NS, Plan
from entlink.policy.queue import BEFORE_THE_TURNS
from entlink.policy.schedule import Schedule
from entlink.policy.shares import Flow, has_place
from entlink.policy.squeezes import passing, squeezing
from entlink.policy.standing import Booking, Trial

PLACES = 128
TRIED_AT_ONCE = 8
"""An admission works every standing order out again. With more than these, it uses `Job.steps`."""
_WAITS_MS = 0, 50, 100, 200, 400, 800, 1600
_CLOCKS_APART = 0.008
"""An order ends this part of its length before its deadline, which a take-over can shorten."""
_AMPLE_START_MS = 300
_RETRY_MS = 250.0
_RISKS = 1, 0.5, 0.25, 0.12, 0.05, 0.02, 0
"""An order's time is cut at these quantiles, and each piece counts as its longest time."""
_LEFT_TO_SETS = 0.04
"""A standing order is promised so much less, if its confidence allows, beside others' sets."""


class StandingRuling(NamedTuple):
    quote: Quote
    booking: Booking | None = None
    """This is None unless the order gets in."""
    changes: Sequence[Change] = ()
    trial: Trial | None = None


def beyond_the_hardware(schedule: Schedule, reserve: float, job: Job) -> Quote | None:
    """The refusal, if no state of the link's queue could change it."""
    if (quote := objection(schedule.link, reserve, job.terms)) is None:
        return None
    return explanations.for_good(objection(schedule.calibrated, reserve, job.terms), quote.chance)


def judge(schedule: Schedule, job: Job, now: int) -> StandingRuling:
    terms, queue, standing = job.terms, schedule.queue, schedule.standing
    if not has_place(PLACES, job, standing.bookings, schedule.reserve):
        ends_in = min([each.cadence.ends - now for each in standing.bookings.values()], default=0)
        retry_ms = float(math.ceil(max(ends_in / MS, _RETRY_MS)))
        return StandingRuling(Quote(0.0, Reason.TOO_MANY_ORDERS, retry_ms, cause=Cause.PLACES))
    schedule.count_gap(now)
    most = most_for(terms, schedule.room_for(job, now))
    rhythm = rhythm_for(schedule.link, schedule.rate, terms, job.delays, most)
    if (share := promise(rhythm.risk, terms)) < terms.confidence or rhythm.part > most:
        return refuse(schedule, job, share, _cause_of_too_few(schedule, job), now)

    if job.starts is not None and job.starts < now + rhythm.plan.arming_ns + rhythm.lead_ns:
        if terms.start_ns > rhythm.lead_ns:
            return StandingRuling(Quote(0.0, Reason.OVERLOADED, cause=Cause.DELAY))
        start_ms = _AMPLE_START_MS + rhythm.lead_ns // MS  # Even instant messages would not help.
        offer = CounterOffer(terms.starting_in(start_ms), share)
        return StandingRuling(Quote(0.0, Reason.HOPELESS, None, (offer,)))
    new = standing.booking(job, rhythm, now)
    trial = job.trial
    if not (isinstance(trial, Trial) and trial.holds_for(standing, new)):
        trial = job.trial = Trial(standing, new)
        if len(trial.others) > TRIED_AT_ONCE:
            job.steps = trial.steps
            return StandingRuling(too_busy(int(_RETRY_MS * MS)))
    deque(trial.steps, 0)
    new.take_figures(trial.new)
    others = trial.others
    share = promise(new.risk, terms)
    if share < terms.confidence or any(other.risk > limit for other, limit in others.items()):
        return refuse(schedule, job, share, Cause.QUEUE, now)
    staying = [other.part for other in others if other.job in standing.bookings]
    part = new.part + sum(staying) - standing.part
    demand, calendar = demands.of_turns(new, part), schedule.calendar
    is_within = part <= most + 1e-6 and calendar.has_time(demand, now)
    if not (is_within and calendar.has_qubits(demand, schedule.reserve, now)):
        return refuse(schedule, job, share, Cause.RESERVE, now)
    schedule.allow_for_windows(new, now)
    risk = new.risk + new.cost_of_windows(*new.windows)
    if (share := promise(risk, terms)) < terms.confidence or trial.takes_from_windows():
        return refuse(schedule, job, share, Cause.RESERVE, now)
    if holds := queue.holds(now, len(queue.entries)):
        new.spent = new.cost([], holds, holds[-1][0], math.inf, now)
    for entry in queue.entries:  # Pairs one by one keep qubits for as long as they come.
        if entry.work.leaves and not entry.plan.is_set:
            for_ns = entry.time[0] / max(standing.free - new.part, 0.01)
            new.spent += new.cost([], entry.fullest, for_ns, math.inf, now)
    if new.spent:
        share = promise(risk + new.spent / new.cadence.periods, terms)
        if share < terms.confidence:
            return refuse(schedule, job, share, Cause.QUBITS, now)

    soonest, cause = new.cadence, Cause.DELAY
    latest = job.deadline - _CLOCKS_APART * (soonest.ends - soonest.starts) - terms.period_grace_ns
    for wait_ms in _WAITS_MS if job.starts is None else (0,):
        new.cadence = replace(soonest, starts=soonest.starts + wait_ms * MS)
        if new.cadence.ends + rhythm.plan.regrant_ns * 2 > latest:
            break
        if (changes := squeezing(queue, queue.claims(now), 0.0, now, job, new)) is not None:
            return StandingRuling(Quote(share), new, changes, trial)
        cause = Cause.QUEUE
    return refuse(schedule, job, share, cause, now)


def leaving_periods(ruling: StandingRuling, job: Job, flows: Iterable[Flow]) -> StandingRuling:
    """The ruling with a smaller share, if others' sets may have to go before the turns."""
    sets = (f for f in flows if f.plan.is_set and f.plan.pairs > 1 and not f.job.terms.periods)
    others = (flow for flow in sets if flow.job.flow != job.flow)
    if (new := ruling.booking) and (
        any(new.windows) or any(_may_go_first(flow.job, flow.plan) for flow in others)
    ):
        share = max(ruling.quote.chance - _LEFT_TO_SETS, job.terms.confidence)
        return ruling._replace(quote=Quote(share))
    return ruling


def _may_go_first(job: Job, plan: Plan) -> bool:
    is_brief = job.terms.deadline_ns <= NEWCOMER_WAITS_NS and plan.kept_ns <= BRIEF_HOLD_NS
    return is_brief and plan.recipe is not None


def before_the_turns(schedule: Schedule, job: Job, now: int) -> Judgement | None:
    """The reserve lies in gaps that can be too short for a set. So a newcomer's order may go first,
    if the standing orders can afford that.
    """
    queue, terms, plan = schedule.queue, job.terms, schedule.plan(job, TIGHT)
    if not _may_go_first(job, plan):
        return None
    if any(booking.is_behind(now) for booking in schedule.standing.bookings.values()):
        return None
    entry = queue.forecast(job, plan, BEFORE_THE_TURNS, 0.0, now)
    chance = min((1 - entry.risk) * (1 - plan.miss), MOST_CONFIDENT)
    if chance < terms.confidence or (changes := passing(queue, entry, 0.0, True, now)) is None:
        return None
    holds, costs = queue.holds(now), {}
    longest_ns = entry.expires - now
    times = [min(entry.start_ns + quantile(*entry.time, risk), longest_ns) for risk in _RISKS[1:]]
    sleep_ns, leaves = starts.sleep_ns(entry, now), entry.work.leaves
    for_ns = entry.start_ns + entry.time[0] + plan.kept_ns - sleep_ns
    for booking in schedule.standing.bookings.values():
        wasted_ns = booking.shared.busy[0] / 2 * (not shares_halves(plan, booking.rhythm.plan))
        costs[booking] = sum(
            (more - less) * booking.cost_of_waiting(holds, ns + wasted_ns, leaves, sleep_ns, now)
            for (more, less), ns in zip(pairwise(_RISKS), times, strict=True)
        )
        costs[booking] = max(costs[booking] - booking.spared_for(job, for_ns), 0)
        if costs[booking] > max(booking.credit(for_ns, 0, now), booking.earned - booking.lent):
            return None
    return Judgement(chance, None, entry, changes, costs=list(costs.items()))


def _cause_of_too_few(schedule: Schedule, job: Job) -> Cause:
    def would_do(rate: float, link: Calibration = schedule.link) -> bool:
        return _share(link, rate, job.terms, job.delays, 1 - schedule.reserve) > 0

    if would_do(schedule.rate):
        return Cause.RESERVE
    if schedule.rate < 1 and would_do(1.0):
        return schedule.slowed_by
    if would_do(1.0, schedule.calibrated):
        return Cause.NOISY
    return Cause.CPU if job.delays.is_cpu_short else Cause.DELAY


def refuse(schedule: Schedule, job: Job, share: float, cause: Cause, now: int) -> StandingRuling:
    retry_ms = _RETRY_MS
    if is_over_share := cause in (Cause.RESERVE, Cause.SHARE):
        retry_ms = max(schedule.soonest_end_ns(now) / MS, retry_ms)
    reason = Reason.OVER_SHARE if is_over_share else Reason.OVERLOADED
    return StandingRuling(Quote(share, reason, float(math.ceil(retry_ms)), cause=cause))


@lru_cache(maxsize=256)
def objection(link: Calibration, reserve: float, terms: Terms) -> Quote | None:
    if quote := explanations.impossible(link, terms):
        return quote
    if _share(link, 1.0, terms, Delays(), 1 - reserve):
        return None
    if (share := best_share(link, terms, Delays())) < terms.confidence:
        return Quote(share, Reason.HOPELESS)
    return Quote(share, Reason.OVER_SHARE, cause=Cause.RESERVE)


def _share(link: Calibration, rate: float, terms: Terms, delays: Delays, most: float) -> float:
    """The share of periods on a link that has nothing else to do, or 0 if that would refuse."""
    most = most_for(terms, most)
    rhythm = rhythm_for(link, rate, terms, delays, most)
    share = promise(rhythm.risk, terms)
    return share if share >= terms.confidence and rhythm.part <= most else 0.0
