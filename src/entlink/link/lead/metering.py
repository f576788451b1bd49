"""Charges the lead's orders to their applications' meters, and keeps those on both disks."""

from entlink.link.end import End
from entlink.link.lead.guard import DEFECT, Guard
from entlink.link.order import LinkOrder
from entlink.policy import limits
from entlink.policy.job import Job
from entlink.policy.schedule import Schedule
from entlink.wire.channel import Pace
from entlink.wire.records import Metered


class Metering:
    """The meters outlast an epoch. A new process has the saved readings and the open orders."""

    def __init__(self, end: End, policy: Schedule, guard: Guard) -> None:
        self._end, self._policy, self._guard = end, policy, guard
        self._inherited: set[str] | None = None  # open orders that an earlier process charged

    def begin_epoch(self, now: int) -> None:
        """Call before any order is restored."""
        book, meters = self._end.book, self._policy.meters
        if self._inherited is None:
            self._inherited = set(book.open)
            for metered in book.meters.values():
                meters.load(metered.reading, self._end.clock.at_least(now))
        for name in [name for name in meters.of_order if name not in book.open]:
            self._settle(name, order.record.committed if (order := book.find(name)) else 0, now)

    def charge(self, order: LinkOrder, job: Job, now: int) -> None:
        if job.window or job.max_share < 1:
            link_now = self._end.clock.at_least(now)
            self._guard.run(order.name, now, limits.charge, self._policy, order.name, job, link_now)

    def restored(self, order: LinkOrder, job: Job, now: int) -> None:
        if self._inherited and order.name in self._inherited:
            self._inherited.remove(order.name)
            self.charge(order, job, now)

    def settle(self, order: LinkOrder, pairs: int, now: int) -> None:
        """The order has ended, or has all its pairs."""
        if order.name in self._policy.meters.of_order:
            self._settle(order.name, pairs, now)

    def _settle(self, name: str, pairs: int, now: int) -> None:
        end, link_now = self._end, self._end.clock.at_least(now)
        reading = self._guard.run(name, now, limits.settle, self._policy, name, pairs, link_now)
        if reading is not DEFECT and reading:
            last = end.book.meters.get(reading.flow)
            number = max(link_now, last.number + 1 if last else 0)
            end.replica.publish(Metered(number, reading), Pace.LATER)
