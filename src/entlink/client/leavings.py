"""The orders that a client has let go. Nodes keep that in memory, so each connection is told."""

from collections.abc import Iterator
from typing import NamedTuple

from entlink.client.order import Order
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


class Leavings:
    def __init__(self) -> None:
        self._left: dict[str, _Left] = {}

    def add(self, order: Order, offer_again: bool, now: int) -> None:
        terms = order.stream.terms
        until = now + 2 * (terms.deadline_ns if terms else MAX_DEADLINE_MS * MS)
        self._left[order.name] = _Left(until, order.peer, order.is_requester, offer_again)
        if len(self._left) > MAX_LEAVINGS:
            del self._left[next(iter(self._left))]

    def discard(self, name: str) -> None:
        self._left.pop(name, None)

    def lines(self, now: int) -> Iterator[LetGo]:
        self._left = {name: left for name, left in self._left.items() if left.until > now}
        for name, left in self._left.items():
            yield LetGo(name, left.peer, left.offer_again, now=now)

    def welcome_back(self, now: int) -> Iterator[LetGo]:
        """A new `accept` brings back the incoming ones. That is repeated until they have come."""
        for name, left in self._left.items():
            if not (left.is_own or left.offer_again):
                self._left[name] = left._replace(offer_again=True)
                yield LetGo(name, left.peer, offer_again=True, now=now)
