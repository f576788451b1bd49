"""What an end does when its link is removed. The end keeps its orders, but has no hardware.

    serving -> removed <-> alone
    serving <-> missing -> removed

A link is only *missing* if the network file lacks it, and counts no removal that is news to the
disk. That file may be older than the link, so the end decides nothing, as if the link were down.

A removed link admits nothing, and each end cancels its open orders. While both nodes are in the
network they keep their channel, so those orders end as any cancelled one does.

An end that cannot reach the other goes on *alone*. Its own disk then makes a fact safe. It stamps
nothing, and only *abandons* the orders that cannot have been fulfilled, which any merge keeps.
"""

import logging

from msgspec.structs import replace

from entlink.link import stages
from entlink.link.end import End
from entlink.link.history import deadlines
from entlink.link.history.entries import forgetting
from entlink.link.order import LinkOrder
from entlink.model.limits import ANSWER_PATIENCE_NS, HOUSEKEEPING_NS
from entlink.model.orders import Reason
from entlink.model.time import MS, NEVER, SECOND
from entlink.wire.records import (
    RECEIVER,
    REQUESTER,
    Noted,
    Notes,
    OrderOpened,
    RecordedVerdict,
)

_log = logging.getLogger("entlink.link")
_PEER_PATIENCE_NS = ANSWER_PATIENCE_NS + 100 * MS
"""By then every order that was being placed has its answer."""
PEER_RETURN_NS = 15 * SECOND
"""A receiver waits at least this long for a node that has left the network."""
_REFUSED = RecordedVerdict("failed", Reason.NO_SUCH_LINK, refused=True)


class Removal:
    def __init__(self, end: End) -> None:
        self._end = end
        self._removed_ns: int | None = None
        """For how long the link has been removed, while this process ran. Pauses do not count."""
        self._missing_ns: int | None = None
        """For how long the link has been missing, in the same terms."""
        self._peer_gone_ns = 0
        """For how long this end has been alone since the other node left the network."""
        self._decided_at: dict[LinkOrder, int] = {}  # in terms of `_removed_ns`
        self._had: set[int] | None = None
        """The stamps of the open orders at the removal, if this end was sure to have them all."""

    def follow(self, now: int) -> None:
        """Call once the disk has been read, and after each change of the configuration."""
        end, config, known = self._end, self._end.config, self._end.book.removed
        is_news = config.removals > known.count  # even if the link is back
        if is_news or known.is_in_force or not config.is_removed:
            self._take_on(now, is_news=is_news)
        elif self._missing_ns is None:
            self._missing_ns = 0
            _log.warning("%s waits, as the network file lacks it and may be too old", end.link)
            self._hang_up(now)
            self._give_up_qubits(now)

    def _take_on(self, now: int, *, is_news: bool) -> None:
        end, config, known = self._end, self._end.config, self._end.book.removed
        self._missing_ns = None
        end.drain.follow_removals(config, now, is_news=is_news)
        is_just_removed = config.is_removed and self._removed_ns is None
        if is_news or is_just_removed:
            self._end_orders(now)
        elif config.removals < known.count:  # An earlier file has been put back.
            self._note_removal()
        elif known.is_in_force and not config.is_removed:
            end.replica.save(replace(known, is_in_force=False), urgent=True)
        if is_just_removed:
            self._removed_ns = 0
        if config.is_removed:
            if config.is_peer_gone and (span := end.book.lacks.uncopied):
                end.replica.save(replace(end.book.lacks, uncopied=replace(span, is_lost=True)))
                end.replica.cold_at = now
            must_wait = self._is_placing() or not config.is_peer_gone
            end.alarms[self._look_for_peer, None] = now + must_wait * _PEER_PATIENCE_NS
        elif self._removed_ns is not None:
            self._removed_ns, self._peer_gone_ns, self._decided_at = None, 0, {}
            end.coverage.has_no_counts = False
            if end.replica.is_alone:
                end.replica.restart(now)
            end.replica.caught_up = end.replica.has_merged

    def caught_up(self, now: int) -> None:
        """Cancel the orders now, so that the lead hears of that before any waiting take-over."""
        end = self._end
        if end.book.removed.is_in_force:
            self._note_removal()
        for order in [order for order in end.book.open.values() if order.record.notes.removed]:
            if self._was_never_acknowledged(order):  # so its client has had a refusal, or nothing
                end.replica.decide(order, _REFUSED, now)
            self.review(order, now)

    def review(self, order: LinkOrder, now: int) -> None:
        end, record = self._end, order.record
        if record.notes.removed and not record.ended:
            end.cancel(order, Reason.NO_SUCH_LINK, now)
        if end.book.removed.is_in_force and record.ended:
            deadlines.note_removed(order, end.clock, now)
        is_cut_off = end.replica.is_alone and order.side == RECEIVER and order.name in end.book.open
        if is_cut_off and stages.knowledge(order) is stages.FAILURE:
            self._speak_for_holder(order, now)

    def keep_house(self, retention_ns: int, now: int) -> None:
        """With no lead to file them, orders stay for the retention time after their verdicts."""
        end = self._end
        if self._missing_ns is not None:
            self._outwait_orders(self._missing_ns, retention_ns, now)
        if self._removed_ns is None:
            return
        so_far_ns = self._removed_ns
        self._removed_ns += HOUSEKEEPING_NS
        if not end.replica.is_alone:
            self._peer_gone_ns, self._decided_at = 0, {}
            if so_far_ns >= retention_ns:  # Any order that this end lacks has expired.
                self._note_removal(has_outwaited=True)
            end.alarms.setdefault((self._look_for_peer, None), now + _PEER_PATIENCE_NS)
            return
        if end.config.is_peer_gone:
            self._presume_whole()
        orders = list(end.book.open.values()) if end.config.is_peer_gone else []
        for order in orders:  # This round is counted afterwards, as the first may be brief.
            is_overdue = self._peer_gone_ns >= PEER_RETURN_NS and now >= deadlines.passed_at(order)
            if is_overdue and order.side == RECEIVER and not order.record.verdict:
                self._speak_for_holder(order, now)
        self._peer_gone_ns = self._peer_gone_ns + HOUSEKEEPING_NS if end.config.is_peer_gone else 0
        self._decided_at = {
            o: self._decided_at.get(o, so_far_ns) for o in orders if o.record.verdict
        }
        for order, since in self._decided_at.items():
            is_held = order.side == RECEIVER and now < deadlines.passed_at(order)  # over there
            notes = order.record.notes
            if notes.waived >> order.side & 1:  # Its client has had its last chance.
                self._forget(order, now)
            elif so_far_ns - since >= retention_ns and not (is_held or notes.expired):
                end.replica.note(order, Notes(expired=True))

    def _presume_whole(self) -> None:
        """No peer will ever vouch for this disk, so its usage is as after a crash of both ends."""
        book, save = self._end.book, self._end.replica.save
        is_settled = book.had_all_at_removal or book.removed.is_presumed
        if is_settled or self._end.replica.has_merged:
            return
        if book.lacks.is_restored or not book.epoch:
            self._end.coverage.has_no_counts = True
            return
        is_gap = any(doubt.epoch > book.epoch for doubt in book.shelf.all_doubts())
        lost_ms = NEVER if is_gap else book.covered.lost_ms
        save(replace(book.covered, since_ms=NEVER, cold_ms=NEVER, lost_ms=lost_ms))
        save(replace(book.removed, is_presumed=True), urgent=True)

    def _outwait_orders(self, so_far_ns: int, retention_ns: int, now: int) -> None:
        """Some removals were never counted. A link that stays missing is dropped in the end."""
        self._missing_ns = so_far_ns + HOUSEKEEPING_NS
        records = (order.record for order in self._end.book.open.values())
        longest_ns = max((r.ticket.terms.deadline_ns for r in records if not r.verdict), default=0)
        if so_far_ns >= longest_ns + retention_ns:  # No heir can fulfil any of them now.
            self._take_on(now, is_news=False)

    def _give_up_qubits(self, now: int) -> None:
        self._end.operations.fail_all(now)
        self._end.qubits.stop_handing_over(now)

    def _end_orders(self, now: int) -> None:
        end, orders = self._end, list(self._end.book.open.values())
        self._hang_up(now)
        for order in [order for order in orders if not order.record.notes.removed]:
            record, order.saw_removal = order.record, end.replica.has_merged
            is_sealed = stages.stage_of(record) is stages.SEALED and not record.verdict
            if is_sealed and order.side == REQUESTER:  # The other end may have failed it alone.
                self._settle_alone(order)
            end.replica.save(Noted(order.name, Notes(removed=True)), urgent=True)
        self._note_removal()
        self._had = {o.record.opened for o in orders} if end.book.removed.is_whole else None
        self._give_up_qubits(now)
        for order in orders:
            end.changed(order, now)

    def _was_never_acknowledged(self, order: LinkOrder) -> bool:
        """Whether only the lead had the order when the link was removed."""
        record = order.record
        is_new = self._had is not None and record.opened not in self._had
        is_decided = stages.stage_of(record) is stages.DECIDED
        is_unheard = order.side == REQUESTER and not (is_decided or record.committed or record.book)
        return is_new and is_unheard and record.both_ends_restarted

    def _note_removal(self, *, has_outwaited: bool = False) -> None:
        end, was, count = self._end, self._end.book.removed, self._end.config.removals
        was_whole = was.is_whole and was.count == count
        is_proven = end.replica.has_merged or (was_whole and not was.is_outwaited)
        is_whole = is_proven or was_whole or has_outwaited
        noted = replace(was, count=count, is_whole=is_whole, is_in_force=end.config.is_removed)
        is_presumed = was.is_presumed and was.count == count
        noted = replace(noted, is_outwaited=is_whole and not is_proven, is_presumed=is_presumed)
        if noted != was:
            end.replica.save(noted, urgent=True)

    def _look_for_peer(self, _: None, now: int) -> None:
        """An end that may lack orders waits for a peer that can still bring them."""
        end, replica = self._end, self._end.replica
        is_needed = end.book.open or end.book.windows or not replica.caught_up or self._is_placing()
        if replica.is_alone or not (end.book.removed.is_in_force and is_needed):
            return
        may_answer = end.book.removed.is_whole or end.config.is_peer_gone
        if may_answer and end.peer.is_silent(now):
            self._go_alone(now)
        else:
            end.peer.probe()

    def _is_placing(self) -> bool:
        return self._end.link in self._end.host.link_of_request.values()

    def _go_alone(self, now: int) -> None:
        end, replica = self._end, self._end.replica
        self._hang_up(now)
        if not (replica.has_merged or end.book.removed.is_whole):
            replica.cold_at = now
        for order in list(end.book.open.values()):
            self._settle_alone(order)
        if not end.book.had_all_at_removal:
            end.tickets.judge_alone()
        replica.go_alone()

    def _hang_up(self, now: int) -> None:
        """The peer must hear of an abandoned order by catching up, and not while it decides."""
        self._end.peer.reset()
        self._end.follow_sessions(now)

    def _settle_alone(self, order: LinkOrder) -> None:
        """An end that has restarted may have an old disk, and has no peer to vouch for it."""
        end, record, replica = self._end, order.record, self._end.replica
        if not (replica.has_merged or record.notes.abandoned):
            trust = stages.Trust.RESTORED if end.book.lacks.is_restored else stages.Trust.RESTARTED
            if (distrusted := stages.distrusted(record, trust)) is not record:
                replica.save(OrderOpened(distrusted))
        if stages.may_abandon(order, is_firm=replica.is_firm(order)):
            replica.save(Noted(order.name, Notes(abandoned=True)), urgent=True)

    def _speak_for_holder(self, order: LinkOrder, now: int) -> None:
        if verdict := stages.verdict_without_holder(order, now):
            self._end.replica.decide(order, verdict, now)

    def _forget(self, order: LinkOrder, now: int) -> None:
        """Drop the order for good. If the other node ever returns, its copy is dropped too.

        That node will never say whether its application got the last pairs, so they are in doubt.
        """
        start = order.far_cursor.through
        if start < (made := max(order.record.committed, order.heralded, order.cursor.through)):
            self._end.replica.note(order, Notes.of_voids(1 - order.side, made, (start, made)))
        end, was, lineage = self._end, self._end.book.removed, self._end.book.marks.lineage
        through = max(order.record.opened, was.through if was.lineage == lineage else 0)
        end.replica.save(replace(was, through=through, lineage=lineage))
        for entry in forgetting(order.record):
            end.replica.save(entry)
        end.changed(order, now)
