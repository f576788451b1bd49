"""Keeps two old disks from reviving an order that had ended, where anything else still knows.

The station is a third witness of the failures of resumable orders, which no client may be left to
recall, and of how many pairs any order has had. And a catch-up marks those that only backups have.
"""

from collections.abc import Callable

from entlink.link.history.replica import Replica
from entlink.link.order import LinkOrder
from entlink.model.failed_orders import FailedOrders
from entlink.model.orders import Reason
from entlink.model.time import NEVER
from entlink.wire.channel import Channel
from entlink.wire.records import BOTH_SIDES, Record
from entlink.wire.station_messages import FailedOrderHashes, Totals


def is_from_backups(record: Record) -> bool:
    """Whether both disks are known to be old, so that it may have ended in any way."""
    return record.notes.restored == BOTH_SIDES


class OldDisks:
    def __init__(
        self, replica: Replica, station: Channel, cancel: Callable[[LinkOrder, Reason, int], None]
    ) -> None:
        self._replica = replica
        self._station = station
        self._cancel = cancel
        self._failed = FailedOrders()
        self._totals: dict[bool, Totals] = {}  # by whether they are of stored pairs

    def bear_witness(self, order: LinkOrder) -> None:
        """At the lead, of an order that has failed, once applications may be told so."""
        record = order.record
        is_news = record.ticket.terms.is_resumable and record.opened not in self._failed.reasons
        verdict = self._replica.safe_verdict(order)
        if is_news and verdict and verdict.state == "failed" and verdict.reason:
            self._failed.add(news := {record.opened: verdict.reason})
            self._station.send(FailedOrderHashes(news))

    def remind_station(self) -> None:
        """It may have restarted."""
        if self._failed.reasons:
            self._station.send(FailedOrderHashes(self._failed.reasons))

    def station_says(self, failures: FailedOrderHashes, now: int) -> None:
        self._failed.add(failures.reasons)
        for order in list(self._replica.book.open.values()) if self._replica.caught_up else ():
            self.review(order, now)

    def station_counted(self, totals: Totals, _: int) -> None:
        self._totals[totals.are_stored] = totals

    def keep_house(self) -> None:
        """Call once caught up."""
        if self._totals and not any(
            o.record.both_ends_restarted for o in self._replica.book.open.values()
        ):
            self._totals.clear()

    def had_too_few(self, record: Record) -> bool:
        """Whether the station shows that it was not fulfilled before this process started."""
        terms = record.ticket.terms
        totals = self._totals.get(terms.mode == "keep")
        if totals is None or totals.run != record.run or terms.periods:
            return False
        unlisted = 0 if record.opened > totals.forgotten_through else NEVER
        return totals.counts.get(record.opened, unlisted) < terms.pairs

    def review(self, order: LinkOrder, now: int) -> None:
        record = order.record
        if record.both_ends_restarted and not record.ended:
            if reason := self._failed.reasons.get(record.opened):
                self._cancel(order, reason, now)
            elif is_from_backups(record):
                self._cancel(order, Reason.HISTORY_LOST, now)
