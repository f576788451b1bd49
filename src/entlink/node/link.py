"""One end of a link, put together: it routes each message to the part that acts on it.

A node wakes with cold caches, and pays for each function that it enters. So the checks for whether
a part has anything to do are made here, on plain attributes.
"""

from collections.abc import Callable
from itertools import chain
from typing import Any

from entlink.model.time import NEVER
from entlink.node.end import End
from entlink.node.history import deadlines
from entlink.node.history.log import Log
from entlink.node.history.order import Order
from entlink.node.intake import Intake
from entlink.node.lead.lead import Lead
from entlink.node.lead.overstays import LAG_NS, OVERSTAY_NS
from entlink.node.limits import RECONNECT_GRACE_NS
from entlink.node.readiness import Readiness
from entlink.node.service import handover
from entlink.node.service.clients import Clients
from entlink.node.service.connection import Connection
from entlink.node.service.placing import Placing
from entlink.node.service.progress import Progress
from entlink.node.service.readers import Readers
from entlink.node.service.receiving import Receiving
from entlink.node.service.tally import Tally
from entlink.node.service.verdicts import Verdicts
from entlink.node.watch import SLOW_ROUND_TRIP_NS, Watch
from entlink.wire import peer_messages as peer
from entlink.wire import records
from entlink.wire.channel import Channel, Pace
from entlink.wire.client_clock import ClientClock
from entlink.wire.client_messages import Error
from entlink.wire.datagram import Datagram
from entlink.wire.device_messages import Done, Outcomes
from entlink.wire.station_messages import Arm, Light, Measured, Stored

_SHORT_HOLD_MS = 50
"""The end of a hold this short is not worth a message: the lead takes it to be on time."""

Handler = Callable[[Any, int], object]


class Link:
    """In each turn that stirs it, the node has it `receive`, `settle` and then `transmit`."""

    def __init__(
        self,
        end: End,
        clients: Clients,
        log: Log,
        random_bytes: Callable[[int], bytes],
    ) -> None:
        self.end = end
        policy, reaches = clients.config.policy, clients.reaches
        self.lead = Lead(end, policy, reaches, random_bytes) if end.leads else None
        self.readiness = Readiness(end, self.lead, reaches, log)
        self.tally = Tally()
        self.readers = Readers(end, self.tally)
        self.placing = Placing(end, self.readers, self.tally)
        self.verdicts = Verdicts(end, self.readers, self.tally, clients)
        self.progress = Progress(end, self.readers, self.verdicts)
        self.receiving = Receiving(end, self.readers, clients)
        self.intake = Intake(
            end, self.lead, self.readiness, self.placing, self.receiving, self.tally
        )
        self.watch = Watch(end)
        self.channels = (end.peer, end.hardware.station, end.hardware.device)
        self.just_caught_up = False
        """For the first time since the start. The node clears it."""
        self.deaf_until = 0
        """It ignores its peer until then, as catching up at once would fail in the same way."""
        self._alarm_at = 0
        self._handlers = self._routes()

    def receive(self, channel: Channel, datagram: bytes, now: int) -> None:
        session = channel.session
        messages = channel.receive(datagram, now)
        if channel.session != session:
            self.readiness.follow_sessions(now)
        for message in messages:
            self._handlers[type(message)](message, now)

    def settle(self, now: int) -> None:
        """Act on everything that has happened, until nothing more follows from it."""
        end, lead, readiness = self.end, self.lead, self.readiness
        replica, (to_peer, station, device) = end.replica, self.channels
        if end.link in end.book.lacking and replica.in_step:
            to_peer.reset()  # the next catch-up asks for what is damaged
        if readiness.sessions != (to_peer.session, station.session, device.session):
            readiness.follow_sessions(now)
        if not replica.in_step and replica.catch_up:
            replica.catch_up.send_more()
        if lead and lead.queue is None:
            lead.reconsider_epoch()  # it may have been waiting for a sync
        if replica.touched or end.to_lead:
            self._review_touched(now)
        if now >= self._alarm_at:
            end.alarms.ring(now)
        if end.memory.freed:
            self._pass_on_freed(now)
        while True:
            if replica.touched or end.to_lead:
                self._review_touched(now)
            queue = lead.queue if lead else None
            if queue and (queue.stale or now >= queue.wake_at):
                queue.decide(now)
            if not replica.touched:
                break
        if not lead:  # its condition can change with time only if it is in trouble, or may be
            owed = station.silent_since != NEVER or device.silent_since != NEVER
            told = readiness.reported
            if owed or not told or told.trouble or told.bursty != end.turns.bursty:
                readiness.report(now)

    def transmit(self, out: list[Datagram], now: int, *, syncing: bool) -> int:
        """Returns when the link next needs attention."""
        end, watch = self.end, self.watch
        replica, (to_peer, station, device) = end.replica, self.channels
        if replica.send_before_sync:
            replica.send_before_sync = False
            to_peer.transmit(now, out)
        if now >= device.wake_at:
            device.transmit(now, out)
        if now >= station.wake_at:
            station.transmit(now, out)
        # What can ride on the coming `Synced` waits for it, which saves the peer a wake-up.
        if syncing and replica.unsynced:
            return NEVER  # it settles again after the sync
        if now >= to_peer.wake_at:
            to_peer.transmit(now, out)
        if replica.awaits_peer and not watch.unsafe_since:
            watch.expect_sync(now)
        if to_peer.rtt_ns > SLOW_ROUND_TRIP_NS and self.lead:
            watch.expect_quicker_round_trip(now)
        self._alarm_at = min(end.alarms.values()) if end.alarms else NEVER
        queue = self.lead.queue if self.lead else None
        if queue and queue.postponed and not replica.awaits_peer:
            queue.stale = True  # for the next turn, which an acknowledgement will soon bring
        decide_at = queue.wake_at if queue else NEVER
        return min(self._alarm_at, decide_at, to_peer.wake_at, station.wake_at, device.wake_at)

    def dismiss_clients(self, *others: Connection) -> None:
        """It is being removed or replaced. Clients that it owes a word reconnect and ask again."""
        self.end.memory.fail_operations()
        owed = (self.readers, self.placing, self.progress, self.verdicts)
        for connection in chain(others, *(part.connections() for part in owed)):
            connection.reject(Error("busy", f"link {self.end.link} has been changed or removed"))

    def forget_the_past(self, retention_ns: int, now: int) -> None:
        self.tally.forget_before(now - retention_ns)
        self.end.memory.forget_operations(retention_ns, now)

    def keep_house(self, retention_ns: int, now: int) -> None:
        if not self.end.replica.caught_up:
            return
        for order in self.end.book.open.values():
            if order.record.ended and order.quiet_since is None:
                order.quiet_since = now
        self.receiving.adopt_orphans(left_before=now - RECONNECT_GRACE_NS)
        self.verdicts.recall(now)
        self.verdicts.note_missing(now)
        if self.lead:
            self.lead.file_lingering(retention_ns, now)
            self.lead.reconsider_epoch()

    def restate(self, order: Order, deadline: int, client_clock: ClientClock, now: int) -> None:
        """The holder has said when its deadline is, which the lead may be waiting to hear."""
        if not deadlines.restate(order, deadline, client_clock, now):
            return
        if self.lead:
            self.lead.retime(deadlines.corrections([order], self.end.clock))
        elif deadlines.is_outdated(order, self.end.clock):
            self.readiness.reported = None  # the next report has the correction

    def take_safe_facts(self, now: int) -> None:
        """Act on the facts that have just reached both disks."""
        end, replica = self.end, self.end.replica
        for fact in replica.newly_safe():
            if isinstance(fact, records.Decided):
                self.verdicts.recorded(fact)
                if (self.lead or fact.hurry) and (order := end.book.open.get(fact.name)):
                    replica.touched[order] = None
            elif isinstance(fact, records.Epoch):
                self._epoch_is_safe(fact, now)
            else:
                name = fact.record.ticket.name if isinstance(fact, records.Known) else fact.name
                if order := end.book.open.get(name):
                    replica.touched[order] = None
                    if order.stored and isinstance(fact, records.Committed):
                        handover.permit(end, order, fact.commit)
                        self.readers.hand_over(order, now)
                if self.lead and self.lead.queue:
                    rtt_ns = end.peer.usual_rtt_ns
                    self.lead.queue.delays.safe_through(replica.safe_stamp, rtt_ns, now)

    def _routes(self) -> dict[type, Handler]:
        end, lead = self.end, self.lead
        routes: dict[type, Handler] = dict.fromkeys(records.FACTS, self._on_fact)
        routes |= dict.fromkeys((peer.Summary, peer.Backlog, peer.Merged), self.readiness.catch_up)
        routes[peer.Synced] = self._on_synced
        routes[Done] = lambda done, _: end.memory.done(done)
        routes[Outcomes] = lambda outcomes, _: end.readout.read(outcomes)
        if lead:
            routes |= dict.fromkeys((Stored, Measured, Light), lead.from_station)
            routes |= dict.fromkeys(peer.NOTICES, lead.receive)
            routes[peer.Request] = self._on_request
        else:
            routes[peer.Attempt] = self._on_attempt
            routes[peer.Drop] = lambda drop, _: end.memory.drop(drop.halves)
            routes[peer.Answer] = lambda a, now: self.placing.answered(a.name, a.quote, now)
        return routes

    def _on_fact(self, fact: records.Fact, now: int) -> None:
        order = self.end.replica.receive(fact)
        if order and isinstance(fact, records.Committed):
            self.end.take(order, fact.commit, now)
        elif order and isinstance(fact, records.Acked) and fact.for_good:
            self.end.memory.waive(order, fact)

    def _on_synced(self, synced: peer.Synced, now: int) -> None:
        self.end.replica.synced_there(synced)
        if self.watch.unsafe_since:
            self.watch.forget_sync()
        self.take_safe_facts(now)

    def _on_attempt(self, attempt: peer.Attempt, now: int) -> None:
        if self.end.hardware.generation:
            self.end.begin(attempt.plan.nonce)
            self.end.hardware.arm(Arm(attempt.plan), now, for_clock=True)

    def _on_request(self, request: peer.Request, now: int) -> None:
        self._review_touched(now)  # so that the policy answers from the present queue
        self.intake.take(request, now)

    def _epoch_is_safe(self, epoch: records.Epoch, now: int) -> None:
        end = self.end
        new_session = not end.replica.in_step
        if self.lead:
            self.lead.epoch_is_safe(epoch)
        end.replica.in_step = True
        orders = end.book.open.values()
        for order in orders:
            deadlines.note(order, end.clock, now)
        end.replica.touched.update(dict.fromkeys(orders))
        end.to_lead += [peer.Cancel(o.name, o.cancelled) for o in orders if o.cancelled]
        if new_session:
            if not self.verdicts.listening_since:
                self.verdicts.listening_since, self.just_caught_up = now, True
            self.readers.report_attendance(orders)
            self.placing.ask_again()
            self.verdicts.publish_again()
        self.progress.ask_again()
        if self.lead:
            self.lead.reconsider_epoch()

    def _review_touched(self, now: int) -> None:
        end, touched = self.end, self.end.replica.touched
        if not end.replica.caught_up:
            touched.clear()  # every open order is reviewed once this end has caught up
        while touched or end.to_lead:
            if end.to_lead:
                self.intake.pass_on(end.to_lead.pop(0), now)
            else:
                self._review(next(iter(touched)), now)

    def _review(self, order: Order, now: int) -> None:
        """Bring every part up to date with the order's record."""
        end, record, watch = self.end, order.record, self.watch
        if order.timed_for != record.deadline:
            deadlines.note(order, end.clock, now)
        if self.placing.asked:
            self.placing.review(order, now)
        if record.receiver_bases is None:
            self.receiving.review(order, now)
        if self.progress.claims:
            self.progress.review(order, now)
        del end.replica.touched[order]
        attended = self.readers.update(order, now) and order.cancelled is None
        if record.failure:
            self.verdicts.await_verdict(order, now)
        if end.memory.holds:
            end.memory.limit_holds(order, now)
        if not order.stored:
            end.readout.review(order)
        elif record.verdict or order.name not in end.book.open:
            if order in watch.orders:
                watch.forget(order)
        elif order not in watch.orders:
            watch.expect(order, now)
        if self.lead:
            self.lead.review(order, now, attended_here=attended)

    def _pass_on_freed(self, now: int) -> None:
        for hold in self.end.memory.freed:
            terms, held_ns = hold.order.record.ticket.terms, now - hold.since
            if self.lead:
                self.lead.freed(hold.stamp, now, here=True)
            elif terms.hold_ms > _SHORT_HOLD_MS or held_ns > terms.hold_ns + OVERSTAY_NS:
                self.end.peer.send(peer.Freed(hold.stamp), Pace.TWICE)
            elif held_ns > terms.hold_ns + LAG_NS:
                self.end.peer.send(peer.Freed(0, (hold.stamp, held_ns)), Pace.LATER)
        self.end.memory.freed.clear()
