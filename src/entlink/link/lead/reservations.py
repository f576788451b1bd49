"""The lead's admitted orders: the job that each has in the policy, and its stored reservation.

An epoch starts with an empty policy. Every order whose place is held goes back into it before any
other order is judged. Whenever the policy changes a reservation, the change is published first,
so no disk has a later admission without it.
"""

from collections.abc import Callable

from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.history import rules
from entlink.link.lead.epochs import Epochs
from entlink.link.lead.guard import DEFECT, Guard
from entlink.link.lead.metering import Metering
from entlink.link.lead.pacing import Pacing
from entlink.link.lead.timing import Timings
from entlink.link.lead.track_record import TrackRecord
from entlink.link.lead.windows import LeadWindows
from entlink.link.order import LinkOrder
from entlink.model.limits import WINDOW
from entlink.model.orders import Limits, Reason
from entlink.model.reservation import Place, Reservation
from entlink.model.slot import Slot
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy import limits, policies
from entlink.policy.job import Job
from entlink.wire.channel import Pace
from entlink.wire.records import STAMP_BITS, Reserved
from entlink.wire.station_messages import Herald

_ACK_WITHIN_NS = 250 * MS
"""An order loses its place if it waits for its readers longer than this and four round trips."""
_RETURN_WITHIN_NS = 2 * SECOND
"""After an epoch starts, an order keeps its place this long while its readers return."""
_SAME_BATCH_NS = 20 * MS
"""A batch's syncs and acknowledgements come within this time, and tell the policy nothing new."""
_TRIES_EVERY_NS = 250 * MS
"""An order whose qubits were promised to others, or that met a defect, asks again this often."""
_Step = Callable[[LinkOrder, int], None]


class Reservations:
    def __init__(
        self, end: End, epochs: Epochs, expire: _Step, advance: _Step, left: Callable[[int], None]
    ) -> None:
        """`left` is called whenever a job has left the policy."""
        self.policy = policies.create(end.host.policy, end.config.calibration, end.host.reserve)
        self.timings = Timings(end)
        self.short_orders = self.timings.short_orders
        self.track_record = TrackRecord()
        self.guard = Guard(end, self.policy.slices, self._rebuild_if_spoilt)
        self.windows = LeadWindows(
            end, epochs, self.policy, self.guard, self.are_restored, self.lapse_vacated
        )
        self.metering = Metering(end, self.policy, self.guard)
        self.jobs: dict[str, Job] = {}
        self.need_review = False
        """Whether the restored standing orders' figures may still leave out each other."""
        self._end = end
        self._epochs = epochs
        self._expire = expire
        self._advance = advance
        self._left = left
        self._pacing = Pacing(end.alarms, advance)
        self._is_restored = False  # in this epoch
        self._paced: tuple[Job, int, int, bool] | None = None
        self._paced_at = 0
        self._awaited: set[LinkOrder] = set()  # Their readers have yet to return in this epoch.
        self._vacated: set[LinkOrder] = set()
        self._held_back: dict[LinkOrder, Job] = {}  # until the orders in front need no more grants

    def begin_epoch(self, now: int) -> None:
        self._empty_the_policy(now)
        self.jobs.clear()
        self.short_orders.trials.clear()
        self._is_restored, self._awaited, self._vacated = False, set(), set()
        if self._end.clock.known:
            self._restore_all(now)

    def are_restored(self, now: int) -> bool:
        """Whether the policy has every held place, and so can judge an order."""
        if self.guard.is_spoilt:
            self.rebuild(now)
        if not self._is_restored:
            self._restore_all(now)
        if self.guard.is_spoilt:
            return False
        put_off = self._pacing.put_off
        return not (put_off and any(o.standing and o.name not in self.jobs for o in put_off))

    def review(self) -> bool:
        """Work out some of the standing orders' figures. Returns whether others are still stale."""
        standing, self.need_review = self.policy.standing, False  # A defect is not met twice.
        standing.review()
        self.need_review = standing.is_stale
        return self.need_review

    def admitted(self, order: LinkOrder, job: Job, link_now: int, now: int) -> None:
        assert order.record.reservation == job.reservation is not None
        self.jobs[order.name] = job
        if job.limits or job.window:
            self.metering.charge(order, job, now)
        if job.delays.opening.usual_ns and (entry := self.policy.queue.by_job.get(job)):
            self.short_orders.admitted(order.name, entry, link_now, self.policy.queue.lone_ns())
        if order.stored and not order.record.grant:
            self._await_grant(order, job)
        self._watch_the_lines(now)

    def lapse_vacated(self) -> None:
        """Call once an order or window is judged without them, before anything else is stamped."""
        for order in sorted(self._vacated, key=_opened) if self._vacated else ():
            self._publish(order, Place.LAPSED)

    def may_serve(self, order: LinkOrder, now: int) -> bool:
        """Whether the link can serve the order as it is now. If not, the order fails or waits."""
        if not self._is_restored:
            self._restore_all(now)
        if job := self.jobs.get(order.name):
            return not job.is_suspended
        if order.record.ended:  # An abandoned order may still have a grant to close.
            return False
        end, terms = self._end, limits.to_judge(order.record.ticket.terms)
        links = end.config.calibration, end.calibration
        reserve = _reservation(order).reserve_within(end.host.reserve)
        found = self.guard.run(order.name, now, limits.obstacle, *links, reserve, terms)
        reason = None if found is DEFECT else found
        if reason in (None, Reason.LINK_NOISY) and now >= end.clock.local_after(order.due):
            reason = Reason.DEADLINE
        if reason is Reason.LINK_NOISY:
            self._restore(order, now, is_suspended=True)
        elif reason:
            self._fail(order, reason, now)
        return not (reason or order.failing)

    def job_of(self, order: LinkOrder, now: int) -> Job | None:
        """The order's job, which is restored if need be. With None, the order fails or waits."""
        if not self.may_serve(order, now):
            return None
        needs_plan = order.standing and not (order.record.grant and order.name in self.jobs)
        if needs_plan and not self._pacing.may_plan(order, now):
            return None
        if order.stored and order in self._awaited:  # Its last grant has now been counted.
            self.remove(order, now)
        job = self.jobs.get(order.name) or self._restore(order, now)
        return None if order.failing else job

    def pace(self, order: LinkOrder, job: Job, attended: bool, now: int) -> None:
        """Tell the policy how far a measured order has got, and whether its readers keep up."""
        record = order.record
        unsure = record.committed - rules.acknowledged(record)
        self.policy.recount(job, max(rules.missing(record), 0), record.committed, unsure)
        if order.weight and order.weight != job.weight:
            self.policy.reweigh(job, order.weight)
        if attended:
            self._awaited.discard(order)
        attended |= order in self._awaited
        keeps_up = attended and unsure < WINDOW
        progress = job, job.remaining, job.made, keeps_up
        if progress != self._paced or now >= self._paced_at + _SAME_BATCH_NS:
            self._paced, self._paced_at, link_now = progress, now, self._end.clock.at_least(now)
            self.guard.run(order.name, now, self.policy.pace, job, keeps_up, link_now)
        self._follow(order, job, now)

    def streams(self, job: Job, now: int) -> None:
        self.policy.queue.granted(job, job.remaining)
        self._let_go_soon(now)

    def grant(self, order: LinkOrder, job: Job, now: int) -> tuple[int, Slot] | None:
        """Whatever began a later epoch may have slowed hand-overs, so the grant allows for that.

        It does not allow for the ends' stalls, which may be the pauses that the order waited out.
        """
        end = self._end
        end.alarms.pop((self.vacate, order), None)
        if not rules.can_list_a_loss(order.record):
            return None  # A standing order misses periods until its voids are saved.
        if order.standing or _opened(order) >> STAMP_BITS != end.book.epoch:
            delays = self.timings.delays(order.record.ticket, now, with_stalls=order.standing)
            self.policy.retime(job, delays)
        planned = self.guard.run(order.name, now, self.policy.grant, job, end.clock.at_least(now))
        if planned is DEFECT:
            end.alarms[self._ask_again, order] = now + _TRIES_EVERY_NS
            return None
        if planned[0]:
            self._let_go_soon(now)
            return planned
        self._await_grant(order, job)
        return None

    def bound(self, order: LinkOrder, job: Job, herald: Herald, now: int) -> None:
        bound = herald.halves, herald.spare, herald.bound_at
        remaining = job.remaining
        if self.guard.run(order.name, now, self.policy.bound, job, *bound) and not order.standing:
            self.policy.recount(job, remaining - len(herald.halves), job.made)  # despite a defect
        if not job.remaining:
            self.remove(order, now, herald)
        elif not order.standing and herald.stamp not in self._end.grants.queue:
            self._end.alarms[self.vacate, order] = now + _ACK_WITHIN_NS + 4 * job.delays.peer_ns

    def vacate(self, order: LinkOrder, now: int) -> None:
        """A stored order cannot use its place. It keeps it if only the link is in the way."""
        job = self.jobs.get(order.name)
        is_kept = not job or job.is_suspended or order in self._awaited
        if order.failing or order.record.ended:
            self.remove(order, now)
        elif self._epochs.is_equipped() and not is_kept:
            self.remove(order, now)
            self._publish(order, Place.VACATED)

    def remove(self, order: LinkOrder, now: int, last: Herald | None = None) -> None:
        self._awaited.discard(order)
        if job := self.jobs.pop(order.name, None):
            link_now = self._end.clock.at_least(now)
            if not (was_answered := last is not None or self._end.replica.is_shared(order)):
                self.track_record.excuse(order.record, link_now)
            if order.name in self.short_orders.trials:
                self.short_orders.left(order.name, last, was_answered, link_now, now)
            self.guard.run(order.name, now, self.policy.remove, job, link_now)
            if self.policy.meters.of_order and not (job.remaining or order.standing):
                self.metering.settle(order, job.terms.pairs, now)
            self._watch_the_lines(now)
            self._left(now)
            self._let_go_soon(now)

    # Restoring

    def rebuild(self, now: int) -> None:
        """A defect may have left the policy half changed. Put every job back by its reservation.

        The station still has their grants and its warm memory.
        """
        end, policy, old = self._end, self.policy, self.policy.queue
        link_now = end.clock.at_least(now)
        self._empty_the_policy(now)
        policy.queue.warm_for(old.warmth, link_now)
        for name, job in list(self.jobs.items()):
            if not (order := end.book.open.get(name)) or order.failing or not job.remaining:
                continue
            is_held = job.reservation and job.reservation.place is Place.HELD
            if is_held and not self._put_back(order, job, now):
                continue
            if entry := old.by_job.get(job):
                policy.queue.granted(job, job.remaining - entry.ungranted)
            end.alarms[self._advance, order] = now

    def _rebuild_if_spoilt(self, _: None, now: int) -> None:
        if self.guard.is_spoilt and self._epochs.is_equipped():
            self.rebuild(now)

    def _empty_the_policy(self, now: int) -> None:
        end, health = self._end, self._epochs.findings.health
        links = end.config.calibration, end.calibration
        self.policy.begin(end.clock.name, *links, end.clock.at_least(now))
        self.policy.set_rate(health.rate, health.toll)
        self.guard.is_spoilt, self._paced = False, None
        self.guard.forget_clock()
        self.windows.follow(None, now)

    def _restore_all(self, now: int) -> None:
        end = self._end
        if not self._epochs.is_equipped():
            return
        self._is_restored = self.need_review = True
        self.metering.begin_epoch(now)
        measured: list[tuple[LinkOrder, Job]] = []
        for order in sorted(filter(_needs_pairs, end.book.open.values()), key=_opened):
            if (place := _reservation(order).place) is Place.VACATED and order.stored:
                self._vacated.add(order)
            if place is not Place.HELD or not (job := self.job_of(order, now)) or order.standing:
                continue
            self._awaited.add(order)
            end.alarms[self._give_up_places, None] = now + _RETURN_WITHIN_NS
            if order.stored:
                self.policy.await_readers(job, end.clock.at_least(now) + _RETURN_WITHIN_NS)
            else:
                measured.append((order, job))
        self.windows.follow(None, now)
        for order, job in measured:  # Only now is it known what time was promised to nobody.
            self.pace(order, job, False, now)

    def _restore(self, order: LinkOrder, now: int, *, is_suspended: bool = False) -> Job | None:
        """Put the order back into the policy, unless it must wait for its qubits."""
        record, reservation = order.record, _reservation(order)
        ticket, has_lapsed = record.ticket, reservation.place is Place.LAPSED
        terms = limits.to_judge(ticket.terms)
        asked = order.flow, ticket.weight, terms, order.due, terms.pairs, reservation.delays
        job = Job(*asked, is_suspended=is_suspended, reservation=reservation, app_id=ticket.app_id)
        job.limits = Limits(reservation.max_share) if reservation.max_share else None
        if order.standing:
            job = replace(job, starts=record.starts, share=record.chance)
        else:
            job = replace(job, remaining=max(rules.missing(record), 0), made=record.committed)
            job = replace(job, unsure=record.committed - rules.acknowledged(record))
            if terms.start_ms is not None:
                job = job.timed(order.name, order.due - record.span)
        if has_lapsed and not self.are_restored(now):
            self._pacing.defer(order, now)
            return None
        self.jobs[order.name] = job
        if ticket.window and not is_suspended:
            self.guard.run(order.name, now, self.windows.use, ticket, job, now)
        if not self._put_back(order, job, now):
            return None
        self.metering.restored(order, job, now)
        if has_lapsed:
            self.lapse_vacated()
        self._follow(order, job, now)
        return job

    def _put_back(self, order: LinkOrder, job: Job, now: int) -> bool:
        """If the policy cannot take the job now, the order has none until it asks again."""
        link_now = self._end.clock.at_least(now)
        if self.guard.run(order.name, now, self.policy.restore, job, link_now) is True:
            return True
        del self.jobs[order.name]
        self._end.alarms[self._advance, order] = now + _TRIES_EVERY_NS
        return False

    def _give_up_places(self, _: None, now: int) -> None:
        awaited, self._awaited = self._awaited, set()
        for order in sorted(awaited, key=_opened):
            if order.stored:
                self.vacate(order, now)
            else:
                self._advance(order, now)

    # Following the policy

    def _follow(self, order: LinkOrder, job: Job, now: int) -> None:
        if job.reservation and job.reservation != order.record.reservation:
            self._publish(order, job.reservation.place, job.reservation)
        self._watch_the_lines(now)

    def _publish(self, order: LinkOrder, place: Place, new: Reservation | None = None) -> None:
        self._vacated.discard(order)
        if order.name in self._end.book.open and (old := order.record.reservation):
            reserved = Reserved(order.name, self._epochs.stamp(), new or replace(old, place=place))
            self._end.replica.publish(reserved, Pace.LATER)
            if place is Place.VACATED and order.stored:
                self._vacated.add(order)

    def _watch_the_lines(self, now: int) -> None:
        end, policy = self._end, self.policy
        at = self.guard.run("a booking", now, policy.review_at) if policy.bookings.active else NEVER
        if at is not DEFECT and at < NEVER:
            end.alarms[self._review, None] = end.clock.local_after(at)
        else:
            end.alarms.pop((self._review, None), None)

    def _review(self, _: None, now: int) -> None:
        """Between epochs there is nothing to do, as the next one restores every order."""
        end = self._end
        if not self._epochs.is_equipped():
            return
        behind = self.guard.run("a booking", now, self.policy.review, end.clock.at_least(now))
        if behind is not DEFECT:
            for name in [name for name, job in self.jobs.items() if job in behind]:
                if order := end.book.open.get(name):
                    self._advance(order, now)
            self._watch_the_lines(now)

    def _await_grant(self, order: LinkOrder, job: Job) -> None:
        if job.grant_at == NEVER:
            self._held_back[order] = job
        elif job.grant_at:
            self._end.alarms[self._ask_again, order] = self._end.clock.local_after(job.grant_at)

    def _let_go_soon(self, now: int) -> None:
        if self._held_back:
            self._end.alarms[self._let_go, None] = now

    def _let_go(self, _: None, now: int) -> None:
        held_back, self._held_back = self._held_back, {}
        for order in sorted(held_back, key=lambda order: held_back[order].rank):
            self._ask_again(order, now)

    def _ask_again(self, order: LinkOrder, now: int) -> None:
        if order.name in self.jobs:
            self._advance(order, now)

    def _fail(self, order: LinkOrder, reason: Reason, now: int) -> None:
        if not order.failing:
            order.fail(reason)
            self._end.alarms[self._expire, order] = now


def _needs_pairs(order: LinkOrder) -> bool:
    record = order.record
    if record.ended or record.verdict or order.failing:
        return False
    return not rules.has_had_every_period(record) if order.standing else rules.missing(record) > 0


def _reservation(order: LinkOrder) -> Reservation:
    assert order.record.reservation, "an order has a reservation until it ends"
    return order.record.reservation


def _opened(order: LinkOrder) -> int:
    return order.record.opened
