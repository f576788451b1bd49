"""What the lead of a link asks of a policy, and what every policy does with its admitted jobs.

A job is in at most one of three places: the queue, the bookings or the standing orders. All times
are on the link's clock.
"""

import math
from abc import ABC, abstractmethod
from collections.abc import Sequence
from itertools import product

from msgspec.structs import replace

from entlink.model.delays import Delay, Delays
from entlink.model.orders import Cause, Quote
from entlink.model.physics import Calibration
from entlink.model.reservation import Place, Reservation, pack
from entlink.model.slot import Slot, Warmth
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy import demands, starts
from entlink.policy.bookings import BookingLine, Bookings, batch_ns
from entlink.policy.calendar import Calendar, allowed, ration
from entlink.policy.demands import Demand
from entlink.policy.duration import NOTHING, plus, quantile
from entlink.policy.entries import Change, Entry
from entlink.policy.held import HeldQubits
from entlink.policy.job import Job
from entlink.policy.lobby import Lobby
from entlink.policy.margins import TIGHT, kept_ns
from entlink.policy.meters import Meters
from entlink.policy.periods import Rhythm, most_for, rhythm_for
from entlink.policy.plans import NEWCOMER_WAITS_NS, Plan, least_patience_ns, plan_for, rationed
from entlink.policy.queue import Queue
from entlink.policy.service import Holds, speed_beside
from entlink.policy.squeezes import squeezing
from entlink.policy.standing import Booking, Standing
from entlink.policy.windows import Slice, Slices

_HOLDS_AHEAD_NS = 4 * SECOND
"""Bookings are taken to be slowed by the mean of the held qubits over this long."""
_SURE_SPREADS, _SURE_ROUNDS = 6, 4
_MOST_LINGERING_NS = 10 * MS
_BRIEF_LIFE_NS = 20 * MS
"""A herald's way is too small a part of a longer life to matter."""
_LEAST_LATE_NS = 5 * MS
"""A lost message can keep a set for so long."""
_TEST_SHARE, _POOR, _GOOD = 0.05, 0.6, 0.9
"""Test pairs take this share of a link of poor fidelity, and none of one of good fidelity."""
_NOISY_TEST_SHARE = 0.15
"""Test pairs can take this share of a noisy link at any moment, if it seems to recover."""


class Schedule(ABC):
    discards = False
    """Whether the halves of a job that fails are lost with it."""
    keeps_windows = True

    def __init__(self, link: Calibration, reserve: float) -> None:
        self.reserve = reserve
        self.held = HeldQubits(link.qubits)
        self.slices, self.meters = Slices(), Meters()
        self._clock = 0
        self.begin(0, link, link, 0)

    def begin(self, clock: int, calibrated: Calibration, link: Calibration, now: int) -> None:
        """An epoch starts on the clock of this name, with no jobs and an empty memory.

        `link` is the calibration, lowered by what test pairs have shown.
        """
        if clock != self._clock:
            self._clock, self.held = clock, HeldQubits(link.qubits)
        self.held.qubits = link.qubits
        self.calibrated = _for_orders(calibrated, is_noisy=False)
        """The link as orders find it when it is not noisy."""
        self.link = self.calibrated if link == calibrated else _for_orders(link, is_noisy=True)
        """The link as orders find it now."""
        self.standing, self.bookings = Standing(), Bookings()
        self.queue = Queue(self.standing, self.bookings, self.held, now)
        self.calendar = Calendar(self.queue, self.bookings, self.slices, self.meters, self.reserve)
        self.lobby = Lobby()
        self.counted_until = now  # the bookings have been credited with the gaps before this
        self.set_rate(1.0)

    @abstractmethod
    def quote(self, job: Job, now: int) -> Quote:
        """What `admit` would answer. This changes nothing."""

    def try_out(self, job: Job, now: int) -> Quote:
        """As `quote`, but a refusal need have only its plain cause, and no advice."""
        return self.quote(job, now)

    @abstractmethod
    def admit(self, job: Job, now: int) -> Quote | None:
        """Take the job on and give it a reservation, unless the answer has a reason.

        With None the job waits in the `lobby`: ask again after each `remove`, and at `judge_at`.
        """

    @abstractmethod
    def restore(self, job: Job, now: int) -> bool:
        """Take on a job that has a reservation. Returns False if it must wait for its qubits."""

    @property
    def warmth(self) -> Warmth:
        return self.queue.warmth

    @property
    def is_idle(self) -> bool:
        return not (self.queue.entries or self.standing.bookings or self.bookings.active)

    def review_at(self) -> int:
        """When to call `review`. A booking that has the link to itself needs no instalments."""
        bookings, queue = self.bookings, self.queue
        if not bookings.active or bookings.active + len(queue.entries) < 2:
            return NEVER
        gaps = 0 if queue.entries else self.standing.free
        return bookings.review_at(queue.waste_ns(), gaps, self.counted_until)

    def review(self, now: int) -> list[Job]:
        self.count_gap(now)
        return self.bookings.review(self.queue.waste_ns(), now)

    def stop_warming(self, idle_ns: int, now: int) -> None:
        """Unless that time is 0, it counts from when a `cold` order should have returned."""
        queue, jobs = self.queue, (*self.queue.by_job, *self.standing.bookings)
        idle_ns += 3 * queue.warmth.cutoff_ns * (idle_ns > 0)
        if all(job.is_suspended for job in jobs) and now - queue.since >= idle_ns:
            queue.warm_for(Warmth(), now)

    def set_rate(self, seen: float, toll: float = 0.0) -> None:
        """The link makes the part `seen` of its pairs, and tests take the part `toll` of those."""
        self.rate = rate = seen * (1 - toll)
        self.slowed_by = Cause.DIM if seen < 1 else Cause.QUEUE
        """The cause of a refusal that the full rate would have avoided."""
        self.bookings.set_rate(self.link.emitters * self.link.emitter_rate * rate / SECOND)

    def link_for(self, job: Job) -> Calibration:
        """A suspended job keeps the place that it will need once the link has recovered."""
        return self.calibrated if job.is_suspended else self.link

    def plan(self, job: Job, worth: int) -> Plan:
        link = self.calibrated if job.is_suspended else self.link
        plan = plan_for(link, self.rate, job.terms, job.delays, worth)
        if not plan.may_hoard:
            return plan
        held = self._held_beside(job)
        return rationed(plan, ration(link.qubits, held, self.reserve_for(job)), held)

    def _held_beside(self, job: Job) -> int:
        """The qubits that others hold for long. Later orders cannot shrink a job's ration."""
        if job.reservation and job.reservation.place is Place.HELD:
            return job.reservation.held
        return self.calendar.held(job, NEWCOMER_WAITS_NS, SECOND, self.counted_until)

    def reserve_for(self, job: Job) -> float:
        return job.reservation.reserve_within(self.reserve) if job.reservation else self.reserve

    def _reserve(self, job: Job, entry: Entry | None = None, part: float | None = None) -> None:
        """Give the job a reservation for this entry or part, before it takes that.

        A job that has to be restored has lost time, so it reserves at most a busy link's margin.
        """
        if entry:
            plan, behind_ns = entry.plan, entry.rank - job.deadline
            held = self._held_beside(job) if plan.may_hoard else 0
            place = (
                min(plan.worth, TIGHT),
                max(behind_ns, 0),
                round(100 * (entry.keep - job.spared)),
                held,
            )
        else:
            place = TIGHT, 0, 0, 0
        percent = math.ceil(100 * self.reserve_for(job))
        bounds = job.window is not None, job.max_share if job.limits else None
        job.reservation = Reservation(pack(job.delays), percent, *place, Place.HELD, part, *bounds)

    def room_for(self, job: Job, now: int) -> float:
        """The part of the link that the job may book. A standing job can keep what it has."""
        own, others = self.calendar.booked(job, now)
        has = booking.part if (booking := self.standing.bookings.get(job)) else 0.0
        in_window = self.calendar.unclaimed(job.window, now, job.deadline) if job.window else 0
        return min(has + max(allowed(1, others, self.reserve) - own, in_window), 1 - self.reserve)

    def set_windows(self, slices: list[Slice], now: int) -> None:
        self.slices.set(slices)
        self._follow_windows(now)

    def _follow_windows(self, now: int) -> None:
        """Admitted jobs keep for the windows what those may yet ask for, as far as they have it."""
        queue, calendar, long = self.queue, self.calendar, self.calendar.in_windows(now)
        for booking in self.standing.bookings.values():
            self.allow_for_windows(booking, now, long)
        slack_ns: list[float] = []
        for position, entry in enumerate(queue.entries):
            if (limit := entry.expires - now) > NEWCOMER_WAITS_NS:
                job, wanted = entry.job, calendar.spared(entry.job, True, long, now)
                reserve = max(min(entry.keep - job.spared, self.reserve), 0)
                if (more := wanted + reserve - entry.keep) > 0:
                    slack_ns = slack_ns or self._slack_ns(now)
                    more = max(min(more, slack_ns[position] / limit), 0)
                    entry.kept_ns = entry.reserve_ns(now) + more * limit
                    entry.keep += more
                job.spared = min(wanted, entry.keep - reserve)

    def _slack_ns(self, now: int) -> list[float]:
        """The time that each queued job neither needs nor keeps."""
        queue, end, found = self.queue, NOTHING, []
        queue.catch_up()
        queue.ahead(len(queue.entries), now)
        for entry, claim in zip(queue.entries, queue.claims(now), strict=True):
            end, limit = plus(end, entry.time), (entry.expires - now) * self.standing.free
            needs_ns = quantile(*plus(end, claim), max(1 - entry.job.terms.confidence, 1e-3))
            found.append(limit - needs_ns - entry.reserve_ns(now))
        return found

    def allow_for_windows(
        self, booking: Booking, now: int, long: list[Demand] | None = None
    ) -> None:
        calendar, job, ends = self.calendar, booking.job, booking.cadence.ends
        booking.windows = 0, 0
        if self.slices.all:
            long = calendar.in_windows(now) if long is None else long
            part = calendar.spared_until(job, ends, long, now)
            booking.windows = part, calendar.beside("qubits", job, ends, now)

    def use_window(self, job: Job, window: Slice, now: int) -> None:
        """A job that does not fit is judged as any other. One that does is within its share."""
        job.holds_in, plan = window, self.plan(job, TIGHT)
        early_ns = self.calendar.fit(job, self.demand_of(job, now), plan, now)
        if early_ns is not None or (job.reservation and job.reservation.is_in_window):
            job.window, job.early_ns = window, early_ns or 0
            self.slices.note(window, job.terms.deadline_ns)

    def unused_by_windows(self, but: Slice | None, now: int) -> float:
        """The part of the link for which the open windows may yet book orders or hold qubits."""
        if not self.slices.near:
            return 0.0
        near, held = self.slices.near, self.held.by_half.values()
        own = [h for h in held if h.job and h.job.holds_in in near and h.job.holds_in is not but]
        holds = sorted([(float(h.free_at - now), h.count) for h in own if h.free_at > now])
        unused = self.calendar.unused(self.calendar.in_windows(now), now, but, now)
        return max(unused - 1 + self.speed(holds, _HOLDS_AHEAD_NS), 0)

    def demand_of(self, job: Job, now: int) -> Demand:
        """About what the job will ask for, before it has been judged."""
        if (terms := job.terms).periods:
            most = most_for(terms, 1 - self.reserve)
            rhythm = rhythm_for(self.link, self.rate, terms, job.delays, most)
            ends = (job.starts or now) + terms.period_ns * terms.periods
            return demands.of_plan(job, rhythm.plan, rhythm.part, ends)
        plan = self.plan(job, TIGHT)
        return demands.of_plan(job, plan, plan.alone.time[0] / terms.deadline_ns, job.due)

    def soonest_end_ns(self, now: int) -> float:
        """How soon the first booking, standing order or window ends, or 0 if there is none."""
        ends = [float(booking.cadence.ends - now) for booking in self.standing.bookings.values()]
        ends += filter(None, [self.bookings.soonest_end_ns(now)])
        ends += self.slices.ends_in_ns()
        return min(ends, default=0.0)

    def count_gap(self, now: int) -> None:
        """Credit the bookings with the gaps so far. Call before the first job in line changes."""
        queue, bookings, since = self.queue, self.bookings, self.counted_until
        self.counted_until = max(now, since)
        if not bookings.lines or now <= since:
            return
        speed = self.speed(queue.holds(since), now - since) * self.standing.free
        rank = queue.entries[0].rank if queue.entries else NEVER
        if queue.timed and not queue.first_awake((since + now) // 2):
            rank = NEVER
        taken_ns = bookings.served((now - since) * speed, rank, now)
        if queue.entries:
            queue.held_up(taken_ns / speed * self.standing.free)
        self.follow_holds(now)

    def follow_holds(self, now: int) -> None:
        holds = self.queue.holds(now, len(self.queue.entries))
        self.bookings.set_speed(self.speed(holds, _HOLDS_AHEAD_NS))

    def speed(self, holds: Holds, for_ns: float) -> float:
        return speed_beside(holds, self.link.qubits, self.link.emitters, for_ns)

    def _enter(self, entry: Entry, changes: Sequence[Change], now: int) -> None:
        job = entry.job
        job.rank, job.batch_ns, job.setting = entry.rank, batch_ns(job, now), entry.plan.setting
        assert job not in self.bookings.lines and job not in self.standing.bookings
        self.queue.insert(entry, changes, now, is_warm=not self.bookings.active)

    def booking_costs(
        self, job: Job, line: BookingLine, of_reserve: float, now: int
    ) -> list[Change] | None:
        """What a new line would cost each queued order. None if one needs more `of_reserve`."""
        if not self.queue.entries:
            return []
        before = self.queue.claims(now)
        with self.bookings.supposing(job, line):
            return squeezing(self.queue, before, of_reserve, now, job)

    def _book(self, job: Job, line: BookingLine, now: int) -> None:
        job.setting = self.link_for(job).highest_setting(job.terms.min_fidelity)
        job.batch_ns, job.owed_until = batch_ns(job, now), 0
        assert job not in self.queue.by_job
        self.bookings.add(job, line)
        self._count(job, not job.is_suspended, now)

    def _stand(self, job: Job, now: int) -> None:
        booking = self.standing.booking(job, self._rhythm(job, now), now)
        self.allow_for_windows(booking, now)
        self.standing.add(booking)

    def remove(self, job: Job, now: int) -> None:
        self.count_gap(now)
        if entry := self.queue.by_job.get(job):
            self.queue.remove(entry, now)
        elif job in self.bookings.lines:
            self.bookings.remove(job)
            self._share_out(now)
        elif job in self.standing.bookings:
            self.standing.remove(job)
        if job.window and demands.is_long(job.terms):
            self._follow_windows(now)

    def grant(self, job: Job, now: int) -> tuple[int, Slot]:
        if (entry := self.queue.by_job.get(job)) is None:
            count, slot = self.standing.grant(job, self._rhythm(job, now), now)
            if count:
                self.queue.warm_for(slot.recipe.warmth, now)
            return count, slot
        plan = entry.plan
        assert plan.recipe is not None
        count, queue = min(job.remaining, plan.grant), self.queue
        if queue.entries[0] is not entry and queue.must_wait(
            plan, queue.entries.index(entry), job.starts
        ):
            count, job.grant_at = 0, NEVER
        elif plan.is_rationed:
            count = self._ration(entry, count, now)
        queue.granted(job, count)
        recipe = plan.recipe
        if job.delays.hand_over_ns > plan.hand_over_ns:
            recipe = self.plan(job, plan.worth).recipe or recipe  # The grant needs a wider margin.
        if count:
            queue.warm_for(recipe.warmth, now)
        if entry.is_cramped and not plan.is_set:  # A batch might never fill.
            patience_ns = min(recipe.patience_ns, least_patience_ns(plan.source))
            recipe = replace(recipe, patience_ns=patience_ns)
        expires = entry.expires + plan.closing_spread_ns  # A quick closing can save a late order.
        if job.starts is not None:
            return count, Slot(entry.rank, expires, recipe, cadence=starts.cadence(entry))
        lingers_ns = self._lingers_ns(plan) if self.bookings.active and recipe.keeps_warm else 0
        way_ns = _way_ns(job.delays.herald) if recipe.life_ns < _BRIEF_LIFE_NS else 0
        return count, Slot(entry.rank, expires, recipe, self.discards, None, lingers_ns, way_ns)

    def _lingers_ns(self, plan: Plan) -> int:
        """On a full link, a waiting order is likely to get in just as this one ends.

        The devices pause whenever they change between storing and measuring, so a booking would
        gain less from so short a gap than the link would lose.
        """
        return min(2 * plan.arming_ns, _MOST_LINGERING_NS) if self.lobby.waits else 0

    def bound(self, job: Job, halves: list[int], spare: int, at: int) -> None:
        if (entry := self.queue.by_job.get(job)) is None:
            booking = self.standing.bookings[job]
            self.count_gap(at)
            self.held.hold(job, booking.kept_ns, halves, at, False)
            booking.served(at)
            self.queue.interrupted(booking.cadence.turn(job.period - 1, at).wakes, at)
            return
        job.remaining -= len(halves)
        self.held.hold(job, entry.plan.kept_ns, halves, at, entry.plan.is_rationed)
        self.queue.progressed(entry, spare, at)

    def holds(self, job: Job, halves: list[int], at: int) -> None:
        self.held.hold(job, kept_ns(job.terms, job.delays), halves, at, False)

    def takes_reserve_at(self, job: Job, first_half: int) -> int:
        """When a set that overstays has taken half of the reserve from waiting jobs, or `NEVER`.

        A hold is expected to end as late as its reader usually is, but the part that standing
        orders leave allows only for the planned hold.
        """
        held, booking = self.held.by_half.get(first_half), self.standing.bookings.get(job)
        if not (booking and held and held.count and (self.bookings.active or self.queue.entries)):
            return NEVER
        room = max(self.standing.free - self.reserve / 2, 0)
        late_ns = max(room * job.terms.period_ns * self.link.qubits / held.count, _LEAST_LATE_NS)
        at = held.due_at + int(late_ns - max(held.kept_ns - booking.rhythm.plan.kept_ns, 0))
        return at if at < held.free_at else NEVER

    def first_period_after(self, job: Job, first_half: int) -> int:
        """The first whose turn leaves others a period's reserve, once this set is surely free."""
        rhythm, free_at = self.standing.bookings[job].rhythm, self.held.by_half[first_half].free_at
        if job.starts is None:
            return 0
        return math.ceil((free_at + rhythm.lead_ns - job.starts) / rhythm.period_ns + self.reserve)

    def recount(self, job: Job, remaining: int, made: int, unsure: int = 0) -> None:
        """A measured job has had more pairs, or has lost some. Call `pace` next."""
        job.remaining, job.made, job.unsure = remaining, made, unsure

    def reweigh(self, job: Job, weight: float) -> None:
        """The operator has given the job's flow this weight. It counts from the next batch on."""
        job.weight = weight

    def retime(self, job: Job, delays: Delays) -> None:
        """The job's next grants allow for these delays."""
        job.delays = delays

    def move_deadline(self, job: Job, deadline: int) -> None:
        """The link's clock has changed. The job keeps its place."""
        if job.starts is not None and not job.terms.periods:
            job.starts += deadline - job.deadline
        job.deadline = deadline

    def await_readers(self, job: Job, until: int) -> None:
        job.returns_by = min(until, job.deadline)

    def skip_to(self, job: Job, period: int, starts: int | None) -> None:
        """A standing job goes on with this period of the timetable that `starts` then."""
        job.period, job.starts = period, starts

    def pace(self, job: Job, attended: bool, now: int) -> None:
        if job in self.bookings.lines:
            self.count_gap(now)
            self._count(job, attended, now)
            self._book_lost_time(job, now)
        elif (entry := self.queue.by_job.get(job)) and job.remaining != entry.counted:
            self.queue.progressed(entry, 0, now)
            if not job.remaining:
                self.remove(job, now)

    def _count(self, job: Job, attended: bool, now: int) -> None:
        self.bookings.count(job, attended, now)
        self._share_out(now)

    def _book_lost_time(self, job: Job, now: int) -> None:
        """A booking that is catching up in unpromised time keeps that from later orders."""
        line, rate = self.bookings.lines[job], self.bookings.rate_of(job)
        if line.booked * rate * 1.01 < line.need <= line.pace * 1.01 and job.max_share >= 1:
            part = min(line.need, line.pace) / rate
            if part - line.booked <= self.room_for(job, now):
                line.booked = part

    def _share_out(self, now: int) -> None:
        """Beyond what they booked, bookings are owed only time that no queued job was promised."""
        queue, bookings, reserve = self.queue, self.bookings, self.reserve
        part, most = bookings.part, self.standing.free * bookings.speed - reserve
        if self.slices.near:
            most -= self.unused_by_windows(None, now)
        most = max(most, bookings.booked + reserve / 8)
        bookings.share_out(so_far := min(most, part))
        part = bookings.part
        bookings.share_out(most)
        if bookings.part > part:
            bookings.share_out(so_far)
            self._squeeze_the_queue(most, now)
        queue.cool(now)

    def _squeeze_the_queue(self, most: float, now: int) -> None:
        """Give the bookings up to `most`, if the queued jobs can afford it. This walks both."""
        queue, bookings, reserve = self.queue, self.bookings, self.reserve
        before, part = queue.claims(now), bookings.part
        for more, of_reserve in (most, 0.0), (min(most, part + reserve / 8), 0.25):
            bookings.share_out(more)
            if bookings.part <= part:
                break
            if (changes := squeezing(queue, before, of_reserve, now, None)) is not None:
                queue.change(changes)
                break
        else:
            bookings.share_out(part)

    def _ration(self, entry: Entry, count: int, now: int) -> int:
        """Rationed orders take turns, and each waits until half of its qubits are free."""
        queue, job, plan = self.queue, entry.job, entry.plan
        first = next(e for e in queue.entries if e.plan.is_rationed and not e.job.is_suspended)
        most = min(self._spare_qubits(job, now), plan.grant)
        if most < plan.grant:  # It still gets what it needs to end in time.
            most = min(max(most, math.ceil(plan.grant * self._urgency(entry, now)), 1), plan.grant)
        held = [h.count for h in self.held.by_half.values() if h.is_rationed and h.free_at > now]
        count, free = min(count, most), most - sum(held) if first is entry else 0
        job.grant_at = now + int(plan.kept_ns / 8)
        return min(count, free) if 2 * free >= count else 0

    def _urgency(self, entry: Entry, now: int) -> float:
        """The part of its speed at which the entry, and all behind it, surely end in time."""
        queue, position, urgency = self.queue, self.queue.entries.index(entry), 0.0
        claims, end = queue.claims(now), queue.ahead(position, now)
        for each, claim in zip(queue.entries[position:], claims[position:], strict=True):
            end = plus(end, each.work.time)
            spare_ns = _SURE_SPREADS * math.sqrt(end[1]) + _SURE_ROUNDS * entry.plan.kept_ns
            limit = (each.expires - now - each.reserve_ns(now)) * self.standing.free - claim[0]
            urgency = max(urgency, (end[0] + spare_ns) / max(limit, 1))
        return urgency

    def _spare_qubits(self, job: Job, now: int) -> int:
        """How many qubits the job can keep taken without keeping out other flows' orders."""
        return self.link.qubits

    def _rhythm(self, job: Job, now: int) -> Rhythm:
        """The first rhythm that gathers the job's promised share of sets, or else the likeliest.

        A slow spell is soon over, and a plan for it must not cost periods long after that. And on a
        link that is as it was, the room that it had is still its own, whoever was restored first.
        """
        assert job.reservation is not None
        link, terms, tried = self.link_for(job), job.terms, []
        rooms = [self.room_for(job, now), *[1 - self.reserve_for(job)] * (self.rate == 1)]
        for delays, room in product((job.delays, job.reservation.delays), rooms):
            rhythm = rhythm_for(link, self.rate, terms, delays, most_for(terms, room))
            if 1 - rhythm.risk > job.share * (1 - rhythm.plan.miss):
                return rhythm
            tried.append(rhythm)
        return min(tried, key=lambda rhythm: rhythm.risk)


def _way_ns(herald: Delay) -> int:
    """The part of the delay that does not vary, in whole milliseconds so that it seldom changes."""
    return max(herald.usual_ns - 3 * herald.spread_ns, 0) // MS * MS


def _for_orders(link: Calibration, *, is_noisy: bool) -> Calibration:
    """The link without the attempts that go to test pairs. Poorer pairs need more tests."""
    poorness = min((_GOOD - link.fidelity) / (_GOOD - _POOR), 1)
    share = _NOISY_TEST_SHARE if is_noisy else _TEST_SHARE * poorness
    return replace(link, attempt_hz=link.attempt_hz * (1 - share)) if share > 0 else link
