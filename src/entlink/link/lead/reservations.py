"""The lead's admitted orders, and the job that each has in the policy."""

import logging
from collections.abc import Callable
from typing import Any, TypeVar

from entlink.link.end import End
from entlink.link.history import deadlines, rules
from entlink.link.lead.epochs import Epochs
from entlink.link.lead.pacing import Pacing
from entlink.link.lead.places import Places
from entlink.link.lead.timing import Timings
from entlink.link.order import LinkOrder
from entlink.model.limits import WINDOW
from entlink.model.orders import Reason
from entlink.model.slot import Slot
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy import limits, policies
from entlink.policy.interface import Job, Policy
from entlink.wire.station_messages import Herald

_ACK_WITHIN_NS = 250 * MS
"""And four round trips. An order that waits longer for its readers loses its place."""
_RETURN_WITHIN_NS = 2 * SECOND
_log = logging.getLogger("entlink.policy")
_Step = Callable[[LinkOrder, int], None]
_Result = TypeVar("_Result")


class Reservations:
    def __init__(
        self, end: End, epochs: Epochs, expire: _Step, advance: _Step, left: Callable[[int], None]
    ) -> None:
        """`left` is called whenever a job has left the policy."""
        self.policy = policies.create(end.host.policy, end.config.calibration, end.host.reserve)
        self.timings = Timings(end)
        self.jobs: dict[str, Job] = {}
        self._end = end
        self._epochs = epochs
        self._calibration = end.config.calibration  # the policy's
        self._expire = expire
        self._advance = advance
        self._held_back: dict[LinkOrder, Job] = {}  # until the orders in front need no more grants
        self._places = Places()
        self._kept: set[LinkOrder] = set()  # those that have a place, and have yet to use it
        self._pacing = Pacing(end.alarms, advance)
        self._left = left

    def follow_calibration(self) -> Policy:
        """Call as an epoch starts. A new calibration gets a new policy, with the same holds."""
        end, old = self._end, self.policy
        for name, job in self.jobs.items():
            if order := end.book.open.get(name):
                self._places.keep(order, job)
        if self._calibration != end.config.calibration:
            self._calibration = end.config.calibration
            self.policy = policies.create(end.host.policy, self._calibration, end.host.reserve)
            self.policy.succeed(old)
        return self.policy

    def are_restored(self, now: int) -> bool:
        put_off = self._pacing.put_off
        return not (put_off and any(order.name not in self.jobs for order in put_off))

    def admitted(self, order: LinkOrder, job: Job) -> None:
        self.jobs[order.name] = job
        self._places.admitted(order)
        order.first_delays = job.delays
        if order.stored and not order.record.grant:
            self._await_grant(order, job)
        self._watch_the_lines()

    def keep_places(self, now: int) -> None:
        """As an epoch starts, the queue is as it was, before anyone is granted or admitted.

        Orders keep those places while their grants are closed and their readers return.
        """
        end = self._end
        self._kept.clear()
        self._places.recall(end.book.open.values())
        if not (self._epochs.is_equipped() and end.clock.known):
            return
        for order, rank in self._places.in_turn(end.book.open.values()):
            record = order.record
            if record.ended or record.verdict or order.failing or order.standing:
                continue
            if rules.missing(record) <= 0 or deadlines.is_outdated(order, end.clock):
                continue
            if now < end.clock.local_after(order.due) and self.may_serve(order, now):
                self._plan_again(order, self.policy.restore, now, rank)
            if job := self.jobs.get(order.name):
                self._kept.add(order)
                if not (order.stored or job.is_suspended):
                    self.pace(order, job, False, now)
        if self._kept:
            end.alarms[self._give_up_places, None] = now + _RETURN_WITHIN_NS
        for order in self._kept:
            if order.stored and not (job := self.jobs[order.name]).is_suspended:
                job.returns_by = min(end.clock.at_least(now) + _RETURN_WITHIN_NS, job.deadline)

    def _give_up_places(self, _: None, now: int) -> None:
        kept, self._kept = self._kept, set()
        for order in sorted(kept, key=lambda order: order.record.opened):
            if not order.stored:
                self._advance(order, now)
            elif not ((job := self.jobs.get(order.name)) and job.is_suspended):
                self.remove(order, now)

    def may_serve(self, order: LinkOrder, now: int) -> bool:
        """On the link as it is now. If not, the order fails, or waits for the link to recover.

        A change of the link opens an epoch, which leaves no order with a job.
        """
        if job := self.jobs.get(order.name):
            return not job.is_suspended
        end, terms = self._end, limits.to_judge(order.record.ticket.terms)
        links = end.config.calibration, end.calibration
        reason = self.guarded(order, now, limits.obstacle, *links, end.host.reserve, terms)
        if reason in (None, Reason.LINK_NOISY) and now >= end.clock.local_after(order.due):
            reason = Reason.DEADLINE
        if reason and reason is not Reason.LINK_NOISY:
            self._fail(order, reason, now)
        elif self._must_follow_standing(order, now):
            self._pacing.defer(order, now)
            return False
        elif reason:
            self._plan_again(order, self.policy.suspend, now)
        return not (reason or order.failing)

    def _must_follow_standing(self, order: LinkOrder, now: int) -> bool:
        """A stored order that has lost its place is judged beside them, so they are planned first.

        Returns whether some are left for the next turn.
        """
        if order.standing or not (order.stored and self._places.has_lapsed(order)):
            return False
        unplanned = [
            other
            for other in self._end.book.open.values()
            if other.standing
            and not (other.name in self.jobs or other.failing or other.record.ended)
            and not (other.record.verdict or rules.has_had_every_period(other.record))
        ]
        for other in unplanned:
            self.job_of(other, now)
        return not all(other.name in self.jobs or other.failing for other in unplanned)

    def guarded(
        self, order: LinkOrder, now: int, step: Callable[..., _Result], *args: Any
    ) -> _Result | None:
        """A fault in planning one order fails that order, and must not end the node."""
        try:
            return step(*args)
        except Exception:
            _log.exception("order %s fails, as it could not be planned", order.name)
            self._fail(order, Reason.LINK_DOWN, now)
            return None

    def job_of(self, order: LinkOrder, now: int) -> Job | None:
        """After a restart, or while its applications were away, an order has to get a new one."""
        if not self.may_serve(order, now):
            return None
        needs_plan = order.standing and not (order.record.grant and order.name in self.jobs)
        if needs_plan and not self._pacing.may_plan(order, now):
            return None
        job = self.jobs.get(order.name) or self._plan_again(order, self.policy.restore, now)
        if order in self._kept and order.stored:  # Its old grant has been closed.
            self._kept.remove(order)
            job.remaining, job.returns_by = max(rules.missing(order.record), 0), -NEVER
        if order.stored and not order.standing and self.timings.has_outlived_spell(order, job, now):
            self.remove(order, now)  # It is between two grants.
            job = self._plan_again(
                order, self.policy.restore, now, 0 if job.has_lapsed else job.rank
            )
        return None if order.failing else job

    def streams(self, job: Job, now: int) -> None:
        self.policy.streams(job)
        if self._held_back:
            self._end.alarms[self._let_go, None] = now

    def _plan_again(
        self, order: LinkOrder, take_on: Callable[[Job, int], None], now: int, rank: int = 0
    ) -> Job:
        """Without the ends' stalls. Those may have been the very pauses that it has waited out."""
        record = order.record
        ticket, terms = record.ticket, limits.to_judge(record.ticket.terms)
        delays = self.timings.delays(ticket, now, with_stalls=False)
        job = Job(order.flow, ticket.weight, terms, order.due, terms.pairs, delays)
        self.jobs[order.name] = job
        if order.standing:
            job.starts, job.share = record.starts, record.chance
            if record.taking and not order.first_delays:  # The lead has restarted.
                order.first_delays = job.delays._replace(taking=record.taking)
            job.first_delays = order.first_delays
        else:
            job.remaining, job.made = max(rules.missing(record), 0), record.committed
        job.has_lapsed, job.allotted = self._places.has_lapsed(order), record.allotted
        job.rank = rank
        self.guarded(order, now, take_on, job, self._end.clock.at_least(now))
        self._watch_the_lines()
        return job

    def pace(self, order: LinkOrder, job: Job, attended: bool, now: int) -> None:
        record = order.record
        job.remaining, job.made = max(rules.missing(record), 0), record.committed
        if attended:
            self._kept.discard(order)
        attended |= order in self._kept
        keeps_up = attended and record.committed - rules.acknowledged(record) < WINDOW
        self.guarded(order, now, self.policy.pace, job, keeps_up, self._end.clock.at_least(now))
        self._watch_the_lines()

    def grant(self, order: LinkOrder, job: Job, now: int) -> tuple[int, Slot] | None:
        end = self._end
        end.alarms.pop((self.remove, order), None)
        planned = self.guarded(order, now, self.policy.grant, job, end.clock.at_least(now))
        if planned and planned[0]:
            if self._held_back:
                end.alarms[self._let_go, None] = now
            return planned
        self._await_grant(order, job)
        return None

    def bound(self, order: LinkOrder, job: Job, herald: Herald, now: int) -> None:
        bound = herald.halves, herald.spare, herald.bound_at
        self.guarded(order, now, self.policy.bound, job, *bound)
        if not job.remaining:
            self.remove(order, now)
        elif not order.standing and herald.stamp not in self._end.grants.queue:
            self._end.alarms[self.remove, order] = now + _ACK_WITHIN_NS + 4 * job.delays.peer_ns

    def remove(self, order: LinkOrder, now: int) -> None:
        """But its place is kept from a change of the hardware until the new epoch has served it."""
        is_kept = order in self._kept or not self._epochs.is_equipped()
        if is_kept and not (order.failing or order.record.ended):
            return
        if job := self.jobs.pop(order.name, None):
            self._places.lose(order, job)
            self.guarded(order, now, self.policy.remove, job, self._end.clock.at_least(now))
            self._watch_the_lines()
            self._left(now)
            if self._held_back:
                self._end.alarms[self._let_go, None] = now

    def _watch_the_lines(self) -> None:
        end = self._end
        if (at := self.policy.review_at) < NEVER:
            end.alarms[self._review, None] = end.clock.local_after(at)
        else:
            end.alarms.pop((self._review, None), None)

    def _review(self, _: None, now: int) -> None:
        """Between epochs there is nothing to do, as the next one plans every order anew."""
        end = self._end
        if self._epochs.is_equipped():
            behind = self.policy.review(end.clock.at_least(now))
            for name in [name for name, job in self.jobs.items() if job in behind]:
                if order := end.book.open.get(name):
                    self._advance(order, now)
            self._watch_the_lines()

    def _await_grant(self, order: LinkOrder, job: Job) -> None:
        end = self._end
        if job.grant_at == NEVER:
            self._held_back[order] = job
        elif job.grant_at:
            end.alarms[self._ask_again, order] = end.clock.local_after(job.grant_at)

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
