"""What a refusal advises: whether to try again, and which other terms to try.

All of it comes from the rule that admits, `Schedule.try_out`. A refusal is for good just if an idle
link with calm nodes would refuse too. An offer is one that the link admits as it is. If there is
none for terms that could never get in, it is one that an idle link admits.
"""

from collections.abc import Callable, Iterator
from functools import lru_cache, partial
from typing import NamedTuple

from msgspec.structs import replace

from entlink.model.delays import Delay, Delays
from entlink.model.orders import Cause, CounterOffer, Limits, Quote, Reason, Terms
from entlink.model.physics import Calibration
from entlink.model.time import MS, US
from entlink.policy import explanations, offers
from entlink.policy.booking_admission import is_booking
from entlink.policy.calendar import LENT_NS
from entlink.policy.job import Job
from entlink.policy.limits import LEAST_CHANCE
from entlink.policy.margins import TIGHT
from entlink.policy.offers import Offers
from entlink.policy.plans import NEWCOMER_WAITS_NS
from entlink.policy.schedule import Schedule
from entlink.policy.slow_steps import FOR_SLOW_STEPS, LastRefusal
from entlink.policy.standing_admission import TRIED_AT_ONCE
from entlink.policy.windows import Slice

_NO_DELAYS = Delays()
_CALM = Delay(250 * US, 400 * US)
"""A step that takes longer than this may be in a slow spell."""
_SPARE = 200
"""An offer from an idle link has this fraction of its deadline to spare, as delays vary."""


class _IdleLink(NamedTuple):
    """A link with no orders and an empty memory, as one application finds it."""

    policy: type[Schedule]
    link: Calibration
    reserve: float
    limits: Limits | None
    window: tuple[int, float, float] | None
    """The time that is left of the window which the order names, its part and its qubits."""
    delays: Delays
    rate: float = 1.0

    def chance(self, terms: Terms) -> float:
        quote = _answer(self, terms, MS + self.delays.peer_ns + terms.deadline_ns // _SPARE)
        return 0.0 if quote.reason else quote.chance


@lru_cache(maxsize=64)
def _calm(delays: Delays) -> Delays:
    """The delays without all that may pass."""
    herald, taking, overstay, sync = (
        Delay(*map(min, each, _CALM))
        for each in (delays.herald, delays.taking, delays.overstay, delays.sync)
    )
    return Delays(herald, taking, overstay, min(delays.peer_ns, _CALM.usual_ns), sync)


@lru_cache(maxsize=256)
def _answer(idle: _IdleLink, terms: Terms, late_ns: int = 0) -> Quote:
    schedule = idle.policy(idle.link, idle.reserve)
    schedule.calibrated = schedule.link = idle.link
    schedule.set_rate(idle.rate)
    job = Job("", 1.0, terms, 0, 0, idle.delays, limits=idle.limits).like(terms, -late_ns)
    if idle.window:
        schedule.set_windows([window := Slice("", 0, *idle.window)], 0)
        schedule.use_window(job, window, 0)
    return schedule.try_out(job, 0)


@lru_cache(maxsize=256)
def _for_good(idle: _IdleLink, terms: Terms) -> Quote | None:
    """Too low a chance may only be that of an empty memory, so it must not hide the reserve."""
    if idle.window and not _for_good(idle._replace(window=None), terms):
        return None
    quote = (not terms.periods and explanations.objection(idle.link, terms)) or _answer(idle, terms)
    if quote.cause is Cause.QUEUE:
        quote = _answer(idle, replace(terms, confidence=LEAST_CHANCE))
    is_final = quote.reason and (quote.retry_after_ms is None or quote.cause is Cause.RESERVE)
    return replace(quote, retry_after_ms=None) if is_final else None


@lru_cache(maxsize=256)
def _idle_offers(idle: _IdleLink, terms: Terms) -> Offers:
    share = idle.limits.max_share if idle.limits else 1.0
    return offers.nearest(idle.link, idle.reserve, share, terms, idle.delays, idle.chance)


class Advice:
    def __init__(self, schedule: Schedule) -> None:
        self._schedule = schedule
        self._last: dict[str, LastRefusal] = {}  # by flow, and oldest first

    def too_slow_again(self, job: Job, now: int) -> Quote | None:
        """The flow's last refusal, if the nodes are still too slow for a job like that one."""
        last = self._last_like(job, now)
        return last.repeat(job, explanations.slowest_step(job.delays), now) if last else None

    def complete(
        self,
        job: Job,
        quote: Quote,
        now: int,
        clear_ns: float = 0.0,
        may_search: Callable[[], bool] = lambda: True,
    ) -> Quote:
        """The refusal with its advice. The link's present work is over in `clear_ns`."""
        if job.steps or quote.counter_offers:
            return quote
        if quote.cause:  # The hardware's own refusals have none, and are judged with no delays.
            quote = self._with_finality(job, quote)
        if quote.limit or quote.cause is Cause.PLACES:
            return quote
        is_of_the_terms = quote.retry_after_ms is None or quote.reason is Reason.LINK_NOISY
        if job.terms.periods:
            job.search = self._standing_search(job, quote, is_of_the_terms, now)
            return quote
        if is_of_the_terms and self._is_like_an_idle_link(job, now):
            return replace(quote, counter_offers=self._if_idle(job))
        if (last := self._last_like(job, now)) and last.is_like(quote):
            return replace(quote, counter_offers=last.quote.counter_offers)
        if is_of_the_terms:
            found = self._instead(job, may_search, now)
        elif may_search():
            found = self._meanwhile(job, job.terms, quote.cause, clear_ns, now)
        else:
            return quote
        quote = replace(quote, counter_offers=found)
        if is_of_the_terms or quote.cause in FOR_SLOW_STEPS:
            self._forget(now)
            self._last.pop(job.flow, None)
            self._last[job.flow] = LastRefusal(job, quote, now)
        return quote

    def _forget(self, now: int) -> None:
        while self._last and self._last[flow := next(iter(self._last))].until <= now:
            del self._last[flow]

    def _last_like(self, job: Job, now: int) -> LastRefusal | None:
        last = self._last.get(job.flow)
        return last if last and last.stands_for(job, now) else None

    def _with_finality(self, job: Job, quote: Quote) -> Quote:
        terms, is_final = job.terms, quote.retry_after_ms is None
        is_brief = max(terms.deadline_ns, terms.hold_ns) < NEWCOMER_WAITS_NS * 0.9
        if is_brief and not (is_final or job.limits or terms.periods):
            return quote
        ideal = self._idle(job, _calm(job.delays))._replace(link=self._schedule.calibrated)
        if final := _for_good(ideal, terms):
            return replace(final, chance=min(quote.chance, final.chance))
        if is_final:
            return replace(quote, retry_after_ms=explanations.RETRY_WHEN_SLOW_MS)
        if quote.cause is Cause.RESERVE and (cause := self._hindrance(job)):
            return explanations.passing_refusal(quote.chance, cause)
        return quote

    def _hindrance(self, job: Job) -> Cause | None:
        """What keeps the job from leaving the reserve, if it would not on an idle link either."""
        schedule, idle = self._schedule, self._idle(job, _calm(job.delays))
        dim = idle._replace(rate=schedule.rate)
        for each, cause in (
            (idle, Cause.NOISY),
            (dim, schedule.slowed_by),
            (dim._replace(delays=job.delays), explanations.slowest_step(job.delays)),
        ):
            if _answer(each, job.terms).cause is Cause.RESERVE:
                return cause
        return None

    def _meanwhile(
        self, job: Job, terms: Terms, cause: Cause | None, clear_ns: float, now: int
    ) -> Offers:
        """Offers for terms that could get in at another time."""
        schedule, trial = self._schedule, partial(self._chance_now, job, now)
        is_for_reserve = cause is Cause.RESERVE
        found = offers.later(terms, clear_ns, trial, is_for_reserve or is_booking(terms))
        if not found and is_for_reserve and terms.deadline_ns > LENT_NS:
            time_ns = schedule.plan(job.like(terms, now), TIGHT).alone.time[0]
            found = offers.on_loan(terms, time_ns, schedule.reserve, trial)
        if not found and cause is Cause.DELAY:  # These delays may be the usual ones.
            near = _idle_offers(self._idle(job, job.delays), terms)
            found = sum((offers.tried(each.terms, trial) for each in near), found)
        return found

    def _instead(self, job: Job, may_search: Callable[[], bool], now: int) -> Offers:
        """Offers for terms that could never get in."""
        near, trial = self._if_idle(job), partial(self._chance_now, job, now)
        if not (near and may_search()):
            return near
        if found := sum((offers.tried(each.terms, trial) for each in near), Offers()):
            return found
        _, clear_ns = explanations.refusal(self._schedule, job, 0, Cause.SHARE, now)
        terms = near[0].terms
        found = self._meanwhile(job, terms, Cause.RESERVE, clear_ns, now)
        return found or offers.fewer(terms, terms.pairs - 1, trial) or near

    def _if_idle(self, job: Job) -> Offers:
        """If the present delays allow no offer, the offers are for when those have passed."""
        found = _idle_offers(self._idle(job, job.delays), job.terms)
        return found or _idle_offers(self._idle(job, _NO_DELAYS), job.terms)

    def _is_like_an_idle_link(self, job: Job, now: int) -> bool:
        schedule = self._schedule
        is_bound = job.limits or schedule.slices.all or schedule.bookings.lines or schedule.rate < 1
        is_held = schedule.held.by_half and schedule.queue.holds(now)
        return schedule.is_idle and not (is_bound or is_held or schedule.warmth.cutoff_ns)

    def _standing_search(
        self, job: Job, quote: Quote, is_of_the_terms: bool, now: int
    ) -> Iterator[CounterOffer | None] | None:
        """A try beside other standing orders is dear, so only hopeless terms get one."""
        schedule, standing = self._schedule, len(self._schedule.standing.bookings)
        if not is_of_the_terms and (standing or quote.cause in (Cause.QUEUE, Cause.QUBITS)):
            return None
        link, terms, delays, rate = schedule.link, job.terms, job.delays, schedule.rate
        room, idle = schedule.room_for(job, now), self._idle(job, delays)

        def search() -> Iterator[CounterOffer | None]:
            trial = partial(self._chance_now, job, now)
            may_fit = standing < TRIED_AT_ONCE
            if may_fit and (yield from offers.for_standing(link, rate, terms, delays, room, trial)):
                return
            if is_of_the_terms:
                yield from offers.for_standing(
                    link, 1, terms, delays, 1 - idle.reserve, idle.chance
                )

        return search()

    def _chance_now(self, job: Job, now: int, terms: Terms) -> float:
        """A standing order's offers are tried in later turns, when the link has moved on."""
        schedule, submitted = self._schedule, job.submitted + job.terms.verdict_margin_ns
        now = max(now, schedule.counted_until)
        near = job.like(terms, now - job.late_ns if terms.periods else submitted)
        if job.holds_in in schedule.slices.near and job.holds_in:
            schedule.use_window(near, job.holds_in, now)
        quote = schedule.try_out(near, now)
        return 0.0 if quote.reason else quote.chance

    def _idle(self, job: Job, delays: Delays) -> _IdleLink:
        schedule, size = self._schedule, None
        if window := job.holds_in:
            left_ns = window.ends - schedule.slices.wall_ns
            if left_ns > 2 * (job.terms.deadline_ns + job.terms.hold_ns):
                left_ns = 1 << left_ns.bit_length() - 1  # Few values make the caches useful.
            size = left_ns, window.part, window.qubits
        return _IdleLink(type(schedule), schedule.link, schedule.reserve, job.limits, size, delays)
