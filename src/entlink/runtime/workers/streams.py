"""A worker's stream sockets: its clients' connections, and those to and from the other workers.

What a worker writes to a stream that it has dialled is never dropped. A full lane holds its client
up, and the core keeps its own messages within bounds.
"""

import os
import signal
import socket
import ssl
from collections import defaultdict
from contextlib import suppress
from select import EPOLLET, EPOLLIN

from entlink.model.time import MS
from entlink.node.workers.worker import WORKERS, Worker
from entlink.runtime.io.listener import (
    _HUNG_UP,
    MAX_CONNECTIONS,
    ClientListener,
    _Connection,
    _Party,
)
from entlink.runtime.io.loop import Loop
from entlink.runtime.linux import now_ns

MAX_LANE_BYTES = 1 << 20
MAX_APPLICATION_BYTES = 16 << 20
"""Once an application's lanes have so much unsent, each one that has any is full."""
_ACCEPTS_PER_TURN = 64
_KNOCK_AGAIN_NS = 20 * MS
_RELAYED_BYTES_PER_TURN = 64 * 1024


def open_door(path: str) -> socket.socket:
    """The socket at which the other workers reach one. Its folder is private."""
    door = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
    with suppress(FileNotFoundError):
        os.unlink(path)
    door.bind(path)
    os.chmod(path, 0o600)
    door.listen(MAX_CONNECTIONS)
    return door


class WorkerStreams(ClientListener):
    """Implements `Streams`. A lane that comes in is held to its application's share of time."""

    def __init__(
        self,
        loop: Loop,
        listening: socket.socket,
        worker: Worker,
        tls: ssl.SSLContext | None,
        door: socket.socket,
        door_paths: list[str],
    ) -> None:
        super().__init__(loop, listening, worker, tls, worker.application_of)
        self._worker = worker
        self._door, self._door_paths = door, door_paths
        self._doorway = _Party()
        """The streams from other workers that have yet to say what they are."""
        self._dialled: dict[int, _Connection | None] = {}  # with each lane's client
        self._senders = defaultdict[str, _Party](_Party)  # They have those, by application.
        self._full_lanes: dict[_Connection, set[_Connection]] = {}  # by client
        self._finished: set[_Connection] = set()
        """These lanes close once their clients' last words are sent."""
        self._knocking: dict[_Connection, int] = {}
        """These lanes are not connected yet, as the doors of those workers are full."""
        self._knock_at = 0
        loop.watch(door.fileno(), self._let_in)

    def dial(self, worker: int, client: int | None = None) -> int:
        try:
            stream = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        except OSError:  # There is no descriptor left.
            self._gone.append((number := next(self._numbers), self._strangers))
            self.wake_at = 0
            return number
        self._capacity += 1
        sender = self._senders[self._application_of(client) if client else WORKERS]
        number = self._adopt(stream, None, sender)
        self._dialled[number] = self._connections.get(client or 0)
        self._knock(self._connections[number], worker)
        return number

    def _knock(self, lane: _Connection, worker: int) -> None:
        try:
            lane.stream.connect(self._door_paths[worker])
            self._knocking.pop(lane, None)
        except BlockingIOError:
            self._knocking[lane] = worker
            self.wake_at = min(self.wake_at, self._knock_at)
        except OSError:  # That worker has ended.
            self._drop(lane)
            return
        self._rewatch(lane)

    def tidy(self, now: int) -> None:
        if self._knocking and now >= self._knock_at:
            self._knock_at, full = now + _KNOCK_AGAIN_NS, set[int | None]()
            for lane, worker in list(self._knocking.items()):
                if worker not in full:
                    self._knock(lane, worker)
                    full.add(self._knocking.get(lane))
        super().tidy(now)
        if self._knocking:
            self.wake_at = min(self.wake_at, self._knock_at)

    def write(self, number: int, data: bytes) -> None:
        if (known := self._connections.get(number)) and known.party is self._doorway:
            self._move(known, self._parties[self._application_of(number)])
        super().write(number, data)

    def read_now(self, number: int) -> bytes:
        if not (connection := self._connections.get(number)):
            return b""
        data, connection.unread = connection.unread, b""
        return data or self._read(connection)

    def close(self, number: int) -> None:
        lane = self._connections[number] if number in self._dialled else None
        if lane and lane in self._knocking:  # Or clients that come and go would use up descriptors.
            lane.closing = True
            self._drop(lane)
        elif lane and lane.unsent:
            self._finished.add(lane)
        else:
            super().close(number)

    def worker_lost(self) -> None:
        signal.raise_signal(signal.SIGTERM)

    def _let_in(self, _events: int) -> None:
        with suppress(OSError):
            for _ in range(_ACCEPTS_PER_TURN):
                stream, _ = self._door.accept()
                self._capacity += 1
                self._worker.worker_connected(self._adopt(stream, None, self._doorway))

    def _serve(self, connection: _Connection, events: int) -> None:
        """What another worker has for a client waits for no turn, as its pairs are decaying."""
        if connection in self._knocking:
            return
        data, is_free = b"", not (connection.closing or connection in connection.party.queue)
        if events == EPOLLIN and is_free and connection.number in self._dialled:
            with suppress(OSError):
                data = connection.stream.recv(_RELAYED_BYTES_PER_TURN)
        if data:
            self._worker.client_data(connection.number, data, now_ns())
        else:
            if events & _HUNG_UP:
                self._note_hang_up(connection)
            super()._serve(connection, events)

    def _note_hang_up(self, client: _Connection) -> None:
        """It keeps its orders until it is read to its end, so its own limit is lifted."""
        self._worker.client_hung_up(client.number)
        client.has_hung_up = True
        full = self._full_lanes.get(client)
        if full and all(lane.party.unsent_bytes <= MAX_APPLICATION_BYTES for lane in full):
            del self._full_lanes[client]
            self._hold_up(client, False)

    def _try_send(self, connection: _Connection, data: bytes | bytearray) -> int:
        return 0 if connection in self._knocking else super()._try_send(connection, data)

    def _rewatch(self, connection: _Connection) -> None:
        if connection in self._knocking:  # The kernel calls an unconnected socket hung up.
            connection.loop.change(connection.stream.fileno(), EPOLLET)
        else:
            super()._rewatch(connection)

    def _limit_unsent(self, connection: _Connection) -> None:
        if connection.number not in self._dialled:
            super()._limit_unsent(connection)
        elif (client := self._dialled[connection.number]) and (
            (len(connection.unsent) > MAX_LANE_BYTES and not client.has_hung_up)
            or connection.party.unsent_bytes > MAX_APPLICATION_BYTES
        ):
            self._full_lanes.setdefault(client, set()).add(connection)
            self._hold_up(client, True)

    def _flush(self, connection: _Connection) -> None:
        super()._flush(connection)
        if connection.number in self._dialled and not connection.unsent:
            self._note_empty(connection)
            if connection in self._finished:
                self.close(connection.number)

    def _note_empty(self, lane: _Connection) -> None:
        client = self._dialled.get(lane.number)
        if client and (full := self._full_lanes.get(client)):
            full.discard(lane)
            if not full:
                del self._full_lanes[client]
                self._hold_up(client, False)

    def _hold_up(self, client: _Connection, is_held_up: bool) -> None:
        client.is_held_up = is_held_up
        if client.closing or client.number not in self._connections:
            return
        if is_held_up:
            client.party.queue.pop(client, None)
            self._rewatch(client)
        else:
            self._enqueue(client)

    def _drop(self, connection: _Connection) -> None:
        if connection.number in self._connections and connection.stream.family == socket.AF_UNIX:
            self._capacity -= 1
            self._note_empty(connection)
            self._dialled.pop(connection.number, None)
            self._finished.discard(connection)
            self._knocking.pop(connection, None)
        super()._drop(connection)
