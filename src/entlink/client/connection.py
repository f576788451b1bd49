"""Runs a session on an asyncio socket: dials, redials, writes and keeps its timer."""

import asyncio
import functools
import ipaddress
import secrets
import socket
import ssl
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from typing import cast
from weakref import WeakValueDictionary

from entlink.client.credential import Credential, CredentialSource
from entlink.client.errors import CredentialError, NodeUnreachable, ProtocolError
from entlink.client.events import Event
from entlink.client.session import Session, logger
from entlink.client.timer import Timer
from entlink.clock import IS_STEADY, clock_name, now_ns
from entlink.model.time import NEVER

REDIAL_S = 0.1
DIAL_TIMEOUT_S = 3.0
DIALS_PER_TURN = 16
"""Of one event loop. Hundreds of TLS handshakes at once would all time out together, for ever."""
LINGER_S = 1.0
"""How long `close` waits for verdicts to be recorded."""
MAX_UNSENT_BYTES = 16 * 1024 * 1024
SILENT_HOST_S = 5
"""After this long the kernel probes a remote node, whose machine may be gone."""

_dial_queues = WeakValueDictionary[asyncio.AbstractEventLoop, asyncio.Semaphore]()


class _ReadBuffer(threading.local):
    """Without one, asyncio maps and unmaps 256 KiB of memory for each read. uvloop has its own."""

    def __init__(self) -> None:
        self.view = memoryview(bytearray(256 * 1024))


_read_buffer = _ReadBuffer()


class Connection(asyncio.Protocol, asyncio.BufferedProtocol):
    """Create it in a running loop. `on_event` may call the session; others then `flush_soon`.

    `lock` is held whenever the loop uses the session, so that other threads can use it too.
    """

    def __init__(
        self,
        credential: CredentialSource,
        on_event: Callable[[Event], object],
        lock: AbstractContextManager[object] | None = None,
    ) -> None:
        self._source = credential
        if not isinstance(credential, Credential):
            credential = Credential.load(credential)
        self.session = Session(credential, secrets.token_hex(8), clock_name(), steady=IS_STEADY)
        self._on_event = on_event
        self._has_threads = lock is not None
        self._lock = lock or threading.RLock()
        self._tls = _tls_context(credential.ca)
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._side_door: socket.socket | None = None  # the same connection, for other threads
        self._unwritten = b""
        self._timer = Timer(self._loop, self._wake)
        self._flush_due = self._timer_is_left = False
        self._trouble = "no answer"
        self._waiters: list[asyncio.Future[None]] = []
        self._lost = asyncio.Event()
        self._dial_queue = _dial_queues.setdefault(self._loop, asyncio.Semaphore(DIALS_PER_TURN))
        self._has_dialled = asyncio.Event()
        self._dialler = self._loop.create_task(self._keep_connected())

    async def ready(self, timeout_s: float = 5) -> None:
        """Wait until the node has accepted the credential. The time runs from the first dial."""
        session, who = self.session, self.session.credential
        await self._has_dialled.wait()
        if not await self._until(lambda: session.connected or session.closed, timeout_s):
            why = session.complaint or self._trouble
            raise NodeUnreachable(f"cannot reach node {who.node} at {who.host}:{who.port}: {why}")
        session.ensure_open()

    async def close(self, *, detach: bool = False) -> None:
        """Close the session, and wait briefly to have its verdicts recorded."""
        session = self.session
        with self._lock:
            session.close(now_ns(), detach=detach)
        self.flush()
        try:
            await self._until(lambda: session.settled or self._dialler.done(), LINGER_S)
        finally:
            self._dialler.cancel()
            self._has_dialled.set()
            transport = self._transport
            if transport:
                transport.close()
        if transport:
            with suppress(TimeoutError):
                await asyncio.wait_for(self._lost.wait(), LINGER_S)
            transport.abort()
        await asyncio.wait([self._dialler])
        self._timer.set(NEVER)

    @property
    def needs_flush(self) -> bool:
        session = self.session
        if session.events or session.has_data or self._unwritten:
            return True
        return session.wake_at < self._timer.at

    def write_from_thread(self) -> None:
        """Under the lock, write what can be written without waiting for the loop's thread.

        That thread can wait many milliseconds for the interpreter while the application computes.
        """
        door, transport = self._side_door, self._transport
        if not (door and transport and (self.session.has_data or self._unwritten)):
            return
        if not (transport.get_write_buffer_size() or transport.is_closing()):
            data = self._unwritten + self.session.data_to_send()
            try:
                self._unwritten = data[door.send(data) :]
            except OSError:  # the transport will wait for room, or report the trouble
                self._unwritten = data

    def flush_soon(self) -> None:
        """Flush once this turn of the loop is over, so that its lines share one write."""
        if not self._flush_due:
            self._flush_due = True
            self._loop.call_soon(self.flush)

    def flush_unless_due(self) -> None:
        """Flush now, unless one is about to follow, or `on_event` would run inside the caller."""
        if self._flush_due or self.session.events:
            self.flush_soon()
        else:
            self.flush()

    def leave_timer(self) -> None:
        """From `on_event`: a call that it woke will see to `needs_flush`, so spare it the wait."""
        self._timer_is_left = True

    def flush(self) -> None:
        with self._lock:
            self._flush()

    def _flush(self) -> None:
        session, events = self.session, self.session.events
        self._flush_due = True  # this one covers whatever the callback does
        self._timer_is_left = False
        while events:
            event = events.popleft()
            try:
                self._on_event(event)
            except Exception:
                logger.exception("the event callback failed on %s", type(event).__name__)
        self._flush_due = False
        if (data := session.data_to_send()) or self._unwritten:
            data, self._unwritten = self._unwritten + data, b""
            if (transport := self._transport) and not transport.is_closing():
                transport.write(data)
        if not self._timer_is_left and (wake_at := session.wake_at) != self._timer.at:
            self._timer.set(wake_at)
        while self._waiters:
            waiter = self._waiters.pop()
            if not waiter.done():
                waiter.set_result(None)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)  # uvloop's is no subclass
        self._transport.set_write_buffer_limits(MAX_UNSENT_BYTES)
        self._lost.clear()
        with self._lock:
            with suppress(OSError):  # it may be gone already
                _tune(sock := transport.get_extra_info("socket"))
                if self._has_threads and not self._tls:
                    self._side_door = sock.dup()
            self.session.connection_made(now_ns())
        self.flush()

    def pause_writing(self) -> None:
        """The node has stopped reading. A new connection will be told the state."""
        if self._transport:
            self._transport.abort()

    def get_buffer(self, sizehint: int) -> memoryview:
        return _read_buffer.view

    def buffer_updated(self, nbytes: int) -> None:
        self.data_received(_read_buffer.view[:nbytes].tobytes())

    def data_received(self, data: bytes) -> None:
        with self._lock:  # throughout, so that no other thread comes upon these events
            try:
                self.session.data_received(data, now_ns())
            except ProtocolError as error:
                self._trouble = str(error)
                logger.warning("%s", error)
                if self._transport:
                    self._transport.abort()
            self._flush()

    def connection_lost(self, exc: Exception | None) -> None:
        self._lost.set()
        with self._lock:
            if self._side_door:
                self._side_door.close()
            self._transport, self._side_door, self._unwritten = None, None, b""
            self.session.connection_lost(now_ns())
        self.flush()

    async def _keep_connected(self) -> None:
        while not self.session.rejection:
            async with self._dial_queue:  # not held while dialling: a silent node delays no other
                await asyncio.sleep(0)
            self._has_dialled.set()
            who = self.session.credential
            next_dial = self._loop.time() + REDIAL_S
            try:
                async with asyncio.timeout(DIAL_TIMEOUT_S):
                    await self._loop.create_connection(
                        lambda: self, who.host, who.port, ssl=self._tls
                    )
            except OSError as error:
                refused = isinstance(error, ConnectionRefusedError)
                self._trouble = "nothing listens there" if refused else str(error) or "no answer"
            else:
                await self._lost.wait()
            await asyncio.sleep(next_dial - self._loop.time())
            self._reload_credential()

    def _reload_credential(self) -> None:
        """The operator may have rotated the token or the certificate in the file."""
        if isinstance(self._source, Credential):
            return
        with suppress(CredentialError):
            old, new = self.session.credential, Credential.load(self._source)
            if new != old and (new.node, new.app) == (old.node, old.app):
                self._tls = _tls_context(new.ca)
                self.session.credential = new

    async def _until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    self._waiters.append(waiter := self._loop.create_future())
                    await waiter
        return condition()

    def _wake(self) -> None:
        with self._lock:
            self.session.advance(now_ns())
            self._flush()


@functools.lru_cache(maxsize=64)
def _tls_context(ca: str | None) -> ssl.SSLContext | None:
    if ca is None:
        return None
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    try:
        context.load_verify_locations(cadata=ca)
    except (ssl.SSLError, ValueError, TypeError) as error:
        raise CredentialError(f"the credential's `ca` is not a certificate: {error}") from None
    return context


def _tune(sock: socket.socket) -> None:
    sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if ipaddress.ip_address(sock.getpeername()[0]).is_loopback:
        return
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    options = {
        "TCP_KEEPIDLE": SILENT_HOST_S,
        "TCP_KEEPINTVL": 1,
        "TCP_USER_TIMEOUT": 2 * SILENT_HOST_S * 1000,
    }
    for name, value in options.items():
        if hasattr(socket, name):
            sock.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), value)
