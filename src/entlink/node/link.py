"""One of a node's links: its end of the protocol, joined to the clients that use it."""

from functools import partial

from msgspec.structs import replace

from entlink.link.end import End
from entlink.link.follower import Follower
from entlink.link.hardware.qubits import Hold
from entlink.link.history import deadlines
from entlink.link.host import Host
from entlink.link.lead.lead import Lead
from entlink.link.order import LinkOrder
from entlink.link.removal import Removal
from entlink.link.steps import Steps
from entlink.link.usage.old_notes import NoteExchange
from entlink.model.config import LinkEnd
from entlink.model.limits import ANSWER_PATIENCE_NS
from entlink.model.names import is_quote
from entlink.model.orders import Quote
from entlink.model.slotted import Slotted
from entlink.node.api.parking import Parking
from entlink.node.clients import Clients
from entlink.node.service.choices import Choices
from entlink.node.service.claims import Claims
from entlink.node.service.crowding import ask_for_room
from entlink.node.service.doubts import DoubtedTickets
from entlink.node.service.far_receivers import FarReceivers
from entlink.node.service.flat import FlatPath
from entlink.node.service.holders import Holders
from entlink.node.service.last_words import OwedReports
from entlink.node.service.losses import void_through
from entlink.node.service.placing import Placing
from entlink.node.service.progress import Progress
from entlink.node.service.readers import Readers
from entlink.node.service.receiving import Receiving
from entlink.node.service.tally import Tally
from entlink.node.service.verdicts import Verdicts
from entlink.node.service.waits import DiskWaits
from entlink.node.service.windows import WindowService
from entlink.wire.client_clock import ClientClock
from entlink.wire.peer_messages import OldNotes, Place
from entlink.wire.records import REQUESTER


class ServedLink(metaclass=Slotted):
    """This class implements `Applications` for its end."""

    def __init__(self, host: Host, config: LinkEnd, clients: Clients, parking: Parking) -> None:
        self.end = end = End(host, config)
        self.lead = Lead(end) if end.leads else None
        self.steps = Steps(end)
        self.removal = Removal(end)
        self.tally = Tally(end, clients.waits, clients.setback_room)
        self.readers = Readers(end, self.tally, clients.lags)
        self.choices = Choices(end, self.readers, clients.lags)
        self.far_receivers = FarReceivers(end, clients)
        self.placing = Placing(end, self.readers, self.tally, parking)
        self.verdicts = Verdicts(end, self.steps, self.readers, self.tally, clients)
        self.holders = Holders(end, self.readers, clients)
        self.progress = Progress(end, self.readers)
        self.claims = Claims(end, self.readers, self.verdicts, self.holders, self.progress)
        self.receiving = Receiving(end, self.readers, clients, partial(parking.is_resumed, end))
        self.waits = DiskWaits(end)
        self.windows = WindowService(end, self.lead.windows if self.lead else None, clients)
        self.windows_are_safe, self.recall_windows = self.windows.settled, self.windows.recall
        self.tell_windows, self.peer_has_answered = self.windows.tell, self.windows.advance_all
        self.doubts = DoubtedTickets(end, clients)
        self.last_words = OwedReports(end, self.readers, clients)
        self.old_notes = NoteExchange(host.old_notes, end.replica, end.peer, end.alarms)
        self.replaced_heard_at: int | None = None
        """When a replaced peer, station or device last greeted this end."""
        self._lags = clients.lags
        self._parking = parking
        self._kept_places = self.receiving.places.kept
        self.objection = self.receiving.objection
        self.heralded = self.readers.hand_over
        self.measures = self.placing.measures
        self.flat = FlatPath(end, self.steps, self.placing, self.readers, self.verdicts)
        self.shared, self.fulfilled = self.flat.shared, self.flat.fulfilled
        self.restored, self.books_closed = self.doubts.restored, self.doubts.closed
        handlers = self.steps.handlers() | self.choices.handlers() | self.far_receivers.handlers()
        handlers |= self.windows.handlers() | self.flat.handlers()
        handlers |= {Place: self.placing.on_place, **self.receiving.places.handlers()}
        handlers[OldNotes] = self.old_notes.peer_says
        end.join(self.lead or Follower(end), self, handlers)

    # What its end tells it

    def answered(self, name: str, quote: Quote, now: int) -> None:
        if not is_quote(name):
            self.tally.answered(quote, now)
        if name in self._kept_places:
            self.receiving.places.free(name, now)
        self.placing.answered(name, quote, now)

    def admitted(self, order: LinkOrder, now: int) -> None:
        if order.side == REQUESTER:
            self.placing.admitted(order, now)
        else:
            self.receiving.admitted(order, now)

    def freed(self, hold: Hold, now: int) -> None:
        order = hold.order
        if hold.sent_to:
            self._lags.freed(order.app, now - hold.since - order.hold_ns, now)

    def report(self, order: LinkOrder, now: int) -> None:
        end, record = self.end, order.record
        if record.notes.removed or end.is_removed:
            self.removal.review(order, now)
            self.verdicts.count_if_peers(order, now)
        if end.fences.inherited and end.fences.has_just_closed(
            order, is_open=order.name in end.book.open
        ):
            end.alarms[self.find_readers, None] = now
        if self.placing.asked:
            self.placing.acknowledged(order, now)
        if self.claims.pending:
            self.claims.review(order, now)
        self.readers.report(order, now)
        if record.both_ends_restarted:
            self.verdicts.speak_for_reading_heir(order, now)
        if self.verdicts.unrecorded:
            self.verdicts.confirm(order)
        if self.waits.by_order:
            self.waits.review(order, now)
        if not order.attended:
            self._void_if_unread(order)
        if record.failure:
            self.verdicts.await_verdict(order, now)

    def caught_up(self, now: int) -> None:
        self.placing.ask_again(now)
        self.end.peer_word.ask_if_due(now)
        if not self.verdicts.listening_since:
            self.verdicts.listening_since = now
            self.receiving.start_listening(now)
        self.verdicts.recall_strays(now)
        self.removal.caught_up(now)
        self.claims.reconsider(now)
        self.find_readers(None, now)

    def ask_again(self, now: int) -> None:
        self.claims.ask_again(now)
        self.doubts.ask_again(now)
        self.windows.review(now)

    def find_readers(self, _: None, now: int) -> None:
        """Clients that are resuming their orders come before those that would adopt them."""
        self._parking.resume_open_orders(self.end, now)
        self.receiving.adopt_orphans(now)

    def _void_if_unread(self, order: LinkOrder) -> None:
        if order.stored and order not in self.readers and order.name in self.end.book.open:
            void_through(self.end, order, is_last_chance=False)

    # What its node asks

    def note_old_disk(self) -> None:
        """The node has started from a backup, or from a disk that it had left on this host."""
        self.end.replica.save(replace(self.end.book.lacks, is_restored=True), urgent=True)

    def restate(self, order: LinkOrder, deadline: int, client_clock: ClientClock, now: int) -> None:
        """The holder has said when its deadline is, which the lead may be waiting to hear."""
        if deadlines.restate(order, deadline, client_clock, now):
            self.end.role.new_condition(now)

    def is_too_slow(self, now: int) -> bool:
        """Whether orders are refused before both ends can have them on disk.

        An order waits for a round trip and for up to two syncs, so in between only trying can tell.
        """
        syncs_ns = 2 * self.end.disks.slowest_sync_ns(now) if self.tally.answers_late else 0
        return self.end.peer.usual_rtt_ns + syncs_ns >= ANSWER_PATIENCE_NS

    def keep_house(self, retention_ns: int, now: int) -> bool:
        """Returns whether the link may have something to send."""
        end = self.end
        self.tally.forget_before(now - retention_ns)
        end.operations.keep_house(retention_ns, now)
        end.grants.keep_house()
        self.holders.keep_house()
        self.removal.keep_house(retention_ns, now)
        end.calendar.keep_house(now)
        has_news = end.tickets.keep_house(retention_ns, now) | self.windows.keep_house(now)
        has_news |= self.old_notes.keep_house(now)
        if end.replica.caught_up:
            if end.book.shelf.doubts:
                has_news = True
                self.doubts.keep_house(self.verdicts.listening_since, now)
            self.last_words.keep_house(now)
            end.old_disks.keep_house()
        if is_too_slow := self.is_too_slow(now):
            end.peer.probe()  # Only a new round trip can show that it has recovered.
        if not (end.book.open and end.replica.caught_up):
            return has_news or is_too_slow or end.is_removed
        for order in end.book.open.values():
            if not order.record.verdict:
                deadlines.refine(order, end.clock)
                if order.standing:
                    self.placing.phases.adopt(order, now)
            if order.record.ended and order.quiet_since is None:
                order.quiet_since = now
            self._void_if_unread(order)
        end.hardware.keep_house(has_grants=bool(end.grants.queue))
        for order in end.readout.keep_house(end.hardware.device, now):
            end.changed(order, now)
        self.receiving.adopt_orphans(now)
        ask_for_room(end.book, self.readers, self.progress, now)
        self.holders.cancel_for_removed_applications(now)
        self.verdicts.keep_house(retention_ns, now)
        if self.lead:
            self.lead.file_lingering(retention_ns, now)
            self.lead.new_condition(now)
        return True
