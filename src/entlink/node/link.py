"""One end of a link, put together: it routes each message to the part that acts on it."""

from collections.abc import Callable
from typing import Any

from entlink.model.orders import Quote, Reason
from entlink.model.time import NEVER
from entlink.node.end import End
from entlink.node.hardware.hardware import is_silent
from entlink.node.history import deadlines
from entlink.node.history.log import Log
from entlink.node.history.order import Order
from entlink.node.lead.lead import Lead
from entlink.node.refusals import refusal
from entlink.node.service import handover
from entlink.node.service.clients import Clients
from entlink.node.service.placing import Placing
from entlink.node.service.progress import Progress
from entlink.node.service.readers import Readers
from entlink.node.service.receiving import Receiving
from entlink.node.service.tally import Tally
from entlink.node.watch import Watch
from entlink.wire import peer_messages as peer
from entlink.wire.channel import Channel, Pace
from entlink.wire.client_messages import LinkState
from entlink.wire.datagram import Datagram
from entlink.wire.device_messages import Done
from entlink.wire.records import Committed, Decided, Ended, Epoch, Fact, Held, Known, Retimed
from entlink.wire.station_messages import Arm

_SHORT_HOLD_MS = 50


class Link:
    def __init__(
        self, end: End, clients: Clients, log: Log, random_bytes: Callable[[int], bytes]
    ) -> None:
        self.end = end
        self.tally = Tally()
        self.readers = Readers(end, self.tally)
        self.placing = Placing(end, self.readers, self.tally)
        self.progress = Progress(end, self.readers, self.tally)
        self.receiving = Receiving(end, self.readers, clients)
        self.watch = Watch(end)
        self.lead: Lead | None = None
        if end.leads:
            self.lead = Lead(end, clients.config.policy, random_bytes)
        self.channels = (end.peer, end.hardware.station, end.hardware.device)
        self.draining = False
        self.just_caught_up = False
        self._log = log
        self._peer_session = self._device_session = 0
        self._condition: tuple[int, Reason | None] | None = None  # as the lead last heard it
        self._alarm_at = NEVER

    def trouble(self, now: int) -> Reason | None:
        """Why this end would refuse any order now."""
        end = self.end
        if not end.replica.caught_up:
            return Reason.CATCHING_UP if end.peer.session else Reason.LINK_DOWN
        if not end.replica.in_step or is_silent(end.peer, now):
            return Reason.LINK_DOWN
        return self._own_trouble(now) or (self.lead.trouble(now) if self.lead else None)

    def state(self, now: int) -> LinkState:
        match self.trouble(now):
            case Reason.CATCHING_UP:
                return "catching_up"
            case Reason.LINK_DOWN | Reason.DISK_TROUBLE:
                return "down"
            case Reason.LINK_DARK:
                return "dark"
        if self.tally.is_overloaded(now):
            return "overloaded"
        running = any(not order.record.ended for order in self.end.book.open.values())
        return "busy" if running else "idle"

    def receive(self, channel: Channel, datagram: bytes, now: int) -> None:
        end = self.end
        messages = channel.receive(datagram, now)
        self._notice_sessions()
        for message in messages:
            if channel is end.peer:
                self._from_peer(message, now)
            elif channel is end.hardware.station:
                if self.lead:
                    self.lead.from_station(message, now)
            elif isinstance(message, Done):
                end.memory.done(message)
            else:
                end.readout.read(message)

    def synced(self) -> None:
        self.end.replica.synced_here()

    def settle(self, now: int) -> None:
        """Act on everything that has happened, until nothing more follows from it."""
        end, lead = self.end, self.lead
        self._notice_sessions()
        if end.replica.catch_up and not end.replica.in_step:
            end.replica.catch_up.send_more()
        self._review_touched(now)
        if now >= self._alarm_at:
            end.memory.reclaim(now)
            self.placing.give_up(now)
            self.watch.probe_if_late(now)
        if end.memory.freed:
            self._pass_on_freed(now)
        while True:
            self._review_touched(now)
            if lead:
                lead.advance(now)
            if not end.replica.touched:
                break
        if not lead:
            self._report_condition(now)

    def transmit(self, out: list[Datagram], now: int, *, syncing: bool) -> int:
        """Returns when the link next needs attention."""
        end, replica = self.end, self.end.replica
        end.hardware.device.transmit(now, out)
        end.hardware.station.transmit(now, out)
        # An answer that can ride on the coming `Synced` saves the peer a wake-up.
        if replica.leads_disk or not (syncing and replica.unsynced):
            replica.leads_disk = False
            end.peer.transmit(now, out)
        if not (syncing and replica.unsynced):
            self.watch.note_progress(now)
        self._alarm_at = min(end.memory.wake_at, self.placing.wake_at, self.watch.wake_at)
        lead_wake_at = self.lead.wake_at if self.lead else NEVER
        return min(self._alarm_at, lead_wake_at, end.peer.wake_at, end.hardware.wake_at(now))

    def keep_house(self, retention_ns: int, now: int) -> None:
        if not self.end.replica.caught_up:
            return
        for order in self.end.book.open.values():
            if order.record.ended and order.quiet_since is None:
                order.quiet_since = now
        self.progress.note_missing_verdicts(now)
        if self.lead:
            self.lead.file_lingering(retention_ns, now)

    def take_safe_facts(self, now: int) -> None:
        end = self.end
        while (fact := end.replica.pop_safe()) is not None:
            match fact:
                case Epoch():
                    self._epoch_is_safe(fact, now)
                case Decided():
                    self.progress.recorded(fact)
                case Known(record):
                    self._order_is_safer(record.ticket.name, fact, now)
                case Committed(name) | Ended(name) | Held(name) | Retimed(name):
                    self._order_is_safer(name, fact, now)

    def _order_is_safer(self, name: str, fact: Fact, now: int) -> None:
        end = self.end
        if self.lead and self.lead.queue:
            self.lead.queue.delays.safe_through(end.replica.safe_stamp, now)
        if order := end.book.open.get(name):
            end.replica.touched[order] = None
            if isinstance(fact, Committed):
                handover.permit(end, order, fact.commit)

    def _epoch_is_safe(self, epoch: Epoch, now: int) -> None:
        end = self.end
        new_session = not end.replica.in_step
        if self.lead:
            self.lead.epoch_is_safe(epoch, now)
        end.replica.in_step = True
        orders = end.book.open.values()
        end.replica.touched.update(dict.fromkeys(orders))
        end.to_lead += [peer.Cancel(o.name, o.cancelled) for o in orders if o.cancelled]
        if new_session:
            if not self.progress.caught_up_at:
                self.progress.caught_up_at, self.just_caught_up = now, True
            self.readers.report_attendance(*orders)
            self.placing.ask_again()
        self.progress.ask_again(new_session=new_session)

    def _review_touched(self, now: int) -> None:
        end, touched = self.end, self.end.replica.touched
        if not end.replica.caught_up:
            touched.clear()  # every open order is reviewed once this end has caught up
        while touched or end.to_lead:
            requests, end.to_lead = end.to_lead, []
            for request in requests:
                self._to_lead(request, now)
            if touched:
                order = next(iter(touched))
                self._review(order, now)

    def _review(self, order: Order, now: int) -> None:
        deadlines.note(order, self.end.clock)
        self.placing.review(order)
        self.receiving.review(order)
        self.progress.review(order, now)
        del self.end.replica.touched[order]
        self.readers.update(order, now)
        self.end.readout.review(order)
        self.watch.review(order, now)
        if self.lead:
            attended = order in self.readers and order.cancelled is None
            self.lead.review(order, now, attended_here=attended)

    def _to_lead(self, request: peer.ToLead, now: int) -> None:
        if self.lead is None:
            if self.end.replica.in_step:  # otherwise it is asked again, once in step
                self.end.peer.send(request)
        elif not isinstance(request, peer.Request):
            self.lead.receive(request, now)
        elif quote := self._answer(self.lead, request, now):
            self.placing.answered(request.ticket.name, quote, now)

    def _answer(self, lead: Lead, request: peer.Request, now: int) -> Quote | None:
        """The lead's answer, or None for an admitted order: its record is the answer."""
        reason = self.trouble(now) or self.receiving.objection(request)
        quote = refusal(reason) if reason else lead.answer(request, now)
        self.tally.answered(quote, now)
        return quote if quote.reason or request.holder is None else None

    def _from_peer(self, message: Any, now: int) -> None:
        end, lead = self.end, self.lead
        if isinstance(message, Fact):
            order = end.replica.receive(message)
            if order and isinstance(message, Committed):
                end.take(order, message.commit, now)
            return
        match message:
            case peer.Synced():
                end.replica.synced_there(message)
                self.take_safe_facts(now)
            case peer.Attempt(plan) if end.hardware.generation(now):
                end.begin(plan.nonce)
                end.hardware.arm(Arm(plan), now, for_clock=True)
            case peer.Drop(halves):
                end.memory.drop(halves)
            case peer.Answer(name, quote):
                self.placing.answered(name, quote, now)
            case peer.Request(ticket) if lead:
                self._review_touched(now)
                if answer := self._answer(lead, message, now):
                    end.peer.send(peer.Answer(ticket.name, answer), Pace.TWICE)
            case peer.Summary() | peer.Backlog() | peer.Merged():
                self._catch_up(message, now)
            case _ if lead:
                lead.receive(message, now)

    def _catch_up(self, message: peer.Summary | peer.Backlog | peer.Merged, now: int) -> None:
        end = self.end
        assert end.replica.catch_up is not None
        if isinstance(message, peer.Backlog) and message.open is not None:
            end.readout.forgo_unshared(message.open)
        end.replica.catch_up.receive(message)
        end.replica.catch_up.send_more()
        if isinstance(message, peer.Merged) and not end.replica.caught_up and end.clock.known:
            commits = (commit for o in end.book.open.values() for commit in o.record.commits)
            if max((commit.limit for commit in commits), default=0) > end.clock.at_least(now):
                end.hardware.keep_quiet(now)

    def _notice_sessions(self) -> None:
        end = self.end
        if self._peer_session != end.peer.session:
            self._peer_session, self._condition = end.peer.session, None
            end.replica.restart()
            if self.lead:
                self.lead.restart()
        if self._device_session != end.hardware.device.session:
            self._device_session = end.hardware.device.session
            end.memory.repeat_commands()
            end.readout.begin(None)

    def _own_trouble(self, now: int) -> Reason | None:
        if self._log.trouble:
            return Reason.DISK_TROUBLE
        if self.draining:
            return Reason.DRAINING
        hardware = self.end.hardware
        return Reason.LINK_DOWN if hardware.is_silent(now) or not hardware.generation(now) else None

    def _report_condition(self, now: int) -> None:
        end = self.end
        condition = (end.hardware.generation(now), self._own_trouble(now))
        if condition != self._condition:
            self._condition = condition
            moved = deadlines.corrections(end.book.open.values(), end.clock)
            end.peer.send(peer.Condition(*condition, moved))

    def _pass_on_freed(self, now: int) -> None:
        for hold in self.end.memory.freed:
            if self.lead:
                self.lead.freed(hold.stamp, now, here=True)
            elif hold.order.record.ticket.terms.hold_ms > _SHORT_HOLD_MS:
                self.end.peer.send(peer.Freed(hold.stamp), Pace.TWICE)
        self.end.memory.freed.clear()
