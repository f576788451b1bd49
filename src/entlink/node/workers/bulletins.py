"""A home tells the other workers about its clients, many at a time.

A restarted hub greets hundreds of clients at once. It would spend seconds on that if each of them
cost every worker a socket, a few wake-ups and pings of its own.

A worker is sent only a few bulletins more than it has noted. Its other news waits here, and is
dropped if its client leaves. So a slow or paused worker costs a bounded amount for each client.
"""

from collections import deque
from collections.abc import Callable, Container
from dataclasses import dataclass, field

from entlink.model.time import MS, NEVER
from entlink.node.connection import ClientConnection
from entlink.node.workers.messages import (
    Accepting,
    Arrived,
    Bulletin,
    ClientNews,
    Left,
    Noted,
    Ponged,
    Tell,
)

_PAUSE_PER_READER_NS = 2 * MS
"""Every worker reads every other's bulletins, so they must be rarer among more workers."""
MAX_UNNOTED = 4
SENDERS_PER_BULLETIN = 256
"""A bulletin takes no more of an application's `accept`s once they have so many senders."""

OnceNoted = Callable[[int, int], None]
"""It is called with each worker that has acted on some news, and the time."""


@dataclass(slots=True)
class _Reader:
    """What one other worker has yet to be told, or to note."""

    news: dict[int, list[ClientNews]] = field(default_factory=dict)
    """By connection, all but its `accept`."""
    accepts: dict[str, dict[int, tuple[Accepting, OnceNoted]]] = field(default_factory=dict)
    """By application, and then by connection."""
    unnoted: deque[tuple[int, list[OnceNoted]]] = field(default_factory=deque)
    """Each bulletin's serial, and what waits for it."""
    is_behind: bool = False

    @property
    def is_due(self) -> bool:
        return self.is_behind and len(self.unnoted) < MAX_UNNOTED

    def next_bulletin(self, serial: int, noted: int) -> Bulletin:
        news, waiting = [each for own in self.news.values() for each in own], []
        for app, accepts in list(self.accepts.items()):
            senders = 0
            while accepts and senders < SENDERS_PER_BULLETIN:
                accepting, once_noted = accepts.pop(next(iter(accepts)))
                senders += len(accepting.accept.senders) or 1
                news.append(accepting)
                waiting.append(once_noted)
            if not accepts:
                del self.accepts[app]
        self.news, self.is_behind = {}, bool(self.accepts)
        self.unnoted.append((serial, waiting))
        is_awaited = bool(waiting) or len(self.unnoted) >= MAX_UNNOTED - 1
        return Bulletin(serial, news, is_awaited, noted)


class Bulletins:
    """Implements `OtherWorkers`."""

    def __init__(self, others: list[int], homed: Container[int], tell: Tell) -> None:
        """`homed` has the numbers of the connections whose home this worker is."""
        self.wake_at = NEVER
        self.serial = 1
        """Each worker's next bulletin has at least this number."""
        self.crowded_until = 0
        """Until then, many clients are returning to the restarted hub."""
        self.read_through = dict.fromkeys(others, 0)
        """The serial of each other worker's latest bulletin."""
        self._homed, self._tell = homed, tell
        self._readers = {other: _Reader() for other in others}
        self._next_at = 0

    def add(self, news: Arrived | Ponged) -> None:
        """Only a connection's arrival, and its first and latest `pong`, need to be kept."""
        for reader in self._readers.values():
            reader.news.setdefault(news.number, [])[2:] = [news]
            self._fall_behind(reader)

    def add_accept(
        self, app: str, accepting: Accepting, workers: list[int], then: OnceNoted
    ) -> None:
        for reader in map(self._readers.__getitem__, workers):
            reader.accepts.setdefault(app, {})[accepting.number] = accepting, then
            self._fall_behind(reader)

    def add_leaving(self, app: str, left: Left) -> None:
        for reader in self._readers.values():
            reader.accepts.get(app, {}).pop(left.number, None)
            if Arrived not in map(type, reader.news.pop(left.number, ())):
                reader.news[left.number] = [left]
                self._fall_behind(reader)

    def send(self, now: int) -> None:
        """Call at `wake_at`."""
        for other, reader in self._readers.items():
            if reader.is_due:
                self._tell(other, reader.next_bulletin(self.serial, self.read_through[other]))
        self.serial += 1
        self._next_at, self.wake_at = now + _PAUSE_PER_READER_NS * len(self._readers), NEVER

    def answer(self, home: int, bulletin: Bulletin, now: int) -> None:
        """Call once this worker has acted on another's bulletin."""
        self.read_through[home] = bulletin.serial
        if bulletin.is_awaited and not self._readers[home].is_due:
            self._tell(home, Noted(bulletin.serial))
        self.noted(home, Noted(bulletin.noted), now)

    def noted(self, worker: int, answer: Noted, now: int) -> None:
        reader = self._readers[worker]
        while reader.unnoted and reader.unnoted[0][0] <= answer.serial:
            for once_noted in reader.unnoted.popleft()[1]:
                once_noted(worker, now)
        if reader.is_due:
            self.wake_at = self._next_at

    def _fall_behind(self, reader: _Reader) -> None:
        reader.is_behind, self.wake_at = True, self._next_at

    def is_timed_elsewhere(self, connection: ClientConnection, now: int) -> bool:
        return connection.number not in self._homed

    def is_crowded(self, now: int) -> bool:
        return now < self.crowded_until

    def ponged(
        self, connection: ClientConnection, round_trip_ns: int, is_first: bool, now: int
    ) -> None:
        is_news = is_first or round_trip_ns or not connection.clock.is_shared
        if connection.number in self._homed and is_news:
            reading, is_shared = connection.clock.at_least(now), connection.clock.is_shared
            self.add(Ponged(connection.number, reading, now, round_trip_ns, is_first, is_shared))
