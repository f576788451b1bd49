"""One end of a link. It owns the link's parts and channels, and passes each message to its part."""

from collections import deque
from typing import Any, get_args

from msgspec import msgpack

from entlink.hardware import device
from entlink.link.alarms import Alarms
from entlink.link.archive_copy import ArchiveCopy
from entlink.link.drain import LinkDrain
from entlink.link.far_holds import FarHolds
from entlink.link.hardware.channels import Hardware
from entlink.link.hardware.commands import Commands
from entlink.link.hardware.fences import Fences
from entlink.link.hardware.grants import Grants
from entlink.link.hardware.heralds import Heralds
from entlink.link.hardware.operations import Operations
from entlink.link.hardware.qubits import Hold, Qubits
from entlink.link.hardware.readout import Readout
from entlink.link.history import deadlines
from entlink.link.history.book import Book
from entlink.link.history.disks import Disks
from entlink.link.history.replica import SERVING, Replica
from entlink.link.history.succession import Succession
from entlink.link.host import Applications, Host
from entlink.link.milestones import Milestones
from entlink.link.old_disks import OldDisks
from entlink.link.order import LinkOrder
from entlink.link.peer_word import PeerWord
from entlink.link.ration import Ration
from entlink.link.role import Handler, Role
from entlink.link.stages import Trust, trust_in
from entlink.link.third_copy import ThirdCopy
from entlink.link.tickets.tickets import Tickets
from entlink.link.usage.calendar import Calendar
from entlink.link.usage.coverage import Coverage
from entlink.link.watch import Watch
from entlink.model.config import LinkEnd
from entlink.model.delays import STALL_NS, Samples
from entlink.model.names import link_name
from entlink.model.orders import Reason
from entlink.model.slot import HANDOVER_LIMIT_NS, Slot
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER
from entlink.storage.interface import DiskError
from entlink.wire import peer_messages as peer
from entlink.wire import records
from entlink.wire import station_messages as station
from entlink.wire.channel import Channel, Pace, peer_channel_name
from entlink.wire.datagram import Route

_FROM_PEER = msgpack.Decoder(peer.PeerMessage)
_TWICE = Pace.TWICE
_EARLY_NS = 5 * MS
"""The lead need not hear of qubits that are freed within this of their hold's end."""


class End(metaclass=Slotted):
    role: Role
    applications: Applications

    def __init__(self, host: Host, config: LinkEnd) -> None:
        """The end is not usable until `join` has been called."""
        node, random_bytes = host.node, host.random_bytes
        self.host = host
        self.config = config
        self.is_removed = config.is_removed
        self.calibration = config.calibration
        """The calibration of the latest epoch, lowered by `fidelity_loss`."""
        self.fidelity_loss = 0.0
        """What test pairs had shown when that epoch opened."""
        self.link = link_name(node, config.peer)
        self.leads = node < config.peer
        self.peer = Channel(
            peer_channel_name(self.link),
            Route(config.peer_address, self.link, (node, config.peer), classical=True),
            config.peer_secrets,
            dials=self.leads,
            decoder=_FROM_PEER,
            random_bytes=random_bytes,
            parties=config.parties.with_peer,
        )
        self.peer.greet_as_newcomer()
        self.hardware = Hardware(self.link, node, config, random_bytes)
        self.channels = self.peer, self.hardware.station, self.hardware.device
        self.clock = self.hardware.clock
        self.alarms = Alarms()
        self.book = Book(self.link, node, host.log.ledger, host.link_of_order)
        self.calendar = Calendar(lambda: host.wall_ns(), self.peer, self.book)
        self.succession = Succession(self.book, config)
        self.replica = Replica(self.book, self.peer, host.log, self.succession, host.load.syncs)
        self.milestones = Milestones(
            self.replica, self.hardware.station, host.log.sync_by, self.time_ms
        )
        self.coverage = Coverage(
            self.replica, self.milestones, self.peer, host.audience, self.alarms, self.time_ms
        )
        self.tickets = Tickets(self.replica, self.peer, lambda: host.ticket_notes)
        self.peer_word = PeerWord(self.replica, self.peer)
        self.disks = Disks(host.log, self.peer)
        self.ration = Ration(host.load, self.peer)
        self.archive_copy = ArchiveCopy(
            self.replica, self.succession, self.peer, self.alarms, self.ration, host.copying
        )
        self.old_disks = OldDisks(self.replica)
        self.third_copy = ThirdCopy(
            self.replica,
            self.milestones,
            host.audience,
            self.alarms,
            self.time_ms,
            self._catch_up_again,
            self._release,
            lambda windows, now: self.applications.recall_windows(windows, now),
        )
        self.awaits_stores = self.third_copy.awaited
        self.watch = Watch(self.alarms, self.replica, self.peer, self.hardware.station, host.load)
        self.grants = Grants(self.hardware, self.alarms)
        self.fences = Fences(
            self.grants,
            self.hardware.station,
            self.alarms,
            lambda fenced, now: self.role.tell(fenced, now),
        )
        self.readout = Readout(self.replica, self.hardware, self.alarms)
        self.heralds = Heralds(self.hardware, self.alarms, self._take_herald)
        self._commands = Commands(self.hardware)
        self.qubits = Qubits(
            self.link,
            self.clock,
            self._commands,
            self.alarms,
            freed=self._on_freed,
            overdue=self.peer.probe,
            overstays=self._on_overstay,
        )
        self.far_holds = FarHolds(self.qubits, self.peer)
        parts = self.replica, self.peer, self.hardware, self.qubits, self.alarms
        self.drain = LinkDrain(*parts, self._on_drain, count=config.drains, leads=self.leads)
        self.operations = Operations(
            self.qubits,
            self._commands,
            self.clock,
            self.alarms,
            host.processor,
            int.from_bytes(random_bytes(7)),  # clear of an earlier process's operations
            corrects=self.leads,
        )
        self.herald_delays = Samples(in_spells=True)
        """The times from a binding until this end read its herald, plus the clocks' uncertainty."""
        self._unnoted_delays: list[int] = []  # These wait until the turn's pairs have left.
        self.unnoted: Hold | None = None
        """If `receive` leaves a hold here, the node must next call `note_herald`."""
        self.deaf_until = 0
        """This end ignores its peer until then, as an earlier catch-up would only fail again."""
        self.deadlines_moved_to = 0
        """The clock on which a deadline that is still a guess will get no correction."""
        self.epoch_is_due = False
        """Whether the lead is waiting for a sync before it opens a new epoch."""
        self._sessions = (0, 0, 0)
        self.hardware_trouble: Reason | None = None
        """What ailed the hardware when the role last looked. The role hears of changes."""
        self._is_upset = True
        for channel in self.channels:
            channel.on_upset = self._upset
        self._is_in_round = False
        self._next_rounds: deque[LinkOrder] = deque()
        self.to_arm: list[int] = []
        """The stamps of the grants that may now be armed."""

    def join(self, role: Role, applications: Applications, handlers: dict[type, Handler]) -> None:
        """The `handlers` are those of `Steps`, which takes the peer's facts."""
        self.role, self.applications = role, applications
        self._handlers: dict[type, Handler] = {
            station.Herald: self._on_herald,
            station.Dropped: self._on_dropped,
            station.Abandoned: lambda abandoned, _: self.grants.abandoned(abandoned.halves),
            station.Counted: self.fences.counted,
            device.Sample: self.readout.sample,
            device.Sampled: lambda sampled, _: self.hardware.station.send(sampled, _TWICE),
            device.Kept: self.heralds.kept,
            device.Done: self.operations.done,
            device.Outcomes: self._on_outcomes,
            peer.DiskState: self.disks.peer_says,
            peer.WallTime: self.calendar.peer_says,
            peer.Marked: self.coverage.peer_says,
            peer.WantMark: self.coverage.peer_asks,
            peer.Strain: self.ration.peer_says,
            peer.QubitsHeld: self.far_holds.peer_says,
            records.Drains: self.drain.hear_peer,
            records.StrayVerdicts: self.old_disks.peer_says,
            peer.Draining: self.drain.peer_says,
            peer.Shelved: self.tickets.peer_has,
            **dict.fromkeys(get_args(records.TicketFact), self.tickets.receive),
            peer.Echo: self._on_echo,
            peer.RecallPart: self.archive_copy.lend_part,
            peer.RecallName: self.archive_copy.lend_name,
            peer.Recalled: self.archive_copy.take,
            station.Reached: self.third_copy.station_says,
            station.Totals: self.old_disks.station_counted,
            **handlers,
            **role.handlers(),
        }

    # What the node calls

    def configure(self, config: LinkEnd, now: int) -> None:
        """Orders and fences outlast any change. Held qubits do unless their device has moved."""
        old, parties = self.config, config.parties
        self.config = self.succession.config = config
        self.is_removed = self.coverage.is_removed = config.is_removed
        self.peer.readdress(config.peer_address, config.peer_secrets, parties.with_peer)
        if self.replica.awaits_operator and self.succession.may_serve(has_whole_history=False):
            self.peer.reset()
        self.hardware.configure(config)
        if parties.device.number != old.parties.device.number and not config.is_removed:
            self.operations.fail_all(now)
            self.qubits.lose_all(now)
        if config.calibration != old.calibration:
            self.role.new_calibration(old.calibration)
        if config != old or self._sessions[0] != self.peer.session:
            self.follow_sessions(now)
        self.drain.hear(config.drains, now)

    def greeted(self, channel: Channel, greeting: bytes, now: int) -> None:
        session, rejected = channel.session, channel.rejected
        messages = channel.receive(greeting, now)
        if channel.session != session:
            self.follow_sessions(now)
            for each in self.channels:
                each.hurry_greetings()
        elif channel is self.peer and channel.rejected == rejected:
            self.drain.peer_greets(now)
        self.receive(channel, messages, now)

    def receive(self, channel: Channel, messages: list[Any], now: int) -> None:
        """A `DiskError` ends the peer's session. No other sender would repeat its messages."""
        if not self.clock.known:  # Its readings may have contradicted each other.
            self.hardware.station.probe()
        failure = None
        for message in messages:
            try:
                try:
                    if self.unnoted:
                        self.note_herald()
                finally:
                    self._handlers[type(message)](message, now)
            except DiskError as error:
                if channel is self.peer:
                    raise
                failure = error
        if failure:
            raise failure

    def note_herald(self) -> None:
        """Do the part of a herald's work that can wait until its pairs have left, but no longer."""
        assert self.unnoted is not None
        hold, self.unnoted = self.unnoted, None
        order, now = hold.order, hold.since
        self.qubits.after_herald(hold)
        self.grants.after_herald(order, hold.herald)
        self.watch.heralded(order, self.grants, now)
        self.role.heralded(order, hold, now)

    def settle(self, now: int) -> int:
        """Finish this end's turn, before its channels transmit. Returns when to call again."""
        alarms = self.alarms
        if (due_at := min(alarms.values()) if alarms else NEVER) <= now:
            alarms.ring(now)
            if self.unnoted:
                self.note_herald()
        while self._unnoted_delays:
            self.herald_delays.add(delay_ns := self._unnoted_delays.pop(0), now)
            if delay_ns > STALL_NS or self.host.load.hand_overs.is_live:
                late_ns = delay_ns - self.hardware.station.rtt_ns
                self.host.load.hand_overs.heralded(late_ns, self.link, now)
        is_upset = self._is_upset or self.hardware_trouble or self.book.lacking
        if is_upset or self.replica.state is not SERVING:
            self._follow_channels(now)
        elif due_at > now and not self.grants.needs_the_time:
            return due_at
        if self.grants.needs_the_time:
            self.grants.follow_turns(None, now)
        return min(alarms.values(), default=NEVER)

    def follow_sessions(self, now: int) -> None:
        """Any new session ends the epoch, as a herald or a command may have gone with the old.

        Nothing else may end it here, since only a new session makes the lead open another.
        """
        old_peer, old_station, old_device = self._sessions
        self.hardware.update_generation()
        to_peer, to_station, to_device = self.channels
        self._sessions = to_peer.session, to_station.agreed, to_device.agreed
        if self._sessions != (old_peer, old_station, old_device):
            self.grants.end_epoch()
        if old_peer != to_peer.session:
            for order in self.book.open.values():
                order.inflate()
            self.drain.new_session(self.host.draining, self.host.pauses)  # This must be sent first.
            if strays := self.book.strays:
                self.peer.send(records.StrayVerdicts(strays))
            self.applications.tell_windows()
            self.tickets.new_session()
            self.replica.restart(now)
            self.coverage.new_session()
            self.disks.new_session()
            if not self.leads:
                self.calendar.tell(now)
            self.ration.new_session()
            self.archive_copy.new_session()
            self.watch.forget_sync()
            self.role.new_session()
        if old_station != to_station.agreed:
            self.fences.ask_station()
            self.milestones.tell_station()
        self._commands.follow_session()
        if old_device != to_device.agreed:
            for order in self.readout.begin(None):
                self.changed(order, now)
        self.role.new_condition(now)

    # What the lead and the applications' side call

    def changed(self, order: LinkOrder, now: int) -> None:
        """Have each part compare the order with what it has done about it.

        A part may change an order again meanwhile. That gets a round of its own afterwards, so no
        part is ever entered twice. Before this end has caught up nothing is done, as every open
        order gets a round then. An order that needs this is no longer flat.
        """
        if order.is_flat:
            order.inflate()
        if self._is_in_round:
            self._next_rounds.append(order)
        elif self.replica.caught_up:
            self._is_in_round = True
            try:
                while True:
                    if not (record := order.record).ended:
                        if record.both_ends_restarted and trust_in(record) is Trust.RESTORED:
                            self.cancel(order, Reason.HISTORY_LOST, now)
                        if record.notes.cancelled:  # A restart may have undone the request.
                            self.cancel(order, Reason.CANCELLED, now)
                    if record.ticket.terms.is_resumable:
                        self.coverage.review(order, now)
                    self.applications.report(order, now)
                    self.role.advance(order, now)
                    if not self._next_rounds:
                        break
                    order = self._next_rounds.popleft()
            finally:  # The node outlives an error of its disk.
                self._is_in_round = False

    def opened(self, order: LinkOrder, slot: Slot | None, now: int) -> None:
        """The lead has admitted an order, or has given it another grant."""
        if slot:
            self.grants.enqueue(order, slot)
        if order.record.revision == order.record.opened:
            deadlines.note(order, self.clock, now)
            order.begin()
            self.applications.admitted(order, now)
        if slot and not (order.attended and self.grants.generation):
            self.fence(order, now)

    def share(self, order: LinkOrder, now: int) -> None:
        """Both ends have the order, and both disks have it or its ticket."""
        if order.cancelled or self.replica.is_shared(order):
            return
        order.share()
        self.watch.forget(order.name)
        self.want_arm(order.record.opened, now)
        if order.side == records.REQUESTER and not self.leads:
            pace = Pace.LATER if self.ration.sheds_load else _TWICE  # A herald says as much.
            self.peer.send(peer.Shared(order.name), pace)
        if order.is_flat:
            self.applications.shared(order, now)
        else:
            self.changed(order, now)

    def want_arm(self, stamp: int, now: int) -> None:
        if (queued := self.grants.queue.get(stamp)) and not (queued.armed or stamp in self.to_arm):
            self.to_arm.append(stamp)
            self.host.line.unarmed.setdefault(self, now)

    def attend(self, order: LinkOrder, present: bool, now: int) -> None:
        """No pairs are made for an application that is not there to get them."""
        order.attend(present and not order.cancelled)
        if not order.record.ended:
            self.tell_attendance(order, now)
            if not order.attended:
                self.fence(order, now)

    def tell_attendance(self, order: LinkOrder, now: int) -> None:
        order.reweigh(weight := self._weight_of(order))
        self.role.tell(peer.Attendance(order.name, order.attended, weight), now)

    def follow_weights(self, now: int) -> None:
        """The lead must hear if the operator has changed a weight while its orders are open."""
        for order in [*self.book.open.values()] if self.replica.caught_up else ():
            weight, known = self._weight_of(order), order.weight or order.record.ticket.weight
            if weight and weight != known and not order.record.ended:
                self.tell_attendance(order, now)

    def _weight_of(self, order: LinkOrder) -> float:
        """It is 0 unless this end has ordered measured pairs."""
        is_own = order.side == records.REQUESTER and not order.stored
        return self.host.weights.get(order.app, 0.0) if is_own else 0.0

    def cancel(self, order: LinkOrder, reason: Reason, now: int) -> None:
        """Ask the lead to fail the order. This end asks again in each epoch until it has ended."""
        if order.cancelled is None:
            order.cancel(reason)
            if reason is Reason.CANCELLED:
                self.note_cancelled(order)
            self.role.tell(peer.CancelOrder(order.name, reason), now)
            self.fence(order, now)
            self.changed(order, now)

    def note_cancelled(self, order: LinkOrder) -> None:
        """Save the cancel, so that the order is still cancelled after any restart."""
        record, is_open = order.record, order.name in self.book.open
        if is_open and not (record.notes.cancelled or record.failure or record.verdict):
            self.replica.note(order, records.Notes(cancelled=True))

    def fence(self, order: LinkOrder, now: int) -> None:
        if fenced := self.fences.fence(order):
            self.role.tell(fenced, now)

    def closed(self, order: LinkOrder, ceiling: int, now: int) -> None:
        """Neither end hands over a pair from the ceiling on, so those need not wait for T."""
        if order.fenced and (withdrawn := self.grants.withdrawn.get(order.fenced.stamp)):
            self.qubits.closed(withdrawn, ceiling, now)

    def measure(self, table: peer.StreamTable) -> None:
        """A stream with no bases gets no pairs, so a batch shows that neither end has refused."""
        orders = map(self.book.open.get, table.names)
        bases = [order.bases if order and not order.cancelled else () for order in orders]
        self.grants.measure(table, bases)

    # The station and the device

    def _upset(self) -> None:
        self._is_upset = True

    def _follow_channels(self, now: int) -> None:
        """Act on a new session, on a silence that has begun or ended, and on room to catch up."""
        (to_peer, to_station, to_device), replica = self.channels, self.replica
        if self.book.lacking:
            self._ask_for_damaged_orders()
        self._is_upset = False
        if self._sessions != (to_peer.session, to_station.agreed, to_device.agreed):
            self.follow_sessions(now)
        if self.hardware_trouble is not (trouble := self.hardware.trouble(now)):
            self.hardware_trouble = trouble
            self.role.new_condition(now)
        if replica.state is not SERVING and replica.catch_up and not replica.catch_up.done:
            replica.catch_up.send_more()
            if replica.catch_up.done:
                self.role.new_condition(now)

    def _on_herald(self, herald: station.Herald, now: int) -> None:
        delay_ns = herald.limit - herald.bound_at - (self.clock.local_before(herald.limit) - now)
        if delay_ns < HANDOVER_LIMIT_NS:  # Any more is an outage, or shows in the round trips.
            self._unnoted_delays.append(delay_ns)
        if queued := self.grants.queue.get(herald.stamp):
            if not queued.order.is_shared:  # The other end's arm is as good as its word.
                self.share(queued.order, now)
            self.heralds.keep(herald, queued.order.terms, queued.slot.recipe, now)
        else:
            self.heralds.spare(herald, now)

    def _take_herald(self, herald: station.Herald, early_ns: int, is_kept: bool, now: int) -> None:
        if self.unnoted:
            self.note_herald()
        if bound := self.grants.heralded(herald):
            order, grant = bound
            hold = self.qubits.hold(order, grant, order.heralded, herald, is_kept, now)
            hold.limit -= early_ns
            self.applications.heralded(order, hold, now)
            if not hold.sent_to:
                order.inflate()
                self.qubits.reclaim(hold, now)
            self.unnoted = hold
        elif withdrawn := self.grants.withdrawn.get(herald.stamp):
            self.role.heralded(withdrawn.order, self.qubits.spare(withdrawn, herald, now), now)

    def _on_dropped(self, dropped: station.Dropped, now: int) -> None:
        self.qubits.keep_all()
        self.grants.dropped(dropped.before)

    def _on_outcomes(self, outcomes: device.Outcomes, now: int) -> None:
        if order := self.readout.read(outcomes):
            self.changed(order, now)

    def _on_freed(self, hold: Hold, now: int) -> None:
        self.host.totals.freed(self.link, hold, now)
        if not hold.halves:
            self.applications.freed(hold, now)
            if not hold.herald.is_urgent:
                self.hardware.station.acknowledge()
        if hold.overstays or hold.is_spare or now < hold.since + hold.hold_ns - _EARLY_NS:
            self.role.tell(peer.Freed(hold.herald.halves[0], len(hold.halves)), now)

    def _on_overstay(self, hold: Hold, for_ns: int, now: int) -> None:
        first, count = hold.herald.halves[0], len(hold.halves)
        self.role.tell(peer.Overstay(hold.order.name, first, count, for_ns), now)

    # The peer

    def time_ms(self, now: int) -> int:
        link_now = self.clock.at_least(now) if self.clock.known else self.host.wall_ns()
        return self.calendar.time_ms(link_now, now)

    def _on_echo(self, echo: peer.Echo, now: int) -> None:
        self.peer_word.peer_says(echo, now)
        self.applications.peer_has_answered(now)

    def _on_drain(self, now: int) -> None:
        self.far_holds.ask_again()
        self.role.new_condition(now)

    def _catch_up_again(self, changed: list[LinkOrder], now: int) -> None:
        self.peer.reset()
        self.follow_sessions(now)
        for order in changed:
            if order.name not in self.book.open:
                self.changed(order, now)

    def _release(self, changed: list[LinkOrder], now: int) -> None:
        for order in changed:
            self.changed(order, now)
        self.applications.find_readers(None, now)

    def _ask_for_damaged_orders(self) -> None:
        """Start a new session, whose catch-up asks the peer for the orders that were damaged."""
        if self.link in self.book.lacking and self.replica.state is SERVING and self.peer.session:
            self.peer.reset()

    def arm(self, now: int) -> None:
        for stamp in self.to_arm:
            if slot := self.grants.arm(stamp):
                self.watch.armed(slot, self.grants, self.clock.at_least(now), now)
        self.to_arm.clear()
