"""The orders that a client has let go. Nodes keep that in memory, so each connection is told."""

from collections.abc import Iterator

from entlink.client.order import Order
from entlink.model.orders import MAX_DEADLINE_MS
from entlink.model.time import MS
from entlink.wire.client_messages import LetGo

MAX_LEAVINGS = 1024
"""Past this, the oldest is forgotten."""


class Leavings:
    def __init__(self) -> None:
        self._left: dict[str, tuple[int, str, bool]] = {}  # until when, peer, and if it is its own

    def add(self, order: Order, now: int) -> None:
        terms = order.stream.terms
        until = now + 2 * (terms.deadline_ns if terms else MAX_DEADLINE_MS * MS)
        self._left[order.name] = until, order.peer, order.is_requester
        if len(self._left) > MAX_LEAVINGS:
            del self._left[next(iter(self._left))]

    def discard(self, name: str) -> None:
        self._left.pop(name, None)

    def lines(self, now: int) -> Iterator[LetGo]:
        self._left = {name: left for name, left in self._left.items() if left[0] > now}
        for name, (_, peer, _) in self._left.items():
            yield LetGo(name, peer, now=now)

    def welcome_back(self, now: int) -> Iterator[LetGo]:
        """A new `accept` brings back the incoming ones."""
        for name, (_, peer, is_own) in list(self._left.items()):
            if not is_own:
                del self._left[name]
                yield LetGo(name, peer, offer_again=True, now=now)
