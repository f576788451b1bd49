"""The blocking client.

A background thread keeps the connection, so that pings are answered and deadlines kept while the
application computes. Calls run in the caller's thread, under a lock, and any thread may make them.
The application's code never runs under that lock.
"""

import asyncio
import atexit
import functools
import os
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from queue import SimpleQueue
from typing import Any, Concatenate, ParamSpec, Self
from weakref import WeakSet

from entlink.client.calls import groups, orders, past, qubits, questions, voids, windows
from entlink.client.calls.base import DEFAULT_TIMEOUT_S, BaseClient
from entlink.client.calls.programs import Program
from entlink.client.codec import call_plainly
from entlink.client.connection import LINGER_S, Connection
from entlink.client.conversation import logger
from entlink.client.credential import CredentialSource
from entlink.client.errors import ClientClosed, InvalidRequest, may_be_interrupt
from entlink.client.events import Event, Outcome
from entlink.client.order import ClientOrder
from entlink.client.reader import B, BaseOrder, Reader, Steps, T
from entlink.client.stream import Cursor
from entlink.client.threads import ClientThread, Latch, assign_thread, run_locked
from entlink.client.timer import sleep_s
from entlink.client.unrecorded import Unrecorded
from entlink.model.time import MS, NEVER
from entlink.system.clock import now_ns

P = ParamSpec("P")
CLOSE_WITHIN_S = 2 * LINGER_S
_LISTENING = frozenset(
    [
        orders.receive,
        orders.receive_keep,
        orders.receive_measure,
        groups.receive_group,
        groups.group_outcome,
        voids.await_voids,
    ]
)
"""These calls need not wait, and have changed nothing when they begin to."""
_Connected = SimpleQueue[Exception | None]
"""Its first item says why `connect` has failed, if it has."""


class BlockingOrder(BaseOrder[B]):
    """Iterate over it for its blocks of pairs, then ask for its outcome."""

    def __init__(self, reader: Reader[B], client: "Client") -> None:
        super().__init__(reader, client._act)
        self._run = client._run
        self._client = client

    @property
    def cursor(self) -> Cursor:
        """The place after the last block. Save it with that block, to `resume` from there."""
        return run_locked(self._client._lock, lambda: self._reader.cursor)

    def __iter__(self) -> Iterator[B]:
        return self

    def __next__(self) -> B:
        block = self._run(self._reader.next_block())
        if block is None:
            raise StopIteration
        return block

    def outcome(self) -> Outcome:
        """Wait for the end. An order is fulfilled only if its pairs are read."""
        return self._run(self._reader.outcome())


def _method(
    call: Callable[Concatenate[BaseClient, P], Steps[T]],
) -> Callable[Concatenate["Client", P], T]:
    @functools.wraps(call)
    def method(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> T:
        run = self._run if call in _LISTENING else self._ask
        named = {name: _drawn(value) for name, value in kwargs.items()}
        return run(call_plainly(call, self, [*map(_drawn, args)], named))

    return method


def _drawn(argument: Any) -> Any:
    """A generator is the application's code, so it must run before the lock is taken."""
    is_applications = isinstance(argument, Iterator) and not isinstance(argument, BaseOrder)
    return [*argument] if is_applications else argument


def _order_method(
    call: Callable[Concatenate[BaseClient, P], Steps[Reader[B]]],
) -> Callable[Concatenate["Client", P], BlockingOrder[B]]:
    @functools.wraps(call)
    def method(self: "Client", /, *args: P.args, **kwargs: P.kwargs) -> BlockingOrder[B]:
        run = self._run if call in _LISTENING else self._ask
        return BlockingOrder(run(call_plainly(call, self, args, kwargs)), self)

    return method


class Client(BaseClient):
    """An application's connection to its node. `on_event` runs in the client's thread.

    with Client("alice.json") as client:
        order = client.create_measure("b", "bob", pairs=99, min_fidelity=0.9, deadline_ms=5e3)
        for block in order:
            print(block.outcomes)
    """

    create = _order_method(orders.create)
    create_keep = _order_method(orders.create_keep)
    create_standing = _order_method(orders.create_standing)
    create_measure = _order_method(orders.create_measure)
    create_group = _method(groups.create_group)
    resume = _order_method(orders.resume)
    accept = _method(orders.accept)
    receive = _order_method(orders.receive)
    receive_keep = _order_method(orders.receive_keep)
    receive_measure = _order_method(orders.receive_measure)
    receive_group = _method(groups.receive_group)
    group_outcome = _method(groups.group_outcome)
    operate = _method(qubits.operate)
    measure = _method(qubits.measure)
    rotate = _method(qubits.rotate)
    correct = _method(qubits.correct)
    quote = _method(questions.quote)
    look_up = _method(questions.look_up)
    await_voids = _method(voids.await_voids)
    hand_in = _method(voids.hand_in)
    open_orders = _method(questions.open_orders)
    past_orders = _method(past.past_orders)
    usage = _method(past.usage)
    cancel = _method(questions.cancel)
    reserve = _method(windows.reserve)
    cancel_window = _method(windows.cancel_window)
    windows = _method(windows.windows)
    links = _method(questions.links)
    inspect = _method(questions.inspect)
    drain = _method(questions.drain)

    def __init__(
        self,
        credential: CredentialSource = None,
        *,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        on_event: Callable[[Event], object] | None = None,
    ) -> None:
        super().__init__(credential, timeout_s, on_event)
        self._lock = threading.RLock()
        self._thread: ClientThread | None = None
        self._closing = asyncio.Event()
        self._has_ended = Latch()
        self._undoings: list[Callable[[], object]] = []
        """Those of the call that has the lock."""
        self._detaches: bool | None = None
        """Set by the first call to `close`."""
        self._is_telling = False
        """Whether `on_event` is running."""

    def program(self) -> Program:
        """Collect operations on the node's processor in `with`, and send them as one request."""
        return Program(self, self._ask)

    def connect(self) -> Self:
        """Reach the node for the first time. From then on the client reconnects by itself."""
        if self._thread:
            raise InvalidRequest("a client connects only once")
        connected: _Connected = SimpleQueue()
        self._thread = thread = assign_thread()
        self._lock = thread.lock
        _connected.add(self)
        self._in_loop(lambda: self._start(thread, connected))
        try:
            if error := connected.get():
                raise error
        except BaseException:
            self.close()
            raise
        atexit.register(self._close_at_exit)  # or the last verdicts would die with the thread
        return self

    def close(self, *, detach: bool = False) -> list[Unrecorded]:
        """Cancel the orders that this client holds, and hang up. `detach` spares resumable ones.

        Returns what the node has not recorded, for a later client's `hand_in`.
        """
        if self._thread:
            if self._detaches is None:
                self._detaches = detach
            self._in_loop(self._closing.set)
            # A signal's handler may have interrupted a call. The thread waits for that call's lock.
            has_lock = self._lock._is_owned()  # type: ignore[attr-defined]
            if not has_lock and not self._thread.is_current and self._await_end(self._thread):
                atexit.unregister(self._close_at_exit)
        return run_locked(self._lock, self._unrecorded)

    def __enter__(self) -> Self:
        return self.connect()

    def __exit__(self, error: type[BaseException] | None, *_: object) -> None:
        self.close(detach=error is not None)

    def _close_at_exit(self) -> None:
        self.close(detach=True)

    def _start(self, thread: ClientThread, connected: _Connected) -> None:
        def end(task: asyncio.Task[None]) -> None:
            _serving.discard(task)
            thread.leave()
            self._has_ended.set()

        _serving.add(task := thread.loop.create_task(self._serve(connected)))
        task.add_done_callback(end)

    def _await_end(self, thread: ClientThread) -> bool:
        """Returns whether it came. `on_event` may be waiting for a lock that the caller has."""
        if has_ended := self._has_ended.wait(CLOSE_WITHIN_S):
            thread.join_if_empty()
        return has_ended

    async def _serve(self, connected: _Connected) -> None:
        try:
            self._use(Connection(self._source, self._dispatch, self._lock))
            await self._ready_unless_closed()
        except Exception as error:
            connected.put(error)
        else:
            connected.put(None)
            await self._closing.wait()
        finally:  # however the thread ends, no call may go on waiting for it
            connected.put(ClientClosed("the client's thread has ended"))
            if self._session:
                await self._close_connection()

    async def _ready_unless_closed(self) -> None:
        ready = asyncio.create_task(self._connection.ready(self.timeout_s))
        closing = asyncio.create_task(self._closing.wait())
        try:
            await asyncio.wait([ready, closing], return_when=asyncio.FIRST_COMPLETED)
            if not ready.done():
                raise ClientClosed("the client was closed while it was connecting")
            ready.result()
        finally:
            ready.cancel()
            closing.cancel()

    async def _close_connection(self) -> None:
        try:
            await self._connection.close(detach=self._detaches is not False)
        finally:
            with self._lock:
                self._wake_all()

    def _tell(self, on_event: Callable[[Event], object], event: Event) -> None:
        assert self._thread
        self._is_telling = True
        try:
            with self._thread.unlocked():
                on_event(event)
        except (SystemExit, KeyboardInterrupt):  # which cannot end the program from this thread
            logger.warning("`on_event` called for an exit, so the client closes")
            self.close(detach=True)
        finally:
            self._is_telling = False

    def _disown(self) -> None:
        """In a forked child, which has neither the client's thread nor its socket."""
        if self._session:
            self._session.closed, self._session.closed_at = True, 0  # no cancel is on its way
        self._lock, self._thread, self._session = threading.RLock(), None, None
        self._closing, self._has_ended = asyncio.Event(), Latch()
        self._is_telling = False

    def _act(self, action: Callable[[], object]) -> None:
        def act() -> None:
            try:
                action()
                self._flush()
            except BaseException as error:
                self._recover(error)
                raise

        run_locked(self._lock, act)

    def _flush(self) -> None:
        """Leave to the client's thread only `on_event`, timers and what cannot be written now."""
        if not (session := self._session):
            return
        while session.events and not self._on_event:
            self._dispatch(session.events.popleft())
        if not (session.events or self._is_telling):  # `on_event` has a delivery before the node
            self._connection.write_from_thread()
        if self._connection.needs_flush:
            self._in_loop(self._connection.flush)

    def _ensure_may_wait(self) -> None:
        if self._thread and self._thread.is_current:
            raise InvalidRequest("`on_event` must not make a call that waits")

    def _ask(self, steps: Steps[T]) -> T:
        """Run a call that sends a request. It sends none if it may not wait for the answer."""
        self._ensure_may_wait()
        return self._run(steps)

    def _run(self, steps: Steps[T]) -> T:
        if self._lock._is_owned():  # type: ignore[attr-defined]
            raise InvalidRequest("a signal's handler must not make a call that waits")
        subject: object = None
        waiter = threading.Lock()
        wake = waiter.release
        results: list[T] = []
        undoings: list[Callable[[], object]] = []

        def give_up() -> None:
            self._stop_waiting(subject, wake)
            steps.close()
            for undo in undoings:
                undo()

        def step() -> int:
            nonlocal subject
            try:
                if subject in self._waiters:
                    self._stop_waiting(subject, wake)
                if self._is_telling and now_ns() >= _due_at(subject):
                    self.session.advance(now_ns())  # `on_event` may wait for this caller.
                self._undoings = undoings
                try:
                    subject, until = next(steps)
                except StopIteration as stop:
                    results.append(stop.value)
                    self._flush()
                    return 0
                if self._on_event:
                    until = min(until, max(_due_at(subject), now_ns() + MS))
                self._ensure_may_wait()
                waiter.acquire(blocking=False)
                self._waiters.setdefault(subject, []).append(wake)
                self._flush()
                return until
            except BaseException as error:
                self._recover(error)
                raise

        try:
            while True:
                until = run_locked(self._lock, step)
                if results:
                    return results[0]
                waiter.acquire(timeout=max(sleep_s(until - now_ns()), 0) if until < NEVER else -1)
        except BaseException:
            self._act(give_up)
            raise

    def _unless_returned(self, undo: Callable[[], object]) -> None:
        self._undoings.append(undo)

    def _recover(self, error: BaseException) -> None:
        """If an interrupt has struck under the lock, any step or write may be half done."""
        if self._session and error is not self._session.rejection and may_be_interrupt(error):
            self._connection.start_afresh()
            for order in self._session.unanswered_orders():
                if order.context is not None:  # The call that awaits this order cleans it up.
                    continue
                if order.resuming:
                    self._session.detach(order, now_ns(), is_unseen=True)
                elif order.terms.round is None:  # A group abandons its own legs.
                    self._session.abandon(order, now_ns())
            self._wake_all()
            self._in_loop(self._connection.flush)

    def _in_loop(self, callback: Callable[[], object]) -> None:
        if self._thread and not self._has_ended.is_set:
            with suppress(RuntimeError):  # the client has just closed, and its loop with it
                self._thread.loop.call_soon_threadsafe(callback)


def _due_at(subject: object) -> int:
    return subject.fail_at if isinstance(subject, ClientOrder) else NEVER


_connected: WeakSet[Client] = WeakSet()
_serving: set[asyncio.Task[None]] = set()
"""A loop does not keep its tasks alive."""


def _disown_all() -> None:
    for client in _connected:
        client._disown()


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_disown_all)
