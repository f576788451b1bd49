"""A home tells the other workers about its clients, many at a time.

A restarted hub greets hundreds of clients at once. It would spend seconds on that if each of them
cost every worker a socket, a few wake-ups and pings of its own.
"""

from collections import deque
from collections.abc import Callable, Container

from entlink.model.time import MS, NEVER
from entlink.node.connection import ClientConnection
from entlink.node.workers.messages import Bulletin, ClientNews, Noted, Ponged, Tell

_PAUSE_PER_READER_NS = 2 * MS
"""Every worker reads every other's bulletins, so they must be rarer among more workers."""


class Bulletins:
    """Implements `OtherWorkers`."""

    def __init__(self, others: list[int], homed: Container[int], tell: Tell) -> None:
        """`homed` has the numbers of the connections whose home this worker is."""
        self.wake_at = NEVER
        self.serial = 1
        """The next bulletin has this number."""
        self.crowded_until = 0
        """Until then, many clients are returning to the restarted hub."""
        self.read_through = dict.fromkeys(others, 0)
        """The serial of each other worker's latest bulletin."""
        self._homed, self._tell = homed, tell
        self._news: list[ClientNews] = []
        self._sent_at = -NEVER
        self._noted = dict.fromkeys(others, 0)
        self._waiting: deque[tuple[int, Callable[[int], None]]] = deque()

    def add(self, news: ClientNews, once_noted: Callable[[int], None] | None = None) -> None:
        """`once_noted` is called with the time, when every other worker has acted on the news."""
        self._news.append(news)
        self.wake_at = self._sent_at + _PAUSE_PER_READER_NS * len(self._noted)
        if once_noted:
            self._waiting.append((self.serial, once_noted))

    def send(self, now: int) -> None:
        """Call at `wake_at`."""
        is_awaited = bool(self._waiting) and self._waiting[-1][0] == self.serial
        for other, serial in self.read_through.items():
            self._tell(other, Bulletin(self.serial, self._news, is_awaited, serial))
        self.serial += 1
        self._news, self._sent_at, self.wake_at = [], now, NEVER

    def answer(self, home: int, bulletin: Bulletin, now: int) -> None:
        """Call once this worker has acted on another's bulletin."""
        self.read_through[home] = bulletin.serial
        if bulletin.is_awaited and not self._news:
            self._tell(home, Noted(bulletin.serial))
        self.noted(home, Noted(bulletin.noted), now)

    def noted(self, worker: int, answer: Noted, now: int) -> None:
        self._noted[worker] = answer.serial
        by_all = min(self._noted.values())
        while self._waiting and self._waiting[0][0] <= by_all:
            self._waiting.popleft()[1](now)

    def is_timed_elsewhere(self, connection: ClientConnection, now: int) -> bool:
        return connection.number not in self._homed

    def is_crowded(self, now: int) -> bool:
        return now < self.crowded_until

    def ponged(
        self, connection: ClientConnection, round_trip_ns: int, is_first: bool, now: int
    ) -> None:
        if connection.number in self._homed and (round_trip_ns or not connection.clock.is_shared):
            reading, is_shared = connection.clock.at_least(now), connection.clock.is_shared
            self.add(Ponged(connection.number, reading, now, round_trip_ns, is_first, is_shared))
