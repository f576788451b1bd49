"""Runs a session on an asyncio socket: dials, redials, writes and keeps its timer."""

import asyncio
import math
import secrets
from collections.abc import Callable
from contextlib import AbstractContextManager, suppress
from weakref import WeakValueDictionary

from entlink.client import dialling
from entlink.client.conversation import logger
from entlink.client.credential import Credential, CredentialSource, pinned
from entlink.client.errors import CredentialError, NodeUnreachable, ProtocolError
from entlink.client.events import Event
from entlink.client.following import Lookout
from entlink.client.line import Line
from entlink.client.session import Session
from entlink.client.timer import start_chore, timers_of
from entlink.model.time import NEVER
from entlink.system.clock import IS_STEADY, clock_name, now_ns

REDIAL_S, _FIRST_REDIAL_S = 0.1, 0.015
"""A node that has just died is soon back, so the pause grows with its absence."""
DIAL_TIMEOUT_S = 3.0
"""For each of the node's addresses."""
DIALS_PER_TURN = 16
"""Of one event loop. Hundreds of TLS handshakes at once would all time out together, for ever."""
LINGER_S = 1.0
"""The longest that `close` takes, as it waits for the node to record what it has said."""

_dial_queues = WeakValueDictionary[asyncio.AbstractEventLoop, asyncio.Semaphore]()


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
        self._is_alone = lock is None
        self._tls = dialling.tls_context(credential.ca)
        self.session.rotated_token = self._rotated_token
        self._lookout = Lookout(self.session, self._latest_credential)
        self._loop = asyncio.get_running_loop()
        self._line: Line | None = None
        self._timers, self._timer_at = timers_of(self._loop), NEVER
        self._lock = lock or self._timers.lock
        self._loose_timers, self._lines_at = timers_of(self._loop, is_exact=False), NEVER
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
        give_up_s = self._loop.time() + timeout_s
        if await self._until(self._is_answered, timeout_s):
            await self._lookout.look_round((give_up_s - self._loop.time()) / 2)
        if not await self._until(self._is_answered, give_up_s - self._loop.time()):
            why = session.complaint or self._trouble
            places = " or ".join(f"{host}:{who.port}" for host in who.hosts)
            raise NodeUnreachable(f"cannot reach node {who.node} at {places}: {why}")
        session.ensure_open()

    def _is_answered(self) -> bool:
        return self.session.connected or self.session.closed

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
            if line := self._line:
                line.end_when_sent()
                left_s = give_up_s - self._loop.time()
                await self._until(lambda: self._line is not line, left_s)
        finally:
            self._is_shut = True
            self._dialler.cancel()  # which drops the socket
            self._has_dialled.set()
        await asyncio.wait([self._dialler])
        self._timers.set(self._wake, NEVER)
        self._loose_timers.set(self._send_waiting_lines, NEVER)
        with self._lock:
            if is_first and (count := len(session.unrecorded(now_ns()))):
                node = session.credential.node
                logger.warning("node %s may lack this client's last word on %d orders", node, count)

    @property
    def needs_flush(self) -> bool:
        session = self.session
        if session.events or session.outbox.due_at < self._lines_at:
            return True
        return session.orders_due_at < self._timer_at

    def write_from_thread(self) -> None:
        """Under the lock, write without waiting for the loop's thread.

        That thread can wait many milliseconds for the interpreter while the application computes.
        """
        if self._line and (data := self.session.data_to_send()):
            self._line.write(data)

    def start_afresh(self) -> None:
        """Under the lock, after an interrupt. Nothing can tell how much of a write was done."""
        if self._line:
            self._line.abort()
        self.session.interrupted(now_ns())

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
        self._flush_due = True  # This one covers whatever the callback does.
        self._timer_is_left = False
        while events:
            event = events.popleft()
            try:
                self._on_event(event)
            except Exception:
                logger.exception("the event callback failed on %s", type(event).__name__)
            except BaseException:  # That ends the loop, and `close` must still be able to flush.
                self._flush_due = False
                raise
        self._flush_due = False
        if not (outbox := session.outbox).due_at and self._line is not None:
            self._line.write(outbox.drain())
        # Another thread must wake the loop to bring a timer forward, so an early one stays set.
        if (at := outbox.due_at) < self._lines_at or (at > self._lines_at and self._is_alone):
            self._lines_at = at
            self._loose_timers.set(self._send_waiting_lines, at)
        at = self._timer_at if self._timer_is_left else session.orders_due_at
        if at < self._timer_at or (at > self._timer_at and self._is_alone):
            self._timer_at = at
            self._timers.set(self._wake, at)
        while self._waiters:
            waiter = self._waiters.pop()
            if not waiter.done():
                waiter.set_result(None)

    def _read(self, may_ring: bool = True) -> None:
        """Take in what has arrived. Outcomes that fall due are told between its slices."""
        while True:
            with self._lock:  # It is held until the flush, so that no call dispatches these events.
                line = self._line
                data, now = None if line is None else line.read(), now_ns()
                if data:
                    try:
                        self.session.data_received(data, now)
                    except ProtocolError as error:
                        assert line
                        self._trouble = str(error)
                        logger.warning("%s", error)
                        line.abort()
                    self._flush()
            if now >= self._timers.earliest and may_ring:
                self._timers.ring_overdue(now)
            if line is None or not line.backlog:
                return
            if not may_ring:
                self._loop.call_soon(self._read)
                return
            self._timers.ring_overdue(now_ns())

    def _use(self, line: Line | None) -> None:
        with self._lock:
            self._line = line
            (self.session.connection_made if line else self.session.connection_lost)(now_ns())
            self._flush()

    def _start_dialler(self) -> None:
        def ended(_: object) -> None:
            if not self._is_shut:  # Not at once: the loop may be about to close.
                self._loop.call_later(REDIAL_S, self._revive_dialler)

        self._dialler = start_chore(self._loop, self._keep_connected())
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
            self._reload_credential()

    async def _keep_dialling(self, resolver: dialling.BackgroundResolver) -> None:
        """Dial one host until the client is rejected, or has a new credential."""
        credential, lost_at_s = self.session.credential, -math.inf
        while not self.session.rejection and self.session.credential is credential:
            async with self._dial_queue:  # not held while dialling: a silent node delays no other
                await asyncio.sleep(0)
            self._has_dialled.set()
            dialled_s = self._loop.time()
            pause_s = min(max((dialled_s - lost_at_s) / 5, _FIRST_REDIAL_S), REDIAL_S)
            try:
                for address in await resolver.addresses():
                    if await self._stay_connected(resolver, address):
                        lost_at_s, pause_s = self._loop.time(), REDIAL_S
                        break
            except Exception as error:
                self._trouble = str(error)
            await resolver.redials.await_turn(dialled_s + pause_s)
            self._reload_credential()

    async def _stay_connected(
        self, resolver: dialling.BackgroundResolver, address: dialling.Address
    ) -> bool:
        """Until the connection is lost. Returns whether there was one."""
        line, under_way = None, resolver.redials.under_way
        try:
            under_way[self] = self._loop.time() + DIAL_TIMEOUT_S
            async with asyncio.timeout(DIAL_TIMEOUT_S):
                line = Line(await dialling.connect(address), self._lock)
                if self._tls:
                    await line.secure(self._tls, resolver.host)
            del under_way[self]
            resolver.last_reached = address
            self._use(line)
            await line.serve(self._read)
            return True
        except OSError as error:
            refused = isinstance(error, ConnectionRefusedError)
            self._trouble = "nothing listens there" if refused else str(error) or "no answer"
            return False
        except asyncio.CancelledError:  # The loop may be ending, and an `ack` may be waiting.
            with self._lock:
                self.session.outbox.hurry()
                self.write_from_thread()
            raise
        finally:
            under_way.pop(self, None)
            if line:
                line.close()
                if self._line is line:
                    self._use(None)

    def _reload_credential(self) -> None:
        """The operator may have rotated the token or the certificate in the file."""
        if (new := self._latest_credential()) != self.session.credential:
            self._tls = dialling.tls_context(new.ca)
            self._lookout.use(new)

    def _rotated_token(self) -> str | None:
        """It is only for a node whose certificate the rewritten credential still trusts."""
        old, new = self.session.credential, self._latest_credential()
        is_trusted = all(part in (new.ca or "") for part in (old.ca or "").split("-----BEGIN"))
        is_same_node = (new.host, new.port, not new.ca) == (old.host, old.port, not old.ca)
        return new.token if is_trusted and (old.ca or is_same_node) else None

    def _latest_credential(self) -> Credential:
        latest, trouble = self.session.credential, ""
        if isinstance(self._source, Credential):
            return latest
        try:
            new = Credential.load(self._source)
            if new != latest and (new.node, new.app) == (latest.node, latest.app):
                dialling.tls_context(new.ca)  # which raises if that is no certificate
                latest = new
        except CredentialError as error:
            if (trouble := str(error)) != self._credential_trouble:
                logger.warning("%s; dialling with the credential as it was", trouble)
        self._credential_trouble = trouble
        return latest

    async def _until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not condition():
                    self._waiters.append(waiter := self._loop.create_future())
                    await waiter
        return condition()

    def _send_waiting_lines(self) -> None:
        self._lines_at = NEVER
        self._advance()
        self._timers.ring_overdue(now_ns())

    def _wake(self) -> None:
        self._timer_at = NEVER
        self._advance()

    def _advance(self) -> None:
        self._read(may_ring=False)  # A line that is waiting may decide an outcome.
        with self._lock:
            has_read_all = self._line is None or self._line.has_read_all
            self.session.advance(now_ns(), has_read_all=has_read_all)
            self._flush()
