"""One socket to a node, with or without TLS.

It takes the place of an asyncio transport, which costs several calls for each read, and which only
the loop's thread may use. Whoever holds the connection's lock can write here.
"""

import asyncio
import select
import socket
import ssl
import sys
import time
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress

from entlink.client.conversation import SLICE_BYTES
from entlink.client.timer import timers_of

MAX_UNSENT_BYTES = 16 * 1024 * 1024
READ_BYTES = 64 * 1024
"""A buffer of 128 KiB or more would be mapped and unmapped for each read."""
RETRY_WRITE_S = 0.005
"""A loop that cannot watch a socket tries a full one again after this long."""


class Line:
    def __init__(self, sock: socket.socket, lock: AbstractContextManager[object]) -> None:
        self.backlog = b""
        """What has left the socket, and `read` has yet to give."""
        self._sock, self._fd, self._lock = sock, sock.fileno(), lock
        self._loop = asyncio.get_running_loop()
        self._tls: ssl.SSLObject | None = None
        self._unsent = bytearray()
        self._is_open = True
        self._is_closing = False
        self._fetched: bytes | None = None  # On Windows the loop reads, and leaves the bytes here.
        self._ended: asyncio.Future[None] = self._loop.create_future()

    async def secure(self, context: ssl.SSLContext, host: str) -> None:
        """Shake hands. Raises OSError."""
        self._to_tls, self._from_tls = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._to_tls, self._from_tls, server_hostname=host)
        timers = timers_of(self._loop)
        while True:
            began_ns = time.thread_time_ns()
            with suppress(ssl.SSLWantReadError):
                self._tls.do_handshake()  # Its last message goes with the first line.
                timers.handshake_ns = time.thread_time_ns() - began_ns
                return
            await self._loop.sock_sendall(self._sock, self._from_tls.read())
            if not (data := await self._loop.sock_recv(self._sock, READ_BYTES)):
                raise ConnectionResetError("it hung up during the TLS handshake")
            self._to_tls.write(data)
            await timers.await_lull(timers.handshake_ns)

    async def serve(self, on_readable: Callable[[], object]) -> None:
        """Returns when the line has ended. `on_readable` must `read` all the `backlog`."""
        try:
            self._loop.add_reader(self._fd, on_readable)
        except NotImplementedError:
            self._fetched = b""
            if self._is_open:
                self._ended = self._loop.create_task(self._fetch(on_readable))
        await asyncio.wait([self._ended])

    def read(self) -> bytes:
        """The next slice that has arrived, if any. Call it from the loop, with the lock held."""
        if self.backlog:
            return self._slice(self.backlog)
        if not self._is_open or self._fetched == b"":
            return b""
        try:
            if self._fetched:
                data, self._fetched = self._fetched, b""
            else:
                data = self._sock.recv(READ_BYTES)
        except BlockingIOError:
            return b""
        except OSError:
            data = b""
        if not data:
            self.abort()
        if self._tls:
            data = self._decrypt(self._tls, data)
        return data if len(data) <= SLICE_BYTES else self._slice(data)

    @property
    def has_read_all(self) -> bool:
        """Whether no bytes are waiting. On Windows only the loop can know."""
        if self.backlog:
            return False
        if sys.platform == "win32" or not self._is_open or self._fetched is not None:
            return not self._is_open
        poll = select.poll()
        poll.register(self._fd, select.POLLIN)
        return not poll.poll(0)

    def write(self, data: bytes) -> None:
        """Call it from any thread, with the lock held."""
        if not self._is_open:
            return
        if self._tls:
            self._tls.write(data)
            data = self._from_tls.read()
        if not self._unsent:
            try:
                if not (data := data[self._sock.send(data) :]):
                    return
            except OSError as error:  # The loop will wait for room, or meet the same trouble.
                if error.errno is None:  # A signal's handler raised it, perhaps after the send.
                    raise
            self._in_loop(self._await_room)
        self._unsent += data
        if len(self._unsent) > MAX_UNSENT_BYTES:  # A new connection will be told the state.
            self.abort()

    def end_when_sent(self) -> None:
        with self._lock:
            self._is_closing = True
            if not self._unsent:
                self.abort()

    def abort(self) -> None:
        """Nothing more is read or written, and `serve` returns."""
        self.backlog = b""
        if self._is_open:
            self._is_open = False
            self._in_loop(self._ended.cancel)

    def close(self) -> None:
        """Call it from the loop, however `secure` or `serve` has ended."""
        with self._lock:
            self._is_open = False
            self._ended.cancel()
            with suppress(NotImplementedError):
                self._loop.remove_reader(self._fd)
                self._loop.remove_writer(self._fd)
            self._sock.close()

    def _slice(self, data: bytes) -> bytes:
        self.backlog = data[SLICE_BYTES:]
        return data[:SLICE_BYTES]

    def _decrypt(self, tls: ssl.SSLObject, data: bytes) -> bytes:
        self._to_tls.write(data)
        plain = b""
        try:
            while record := tls.read(READ_BYTES):
                plain += record
        except ssl.SSLWantReadError:
            return plain
        except OSError:
            pass
        self.abort()
        return plain

    async def _fetch(self, on_readable: Callable[[], object]) -> None:
        with suppress(OSError):
            while data := await self._loop.sock_recv(self._sock, READ_BYTES):
                self._fetched = data
                on_readable()

    def _await_room(self) -> None:
        if self._is_open:
            try:
                self._loop.add_writer(self._fd, self._write_rest)
            except NotImplementedError:
                self._loop.call_later(RETRY_WRITE_S, self._write_rest)

    def _write_rest(self) -> None:
        with self._lock:
            try:
                del self._unsent[: self._sock.send(self._unsent)]
            except BlockingIOError:
                pass
            except OSError:
                self.abort()
            if self._unsent:
                self._await_room()
                return
            with suppress(NotImplementedError):
                self._loop.remove_writer(self._fd)
            if self._is_closing:
                self.abort()

    def _in_loop(self, callback: Callable[[], object]) -> None:
        with suppress(RuntimeError):  # The loop has closed.
            self._loop.call_soon_threadsafe(callback)
