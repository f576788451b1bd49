"""What every policy does with its admitted jobs: it follows them through the station."""

from itertools import product

from msgspec.structs import replace

from entlink.model.config import DEFAULT_RESERVE
from entlink.model.physics import Calibration
from entlink.model.slot import Slot, Warmth
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy.bookings import Bookings, Line, batch_ns
from entlink.policy.entries import Change, Entry
from entlink.policy.held import HeldQubits
from entlink.policy.interface import Job
from entlink.policy.periods import Rhythm, most_for, rhythm_for
from entlink.policy.plans import NEWCOMER_WAITS_NS, Plan, kept_ns, may_hoard, plan_for, rationed
from entlink.policy.queue import Queue
from entlink.policy.service import Holds, speed_beside
from entlink.policy.shares import allowed, ration
from entlink.policy.standing import Standing

_HOLDS_AHEAD_NS = 4 * SECOND
"""Held qubits slow the bookings by their mean over so long."""
_LEAST_LATE_NS = 5 * MS
"""A lost message can keep a set for so long."""
_TEST_SHARE, _POOR, _GOOD = 0.05, 0.6, 0.9
"""Test pairs take this much of a link that is so poor. The station says if it is far more."""
_NOISY_TEST_SHARE = 0.15
"""From one moment to the next, whenever a noisy link seems to recover."""


class Schedule:
    discards = False
    """For `Slot`."""

    def __init__(self, link: Calibration, reserve: float) -> None:
        self._hardware = link
        self.link = self.calibrated = link = _for_orders(link, is_noisy=False)
        """As orders find it, now and when it is not noisy."""
        self.reserve = reserve
        self.rate = 1.0
        self.standing = Standing()
        self.bookings = Bookings(link.emitters * link.emitter_rate / SECOND)
        self.queue = Queue(self.standing, self.bookings)
        self._entries: dict[Job, Entry] = {}
        self._clock = 0
        self._counted_until = 0  # the bookings have been credited with the gaps before this

    @property
    def warmth(self) -> Warmth:
        return self.queue.warmth

    @property
    def review_at(self) -> int:
        """A booking that has the link to itself needs no instalments."""
        bookings, queue = self.bookings, self.queue
        if not bookings.active or bookings.active + len(queue.entries) < 2:
            return NEVER
        return bookings.review_at(queue.waste_ns())

    def review(self, now: int) -> list[Job]:
        self.count_gap(now)
        return self.bookings.review(self.queue.waste_ns(), now)

    def succeed(self, old: object) -> None:
        assert isinstance(old, Schedule)
        self._clock = old._clock
        self.queue.held = old.queue.held

    def begin(self, clock: int, now: int) -> None:
        if clock != self._clock:
            self._clock = clock
            self.queue.held = HeldQubits()
        self.queue.clear(now)
        self.bookings.clear()
        self.standing.clear()
        self._entries.clear()
        self._counted_until = now

    def stop_warming(self, idle_ns: int, now: int) -> None:
        queue, jobs = self.queue, (*self._entries, *self.standing.bookings)
        if all(job.is_suspended for job in jobs) and now - queue.since >= idle_ns:
            queue.warm_for(Warmth(), now)

    def set_rate(self, rate: float) -> None:
        self.rate = rate
        self.bookings.unit_rate = self.link.emitters * self.link.emitter_rate * rate / SECOND

    def set_link(self, link: Calibration) -> None:
        self.link = self.calibrated if link == self._hardware else _for_orders(link, is_noisy=True)

    def restore(self, job: Job, now: int) -> None:
        raise NotImplementedError

    def suspend(self, job: Job, now: int) -> None:
        link, self.link, job.is_suspended = self.link, self.calibrated, True
        try:
            self.restore(job, now)
            if job in self.bookings.lines:
                self._count(job, False, now)
        finally:
            self.link = link

    def plan(self, job: Job, worth: int) -> Plan:
        plan = plan_for(self.link, self.rate, job.terms, job.delays, worth)
        if not may_hoard(plan):
            return plan
        held = sum(self.queue.long_held("", self._counted_until + SECOND, NEWCOMER_WAITS_NS))
        return rationed(plan, ration(self.link.qubits, held, self.reserve_for(job)), held)

    def reserve_for(self, job: Job) -> float:
        """Of qubits. It may have been raised since a stored job was admitted."""
        return self.reserve if job.allotted is None else min(self.reserve, 1 - job.allotted)

    def booked(self, flow: str) -> tuple[float, float]:
        """The parts of the link that this flow's bookings of both kinds have, and the others'."""
        paced, standing = self.bookings.booked(flow), self.standing.booked(flow)
        return paced[0] + standing[0], paced[1] + standing[1]

    def room_for(self, job: Job) -> float:
        """The part of the link that a booking may have. One that has some can keep it."""
        own, others = self.booked(job.flow)
        has = booking.part if (booking := self.standing.bookings.get(job)) else 0.0
        return min(has + max(allowed(1, others, self.reserve) - own, 0), 1 - self.reserve)

    def soonest_end_ns(self, now: int) -> float:
        """Of the bookings of both kinds, or 0."""
        ends = [float(booking.cadence.ends - now) for booking in self.standing.bookings.values()]
        ends += filter(None, [self.bookings.soonest_end_ns(now)])
        return min(ends, default=0.0)

    def count_gap(self, now: int) -> None:
        """Call before looking at the bookings, and before the first in line changes."""
        queue, bookings, since = self.queue, self.bookings, self._counted_until
        self._counted_until = max(now, since)
        if not bookings.lines or now <= since:
            return
        speed = self.speed(queue.holds(since), now - since) * self.standing.free
        rank = queue.entries[0].rank if queue.entries else NEVER
        taken_ns = bookings.served((now - since) * speed, rank, now)
        if queue.entries:
            queue.held_up(taken_ns / speed * self.standing.free)
        self.follow_holds(now)

    def follow_holds(self, now: int) -> None:
        holds = self.queue.holds(now, len(self.queue.entries))
        self.bookings.speed = self.speed(holds, _HOLDS_AHEAD_NS)

    def speed(self, holds: Holds, for_ns: float) -> float:
        return speed_beside(holds, self.link.qubits, self.link.emitters, for_ns)

    def enter(self, entry: Entry, changes: list[Change], now: int) -> None:
        job = entry.job
        job.rank, job.batch_ns, job.setting = entry.rank, batch_ns(job, now), entry.plan.setting
        self._entries[job], entry.most = entry, job.made + job.remaining
        entry.ungranted = job.remaining
        self.queue.insert(entry, changes, now, is_warm=not self.bookings.active)

    def booking_costs(self, job: Job, line: Line, is_light: bool, now: int) -> list[Change] | None:
        """What a new line would cost each queued order. None if one cannot afford it."""
        if not self.queue.entries:
            return []
        bookings = self.bookings
        before, part = self.queue.claims(now), bookings.part
        bookings.add(job, line)
        line.pace = line.booked * bookings.rate_of(job)
        bookings.part += line.booked
        changes = self.queue.squeezing(before, (1 - self.reserve) * is_light, now)
        del bookings.lines[job]
        bookings.part = part
        return changes

    def book(self, job: Job, line: Line, now: int) -> None:
        job.setting = self.link.highest_setting(job.terms.min_fidelity)
        job.batch_ns, job.owed_until = batch_ns(job, now), 0
        self.bookings.add(job, line)
        self.bookings.part += line.booked
        self._count(job, line.attended, now)

    def stand(self, job: Job, now: int) -> None:
        """Take on a standing job without judging it."""
        self.standing.add(self.standing.booking(job, self._rhythm(job), now))

    def remove(self, job: Job, now: int) -> None:
        self.count_gap(now)
        if entry := self._entries.pop(job, None):
            self.queue.remove(entry, now)
        elif self.bookings.lines.pop(job, None):
            self._share_out(now)
        elif job in self.standing.bookings:
            self.standing.remove(job)

    def grant(self, job: Job, now: int) -> tuple[int, Slot]:
        if (entry := self._entries.get(job)) is None:
            count, slot = self.standing.grant(job, self._rhythm(job), now)
            if count:
                self.queue.warm_for(slot.recipe.warmth, now)
            return count, slot
        plan = entry.plan
        assert plan.recipe is not None
        count, queue = min(job.remaining, plan.grant), self.queue
        if queue.entries[0] is not entry and queue.must_wait(plan, queue.entries.index(entry)):
            count, job.grant_at = 0, NEVER
        elif plan.is_rationed:
            count = self._ration(entry, count, now)
        entry.ungranted = job.remaining - count
        if count:
            queue.warmth = plan.recipe.warmth
        recipe = plan.recipe
        if entry.is_cramped and not plan.is_set:  # A batch might never fill.
            recipe = replace(recipe, batch=1)
        return count, Slot(entry.rank, entry.expires, recipe, self.discards)

    def streams(self, job: Job) -> None:
        if entry := self._entries.get(job):
            entry.ungranted = 0

    def bound(self, job: Job, halves: list[int], spare: int, at: int) -> None:
        if (entry := self._entries.get(job)) is None:
            booking = self.standing.bookings[job]
            self.count_gap(at)
            self.queue.held.hold(job, booking.kept_ns, halves, at, False)
            booking.served(at)
            self.queue.interrupted(booking.cadence.turn(job.period - 1, at).wakes, at)
            return
        job.remaining -= len(halves)
        self.queue.held.hold(job, entry.plan.kept_ns, halves, at, entry.plan.is_rationed)
        self.queue.progressed(entry, spare, at)

    def holds(self, job: Job, halves: list[int], at: int) -> None:
        self.queue.held.hold(job, kept_ns(job.terms, job.delays), halves, at, False)

    def freed(self, first_half: int, end: int, left: int, now: int) -> None:
        self.queue.held.freed(first_half, end, left, self.link.qubits, now)

    def overstays(
        self, flow: str, first_half: int, end: int, count: int, until: int, now: int
    ) -> None:
        self.queue.held.overstays(flow, first_half, end, count, until, now)

    def takes_reserve_at(self, job: Job, first_half: int) -> int:
        """Half of the reserve, as a single period's lateness says little.

        A hold is expected to end as late as its reader usually is, but the part that standing
        orders leave allows only for the planned hold.
        """
        held, booking = self.queue.held.by_half.get(first_half), self.standing.bookings.get(job)
        if not (booking and held and held.count and (self.bookings.active or self.queue.entries)):
            return NEVER
        room = max(self.standing.free - self.reserve / 2, 0)
        late_ns = max(room * job.terms.period_ns * self.link.qubits / held.count, _LEAST_LATE_NS)
        at = held.due_at + int(late_ns - max(held.kept_ns - booking.rhythm.plan.kept_ns, 0))
        return at if at < held.free_at else NEVER

    def forget_holds(self) -> None:
        self.queue.held.by_half.clear()

    def occupied(self, until: list[int]) -> None:
        self.queue.held.hold_leftovers(until)

    def pace(self, job: Job, attended: bool, now: int) -> None:
        if job in self.bookings.lines:
            self.count_gap(now)
            self._count(job, attended, now)
        elif (entry := self._entries.get(job)) and job.remaining != entry.counted:
            self.queue.progressed(entry, 0, now)
            if not job.remaining:
                self.remove(job, now)

    def _count(self, job: Job, attended: bool, now: int) -> None:
        self.bookings.count(job, attended, now)
        self._share_out(now)

    def _share_out(self, now: int) -> None:
        """Beyond what they booked, they are owed only time that no queued order was promised."""
        queue, bookings, reserve = self.queue, self.bookings, self.reserve
        part, most = bookings.part, self.standing.free * bookings.speed - reserve
        most = max(most, sum(bookings.booked("")) + reserve / 8)
        bookings.share_out(min(most, part))
        before, part = queue.claims(now), bookings.part
        for more, of_reserve in (most, 0.0), (min(most, part + reserve / 8), 0.25):
            bookings.share_out(more)
            if bookings.part <= part:
                break
            if (changes := queue.squeezing(before, of_reserve, now)) is not None:
                queue.change(changes)
                break
        else:
            bookings.share_out(part)
        queue.cool(now)

    def _ration(self, entry: Entry, count: int, now: int) -> int:
        """Rationed orders take turns, and each waits until half of its qubits are free."""
        queue, job, plan = self.queue, entry.job, entry.plan
        first = next(e for e in queue.entries if e.plan.is_rationed and not e.job.is_suspended)
        free = plan.grant - queue.rationed_held(now) if first is entry else 0
        job.grant_at = now + int(plan.kept_ns / 8)
        return min(count, free) if 2 * free >= count else 0

    def _rhythm(self, job: Job) -> Rhythm:
        """The first of these that gathers its share of sets, or else the likeliest.

        A slow spell is soon over, and a plan for it must not cost periods long after that. And on a
        link that is as it was, the room that it had is still its own, whoever was restored first.
        """
        rooms, tried = [self.room_for(job)], []
        if self.rate == 1:  # The reserve may have been raised since.
            rooms += 1 - self.reserve, 1 - min(self.reserve, DEFAULT_RESERVE)
        for delays, room in product((job.delays, job.first_delays or job.delays), rooms):
            rhythm = rhythm_for(self.link, self.rate, job.terms, delays, most_for(job.terms, room))
            if 1 - rhythm.risk > job.share * (1 - rhythm.plan.miss):
                return rhythm
            if room <= 1 - self.reserve:
                tried.append(rhythm)
        return min(tried, key=lambda rhythm: rhythm.risk)


def _for_orders(link: Calibration, *, is_noisy: bool) -> Calibration:
    """Without the attempts that go to test pairs. The poorer a pair, the less a test of it says."""
    poorness = min((_GOOD - link.fidelity) / (_GOOD - _POOR), 1)
    share = _NOISY_TEST_SHARE if is_noisy else _TEST_SHARE * poorness
    return replace(link, attempt_hz=link.attempt_hz * (1 - share)) if share > 0 else link
