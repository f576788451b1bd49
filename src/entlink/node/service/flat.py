"""The steps of an order that meets no hitch, each in one function that runs little code.

A stored order with one grant begins *flat*. A wake-up costs whatever code it touches, so a flat
order's step does just what the general review would find to be missing.

    it is shared         tell its client, and arm its grant
    a client has pairs   tell the peer, and say `complete` once the receiver has them all
    it is fulfilled      tell the peer, and sync its record, at the peer perhaps after a leeway
    that is safe         tell both clients, and archive the order

A step that finds anything else passes its input to the general machinery, which *inflates* the
order for good. That needs no conversion, as both keep the same state and send the same messages.
tests/link/test_flat_path.py holds them to that.
"""

from entlink.link.end import End
from entlink.link.leeway import leeway_of_verdict
from entlink.link.order import LinkOrder
from entlink.link.role import Handler
from entlink.link.steps import Steps
from entlink.model.slotted import Slotted
from entlink.node.connection import ClientConnection
from entlink.node.service.placing import Placing
from entlink.node.service.readers import Readers
from entlink.node.service.verdicts import Verdicts
from entlink.wire import client_messages as client
from entlink.wire.channel import Pace
from entlink.wire.records import (
    RECEIVER,
    REQUESTER,
    Accepted,
    AckCursor,
    Acked,
    Decided,
    RecordedVerdict,
)

_LATER, _TWICE = Pace.LATER, Pace.TWICE
_FULFILLED = RecordedVerdict("fulfilled")


class FlatPath(metaclass=Slotted):
    def __init__(
        self, end: End, steps: Steps, placing: Placing, readers: Readers, verdicts: Verdicts
    ) -> None:
        self._end, self._replica, self._orders = end, end.replica, end.book.open
        self._steps = steps
        self._placing = placing
        self._readers, self._by_order = readers, readers.by_order
        self._verdicts = verdicts

    def handlers(self) -> dict[type, Handler]:
        return {Accepted: self._on_accepted, Acked: self._on_acked, Decided: self._on_decided}

    def _on_accepted(self, accepted: Accepted, now: int) -> None:
        if not ((order := self._orders.get(accepted.name)) and order.is_flat):
            self._steps.on_accepted(accepted, now)
            return
        self._replica.fold(order, accepted)
        if order.record.book:
            self._end.share(order, now)

    def shared(self, order: LinkOrder, now: int) -> None:
        if order.record.receiver_bases is None and not order.is_shared:
            self._end.changed(order, now)
            return
        if order.side == REQUESTER:
            self._placing.acknowledged(order, now)
        self._readers.tell_admission(order, self._by_order[order.name], now)

    def ack(self, connection: ClientConnection, ack: client.Ack, now: int) -> bool:
        """Returns whether it has taken the request. Every pair so far has been sent as good."""
        order, through = self._orders.get(ack.order), ack.through
        if not (order and order.is_flat) or ack.lost or ack.settled or ack.last:
            return False
        record, side = order.record, order.side
        is_plain = ack.opened == record.opened and ack.submitted is None
        is_new = record.cursors[side].through < through <= order.heralded
        if not (is_plain and is_new) or (terms := record.ticket.terms).round is not None:
            return False
        self._readers.taken(order, through, (), min(connection.clock.local_after(ack.now), now))
        completes = side == RECEIVER and through == terms.pairs
        acked = Acked(order.name, side, AckCursor(through))
        self._replica.fold(order, acked, _TWICE if completes else _LATER)
        if completes:
            connection.incoming.discard(order.name)
        if self._end.leads and record.commits:  # The order has just been sealed.
            self._end.role.advance(order, now)
        return True

    def _on_acked(self, acked: Acked, now: int) -> None:
        order, cursor, end = self._orders.get(acked.name), acked.cursor, self._end
        if not (order and order.is_flat) or cursor.lost or cursor.through > order.heralded:
            self._steps.on_acked(acked, now)
            return
        self._replica.fold(order, acked)
        record = order.record
        if record.ticket.terms.use_within_ms:  # which counts from this
            end.qubits.heard_there(order, (), now)
        if record.ended and order.side == REQUESTER:
            end.watch.forget(order)
            reader = self._by_order[order.name]
            if cursor.through == record.committed and not reader.concluded:
                reader.concluded = True
                reader.connection.send(client.Complete(order.name, record.committed))
        if end.leads and record.commits:
            end.role.advance(order, now)

    def verdict(self, holder: ClientConnection, said: client.Verdict, now: int) -> bool:
        """Returns whether it has taken the request. `fulfilled` is true of what both have had."""
        order, reader = self._orders.get(said.order), self._by_order.get(said.order)
        if not (order and order.is_flat and reader and reader.connection is holder):
            return False
        record = order.record
        is_plain = said.opened == record.opened and said.submitted is None and not said.client
        is_due = reader.concluded and not (record.commits or record.verdict)
        if not (is_plain and is_due and said.outcome == "fulfilled"):
            return False
        after_us = self._verdicts.count(order, holder, said, _FULFILLED, now)
        self._verdicts.unrecorded[order.name] = [holder]
        decided = Decided(order.name, _FULFILLED, after_us)
        leeway = leeway_of_verdict(self._end, decided, now)
        self._replica.fold(order, decided, _LATER if leeway else self._replica.with_sync(), leeway)
        self._end.host.log.hurry()
        return True

    def _on_decided(self, decided: Decided, now: int) -> None:
        order = self._orders.get(decided.name)
        is_due = order and order.is_flat and order.record.ended and not order.record.commits
        if not (order and is_due) or order.record.verdict or decided.verdict != _FULFILLED:
            self._steps.on_decided(decided, now)
            return
        self._replica.fold(order, decided, None, leeway_of_verdict(self._end, decided, now))
        self._end.watch.forget(order)

    def fulfilled(self, order: LinkOrder, now: int) -> None:
        """Both disks have the verdict."""
        name = order.name
        connection = self._by_order.pop(name).connection
        connection.reading.pop(name, None)
        if order.side == RECEIVER:
            connection.send(client.Ended(name, "fulfilled", None, order.record.committed))
        else:
            del self._verdicts.unrecorded[name]
            connection.send(client.Recorded(name))
        if self._end.leads:
            self._end.role.advance(order, now)
