"""A worker's *guests*: the clients' connections whose home is another worker.

Each is an ordinary connection here from when its home's bulletin tells of it. It gets a lane only
once this worker and the client have something to say to each other, and until then its number is
below 0. A lane can overtake the bulletins, so it repeats what they say.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count

import msgspec

from entlink.model.limits import HELLO_WITHIN_NS
from entlink.node.api.requests import Requests
from entlink.node.clients import Clients
from entlink.node.connection import ClientConnection
from entlink.node.workers import messages
from entlink.node.workers.bulletins import Bulletins
from entlink.node.workers.messages import Accepting, Arrived, Bulletin, Lane, Left, Ponged, Tell
from entlink.node.workers.switchboard import STALLED
from entlink.wire.client_messages import Ok

MAX_UNSENT_BYTES = 32 << 20
"""All guests together may have so much output that waits for their lanes."""

_STALLED_LINE = msgspec.json.encode(STALLED) + b"\n"

Origin = tuple[int, int]
"""A connection's home, and its number there."""


@dataclass(slots=True, eq=False)
class _Guest:
    origin: Origin
    connection: ClientConnection
    unsent: bytearray = field(default_factory=bytearray)


class Guests:
    def __init__(
        self,
        requests: Requests,
        clients: Clients,
        worker: int,
        seat: Callable[[int, Arrived], None],
        bulletins: Bulletins,
        tell: Tell,
    ) -> None:
        """`seat` joins the connection of a number to its slot on the board."""
        self._requests, self._clients, self._bulletins = requests, clients, bulletins
        self._worker, self._seat, self._tell = worker, seat, tell
        self._by_origin: dict[Origin, _Guest] = {}
        self._by_number: dict[int, _Guest] = {}
        self._numbers = count(-1, -1)
        self._early: dict[int, dict[int, int]] = {home: {} for home in bulletins.read_through}
        """By home and number, the lanes that came before their bulletins, with those serials."""
        self._leaving: dict[_Guest, int] = {}  # by when the lanes with their last words must come
        self._unsent_bytes = 0

    def read(self, home: int, bulletin: Bulletin, now: int) -> None:
        early = self._early[home]
        for news in bulletin.news:
            origin = home, news.number
            if type(news) is Arrived:
                if news.number not in early:
                    self._greet(origin, news, now)
            elif guest := self._by_origin.get(origin):
                if type(news) is Ponged:
                    self._time(guest.connection, news, now)
                elif type(news) is Accepting:
                    self._accept(guest.connection, news, now)
                elif type(news) is Left and guest.connection.number < 0:
                    self._leaving[guest] = now + HELLO_WITHIN_NS
                    if self._worker not in news.lanes:
                        self._hang_up(guest, now)
        self._early[home] = {number: at for number, at in early.items() if at > bulletin.serial}
        self._bulletins.answer(home, bulletin, now)

    def join(self, lane: Lane, stream: int, now: int) -> tuple[bytes, bool]:
        """Give a guest its lane. Returns what to write there, and whether to close it then."""
        origin = lane.home, lane.arrived.number
        if lane.bulletin > self._bulletins.read_through[lane.home]:
            self._early[lane.home][lane.arrived.number] = lane.bulletin
        if origin not in self._by_origin:
            self._greet(origin, lane.arrived, now)
        guest = self._by_origin[origin]
        connection, unsent = guest.connection, bytes(guest.unsent)
        self._forget(guest)
        if self._clients.connections.pop(connection.number, None) is None:
            return unsent, True
        connection.number, self._clients.connections[stream] = stream, connection
        self._add(_Guest(origin, connection))
        if lane.accepting:
            self._accept(connection, lane.accepting, now)
        return unsent, False

    def keep_for_lane(self, number: int, data: bytes) -> None:
        """Keep the output for a guest that has no lane yet, and ask its home for one."""
        if (guest := self._by_number.get(number)) is None:
            return
        if not guest.unsent:
            self._tell(guest.origin[0], messages.WantLane(guest.origin[1]))
        guest.unsent += data
        self._unsent_bytes += len(data)
        if self._unsent_bytes > MAX_UNSENT_BYTES:
            self._unsent_bytes += len(_STALLED_LINE) - len(guest.unsent)
            guest.unsent[:] = _STALLED_LINE
            guest.connection.reject(STALLED)

    def connection_of(self, origin: Origin) -> ClientConnection | None:
        return guest.connection if (guest := self._by_origin.get(origin)) else None

    def lane_closed(self, stream: int) -> None:
        if guest := self._by_number.get(stream):
            self._forget(guest)

    def keep_house(self, now: int) -> None:
        for guest in [guest for guest, limit in self._leaving.items() if limit <= now]:
            self._hang_up(guest, now)

    def _greet(self, origin: Origin, arrived: Arrived, now: int) -> None:
        self._clients.open(number := next(self._numbers), arrived.made_at, now)
        self._seat(number, arrived)
        self._add(_Guest(origin, connection := self._clients.connections[number]))
        connection.take(arrived.hello, arrived.read_at, self._requests.handlers, now)
        del self._clients.outbox[connection]  # Its home has answered.
        if connection.closed:  # This worker may not have reloaded yet.
            self._clients.outbox[connection] = [STALLED]

    def _accept(self, connection: ClientConnection, accepting: Accepting, now: int) -> None:
        if connection.acceptance or connection.closed:
            return
        connection.take(accepting.accept, accepting.read_at, self._requests.handlers, now)
        events, answer = self._clients.outbox[connection], Ok(accepting.accept.ref)
        if answer not in events:  # Its home has taken it on, and must drop it.
            connection.reject(STALLED)
            events[:] = [STALLED]
        elif len(events) > 1:
            events.remove(answer)
        else:
            del self._clients.outbox[connection]

    def _time(self, connection: ClientConnection, ponged: Ponged, now: int) -> None:
        clock = connection.clock
        if clock.is_shared and not ponged.is_shared:
            clock.unshare()
        clock.is_tested = True
        clock.showed(ponged.reading, ponged.at, now)
        if ponged.round_trip_ns and not connection.closed:
            clock.doubt_ns = 0
            self._clients.lags.believe(connection.app, ponged.round_trip_ns, ponged.is_first, now)

    def _hang_up(self, guest: _Guest, now: int) -> None:
        self._forget(guest)
        if guest.connection.number in self._clients.connections:
            self._clients.forget(guest.connection)
            self._requests.hang_up(guest.connection, now)

    def _add(self, guest: _Guest) -> None:
        self._by_origin[guest.origin] = self._by_number[guest.connection.number] = guest

    def _forget(self, guest: _Guest) -> None:
        del self._by_origin[guest.origin], self._by_number[guest.connection.number]
        self._leaving.pop(guest, None)
        self._unsent_bytes -= len(guest.unsent)
