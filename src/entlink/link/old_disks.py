"""The witnesses of what two old disks may have lost about an order that is not `Trust.LIVE`.

The station recalls the failures of resumable orders, so that those are not revived. An order is
shown to be *short*, and so never fulfilled, by the station's count of its pairs, by a holder that
lacks some, or by a last period that has yet to start.
"""

from collections.abc import Callable

from entlink.link import stages
from entlink.link.history import deadlines
from entlink.link.history.replica import Replica
from entlink.link.order import LinkOrder
from entlink.model.failed_orders import FailedOrders, Failures, Opening
from entlink.model.orders import Reason
from entlink.model.time import NEVER, SECOND
from entlink.wire.channel import Channel
from entlink.wire.records import BOTH_SIDES, REQUESTER, STAMP_BITS, Notes, Record, StrayVerdicts
from entlink.wire.station_messages import FailedOrderHashes, Totals

_SPARE_PART, _SPARE_NS = 0.01, 30 * SECOND
"""A failure is kept so long past its deadline, which far exceeds the errors of all clocks."""


def has_periods_left(order: LinkOrder, now: int) -> bool:
    """Whether a standing order's last period surely has yet to start. A guess shows nothing."""
    if order.expires is None or order.uncertainty_ns:
        return False
    record, terms = order.record, order.record.ticket.terms
    last_starts_ns = record.span - ((terms.periods or 0) - 1) * terms.period_ns
    return now < order.expires - last_starts_ns


def _opening(record: Record) -> Opening:
    """Each history has its own part of the usage, so that names it."""
    return record.part, record.opened


class OldDisks:
    def __init__(
        self, replica: Replica, station: Channel, cancel: Callable[[LinkOrder, Reason, int], None]
    ) -> None:
        self._replica = replica
        self._station = station
        self._cancel = cancel
        self._failed = FailedOrders()
        self._totals: dict[bool, Totals] = {}  # by whether they are of stored pairs

    def bear_witness(self, order: LinkOrder, now: int) -> None:
        """The lead remembers a failure and tells the station, once its verdict is safe."""
        opened, terms = _opening(order.record), order.record.ticket.terms
        verdict = self._replica.safe_verdict(order)
        if not (terms.is_resumable and verdict and verdict.state == "failed" and verdict.reason):
            return
        left_ns = max(min(deadlines.passed_at(order) - now, terms.deadline_ns), 0)
        if not self._failed.is_over(opened, now + left_ns):
            for_ns = left_ns + int(_SPARE_PART * terms.deadline_ns) + _SPARE_NS
            self._remember([((opened, opened), verdict.reason, for_ns)], now)
            still_open = (_opening(each.record) for each in self._replica.book.open.values())
            if ranges := self._failed.merged(still_open, now):
                self._remember(ranges, now)

    def _remember(self, failures: Failures, now: int) -> None:
        self._failed.add(failures, now)
        self._station.send(FailedOrderHashes(failures))

    def remind_station(self, now: int) -> None:
        """Tell the station every remembered failure, as it may have restarted."""
        if failures := self._failed.listed(now):
            self._station.send(FailedOrderHashes(failures))

    def station_says(self, said: FailedOrderHashes, now: int) -> None:
        self._failed.add(said.failures, now)
        for order in list(self._replica.book.open.values()) if self._replica.caught_up else ():
            self.review(order, now)

    def peer_says(self, strays: StrayVerdicts, _: int) -> None:
        if not {*strays.verdicts} <= {*self._replica.book.strays}:
            self._replica.save(strays, urgent=True)

    def station_counted(self, totals: Totals, _: int) -> None:
        self._totals[totals.are_stored] = totals

    def keep_house(self) -> None:
        """Call only after this end has caught up."""
        records = (order.record for order in self._replica.book.open.values())
        if self._totals and not any(record.both_ends_restarted for record in records):
            self._totals.clear()

    def review(self, order: LinkOrder, now: int) -> None:
        """Stop an order that runs, if it has failed before or may have ended in any way."""
        record = order.record
        if record.both_ends_restarted and not record.ended:
            if record.ticket.terms.is_resumable and self._failed.is_over(_opening(record), now):
                reason = self._failed.reason_for(_opening(record), now)
                if reason is None:  # It may have been fulfilled.
                    self._replica.note(order, Notes(restored=BOTH_SIDES))
                self._cancel(order, reason or Reason.HISTORY_LOST, now)
            elif stages.trust_in(record) is stages.Trust.RESTORED:
                self._cancel(order, Reason.HISTORY_LOST, now)

    def review_failure(self, order: LinkOrder, now: int) -> None:
        """Look for proof of a failure in the station's count and a standing order's timetable."""
        is_early = order.standing and has_periods_left(order, now)
        if is_early or self._had_too_few(order.record):
            self.note_short(order)
        if is_early or self._was_short(order):
            order.note_unfulfilled()

    def note_short(self, order: LinkOrder, *, is_proof: bool = True) -> None:
        """A receiver that lacks pairs is no proof. It only disputes the holder's `fulfilled`."""
        book, record = self._replica.book, order.record
        is_noted = self._is_since_restart(record.notes.short if is_proof else record.notes.disputed)
        if record.both_ends_restarted and order.name in book.open and not is_noted:
            seen = book.epoch, book.marks.lineage
            self._replica.note(order, Notes(short=seen) if is_proof else Notes(disputed=seen))

    def may_hide_fulfilment(self, order: LinkOrder) -> bool:
        """Whether the holder's `fulfilled` must be believed, though the record lacks pairs."""
        return order.record.both_ends_restarted and not (
            self._is_since_restart(order.record.notes.disputed) or self._was_short(order)
        )

    def _had_too_few(self, record: Record) -> bool:
        """Whether the station's count shows that the order was not fulfilled before a restart."""
        terms = record.ticket.terms
        totals = self._totals.get(terms.mode == "keep")
        if totals is None or totals.run != record.run or terms.periods:
            return False
        last_epoch = max(totals.counts, default=0) >> STAMP_BITS
        if last_epoch > record.opened >> STAMP_BITS and not record.cursors[REQUESTER].through:
            return False  # The holder may have had no answer, and its retry has another count.
        unlisted = 0 if record.opened > totals.forgotten_through else NEVER
        return totals.counts.get(record.opened, unlisted) < terms.pairs

    def _was_short(self, order: LinkOrder) -> bool:
        """The note says nothing of a later seal, which an end that has restarted may abandon."""
        notes, record = order.record.notes, order.record
        is_made = order.standing or record.committed >= record.ticket.terms.pairs
        return self._is_since_restart(notes.short) and not (notes.abandoned and is_made)

    def _is_since_restart(self, seen: tuple[int, int]) -> bool:
        """What was seen before both ends last restarted may itself be from old disks."""
        epoch, lineage = seen
        return epoch > 0 and lineage == self._replica.book.marks.lineage
