"""The lead's standing orders. Each keeps its booking from grant to grant, and through faults."""

from collections.abc import Callable

from entlink.link.end import End
from entlink.link.history import rules
from entlink.link.lead.epochs import Epochs
from entlink.link.lead.guard import DEFECT
from entlink.link.lead.reservations import Reservations
from entlink.link.order import LinkOrder
from entlink.model.cadence import Cadence
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy.job import Job
from entlink.wire.records import Grant, Record

_PATIENCE_NS = 2 * SECOND
"""A standing order's first period may start this late."""
_LAST_WAIT_NS = SECOND // 2
_CLEARANCE_NS = 50 * MS
"""A grant is ended at least this far from a period's start, or else in its middle."""
_RETIME_EVERY = 4
"""Delays are read again after so many periods, as other orders' chances depend on the holds."""


class StandingOrders:
    def __init__(
        self,
        end: End,
        epochs: Epochs,
        reservations: Reservations,
        advance: Callable[[LinkOrder, int], None],
    ) -> None:
        self._end = end
        self._epochs = epochs
        self._reservations = reservations
        self._advance = advance
        self._rate = 1.0

    def is_over(self, order: LinkOrder, attended: bool, now: int) -> bool:
        """Whether both applications have had the order's last period, or are there after it."""
        end, record = self._end, order.record
        if rules.has_had_every_period(record):
            return True
        if not self._epochs.is_equipped():
            return False
        if now < (over_at := end.clock.local_after(_ends(record))):
            end.alarms[self._advance, order] = over_at
        if job := self._reservations.job_of(order, now):
            self._watch(order, job, now)
        return attended and now >= over_at

    def is_overdue(self, order: LinkOrder, now: int) -> bool:
        """Whether the receiver has had its time, after the last period, to acknowledge its sets."""
        end, record = self._end, order.record
        if not self._epochs.is_equipped():
            return False
        ends = _ends(record)
        due = end.clock.local_after(ends + min(_LAST_WAIT_NS, (record.deadline - ends) // 2))
        if now < due:
            end.alarms[self._advance, order] = due
        return now >= due

    def _watch(self, order: LinkOrder, job: Job, now: int) -> None:
        """A grant that misses its periods is planned anew."""
        end, record, terms = self._end, order.record, order.record.ticket.terms
        if (grant := record.grant) and grant.stamp != order.watched_grant:
            order.watched_grant, sets = grant.stamp, len(grant.bells) // terms.pairs
            end.alarms[self._plan_anew, order] = now + _PATIENCE_NS + 2 * sets * terms.period_ns
            order.planned_for_ns = job.delays.hand_over_ns
        elif grant and self._is_too_hasty(order, grant, now):
            order.planned_for_ns, end.alarms[self._plan_anew, order] = NEVER, now + MS

    def regranting(self, order: LinkOrder, job: Job) -> None:
        """No period that has had a set, or that an application has given up, is served again."""
        record = order.record
        period = max(order.period, record.cursors[0].period, record.cursors[1].period)
        self._reservations.policy.skip_to(job, max(period, order.rests_until), record.starts)

    def heralded(self, order: LinkOrder, job: Job, now: int) -> None:
        policy = self._reservations.policy
        policy.skip_to(job, order.period, job.starts)
        if not order.period % _RETIME_EVERY:
            policy.retime(job, self._reservations.timings.delays(order.record.ticket, now))

    def overstays(self, late_set: tuple[LinkOrder, int], now: int) -> None:
        """A set, known by its first half, that takes the reserve costs its own order a period.

        Otherwise the next turn would take each qubit as soon as it is free.
        """
        end, (order, first_half) = self._end, late_set
        job = self._reservations.jobs.get(order.name)
        if not (job and order.record.grant and self._epochs.is_equipped()):
            return
        policy, guard = self._reservations.policy, self._reservations.guard
        at = guard.run(order.name, now, policy.takes_reserve_at, job, first_half)
        if at is DEFECT or at == NEVER:
            return
        if now < (at := end.clock.local_after(at)):
            end.alarms[self.overstays, late_set] = at
        else:
            found = guard.run(order.name, now, policy.first_period_after, job, first_half)
            free_in = 0 if found is DEFECT else found
            order.rests_until = max(order.rests_until, order.period + 1, free_in)
            end.fence(order, now)

    def rephased(self, order: LinkOrder, now: int) -> None:
        """Only a new grant has the new phase."""
        if (cadence := self._cadence(order)) and cadence.starts != order.record.starts:
            self.fence_between_sets(order, now)

    def fence_between_sets(self, order: LinkOrder, now: int) -> None:
        """End the order's grant when no set is due or on its way."""
        end, job = self._end, self._reservations.jobs.get(order.name)
        if (cadence := self._cadence(order)) and job and self._epochs.is_equipped():
            link_now, period_ns = end.clock.at_least(now), cadence.period_ns
            clear_ns = min(_CLEARANCE_NS + 2 * job.delays.hand_over_ns, period_ns // 2)
            near_for_ns = link_now + clear_ns - cadence.starts
            wait_ns = 0 if near_for_ns < 0 else max(2 * clear_ns - near_for_ns % period_ns, 0)
            end.alarms[end.fence, order] = now + wait_ns

    def _cadence(self, order: LinkOrder) -> Cadence | None:
        grant = order.record.grant
        queued = self._end.grants.queue.get(grant.stamp) if grant else None
        return queued.slot.cadence if queued else None

    def drop(self, order: LinkOrder) -> None:
        self._end.alarms.pop((self._advance, order), None)
        self._end.alarms.pop((self._plan_anew, order), None)
        self._end.alarms.pop((self._end.fence, order), None)

    def set_rate(self, rate: float, now: int) -> None:
        """Each order is granted anew, or on a dim link its turns would take the reserve."""
        if rate != self._rate:
            self._rate = rate
            for order in [order for order in self._end.book.open.values() if order.standing]:
                self._end.fence(order, now)

    def _is_too_hasty(self, order: LinkOrder, grant: Grant, now: int) -> bool:
        """Whether the grant has lost a set, and hand-overs are far slower than it allows for."""
        record = order.record
        if not any(each.lost and each.lost[-1].end > grant.position for each in record.cursors):
            return False
        slow_ns = self._reservations.timings.delays(record.ticket, now).hand_over_ns
        return slow_ns > max(2 * order.planned_for_ns, order.margin_ns)

    def _plan_anew(self, order: LinkOrder, now: int) -> None:
        """The order's grant is missing periods, perhaps because its plan is out of date."""
        self._reservations.timings.retime(order.record.ticket, now)
        self._end.fence(order, now)


def _ends(record: Record) -> int:
    """When the last period's set can no longer come."""
    terms = record.ticket.terms
    return record.starts + (terms.periods or 0) * terms.period_ns + terms.period_grace_ns
