"""Hands a leg's set over again once its holder has chosen the round, which can be long after T.

    holder -- choose --> its node <-- Chosen --> the receiver's node

Each end tells the other in `Chosen` that it will keep its halves until a new T. An end that has
given its word and has the other's sends the set to its client again. An end that cannot give its
word stays silent, so the set is lost at both ends.

An early choice stays open until the receiver's turn has come. The receiver then gets the set anew.
"""

from dataclasses import dataclass

from entlink.hardware.device import Keep, Kept
from entlink.link.end import End
from entlink.link.hardware.qubits import Hold, kept_until
from entlink.link.order import LinkOrder
from entlink.link.role import Handler
from entlink.model.slot import HANDOVER_LIMIT_NS
from entlink.model.time import MAX_DRIFT, MS
from entlink.node.connection import ClientConnection
from entlink.node.lags import Lags
from entlink.node.service import handover
from entlink.node.service.prospects import is_called_off
from entlink.node.service.readers import Readers
from entlink.wire.channel import Pace
from entlink.wire.client_messages import Ack, Choose
from entlink.wire.peer_messages import Chosen
from entlink.wire.records import RECEIVER, REQUESTER

_LOOK_AGAIN_NS = MS // 2
"""A choice that waits for a herald or a `pong` is looked at so often."""


@dataclass(slots=True)
class _Choice:
    limit: int
    """The new T, on the link's clock."""
    is_early: bool
    has_peers_word: bool
    has_own_word: bool = False
    asked_about: int | None = None
    """The first of the halves that the device has been asked about."""
    has_devices_word: bool = False


class Choices:
    def __init__(self, end: End, readers: Readers, lags: Lags) -> None:
        self._end = end
        self._readers = readers
        self._lags = lags
        self._open: dict[LinkOrder, _Choice] = {}  # Each goes at its limit, if not before.

    def handlers(self) -> dict[type, Handler]:
        return {Chosen: self._on_chosen, Kept: self._on_kept}

    def choose(self, connection: ClientConnection, request: Choose, now: int) -> None:
        """A restart resets halves only after the limit of a hand-over, so that bounds the new T."""
        order = self._end.book.open.get(request.order)
        if not order or order.side != REQUESTER or not self._may_hand_over(order):
            return
        hold, is_reader = (
            self._end.qubits.sent_set(order),
            self._readers.connection_of(order) is connection,
        )
        if is_reader and (choice := self._open.get(order)) and choice.is_early > request.early:
            choice.is_early = False
            if choice.has_own_word:
                self._end.peer.send(Chosen(order.name, choice.limit, is_early=False), Pace.URGENT)
        if not is_reader or self._was_chosen(order):
            return
        if hold and request.came_last:
            said_at = min(connection.clock.local_after(request.now), now)
            self._lags.taken(order.app, said_at - hold.since, said_at, in_time=True)
        limit = min(self._end.clock.at_least(now) + HANDOVER_LIMIT_NS, order.due)
        self._open[order] = _Choice(limit, request.early, has_peers_word=False)
        self._advance(order, now)

    def taken(self, order: LinkOrder, connection: ClientConnection, ack: Ack, now: int) -> None:
        """A holder that takes its set at once has thereby chosen the round."""
        is_new = ack.through >= order.record.ticket.terms.pairs and not _is_taken(order)
        if is_new and self._end.qubits.sent_set(order):
            self.choose(connection, Choose(order.name, self._end.config.peer, now=ack.now), now)

    def _on_chosen(self, chosen: Chosen, now: int) -> None:
        order = self._end.book.open.get(chosen.name)
        is_new = order and order.side == RECEIVER and not self._was_chosen(order)
        if order and (is_new or order in self._open):
            new = _Choice(chosen.limit, chosen.is_early, has_peers_word=True)
            choice = self._open.setdefault(order, new)
            choice.is_early &= chosen.is_early
            choice.limit, choice.has_peers_word = min(choice.limit, chosen.limit), True
            self._advance(order, now)

    def _on_kept(self, kept: Kept, now: int) -> None:
        self._end.heralds.kept(kept, now)
        for order, choice in list(self._open.items()):
            if choice.asked_about == kept.first and kept.has_all:
                choice.has_devices_word = True
                self._advance(order, now)

    def _advance(self, order: LinkOrder, now: int) -> None:
        end, choice, hold = self._end, self._open[order], self._end.qubits.sent_set(order)
        if self._may_hand_over(order) and now < end.clock.local_before(choice.limit):
            is_due = end.grants.generation and not choice.has_own_word
            if is_due and self._has_set(order, hold, choice):
                self._give_word(order, hold, choice, now)
            is_agreed = choice.has_own_word and choice.has_peers_word
            if not (is_agreed and self._send_again(order, hold, choice, now)):
                end.alarms[self._advance, order] = now + _LOOK_AGAIN_NS
                return
            if choice.is_early:
                end.alarms.pop((self._advance, order), None)
                end.alarms[self._close, order] = end.clock.local_before(choice.limit)
                return
        self._close(order, now)

    def _close(self, order: LinkOrder, _: int) -> None:
        del self._open[order]
        self._end.alarms.pop((self._advance, order), None)
        self._end.alarms.pop((self._close, order), None)

    def _was_chosen(self, order: LinkOrder) -> bool:
        hold = self._end.qubits.sent_set(order)
        return order in self._open or bool(hold and hold.chosen_limit)

    def _may_hand_over(self, order: LinkOrder) -> bool:
        end, record = self._end, order.record
        is_over = record.verdict or record.failure or order.is_spoilt
        is_stopped = record.notes.cancelled or order.cancelled or end.is_removed
        return end.clock.known and not (is_over or is_stopped)

    def _has_set(self, order: LinkOrder, hold: Hold | None, choice: _Choice) -> bool:
        """Until the first T, the herald vouches for the halves. After that only the device can."""
        if hold is None:  # The application has used the set up, unless its herald is late.
            return _is_taken(order) and bool(order.sent)
        if is_called_off(self._end, order):
            return False
        if choice.limit <= hold.herald.limit or choice.has_devices_word:
            return True
        if choice.asked_about != (halves := [*hold.halves.values()])[0]:
            choice.asked_about = halves[0]
            until = kept_until(hold.herald, order.record.ticket.terms)
            self._end.hardware.device.send(Keep(halves, until))
        return False

    def _give_word(self, order: LinkOrder, hold: Hold | None, choice: _Choice, now: int) -> None:
        end, choice.has_own_word = self._end, True
        if hold:
            latest = now + int(HANDOVER_LIMIT_NS * (1 + MAX_DRIFT))
            hold.chosen_limit = min(end.clock.local_after(choice.limit), latest)
        end.peer.send(Chosen(order.name, choice.limit, choice.is_early), Pace.URGENT)

    def _send_again(self, order: LinkOrder, hold: Hold | None, choice: _Choice, now: int) -> bool:
        """Returns False if the set waits for a fresh reading of its client's clock."""
        connection, terms = self._readers.connection_of(order), order.record.ticket.terms
        is_waiting = not (_is_taken(order) or is_called_off(self._end, order))
        if not (is_waiting and hold and connection and connection.client == hold.sent_to):
            return True
        clock, limit = connection.clock, self._end.clock.local_before(choice.limit)
        if clock.blur_ns(connection.heard_at, now) > (limit - now) / 4:
            connection.ping(now)
            return False
        pairs = handover.stored_pairs(self._end, hold, limit, connection, now)
        usable_ns = terms.hold_ns - int((terms.use_within_ms or 0) * MS)
        pairs.deliver_by = min(pairs.deliver_by, pairs.born[-1] + usable_ns)
        pairs.chosen, hold.chosen_at = True, min(hold.chosen_at, now)
        pairs.early = hold.is_early = choice.is_early and order.side == RECEIVER
        connection.send(pairs)
        return True


def _is_taken(order: LinkOrder) -> bool:
    return order.cursor.through >= order.record.ticket.terms.pairs
