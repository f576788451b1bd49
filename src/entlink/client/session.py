"""The client protocol without I/O. This file has the application's calls.

`conversation.py` has the rest, and says how a host runs a session.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any

from entlink.client.blocks import Block
from entlink.client.book import kind_of
from entlink.client.codec import check, check_order
from entlink.client.conversation import Conversation
from entlink.client.errors import (
    ClientClosed,
    InvalidRequest,
    Refused,
)
from entlink.client.live_order import LiveOrder, live
from entlink.client.order import ClientOrder
from entlink.client.questions import Question as Question
from entlink.client.standing import StandingOrder
from entlink.client.stream import Cursor
from entlink.client.unrecorded import Unrecorded
from entlink.model.names import MADE_UP
from entlink.model.orders import Reason, Terms
from entlink.model.physics import Basis
from entlink.system.lifeline import Lifeline
from entlink.wire import client_messages as wire

MAX_OPEN_ORDERS = 8_192


class Session(Conversation):
    """One client of one application, across any number of connections to its node."""

    def show_life(self, lifeline: str = "") -> str:
        """Let others tell when this one is gone. Returns its lifeline, which a host may give."""
        if lifeline:
            self._out.lifeline = lifeline
        elif self._lifeline is None and not self.closed:
            self._lifeline = Lifeline()
            self._out.lifeline = self._lifeline.text
        return self._out.lifeline

    def open_order(self, name: str) -> ClientOrder | None:
        return self._orders.open.get(name)

    def known_order(self, name: str) -> ClientOrder | None:
        return self._orders.known.get(name)

    def unanswered_orders(self) -> list[ClientOrder]:
        """The orders that are being placed or resumed."""
        return [each for each in self._orders.open.values() if each.is_unanswered or each.resuming]

    def is_recording(self, name: str) -> bool:
        """Whether its verdict on the order is on its way. It cannot resume it until then."""
        decided = self._orders.unrecorded.get(name)
        return decided is not None and decided.chance is not None

    def own_refusal(self, name: str) -> wire.Status | None:
        """What a look-up says of an order that this client has refused in its node's place."""
        if (found := self._holdback.refused.get(name)) is None:
            return None
        request, quote = found
        return wire.Status(name, "unknown", peer=request.peer, terms=request.terms, refusal=quote)

    def peer_of(self, name: str) -> str | None:
        """Where this client has placed or received the order, if it remembers."""
        order = self._orders.known.get(name)
        return order.peer if order and order.opened else None

    def place(
        self,
        peer: str,
        receiver: str,
        terms: Terms,
        now: int,
        *,
        id: str | None = None,
        bases: Sequence[Basis] = wire.DEFAULT_BASES,
        submitted: int | None = None,
        may_repeat: bool = False,
        new_id: bool = False,
        unique_id: bool = False,
        window: str = "",
        called: int | None = None,
    ) -> LiveOrder:
        """Order from `receiver` at the node `peer`. The deadline runs from `submitted`, or now.

        Without an `id`, a short stored order gets a ticket's, and need wait for no disk.
        Say `may_repeat` if an earlier client may have used the `id`. No answer is then no failure.
        Say `new_id` if the `id` is one that this client has made up, and it has never used it.
        A leg, or the try of a call that waits, gives the time at which that was `called`.
        """
        self.ensure_open()
        submitted = now if submitted is None else min(submitted, now)
        request = wire.Order(
            self.client_id if id is None else id,  # No ID is used up until the order is valid.
            peer,
            receiver,
            terms,
            submitted,
            tuple(bases),
            self._out.lifeline,
            new_id=new_id or id is None,
            unique_id=bool(unique_id),
            window=window,
            called=called,
            now=now,
        )
        request = check_order(request)
        peer, receiver, terms, id = request.peer, request.receiver, request.terms, id and request.id
        if id is not None:
            self._ensure_unused(self._own_prefix + id)
        if peer in self._holdback and (quote := self._holdback.objection(request, may_repeat)):
            request.id = id or self.lanes.made_up_id()  # A lane numbers only what is sent.
            order = self._orders.new(self._own_prefix + request.id, peer, True, kind_of(terms))
            order.withhold(request, quote, now)
            if id is None and called is None:
                self._holdback.refused.put(order.name, (request, quote), now)
            return order
        request.id = id or self.lanes.next_id(peer, receiver, terms)
        order = self._open(self._own_prefix + request.id, peer, True, kind_of(terms))
        order.place(request, may_repeat=may_repeat)
        self._orders.review(order)
        return order

    def gave_up(
        self,
        refusal: Refused,
        receivers: Mapping[str, str],
        terms: Terms,
        window: str,
        called: int,
        now: int,
    ) -> None:
        """A group, or a call that waited, has ended with this refusal. Its node is to count it."""
        peer, why = refusal.peer or next(iter(receivers)), refusal.quote
        assert why.reason is not None
        about = refusal.order.removeprefix(self._own_prefix), peer, receivers[peer], terms
        self._out.send(
            wire.GaveUp(*about, why.reason, why.cause, why.limit, window, called, now=now)
        )

    def resume(
        self, cursor: Cursor, now: int, *, if_gone: str | None = None, report_gap: bool = False
    ) -> LiveOrder:
        """Carry on with a resumable order where an earlier client, now gone, left off.

        With `if_gone`, the node declines unless that client has let go, or had this lifeline.
        With `report_gap`, `take` also gives the positions from the cursor's to the node's.
        """
        self.ensure_open()
        place = cursor.order, cursor.peer, cursor.through, cursor.lost
        deadline, last_seen, settled = cursor.deadline, cursor.last_seen, cursor.settled
        past = last_seen, settled, cursor.period or 0
        check(wire.Resume(*place, 0, False, deadline, *past, opened=cursor.opened, now=now))
        if cursor.order in self._orders.open or self.is_recording(cursor.order):
            raise InvalidRequest(f"this client already has {cursor.order}")
        own = cursor.order.startswith(self._own_prefix)
        kind = LiveOrder if cursor.period is None else StandingOrder
        order = self._open(cursor.order, cursor.peer, own, kind)
        order.resume_from(cursor, if_gone, report_gap, now)
        return order

    def accept(self, senders: Sequence[str], now: int, **limits: Any) -> int:
        """Receive orders from now on, within the limits of `wire.Accept`. Returns a `ref`."""
        self._orders.leavings.welcome_back(now)
        fields = {"senders": tuple(senders), "lifeline": self._out.lifeline, "doubts": True}
        return self.ask(wire.Accept, now, **fields, **limits)

    def take(self, order: ClientOrder, now: int) -> Block | None:
        """The order's next pairs. This is their delivery, and `now` is its time."""
        assert isinstance(order, LiveOrder)
        block = order.take(now)
        self._orders.review(order)
        return block

    def acknowledge(self, order: ClientOrder, through: int, now: int) -> None:
        """The measured pairs before `through` are saved, and the node may erase them."""
        order, before = live(order), order.stream.acknowledged
        order.acknowledge(through, now)
        if (self.closed or order.detached) and order.stream.acknowledged > before:
            self._reports.keep(order, now, with_ack=order.detached)
            self._out.needs_sync = True
            self._reports.sync_if_due(now)

    def cancel(self, order: ClientOrder, now: int) -> None:
        """The outcome follows as usual, and says whether this came in time."""
        (order := live(order)).cancel(now)
        if order.detached:
            self._reports.keep(order, now, with_ack=False)
            self._reports.sync_if_due(now)
        self._orders.review(order)

    def abandon(self, order: ClientOrder, now: int) -> None:
        """Give up placing it. Unlike `cancel`, this spares an earlier client's order of that ID."""
        (order := live(order)).give_up(Reason.CANCELLED, now)
        order.read_to = 0  # Its measured pairs stay for a repeat, unless the node needs their room.
        if order.chance is not None and MADE_UP in order.name:
            order.forfeit(now)
        self._orders.review(order)

    def detach(self, order: ClientOrder, now: int, *, is_unseen: bool = False) -> None:
        """Leave a measured or standing order running, for another client to resume.

        It `is_unseen` if the application gave up on resuming it.
        """
        if not order.is_resumable:
            raise InvalidRequest(
                "only a measured or standing order can be resumed by another client"
            )
        self._let_go(live(order), now, is_unseen=is_unseen)
        self._reports.sync_if_due(now)

    def ask(self, kind: type[Question], now: int, **fields: Any) -> int:
        """Send a question, again after any reconnection. An `Answered` event repeats its `ref`."""
        self.ensure_open()
        return self._questions.ask(kind, fields, now)

    def ask_aside(self, kind: type[Question], now: int, *, send_by: int = 0, **fields: Any) -> int:
        """As `ask`, for a call that has many questions. They count towards no limit on calls."""
        self.ensure_open()
        return self._questions.ask(kind, fields, now, is_aside=True, send_by=send_by)

    def forget(self, ref: int) -> None:
        """Stop waiting for an answer. An `accept` still stands."""
        self._questions.forget(ref)

    def close(self, now: int, *, detach: bool = False) -> None:
        """Cancel this client's orders and free its qubits. The host then lingers until `settled`.

        With `detach`, measured and standing orders are left running, and qubits for their hold.
        """
        self._shut(Reason.CANCELLED, now, detach=detach)
        if not detach:
            self.release(self._out.still_held(now), now)
        for order in self._orders.known.values():
            if order.more_may_follow or order.unrecorded:
                order.leave_late_pairs(now)
        self._reports.close(now)

    def unrecorded(self, now: int) -> list[Unrecorded]:
        """What this client has said, and does not know its node's disk to have."""
        return self._reports.unrecorded(now, is_closed=self.closed)

    def hand_in(self, reports: Iterable[Unrecorded], now: int) -> None:
        """Tell the node what an earlier client left `unrecorded`, until its disk has that."""
        self.ensure_open()
        self._reports.hand_in(reports, now)

    def still_unrecorded(self, reports: Iterable[Unrecorded]) -> list[Unrecorded]:
        return [report for report in reports if report in self._reports]

    def ensure_open(self) -> None:
        if self.closed:
            raise self.rejection or ClientClosed("the client is closed")

    def name_of(self, order: str) -> str:
        """An order's name, given that or this application's own ID for it."""
        return order if "/" in order else self._own_prefix + order

    def _open(self, name: str, peer: str, is_requester: bool, kind: type[LiveOrder]) -> LiveOrder:
        if len(self._orders.open) >= MAX_OPEN_ORDERS:
            raise InvalidRequest(f"this client already has {MAX_OPEN_ORDERS} open orders")
        return self._orders.add(name, peer, is_requester, kind)

    def _ensure_unused(self, name: str) -> None:
        if (earlier := self._orders.known.get(name)) and earlier.declined is None:
            raise InvalidRequest(f"this client has already placed {name}")
