"""The orders that a client leaves, and what it must still tell its node about them.

A node keeps a `let_go` only in memory, so each new connection is told again. The last
acknowledgements and cancels are repeated until a `sync` shows that the node's disk has them.
"""

from typing import NamedTuple, TypeVar

from entlink.client.book import OrderBook
from entlink.client.live_order import LiveOrder
from entlink.client.outbox import Outbox
from entlink.model.orders import MAX_DEADLINE_MS
from entlink.model.time import MS
from entlink.wire.client_messages import Ack, Cancel, LetGo, Sync

K = TypeVar("K")
V = TypeVar("V")

MAX_LEAVINGS = 1024
"""Past this, the oldest is forgotten."""


class _Left(NamedTuple):
    until: int
    peer: str
    is_own: bool
    offer_again: bool


class Leavings:
    def __init__(self, out: Outbox, orders: OrderBook) -> None:
        self.needs_sync = False
        """Whether something has been said that no `sync` covers."""
        self._sync_ref: int | None = None  # This connection has yet to answer that `sync`.
        self._left: dict[str, _Left] = {}
        self._words: dict[tuple[str, type], Ack | Cancel] = {}
        self._syncing: dict[tuple[str, type], Ack | Cancel] = {}
        self._out, self._orders = out, orders

    @property
    def are_safe(self) -> bool:
        return self._sync_ref is None and not self.needs_sync

    def let_go(self, order: LiveOrder, now: int, *, is_unseen: bool = False) -> None:
        """A receiver whose `resume` had no answer has not had the order, and may be offered it."""
        is_unseen |= order.resuming
        if self._orders.known.get(order.name) is order and not order.detached:
            offer_again, terms = is_unseen and not order.is_requester, order.stream.terms
            self._out.send(LetGo(order.name, order.peer, offer_again, now=now))
            until = now + 2 * (terms.deadline_ns if terms else MAX_DEADLINE_MS * MS)
            _put(self._left, order.name, _Left(until, order.peer, order.is_requester, offer_again))
            if order.has_acknowledged and not is_unseen:
                self.keep_saying(order.last_ack(now))
        order.detach(now)
        self._orders.remove(order)

    def keep_saying(self, word: Ack | Cancel) -> None:
        """The word is about an order that no `resume` will repeat."""
        _put(self._words, (word.order, type(word)), word)
        self.needs_sync = True

    def take_back(self, name: str) -> None:
        self._left.pop(name, None)

    def welcome_back(self, now: int) -> None:
        """A new `accept` brings back the incoming orders. That is repeated until they have come."""
        for name, left in self._left.items():
            if not (left.is_own or left.offer_again):
                self._left[name] = left._replace(offer_again=True)
                self._out.send(LetGo(name, left.peer, offer_again=True, now=now))

    def repeat(self, now: int) -> None:
        """Tell a new connection, which must also be asked to `sync` anew."""
        words, self._words = self._syncing | self._words, {}
        self.needs_sync, self._sync_ref, self._syncing = not self.are_safe, None, {}
        for word in words.values():
            word.now = now
            self.keep_saying(word)
        for word in self._words.values():
            self._out.send(word)
        self._left = {name: left for name, left in self._left.items() if left.until > now}
        for name, left in self._left.items():
            self._out.send(LetGo(name, left.peer, left.offer_again, now=now))

    def sync_if_due(self, now: int) -> None:
        """One `sync` is out at a time, and only after all that a new connection has to repeat."""
        is_free = self._sync_ref is None and self._out.online and not self._orders.is_repeating
        if self.needs_sync and is_free:
            self._sync_ref, self.needs_sync = self._out.next_ref(), False
            self._syncing, self._words = self._words, {}
            self._out.send(Sync(ref=self._sync_ref, now=now))

    def answered(self, ref: int) -> None:
        if ref == self._sync_ref:
            self._sync_ref, self._syncing = None, {}

    def give_up(self) -> None:
        self.needs_sync, self._sync_ref, self._syncing, self._words = False, None, {}, {}


def _put(table: dict[K, V], key: K, value: V) -> None:
    table[key] = value
    if len(table) > MAX_LEAVINGS:
        del table[next(iter(table))]
