"""What every policy does with its admitted jobs: it follows them through the station."""

from entlink.model.physics import Calibration
from entlink.model.slot import Slot, Warmth
from entlink.model.time import SECOND
from entlink.policy.bookings import Bookings, batch_ns
from entlink.policy.interface import Job
from entlink.policy.plans import Plan, plan_for
from entlink.policy.queue import Change, Entry, Queue


class Schedule:
    discards = False
    """For `Slot`."""

    def __init__(self, link: Calibration, reserve: float) -> None:
        self.link = self.calibrated = link
        self.reserve = reserve
        self.rate = 1.0
        self.queue = Queue()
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

    def begin(self, clock: int, now: int) -> None:
        if clock != self._clock:
            self._clock = clock
            self.queue.forget_holds()
        self.queue.clear(now)
        self.bookings.clear()
        self._entries.clear()
        self._counted_until = now

    def set_rate(self, rate: float) -> None:
        self.rate = rate
        self.bookings.unit_rate = self.link.emitters * self.link.emitter_rate * rate / SECOND

    def set_link(self, link: Calibration) -> None:
        self.link = link

    def plan(self, job: Job, worth: int) -> Plan:
        return plan_for(self.link, self.rate, job.terms, job.delays, worth)

    def count_gap(self, now: int) -> None:
        """Call before looking at the bookings."""
        queue = self.queue
        if self.bookings.pace and not queue.entries:
            held = sum([count for _, count in queue.holds(now)])
            rate = self.full_rate * min(max(self.link.qubits - held, 0) / self.link.emitters, 1)
            self.bookings.had_gap(max(queue.since, self._counted_until), now, rate)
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

    def remove(self, job: Job, now: int) -> None:
        if entry := self._entries.pop(job, None):
            self.queue.remove(entry, now)
        elif job in self.bookings.jobs:
            self.count_gap(now)
            self.bookings.remove(job, 1 - self.reserve)
            self.queue.cool(now)

    def grant(self, job: Job, now: int) -> tuple[int, Slot]:
        entry = self._entries[job]
        plan, toll = entry.plan, entry.toll
        assert plan.recipe is not None
        count, entry.toll = min(job.remaining, plan.grant), 0
        if entry.toll_rate and job.remaining < job.terms.pairs:
            toll = round(entry.toll_rate * plan.alone.time[0] * count / plan.pairs)
            self.bookings.paid(toll)
        self.queue.warmth = plan.recipe.warmth
        return count, Slot(entry.rank, entry.expires, plan.recipe, toll, self.discards)

    def bound(self, job: Job, halves: list[int], spare: int, at: int) -> None:
        entry = self._entries[job]
        job.remaining -= len(halves)
        self.queue.hold(entry, halves, at)
        self.queue.progressed(entry, spare, at)

    def freed(self, first_half: int, end: int, now: int) -> None:
        self.queue.freed(first_half, end, now)

    def occupied(self, until: list[int]) -> None:
        self.queue.hold_leftovers(until)

    def pace(self, job: Job, attended: bool, now: int) -> None:
        if job in self.bookings.jobs:
            self.count_gap(now)
            self.bookings.update(job, attended, 1 - self.reserve, now)
            self.queue.cool(now)
        elif (entry := self._entries.get(job)) and job.remaining != entry.counted:
            self.queue.progressed(entry, 0, now)
            if not job.remaining:
                self.remove(job, now)
