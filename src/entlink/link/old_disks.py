"""The witnesses of what two old disks may have lost about an order that is not `Trust.LIVE`.

An order is shown to be *short*, and so never fulfilled, by the station's count of its pairs, by a
holder that lacks some, or by a last period that has yet to start. `third_copy.py` has the record
stores' evidence.
"""

from entlink.link.history.replica import Replica
from entlink.link.order import LinkOrder
from entlink.model.time import NEVER
from entlink.wire.records import REQUESTER, STAMP_BITS, Notes, Record, StrayVerdicts
from entlink.wire.station_messages import Totals


def has_periods_left(order: LinkOrder, now: int) -> bool:
    """Whether a standing order's last period surely has yet to start. A guess shows nothing."""
    if order.expires is None or order.uncertainty_ns:
        return False
    record, terms = order.record, order.record.ticket.terms
    last_starts_ns = record.span - ((terms.periods or 0) - 1) * terms.period_ns
    return now < order.expires - last_starts_ns


class OldDisks:
    def __init__(self, replica: Replica) -> None:
        self._replica = replica
        self._totals: dict[bool, Totals] = {}  # by whether they are of stored pairs

    def peer_says(self, strays: StrayVerdicts, _: int) -> None:
        if not {*strays.verdicts} <= {*self._replica.book.strays}:
            self._replica.save(strays, urgent=True)

    def station_counted(self, totals: Totals, _: int) -> None:
        self._totals[totals.are_stored] = totals

    def keep_house(self) -> None:
        """Call only after this end has caught up."""
        orders = self._replica.book.open.values()
        if self._totals and not any(order.record.both_ends_restarted for order in orders):
            self._totals.clear()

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
