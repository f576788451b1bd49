"""What every policy does with its admitted jobs: it follows them through the station."""

from itertools import product

from msgspec.structs import replace

from entlink.model.physics import Calibration
from entlink.model.slot import Slot, Warmth
from entlink.model.time import SECOND
from entlink.policy.bookings import Bookings, batch_ns
from entlink.policy.interface import Job
from entlink.policy.periods import Rhythm, most_for, rhythm_for
from entlink.policy.plans import Plan, plan_for
from entlink.policy.queue import Change, Entry, Queue
from entlink.policy.shares import allowed
from entlink.policy.standing import Standing


class Schedule:
    discards = False
    """For `Slot`."""

    def __init__(self, link: Calibration, reserve: float) -> None:
        self.link = self.calibrated = link
        self.reserve = reserve
        self.rate = 1.0
        self.standing = Standing()
        self.queue = Queue(self.standing)
        self.bookings = Bookings(link.emitters * link.emitter_rate / SECOND)
        self._entries: dict[Job, Entry] = {}
        self._clock = 0
        self._counted_until = 0  # the bookings have been credited with the gaps before this

    @property
    def warmth(self) -> Warmth:
        return self.queue.warmth

    @property
    def full_rate(self) -> float:
        """Pairs a nanosecond, while the bookings have the link."""
        return self.bookings.unit_rate * self.bookings.setting

    def succeed(self, old: object) -> None:
        assert isinstance(old, Schedule)
        self._clock = old._clock
        self.queue.inherit_holds(old.queue)

    def begin(self, clock: int, now: int) -> None:
        if clock != self._clock:
            self._clock = clock
            self.queue.forget_holds()
        self.queue.clear(now)
        self.bookings.clear()
        self.standing.clear()
        self._entries.clear()
        self._counted_until = now

    def stop_warming(self, idle_ns: int, now: int) -> None:
        queue = self.queue
        if not (queue.entries or self.standing.bookings) and now - queue.since >= idle_ns:
            queue.warm_for(Warmth(), now)

    def set_rate(self, rate: float) -> None:
        self.rate = rate
        self.bookings.unit_rate = self.link.emitters * self.link.emitter_rate * rate / SECOND

    def set_link(self, link: Calibration) -> None:
        self.link = link

    def plan(self, job: Job, worth: int) -> Plan:
        return plan_for(self.link, self.rate, job.terms, job.delays, worth)

    def booked(self, flow: str) -> tuple[float, float]:
        """The parts of the link that this flow's bookings of both kinds have, and the others'."""
        paced, standing = self.bookings.booked(flow), self.standing.booked(flow)
        return paced[0] + standing[0], paced[1] + standing[1]

    def room_for(self, job: Job) -> float:
        """The part of the link that a booking may have. One that has some can keep it."""
        own, others = self.booked(job.flow)
        has = booking.part if (booking := self.standing.bookings.get(job)) else 0.0
        return min(has + max(allowed(1, others, self.reserve) - own, 0), 1 - self.reserve)

    def count_gap(self, now: int) -> None:
        """Call before looking at the bookings."""
        queue = self.queue
        if self.bookings.pace and not queue.entries:
            held = sum([count for _, count in queue.holds(now)])
            rate = self.full_rate * min(max(self.link.qubits - held, 0) / self.link.emitters, 1)
            self.bookings.had_gap(
                max(queue.since, self._counted_until), now, rate * self.standing.free
            )
        self._counted_until = now

    def enter(self, entry: Entry, changes: list[Change], now: int) -> None:
        job = entry.job
        job.rank, job.batch_ns, job.setting = entry.rank, batch_ns(job, now), entry.plan.setting
        self._entries[job] = entry
        self.bookings.paid(entry.toll)
        self.queue.insert(entry, changes, now, is_warm=not self.bookings.pace)

    def book(self, job: Job, part: float, now: int) -> None:
        job.setting = self.link.highest_setting(job.terms.min_fidelity)
        self.bookings.add(job, part, now)
        self.pace(job, True, now)

    def stand(self, job: Job, now: int) -> None:
        """Take on a standing job without judging it."""
        self.standing.add(self.standing.booking(job, self._rhythm(job), now))

    def remove(self, job: Job, now: int) -> None:
        if entry := self._entries.pop(job, None):
            self.queue.remove(entry, now)
        elif job in self.bookings.jobs:
            self.count_gap(now)
            self.bookings.remove(job, self.standing.free - self.reserve)
            self.queue.cool(now)
        elif job in self.standing.bookings:
            self.count_gap(now)
            self.standing.remove(job)

    def grant(self, job: Job, now: int) -> tuple[int, Slot]:
        if (entry := self._entries.get(job)) is None:
            count, slot = self.standing.grant(job, self._rhythm(job), now)
            if count:
                self.queue.warm_for(slot.recipe.warmth, now)
            return count, slot
        plan, toll = entry.plan, entry.toll
        assert plan.recipe is not None
        count, entry.toll = min(job.remaining, plan.grant), 0
        if entry.toll_rate and job.remaining < job.terms.pairs:
            toll = round(entry.toll_rate * plan.alone.time[0] * count / plan.pairs)
            self.bookings.paid(toll)
        self.queue.warmth = plan.recipe.warmth
        recipe = plan.recipe
        if entry.is_cramped and not plan.is_set:  # A batch might never fill.
            recipe = replace(recipe, batch=1)
        return count, Slot(entry.rank, entry.expires, recipe, toll, self.discards)

    def bound(self, job: Job, halves: list[int], spare: int, at: int) -> None:
        if (entry := self._entries.get(job)) is None:
            booking = self.standing.bookings[job]
            self.count_gap(at)
            self.queue.hold(job.flow, booking.kept_ns, halves, at)
            self.queue.interrupted(booking.cadence.turn(job.period - 1, at).wakes, at)
            return
        job.remaining -= len(halves)
        self.queue.hold(job.flow, entry.plan.kept_ns, halves, at)
        self.queue.progressed(entry, spare, at)

    def freed(self, first_half: int, end: int, now: int) -> None:
        self.queue.freed(first_half, end, now)

    def forget_holds(self) -> None:
        self.queue.forget_holds()

    def occupied(self, until: list[int]) -> None:
        self.queue.hold_leftovers(until)

    def pace(self, job: Job, attended: bool, now: int) -> None:
        if job in self.bookings.jobs:
            self.count_gap(now)
            self.bookings.update(job, attended, self.standing.free - self.reserve, now)
            self.queue.cool(now)
        elif (entry := self._entries.get(job)) and job.remaining != entry.counted:
            self.queue.progressed(entry, 0, now)
            if not job.remaining:
                self.remove(job, now)

    def _rhythm(self, job: Job) -> Rhythm:
        """The first of these that gathers its share of sets, or else the likeliest.

        A slow spell is soon over, and a plan for it must not cost periods long after that. And on a
        link that is as it was, the room that it had is still its own, whoever was restored first.
        """
        rooms, tried = [self.room_for(job)], []
        if self.rate == 1:
            rooms.append(1 - self.reserve)
        for delays, room in product((job.delays, job.first_delays or job.delays), rooms):
            rhythm = rhythm_for(self.link, self.rate, job.terms, delays, most_for(job.terms, room))
            if 1 - rhythm.risk > job.share * (1 - rhythm.plan.miss):
                return rhythm
            tried.append(rhythm)
        return min(tried, key=lambda rhythm: rhythm.risk)
