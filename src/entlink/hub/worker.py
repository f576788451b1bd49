"""Some of a hub's links: a `Node` whose input comes from the front. It does no I/O."""

from collections.abc import Callable
from functools import partial

from msgspec import Struct

from entlink.hub import messages
from entlink.hub.messages import LEASE_NS, WINDOW_BYTES, ToFront, ToWorker
from entlink.hub.seats import Seats, SharedIncoming
from entlink.model.config import NodeConfig
from entlink.model.time import NEVER
from entlink.node.express import Express, Send
from entlink.node.node import Node
from entlink.node.strain import CpuUse
from entlink.storage.interface import Ledger
from entlink.wire.datagram import Datagram


class WorkerOutput(Struct):
    datagrams: list[Datagram]
    """These go straight out, from the node's one socket."""
    to_front: list[ToFront]
    sync: bool
    wake_at: int


class Worker:
    """Its host drives it as it would a `Node`."""

    def __init__(
        self,
        config: NodeConfig,
        ledger: Ledger,
        seats: Seats,
        random_bytes: Callable[[int], bytes],
        now: int,
        cpu_use: Callable[[], CpuUse],
        send: Send,
    ) -> None:
        express, incoming = Express(send, self._write), partial(SharedIncoming, seats)
        self.node = Node(config, ledger, random_bytes, now, cpu_use, express, incoming)
        self._heard_at = now
        self._to_front: list[ToFront] = []
        self._taken: dict[int, int] = {}  # bytes of each connection, since the front was told
        self._surveys = 0

    def receive(self, message: ToWorker, now: int) -> None:
        node, self._heard_at = self.node, now
        match message:
            case messages.Arrived():
                node.datagram_received(message.datagram, now)
            case messages.Seek():
                self._to_front.append(messages.Sought(message.search, node.has(message.order, now)))
            case messages.Said():
                node.client_data(message.connection, message.line + b"\n", now)
                self._make_room(message.connection, len(message.line))
            case messages.Opened():
                self._taken[message.connection] = 0
                node.client_connected(message.connection, now)
            case messages.Closed():
                del self._taken[message.connection]
                node.client_closed(message.connection, now, rejected=message.rejected)
            case messages.Configure():
                node.reconfigure(message.config, now)
            case messages.Survey():
                self._surveys += 1

    def advance(self, now: int) -> WorkerOutput:
        out = self.node.advance(now)
        to_front, self._to_front = self._to_front, []
        to_front += [messages.Wrote(*write) for write in out.writes]
        to_front += map(messages.HungUp, out.closes)
        while self._surveys:
            self._surveys -= 1
            to_front.append(messages.Surveyed(self.node.link_states()))
        wake_at = out.wake_at if out.wake_at < self._heard_at + LEASE_NS else NEVER
        return WorkerOutput(out.datagrams, to_front, out.sync, wake_at)

    def _write(self, connection: int, data: bytes) -> None:
        self._to_front.append(messages.Wrote(connection, data))

    def _make_room(self, connection: int, size: int) -> None:
        self._taken[connection] += size
        if self._taken[connection] >= WINDOW_BYTES // 2:
            self._to_front.append(messages.Taken(connection, self._taken[connection]))
            self._taken[connection] = 0
