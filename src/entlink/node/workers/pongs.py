"""Only a connection's home pings it as it opens, and tells the other workers what that showed.

If every worker pinged every client, a hub that restarts would spend seconds on that alone.
"""

from entlink.model.recent import Recent
from entlink.model.time import MS, NEVER
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.workers.board import SLOTS_PER_WORKER
from entlink.node.workers.messages import Ponged, Pongs, Tell

_TOLD_EVERY_NS = 10 * MS


class SharedPongs:
    def __init__(self, clients: Clients, others: list[int], tell: Tell) -> None:
        self.wake_at = NEVER
        self._clients, self._others, self._tell = clients, others, tell
        self.origins: dict[int, tuple[int, int]] = {}
        """For each lane that has come in, its connection's home and its number there."""
        self._untold: list[Ponged] = []
        self._told_at = -NEVER
        self._early = Recent[tuple[int, int], Ponged](SLOTS_PER_WORKER)
        """Those that have overtaken their lanes' `hello`."""
        clients.lags.shared = self

    def is_timed_elsewhere(self, connection: ClientConnection, now: int) -> bool:
        origin = self.origins.get(connection.number)
        if origin and (early := self._early.get(origin)):
            self._take_on(early, connection, now)
        return origin is not None

    def ponged(
        self, connection: ClientConnection, round_trip_ns: int, is_first: bool, now: int
    ) -> None:
        if connection.number not in self.origins:
            who = connection.app, connection.client, connection.number
            reading = connection.clock.at_least(now)
            self._untold.append(Ponged(*who, reading, now, round_trip_ns, is_first))
            self.wake_at = self._told_at + _TOLD_EVERY_NS
            self.advance(now)

    def advance(self, now: int) -> None:
        if now >= self.wake_at:
            for other in self._others:
                self._tell(other, Pongs(self._untold))
            self._untold, self._told_at, self.wake_at = [], now, NEVER

    def heard(self, home: int, message: Pongs, now: int) -> None:
        for ponged in message.pongs:
            connection = self._clients.find(ponged.app, ponged.client)
            if connection and self.origins.get(connection.number) == (home, ponged.number):
                self._take_on(ponged, connection, now)
            else:
                self._early.put((home, ponged.number), ponged, now)

    def _take_on(self, ponged: Ponged, connection: ClientConnection, now: int) -> None:
        clock = connection.clock
        clock.sent_at(ponged.reading + int((now - ponged.at) * (1 - clock.drift)) - 1, now)
        if ponged.round_trip_ns:
            clock.doubt_ns = 0
            self._clients.lags.believe(connection.app, ponged.round_trip_ns, ponged.is_first, now)
