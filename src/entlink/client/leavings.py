"""The orders that a client has let go. Nodes keep that in memory, so each connection is told."""

from typing import NamedTuple

from entlink.client.live_order import LiveOrder
from entlink.client.outbox import Outbox
from entlink.model.orders import MAX_DEADLINE_MS
from entlink.model.time import MS
from entlink.wire.client_messages import LetGo

MAX_LEAVINGS = 1024
"""Past this, the oldest is forgotten."""


class _Left(NamedTuple):
    until: int
    peer: str
    is_own: bool
    offer_again: bool
    opened: int


class Leavings(dict[str, _Left]):
    """The keys are the orders' names."""

    def __init__(self, out: Outbox) -> None:
        self._out = out

    def add(self, order: LiveOrder, offer_again: bool, now: int) -> None:
        terms = order.stream.terms
        until = now + 2 * (terms.deadline_ns if terms else MAX_DEADLINE_MS * MS)
        left = _Left(until, order.peer, order.is_requester, offer_again, order.opened)
        if not (order.holding and order.outcome):  # Old disks may yet ask that one for its verdict.
            self[order.name] = left
        if len(self) > MAX_LEAVINGS:
            del self[next(iter(self))]
        self._say(order.name, left, now)

    def repeat(self, now: int) -> None:
        for name in [name for name, left in self.items() if left.until <= now]:
            del self[name]
        for name, left in self.items():
            self._say(name, left, now)

    def welcome_back(self, now: int) -> None:
        """A new `accept` brings back the incoming orders. That is repeated until they have come."""
        for name, left in self.items():
            if not (left.is_own or left.offer_again):
                self[name] = left._replace(offer_again=True)
                self._say(name, self[name], now)

    def _say(self, name: str, left: _Left, now: int) -> None:
        self._out.send(LetGo(name, left.peer, left.offer_again, left.opened, now=now))
