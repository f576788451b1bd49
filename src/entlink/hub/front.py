"""What clients, peers and stations take for a hub's node. It does no I/O.

It admits clients, as a `Node` would, and passes their lines and all datagrams to the workers. Since
all input takes this one way, each worker learns of events in the order in which they came.
"""

import msgspec

from entlink.hub import messages
from entlink.hub.guests import Guest
from entlink.hub.messages import BEAT_NS, ToFront, ToWorker
from entlink.hub.router import Router
from entlink.hub.shares import share_out
from entlink.model.config import NodeConfig
from entlink.model.names import link_name
from entlink.model.time import NEVER
from entlink.node.service.clients import Clients
from entlink.node.service.connection import Connection
from entlink.wire import channel
from entlink.wire.client_messages import LinkState, Request
from entlink.wire.header import channel_prefix

_encode_lines = msgspec.json.Encoder().encode_lines


class FrontOutput(msgspec.Struct):
    to_workers: list[tuple[int, list[ToWorker]]]
    writes: list[tuple[int, bytes]]
    closes: list[int]
    """Connections to close, after the writes."""
    reading: list[tuple[int, bool]]
    """Connections to stop reading, or to read again."""
    wake_at: int = NEVER


class Front:
    def __init__(self, config: NodeConfig, workers: int, now: int) -> None:
        self.link_states: dict[str, LinkState] = {}
        """By peer, as far as the workers have answered the last `survey`."""
        self.surveys_owed = 0
        self._clients = Clients(config)
        self._outboxes: list[list[ToWorker]] = [[] for _ in range(workers)]
        self._router = Router(config.name, self._outboxes)
        self._guests: dict[int, Guest] = {}  # the connections that have said `hello`
        self._reading: dict[int, bool] = {}
        self._by_channel = self._map_channels(share_out(config, workers))
        self._beat_at = now

    def datagram_received(self, data: bytes, now: int) -> None:
        if (outbox := self._by_channel.get(data[channel.CHANNEL_ID])) is not None:
            outbox.append(messages.Arrived(data))

    def client_connected(self, connection: int, now: int) -> None:
        self._clients.open(connection, now)

    def client_data(self, connection: int, data: bytes, now: int) -> None:
        if sender := self._clients.connections.get(connection):
            for request, line in sender.requests(data, now):
                if guest := self._guests.get(connection):
                    self._router.route(guest, request, line)
                else:
                    self._greet(sender, request, line)

    def client_closed(self, connection: int, now: int) -> None:
        if closed := self._clients.connections.get(connection):
            self._hang_up(closed)

    def receive(self, worker: int, message: ToFront) -> None:
        if isinstance(message, messages.Sought):
            self._router.sought(worker, message)
        elif isinstance(message, messages.Surveyed):
            self.link_states |= message.states
            self.surveys_owed -= 1
        elif guest := self._guests.get(message.connection):
            match message:
                case messages.Wrote():
                    guest.relay(worker, message.lines, self._clients.config)
                case messages.Taken():
                    guest.taken(worker, message.size)
                case messages.HungUp():
                    self._clients.outbox.setdefault(guest.connection, [])  # it has said why
                    guest.connection.closed = guest.connection.rejected = True

    def advance(self, now: int) -> FrontOutput:
        if now >= self._beat_at:
            self._beat_at = now + BEAT_NS
            self._tell_all(messages.Beat())
        if now >= self._hello_due_at():
            self._clients.dismiss_strangers(now)
        output = FrontOutput([], [], [], [])
        while self._clients.outbox:
            connection, events = self._clients.outbox.popitem()
            output.writes.append((connection.number, _encode_lines(events)))
            if connection.closed and connection.number in self._clients.connections:
                output.closes.append(connection.number)
                self._hang_up(connection)
        while self._reading:
            output.reading.append(self._reading.popitem())
        for worker, outbox in enumerate(self._outboxes):
            if outbox:
                output.to_workers.append((worker, outbox.copy()))
                outbox.clear()
        output.wake_at = min(self._beat_at, self._hello_due_at())
        return output

    def reconfigure(self, config: NodeConfig, now: int) -> None:
        self._clients.reconfigure(config)
        shares = share_out(config, len(self._outboxes))
        self._by_channel = self._map_channels(shares)
        for outbox, share in zip(self._outboxes, shares, strict=True):
            outbox.append(messages.Configure(share))

    def survey(self) -> None:
        self.link_states = {}
        self.surveys_owed += len(self._outboxes)
        self._tell_all(messages.Survey())

    def _hello_due_at(self) -> int:
        return next(iter(self._clients.strangers.values()), NEVER)

    def _greet(self, connection: Connection, hello: Request, line: bytes) -> None:
        if replaced := self._clients.greet(connection, hello):
            self._dismiss(replaced)
        if connection.app:
            guest = self._guests[connection.number] = Guest(
                connection, self._outboxes, self._reading
            )
            self._tell_all(messages.Opened(connection.number))
            guest.tell_all(line)

    def _hang_up(self, connection: Connection) -> None:
        self._clients.forget(connection)
        self._dismiss(connection)

    def _dismiss(self, connection: Connection) -> None:
        if guest := self._guests.pop(connection.number, None):
            guest.leave()

    def _tell_all(self, message: ToWorker) -> None:
        for outbox in self._outboxes:
            outbox.append(message)

    def _map_channels(self, shares: list[NodeConfig]) -> dict[bytes, list[ToWorker]]:
        return {
            channel.channel_id(channel_prefix(name)): outbox
            for outbox, share in zip(self._outboxes, shares, strict=True)
            for link in (link_name(share.name, end.peer) for end in share.links)
            for name in (
                channel.peer_channel_name(link),
                channel.station_channel_name(link, share.name),
                channel.device_channel_name(link, share.name),
            )
        }
