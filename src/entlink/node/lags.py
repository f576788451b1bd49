"""How slow each application is to take its pairs and to let them go, for the leads to allow for.

Hand-overs show it. Before the first, and when its orders are refused for being slow, pings do.
"""

from collections.abc import Callable, Container
from dataclasses import dataclass, field
from heapq import heappop, heappush, nlargest
from operator import attrgetter
from typing import Protocol

from entlink.link.load import Load
from entlink.model.delays import ONE_WAY, STALL_NS, Delay, Lag, Samples, coarse
from entlink.model.time import MS, NEVER, SECOND, US
from entlink.node.connection import ClientConnection

_QUICK_NS, _SWOLLEN_NS = 800 * US, 4 * MS
_CREDIBLE_NS = 20 * MS
"""One ping alone is believed only up to this."""
_UNREAD_NS = 100 * MS
"""A connection that keeps a ping for longer is not far but idle, and does not count."""
_FIRST_PAUSE_NS, _LONGEST_DISTRUST_NS = 100 * MS, 1700 * MS
_LAST_OPENING_PAUSE_NS = 2 * SECOND
_PING_GAP_NS, _PINGS_AT_ONCE = MS, 8
"""Pings that can wait leave this far apart, after a first few, so that a crowd stalls nobody."""
_SAMPLED, _GOLDEN_RATIO = 64, 0.6180339887
"""A lag is the whole application's, so only about so many of its connections are pinged again."""
_LEAST_NS = 100 * US
_EVEN_NS, _UNEVEN_NS = MS // 2, 3 * MS
"""Every plan allows for pings that differ by the first. Software adds up to the second each way."""
_MISSED_BY = 3
"""A missed hand-over shows only that it would have taken longer than it had."""


@dataclass(slots=True)
class _LagSamples:
    taking: Samples = field(default_factory=lambda: Samples(_LEAST_NS))
    overstay: Samples = field(default_factory=lambda: Samples(_LEAST_NS))
    retime_at: int = 0
    slow_since: int = NEVER
    last_ns: int = 0
    last_ping_ns: int = 0

    def distrust_ns(self, now: int) -> int:
        """Quick pings must not hide a slow reader, so they wait half as long as it has been so."""
        return min((now - self.slow_since) // 2, _LONGEST_DISTRUST_NS)

    def guess(self, round_trip_ns: int, took_ns: int, now: int) -> None:
        """Before the first hand-over, each ping replaces all that earlier ones showed.

        Pairs go one way, and their time limit loses the other to doubt about the clock. The best
        ping counts as usual. The latest `took_ns`, and the last two show how uneven they are.
        """
        self.taking = Samples(round_trip_ns)
        self.taking.add(round_trip_ns, now)
        was_paused = self.last_ping_ns > took_ns + 2 * _UNEVEN_NS
        range_ns, self.last_ping_ns = abs(took_ns - self.last_ping_ns * (not was_paused)), took_ns
        more_ns = min(2 * max(range_ns - _EVEN_NS, 0), 3 * round_trip_ns, _UNEVEN_NS)
        self.taking.delay = Delay(round_trip_ns, round_trip_ns + more_ns)
        self._assume_overstay(round_trip_ns, 3 * round_trip_ns)

    def correct(self, round_trip_ns: int, is_first: bool, now: int) -> None:
        """Once hand-overs have been timed, a ping has only to show that a slow spell is over."""
        taking_ns, overstay = int(round_trip_ns * ONE_WAY), self.overstay.delay
        if is_quicker := 3 * taking_ns < self.taking.delay.slow_ns:
            # It starts afresh, but one more slow hand-over will be the second.
            self.taking = Samples(max(self.last_ns, taking_ns))
        elif is_first and taking_ns > 3 * self.taking.delay.slow_ns:
            self.taking = Samples(taking_ns)  # Its earlier clients were nearer.
        # No ping shows how long it keeps qubits. The next release will, or it wears off.
        if is_quicker and overstay.slow_ns > 3 * round_trip_ns:
            self.overstay = Samples(overstay.usual_ns, overstay.slow_ns, overstay.slow_ns)
            self.overstay.delay = overstay
        elif taking_ns < overstay.slow_ns or self.overstay.at < 0:
            self._assume_overstay(round_trip_ns, max(overstay.slow_ns // 2, 3 * round_trip_ns))
        self.taking.add(taking_ns, now)

    def _assume_overstay(self, usual_ns: int, slow_ns: int) -> None:
        self.overstay = Samples(slow_ns)
        self.overstay.delay = Delay(coarse(usual_ns), coarse(slow_ns))


@dataclass(slots=True)
class _Pinging:
    sent_at: int | None = None
    next_at: int = NEVER
    pause_ns: int = 0
    best_ns: int = _CREDIBLE_NS


class OtherWorkers(Protocol):
    """Of a node's several workers, only one times a connection that opens."""

    def is_timed_elsewhere(self, connection: ClientConnection, now: int) -> bool: ...

    def is_crowded(self, now: int) -> bool: ...

    def ponged(
        self, connection: ClientConnection, round_trip_ns: int, is_first: bool, now: int
    ) -> None: ...


class Lags:
    def __init__(self, connections: dict[str, dict[str, ClientConnection]], load: Load) -> None:
        """`connections` are by application, then by client."""
        self.by_app: dict[str, Lag] = {}
        self.announce: Callable[[str], None] = lambda _: None
        """This is called with each application whose new lag the leads should hear of soon."""
        self.wake_at = NEVER
        self.shared: OtherWorkers | None = None
        self._connections = connections
        self._load = load
        self._apps: dict[str, _LagSamples] = {}
        self._pinging: dict[ClientConnection, _Pinging] = {}
        self._due: list[tuple[int, int, ClientConnection]] = []  # a heap
        self._booked_to = self._bookings = 0
        load.on_calm.append(self._retime_the_slow)

    def opened(self, connection: ClientConnection, now: int) -> None:
        if not (self.shared and self.shared.is_timed_elsewhere(connection, now)):
            self._pinging[connection] = _Pinging(now)
            connection.ping(now)

    def closed(self, connection: ClientConnection) -> None:
        self._pinging.pop(connection, None)

    def keep_only(self, applications: Container[str]) -> None:
        for app in [app for app in self._apps if app not in applications]:
            del self._apps[app]
            self.by_app.pop(app, None)

    def taken(self, app: str, after_ns: int, now: int, *, in_time: bool) -> None:
        state = self._apps.get(app) or self._apps.setdefault(app, _LagSamples())
        # On a node that runs late itself, even a quick reader misses hand-overs.
        if (in_time or self._load.strain.was_late) and after_ns < _CREDIBLE_NS:
            state.slow_since = NEVER
        else:
            state.slow_since = min(state.slow_since, now)
            state.retime_at = now + state.distrust_ns(now)
        if after_ns > STALL_NS:
            self._load.hand_overs.taken(after_ns - state.taking.delay.usual_ns, app, now)
        state.last_ns = max(after_ns, _LEAST_NS) * (1 if in_time else _MISSED_BY)
        if state.taking.add(state.last_ns, now):
            self._publish(app, state)
            if not in_time:
                self.announce(app)

    def freed(self, app: str, late_ns: int, now: int) -> None:
        """`late_ns` is how far the release came after the herald plus the ordered hold."""
        if (state := self._apps.get(app)) and state.overstay.add(max(late_ns, _LEAST_NS), now):
            self._publish(app, state)

    def retime(self, app: str, now: int, at_once: int = _PINGS_AT_ONCE) -> None:
        """So many of its connections, those last heard from, are pinged `at_once`."""
        if (state := self._apps.get(app)) and now >= state.retime_at:
            state.retime_at = now + max(state.distrust_ns(now), _FIRST_PAUSE_NS)
            # Before the first hand-over, only further pings can undo a slow one.
            pause_ns = _LAST_OPENING_PAUSE_NS if state.last_ns else _FIRST_PAUSE_NS
            connections = self._connections.get(app, {}).values()
            first = nlargest(at_once, connections, key=attrgetter("heard_at"))
            for connection in dict.fromkeys([*first, *filter(self._is_sampled, connections)]):
                pinging = self._pinging.setdefault(connection, _Pinging())
                pinging.pause_ns, pinging.best_ns = pause_ns, NEVER
                if connection in first:
                    self._ping(connection, pinging, now)
                elif pinging.next_at == NEVER:
                    self._book(connection, pinging, now, now)

    def ponged(self, connection: ClientConnection, reading: int, now: int) -> None:
        """The best so far counts, so a crowd that dials at once is soon forgotten."""
        pinging = self._pinging.get(connection)
        if pinging is None or pinging.sent_at is None:
            return
        round_trip_ns, believed_ns = connection.clock.answered_by(reading, now) - pinging.sent_at, 0
        if round_trip_ns <= _UNREAD_NS:
            believed_ns = self._weigh(connection, pinging, round_trip_ns, now)
            is_best = round_trip_ns < pinging.best_ns or not pinging.pause_ns
            pinging.best_ns = round_trip_ns if is_best else pinging.best_ns
        if self.shared:
            self.shared.ponged(connection, believed_ns, not pinging.pause_ns, now)
        pinging.sent_at = None
        is_done = round_trip_ns <= _QUICK_NS or pinging.pause_ns >= _LAST_OPENING_PAUSE_NS
        if is_done or not self._is_sampled(connection):
            del self._pinging[connection]
        else:
            self._book(connection, pinging, now + pinging.pause_ns, now)
            pinging.pause_ns = max(2 * pinging.pause_ns, _FIRST_PAUSE_NS)

    def ordered(self, connection: ClientConnection, reading: int, now: int) -> None:
        """An order that answers the welcome can overtake the first pong, and says as much."""
        pinging = self._pinging.get(connection)
        if pinging and pinging.sent_at and not pinging.pause_ns:
            took_ns = connection.clock.answered_by(reading, now) - pinging.sent_at
            if 0 < took_ns <= _UNREAD_NS:
                self._weigh(connection, pinging, took_ns, now)

    def advance(self, now: int) -> None:
        """Call at `wake_at`."""
        due, left = self._due, _PINGS_AT_ONCE
        while due and due[0][0] <= now and left:
            at, _, connection = heappop(due)
            if (pinging := self._pinging.get(connection)) and pinging.next_at == at:
                self._ping(connection, pinging, now)
                left -= 1
        self.wake_at = max(due[0][0], now + _PING_GAP_NS * (not left)) if due else NEVER

    def _is_sampled(self, connection: ClientConnection) -> bool:
        count = len(self._connections.get(connection.app, ()))
        return count * (connection.number * _GOLDEN_RATIO % 1) < _SAMPLED

    def _ping(self, connection: ClientConnection, pinging: _Pinging, now: int) -> None:
        pinging.sent_at, pinging.next_at = now, NEVER
        connection.ping(now)

    def _book(self, connection: ClientConnection, pinging: _Pinging, at: int, now: int) -> None:
        """Places of connections that have closed are given again, so the wait has a bound."""
        last_at = min(self._booked_to, now + len(self._pinging) * _PING_GAP_NS)
        self._booked_to = max(last_at, now - _PINGS_AT_ONCE * _PING_GAP_NS) + _PING_GAP_NS
        self._bookings += 1
        pinging.sent_at, pinging.next_at = None, max(at, self._booked_to)
        heappush(self._due, (pinging.next_at, self._bookings, connection))
        self.wake_at = min(self.wake_at, pinging.next_at)

    def _retime_the_slow(self, now: int) -> None:
        """An application may have seemed slow only because its machine was short of CPU."""
        for app, lag in self.by_app.items():
            if lag.taking.slow_ns > _SWOLLEN_NS:
                self._apps[app].slow_since, self._apps[app].retime_at = NEVER, 0
                self.retime(app, now, at_once=0)

    def _weigh(self, client: ClientConnection, pinging: _Pinging, took_ns: int, now: int) -> int:
        """A client with the node's clock is not far, so in a crowd its ping times the crowd."""
        if client.clock.is_shared and self.shared and self.shared.is_crowded(now):
            return 0
        round_trip_ns = min(took_ns, pinging.best_ns)
        # The node's own waits are no lag of the application.
        round_trip_ns = max(round_trip_ns - 4 * self._load.strain.waits.slow_ns, _LEAST_NS)
        self.believe(client.app, round_trip_ns, not pinging.pause_ns, now, took_ns)
        return round_trip_ns

    def believe(
        self, app: str, round_trip_ns: int, is_first: bool, now: int, took_ns: int = 0
    ) -> None:
        """A ping of one of the application's connections has taken so long."""
        if round_trip_ns > _QUICK_NS or app in self._apps:
            state = self._apps.setdefault(app, _LagSamples())
            if state.last_ns:
                state.correct(round_trip_ns, is_first, now)
            else:
                state.guess(round_trip_ns, took_ns or round_trip_ns, now)
            before = self.by_app.get(app)
            self._publish(app, state)
            if self.by_app[app] != before:
                self.announce(app)

    def _publish(self, app: str, state: _LagSamples) -> None:
        overstay = state.overstay.delay if state.overstay.delay.slow_ns else Lag().overstay
        self.by_app[app] = Lag(state.taking.delay, overstay)
