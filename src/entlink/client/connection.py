"""Runs a session on an asyncio socket: dials, redials, writes and keeps its timer."""

import asyncio
import os
import secrets
import select
import socket
import sys
import threading
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from typing import cast
from weakref import WeakValueDictionary

from entlink.client import dialling
from entlink.client.credential import Credential, CredentialSource, pinned
from entlink.client.errors import CredentialError, NodeUnreachable, ProtocolError
from entlink.client.events import Event
from entlink.client.following import Lookout
from entlink.client.session import Session, logger
from entlink.client.timer import Timer
from entlink.model.time import NEVER
from entlink.system.clock import IS_STEADY, clock_name, now_ns

REDIAL_S = 0.1
DIAL_TIMEOUT_S = 3.0
"""For each of the node's addresses."""
DIALS_PER_TURN = 16
"""Of one event loop. Hundreds of TLS handshakes at once would all time out together, for ever."""
LINGER_S = 1.0
"""The longest that `close` takes, as it waits for the node to record what it has said."""
MAX_UNSENT_BYTES = 16 * 1024 * 1024

_dial_queues = WeakValueDictionary[asyncio.AbstractEventLoop, asyncio.Semaphore]()


class _ReadBuffer(threading.local):
    """Without one, asyncio maps and unmaps 256 KiB of memory for each read. uvloop has its own."""

    def __init__(self) -> None:
        self.view = memoryview(bytearray(256 * 1024))


_read_buffer = _ReadBuffer()


class _Line(asyncio.Protocol, asyncio.BufferedProtocol):
    """One socket. Once it is dropped, nothing that happens to it reaches the connection."""

    def __init__(self, owner: "Connection", sock: socket.socket) -> None:
        self.is_dropped = asyncio.Event()
        self._owner, self._sock = owner, sock
        self._transport: asyncio.Transport | None = None

    def drop(self) -> None:
        if not self.is_dropped.is_set():
            self.is_dropped.set()
            if self._transport:
                self._transport.abort()
                self._owner._disconnected()
                self._owner._timer.ring_overdue()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)  # uvloop's is no subclass
        if self.is_dropped.is_set():
            self._transport.abort()
        else:
            self._transport.set_write_buffer_limits(MAX_UNSENT_BYTES)
            self._owner._connected(self._transport, self._sock)
            self._owner._timer.ring_overdue()

    def pause_writing(self) -> None:
        """The node has stopped reading. A new connection will be told the state."""
        if self._transport:
            self._transport.abort()

    def get_buffer(self, sizehint: int) -> memoryview:
        return _read_buffer.view

    def buffer_updated(self, nbytes: int) -> None:
        self.data_received(_read_buffer.view[:nbytes].tobytes())

    def data_received(self, data: bytes) -> None:
        if not self.is_dropped.is_set():
            self._owner._received(data)
            self._owner._timer.ring_overdue()

    def connection_lost(self, exc: Exception | None) -> None:
        self.drop()


class Connection:
    """Create it in a running loop. `on_event` may call the session; others then `flush_soon`.

    `lock` is held whenever the loop uses the session, so that other threads can use it too.
    """

    def __init__(
        self,
        credential: CredentialSource,
        on_event: Callable[[Event], object],
        lock: AbstractContextManager[object] | None = None,
    ) -> None:
        self._source = credential = pinned(credential)
        if not isinstance(credential, Credential):
            credential = Credential.load(credential)
        self.session = Session(credential, secrets.token_hex(8), clock_name(), steady=IS_STEADY)
        self._on_event = on_event
        self._has_threads = lock is not None
        self._lock = lock or threading.RLock()
        self._tls = dialling.tls_context(credential.ca)
        self._lookout = Lookout(self.session)
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._side_door: socket.socket | None = None  # the same connection, for other threads
        self._unwritten = b""
        self._timer = Timer(self._loop, self._wake, self._read_now)
        self._flush_due = self._timer_is_left = False
        self._trouble = "no answer"
        self._waiters: list[asyncio.Future[None]] = []
        self._credential_trouble = ""
        self._dial_queue = _dial_queues.setdefault(self._loop, asyncio.Semaphore(DIALS_PER_TURN))
        self._has_dialled = asyncio.Event()
        self._is_shut = False
        self._start_dialler()

    async def ready(self, timeout_s: float = 5) -> None:
        """Wait until the node has accepted the credential. The time runs from the first dial."""
        session, who = self.session, self.session.credential
        await self._has_dialled.wait()
        if not await self._until(lambda: session.connected or session.closed, timeout_s):
            why = session.complaint or self._trouble
            places = " or ".join(f"{host}:{who.port}" for host in (who.host, who.standby) if host)
            raise NodeUnreachable(f"cannot reach node {who.node} at {places}: {why}")
        session.ensure_open()

    async def close(self, *, detach: bool = False) -> None:
        """Close the session, and wait briefly to have its verdicts and last words recorded."""
        session, is_first = self.session, not self._is_shut
        with self._lock:
            session.close(now_ns(), detach=detach)
        give_up_s = self._loop.time() + LINGER_S
        try:
            if not session.settled:
                self._revive_dialler()
            self.flush()
            await self._until(lambda: session.settled or self._dialler.done(), LINGER_S)
            if transport := self._transport:
                transport.close()
                left_s = give_up_s - self._loop.time()
                await self._until(lambda: self._transport is not transport, left_s)
        finally:
            self._is_shut = True
            self._dialler.cancel()  # which drops the socket
            self._has_dialled.set()
        await asyncio.wait([self._dialler])
        self._timer.set(NEVER)
        with self._lock:
            if is_first and (count := len(session.unrecorded(now_ns()))):
                node = session.credential.node
                logger.warning("node %s may lack this client's last word on %d orders", node, count)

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
            except BaseException:  # which ends the loop, and `close` must still be able to flush
                self._flush_due = False
                raise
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

    def _connected(self, transport: asyncio.Transport, sock: socket.socket) -> None:
        with self._lock:
            self._transport = transport
            if self._has_threads and not self._tls:
                with suppress(OSError):  # it may be gone already
                    self._side_door = dialling.unshared(sock.dup())
            self.session.connection_made(now_ns())
        self.flush()

    def _received(self, data: bytes) -> None:
        with self._lock:  # until they are flushed, so that no call dispatches these events
            try:
                self.session.data_received(data, now_ns())
            except ProtocolError as error:
                self._trouble = str(error)
                logger.warning("%s", error)
                if self._transport:
                    self._transport.abort()
            self._flush()

    def _has_read_all(self) -> bool:
        """Whether no bytes wait in the socket. On Windows only the loop can know."""
        if self._transport is None or self._transport.is_closing():
            return True
        if sys.platform == "win32":
            return False
        poll = select.poll()
        poll.register(self._transport.get_extra_info("socket"), select.POLLIN)
        return not poll.poll(0)

    def _read_now(self) -> bool:
        """Ahead of the loop, as a line that waits may decide an outcome. Returns whether it could.

        Only the loop can read through TLS.
        """
        if self._has_read_all() or (transport := self._transport) is None:
            return True
        if sys.platform == "win32" or transport.get_extra_info("ssl_object"):
            return False
        try:
            data = os.read(transport.get_extra_info("socket").fileno(), len(_read_buffer.view))
        except OSError:  # The read has used up the error, so the loop might not see it.
            transport.abort()
        else:
            self._received(data)
        return True

    def _disconnected(self) -> None:
        with self._lock:
            if self._side_door:
                self._side_door.close()
            self._transport, self._side_door, self._unwritten = None, None, b""
            self.session.connection_lost(now_ns())
        self.flush()

    def _start_dialler(self) -> None:
        def ended(_: object) -> None:
            if not self._is_shut:  # Not at once: the loop may be about to close.
                self._loop.call_later(REDIAL_S, self._revive_dialler)

        self._dialler = self._loop.create_task(self._keep_connected())
        self._dialler.add_done_callback(ended)

    def _revive_dialler(self) -> None:
        """A program that cancels all of its tasks cancels this connection's too."""
        if self._dialler.cancelling() and not self._is_shut:
            self._start_dialler()

    async def _keep_connected(self) -> None:
        while not self.session.rejection:
            async with self._lookout.until_moved():
                await self._keep_dialling(self._lookout.resolver)
            if self._dialler is not asyncio.current_task():
                return  # A move broke this task off, which was taken for its cancellation.

    async def _keep_dialling(self, resolver: dialling.BackgroundResolver) -> None:
        """Dial one host until the client is rejected, or has a new credential."""
        credential = self.session.credential
        while not self.session.rejection and self.session.credential is credential:
            async with self._dial_queue:  # not held while dialling: a silent node delays no other
                await asyncio.sleep(0)
            self._has_dialled.set()
            next_dial = self._loop.time() + REDIAL_S
            try:
                for address in await resolver.addresses():
                    if await self._stay_connected(resolver, address):
                        break
            except Exception as error:
                self._trouble = str(error)
            now = self._loop.time()
            await asyncio.sleep(resolver.redials.book(max(next_dial, now)) - now)
            self._reload_credential()

    async def _stay_connected(
        self, resolver: dialling.BackgroundResolver, address: dialling.Address
    ) -> bool:
        """Until the connection is lost. Returns whether there was one."""
        self._timer.ring_overdue()
        line, host = None, resolver.host if self._tls else None
        try:
            async with asyncio.timeout(DIAL_TIMEOUT_S):
                sock = await dialling.connect(address)
                line = opened = _Line(self, sock)
                await self._loop.create_connection(
                    lambda: opened, sock=sock, ssl=self._tls, server_hostname=host
                )
            resolver.last_reached = address
            return await line.is_dropped.wait()
        except OSError as error:
            refused = isinstance(error, ConnectionRefusedError)
            self._trouble = "nothing listens there" if refused else str(error) or "no answer"
            return False
        finally:
            if line:
                line.drop()

    def _reload_credential(self) -> None:
        """The operator may have rotated the token or the certificate in the file."""
        if isinstance(self._source, Credential):
            return
        trouble = ""
        try:
            old, new = self.session.credential, Credential.load(self._source)
            if new != old and (new.node, new.app) == (old.node, old.app):
                self._tls = dialling.tls_context(new.ca)
                self._lookout.use(new)
        except CredentialError as error:
            if (trouble := str(error)) != self._credential_trouble:
                logger.warning("%s; dialling with the credential as it was", trouble)
        self._credential_trouble = trouble

    async def _until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    self._waiters.append(waiter := self._loop.create_future())
                    await waiter
        return condition()

    def _wake(self) -> None:
        with self._lock:
            self.session.advance(now_ns(), has_read_all=self._has_read_all())
            self._flush()
