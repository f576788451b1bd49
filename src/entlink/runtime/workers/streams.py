"""A worker's stream sockets: its clients' connections, and those to and from the other workers."""

import os
import signal
import socket
import ssl
from contextlib import suppress
from select import EPOLLIN

from entlink.node.workers.worker import WORKERS, Worker
from entlink.runtime.io.listener import MAX_CONNECTIONS, ClientListener, _Connection
from entlink.runtime.io.loop import Loop
from entlink.runtime.linux import now_ns

_ACCEPTS_PER_TURN = 64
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
        self._dialled: set[int] = set()
        loop.watch(door.fileno(), self._let_in)

    def dial(self, worker: int) -> int:
        stream = None
        try:
            stream = socket.socket(socket.AF_UNIX, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            stream.connect(self._door_paths[worker])
        except OSError:  # There is no descriptor left, or that worker has long stood still.
            if stream:
                stream.close()
            self._gone.append(number := next(self._numbers))
            self.wake_at = 0
            return number
        self._capacity += 1
        self._dialled.add(number := self._adopt(stream, None, self._parties[WORKERS]))
        return number

    def worker_lost(self) -> None:
        signal.raise_signal(signal.SIGTERM)

    def _let_in(self, _events: int) -> None:
        with suppress(OSError):
            for _ in range(_ACCEPTS_PER_TURN):
                stream, _ = self._door.accept()
                self._capacity += 1
                self._worker.worker_connected(self._adopt(stream, None, self._strangers))

    def _serve(self, connection: _Connection, events: int) -> None:
        """What another worker has for a client waits for no turn, as its pairs are decaying."""
        data, is_free = b"", not (connection.closing or connection in connection.party.queue)
        if events == EPOLLIN and is_free and connection.number in self._dialled:
            with suppress(OSError):
                data = connection.stream.recv(_RELAYED_BYTES_PER_TURN)
        if data:
            self._worker.client_data(connection.number, data, now_ns())
        else:
            super()._serve(connection, events)

    def _drop(self, connection: _Connection) -> None:
        if connection.number in self._connections and connection.stream.family == socket.AF_UNIX:
            self._capacity -= 1
            self._dialled.discard(connection.number)
        super()._drop(connection)
