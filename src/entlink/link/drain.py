"""Whether an operator has taken this link out of service.

    serving -> draining -> resting -> serving

The operator's commands are counted, and an odd count means that the link is drained. An end hears
counts from its network file, its operator, its disk and its peer, and follows the highest. So one
of them is enough, and an old one undoes nothing. A removal of the link leaves only the file's
count. So a count comes with the number of removals before it, and more removals come first.
"""

import logging
from collections.abc import Callable

from entlink.hardware.device import Begin
from entlink.link.alarms import Alarms
from entlink.link.hardware.channels import Hardware
from entlink.link.hardware.qubits import Qubits
from entlink.link.history import deadlines
from entlink.link.history.replica import Replica
from entlink.model.config import LinkEnd, is_drained
from entlink.model.orders import Terms
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.slotted import Slotted
from entlink.model.time import MS, NEVER, SECOND
from entlink.policy.bookings import BOOKING_NS
from entlink.wire.channel import Channel
from entlink.wire.peer_messages import Draining
from entlink.wire.records import Drains, Epoch, Record, Ticket

_log = logging.getLogger("entlink.link")
_LOOK_EVERY_NS = 250 * MS
_BACK_WITHIN_NS = 60 * SECOND
"""A node that restarts or moves is missed after this long."""


def waits_in_drain(terms: Terms) -> bool:
    """Any other order is finished first, as even a brief drain would fail it."""
    return terms.periods is not None or (terms.mode == "measure" and terms.deadline_ns > BOOKING_NS)


def _is_finished(record: Record) -> bool:
    """A sealed measured order still fails unless its holder hears that it is complete."""
    is_decided = bool(record.failure or record.verdict)
    return record.ended and (is_decided or record.ticket.terms.mode != "measure")


class LinkDrain(metaclass=Slotted):
    def __init__(
        self,
        replica: Replica,
        peer: Channel,
        hardware: Hardware,
        qubits: Qubits,
        alarms: Alarms,
        changed: Callable[[int], None],
        *,
        count: int,
        leads: bool,
    ) -> None:
        self.count = count
        self._filed = Drains(count)
        self.rests = False
        """Whether this end has stopped serving, which only a new epoch undoes."""
        self.retests = False
        """Whether the link has vouched for nothing since its rest."""
        self.peer_drains = False
        """Whether the peer's whole node was drained, when it was last heard."""
        self.peer_is_stopped = False
        """Whether its last word was that an operator keeps it stopped."""
        self._peer_leaves: bool | None = None
        self._peer_said_at = 0
        self._first_look_at = NEVER
        self._nonce = 1 + leads
        self._replica = replica
        self._peer = peer
        self._hardware = hardware
        self._qubits = qubits
        self._alarms = alarms
        self._changed = changed

    @property
    def is_on(self) -> bool:
        return is_drained(self.count)

    @property
    def refuses(self) -> bool:
        """Whether new orders are refused. That lasts until the rest is over."""
        return self.rests or is_drained(self.count)

    @property
    def _removals(self) -> int:
        """Those that came before this end's count. Its own file may have yet to tell of some."""
        book = self._replica.book
        return max(self._filed.removals, book.removed.count, book.drains.removals)

    def hear(self, count: int, now: int, removals: int = 0) -> None:
        if removals > self._removals:
            self._replica.save(Drains(count, removals), urgent=True)
            self._follow(max(count, self._filed.count), now)
        else:
            self._follow(max(count, self.count, self._replica.book.drains.count), now)

    def hear_peer(self, drains: Drains, now: int) -> None:
        if drains.removals >= self._removals:
            self.hear(drains.count, now, drains.removals)

    def follow_removals(self, config: LinkEnd, now: int, *, is_news: bool) -> None:
        self._filed = Drains(config.drains, config.removals)
        if is_news and config.removals > self._replica.book.drains.removals:
            self._follow(config.drains, now)

    def _follow(self, count: int, now: int) -> None:
        book = self._replica.book
        if count != book.drains.count:
            self._replica.save(Drains(count, book.drains.removals), urgent=True)
        if count != self.count:
            was_on, self.count = self.is_on, count
            if was_on != self.is_on:
                _log.info("%s is %s", book.link, "drained" if self.is_on else "no longer drained")
            self._peer.send(Drains(count, self._removals))
            self._changed(now)
        if self.is_on:
            self._alarms.setdefault((self._rest_if_alone, None), now + _LOOK_EVERY_NS)

    def new_session(self, node_drains: bool, node_moves: bool) -> None:
        if self._peer.session:
            self.peer_drains = self.peer_is_stopped = self._peer_leaves = False
        if self.count or self._removals > self._filed.removals:
            self._peer.send(Drains(self.count, self._removals))
        if node_drains:
            self._peer.send(Draining(True, node_moves))

    def peer_says(self, draining: Draining, now: int) -> None:
        """A drained peer may stop without this end hearing so, which leaves that unknown."""
        self.peer_drains, self.peer_is_stopped = draining.is_on, draining.stays_away
        self._peer_leaves, self._peer_said_at = draining.is_on and (draining.leaves or None), now

    def peer_greets(self, now: int) -> None:
        """`entlink start` greets for a node, which is then missed if it cannot start."""
        if self.peer_is_stopped:
            self.peer_is_stopped, self._peer_said_at = False, now

    def peer_leaves(self, now: int) -> bool | None:
        """Whether a restart or a move would explain the peer's silence. None if that is unknown."""
        away_ns = now - max(self._peer_said_at, self._peer.heard_at)
        return self._peer_leaves and away_ns < _BACK_WITHIN_NS

    def begin(self, epoch: Epoch) -> None:
        is_untested = bool(epoch.fidelity_loss) and epoch.measured is None
        self.retests = is_untested and (self.rests or self.retests)
        self.note_rest(epoch.rests)
        if epoch.rests:
            self._stop_attempts()

    def note_rest(self, rests: bool) -> None:
        self.rests = rests

    def _stop_attempts(self) -> None:
        """The device forgets its rule. The ends' nonces differ, so the station asks for no test."""
        book, device = self._replica.book, self._hardware.device
        if device.agreed:
            device.send(Begin(book.epoch, self._nonce, self._qubits.held(), HANDOVER_LIMIT_NS))

    def _rest_if_alone(self, _: None, now: int) -> None:
        """No epoch can open without the peer. Its return brings a new session, and so an epoch."""
        if self.rests or not self.is_on:
            return
        is_alone = not self._peer.session or self._peer.is_silent(now)
        if is_alone and self._hardware.device.agreed and not self.orders_to_finish(now):
            if self._peer.session:
                self._peer.reset()
            self.note_rest(True)
            self._stop_attempts()
        else:
            self._peer.probe()
            self._alarms[self._rest_if_alone, None] = now + _LOOK_EVERY_NS

    def orders_to_finish(self, now: int) -> list[Ticket]:
        """Only a lead ends an order, so without it one stays open long after it has failed."""
        self._first_look_at = min(self._first_look_at, now)
        return [
            order.record.ticket
            for order in self._replica.book.open.values()
            if not (_is_finished(order.record) or waits_in_drain(order.record.ticket.terms))
            and now < deadlines.passed_by(order, self._first_look_at)
        ]
