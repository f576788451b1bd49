"""What a new connection has yet to be told, a few orders at a time for each link.

Requests for a link that is down wait at the node, which hangs up on a client that has too many.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator

from entlink.client.live_order import LiveOrder

MAX_REPEATING = 256


class ReconnectBacklog:
    def __init__(self, awaits_answer: Callable[[LiveOrder], bool]) -> None:
        self.by_peer: dict[str, deque[LiveOrder]] = {}
        self._sent: dict[str, list[LiveOrder]] = {}
        self._awaits_answer = awaits_answer

    def restart(self, orders: Iterable[LiveOrder]) -> None:
        self.by_peer, self._sent = {}, {}
        for order in filter(self._awaits_answer, orders):
            self.by_peer.setdefault(order.peer, deque()).append(order)

    def take(self) -> Iterator[LiveOrder]:
        """The next few, as earlier ones are answered."""
        for peer, line in list(self.by_peer.items()):
            sent = self._sent[peer] = list(filter(self._awaits_answer, self._sent.get(peer, ())))
            while line and len(sent) < MAX_REPEATING:
                if self._awaits_answer(order := line.popleft()):
                    sent.append(order)
                    yield order
            if not line:
                del self.by_peer[peer], self._sent[peer]
