"""The asyncio client."""

import asyncio
import functools
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, Concatenate, ParamSpec, Self

from entlink.client.calls import groups, orders, past, qubits, questions, voids, windows
from entlink.client.calls.base import DEFAULT_TIMEOUT_S, BaseClient
from entlink.client.calls.programs import AsyncProgram
from entlink.client.codec import call_plainly
from entlink.client.connection import Connection
from entlink.client.credential import CredentialSource
from entlink.client.errors import InvalidRequest
from entlink.client.events import Event, Outcome
from entlink.client.reader import B, BaseOrder, Reader, Steps, T
from entlink.client.timer import sleep_s
from entlink.client.unrecorded import Unrecorded
from entlink.model.time import NEVER
from entlink.system.clock import now_ns

P = ParamSpec("P")


class AsyncOrder(BaseOrder[B]):
    """Iterate over it for its blocks of pairs, then ask for its outcome."""

    def __init__(self, reader: Reader[B], client: "AsyncClient") -> None:
        super().__init__(reader, client._act)
        self._run = client._run

    def __aiter__(self) -> AsyncIterator[B]:
        return self

    async def __anext__(self) -> B:
        block = await self._run(self._reader.next_block())
        if block is None:
            raise StopAsyncIteration
        return block

    async def outcome(self) -> Outcome:
        """Wait for the end. An order is fulfilled only if its pairs are read."""
        return await self._run(self._reader.outcome())


def _method(
    call: Callable[Concatenate[BaseClient, P], Steps[T]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, T]]:
    @functools.wraps(call)
    async def method(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> T:
        return await self._run(call_plainly(call, self, args, kwargs))

    return method


def _order_method(
    call: Callable[Concatenate[BaseClient, P], Steps[Reader[B]]],
) -> Callable[Concatenate["AsyncClient", P], Coroutine[Any, Any, AsyncOrder[B]]]:
    @functools.wraps(call)
    async def method(self: "AsyncClient", /, *args: P.args, **kwargs: P.kwargs) -> AsyncOrder[B]:
        return AsyncOrder(await self._run(call_plainly(call, self, args, kwargs)), self)

    return method


class AsyncClient(BaseClient):
    """An application's connection to its node, for one event loop.

    async with AsyncClient("alice.json") as client:
        order = await client.create_measure("b", "bob", pairs=99, min_fidelity=0.9, deadline_ms=5e3)
        async for block in order:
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
        self._never_detached: set[AsyncOrder[Any]] = set()
        """Orders that no later client could carry on with."""

    def program(self) -> AsyncProgram:
        """Collect operations on the node's processor in `async with`, and send them as one."""
        return AsyncProgram(self, self._run)

    async def connect(self) -> Self:
        """Reach the node for the first time. From then on the client reconnects by itself."""
        if self._session:
            raise InvalidRequest("a client connects only once")
        self._use(Connection(self._source, self._dispatch))
        try:
            await self._connection.ready(self.timeout_s)
        except BaseException:
            await self.close()
            raise
        return self

    async def close(self, *, detach: bool = False) -> list[Unrecorded]:
        """Cancel the orders that this client holds, and hang up. `detach` spares resumable ones.

        Returns what the node has not recorded, for a later client's `hand_in`.
        """
        if self._session:
            try:
                while self._never_detached:
                    order = self._never_detached.pop()
                    order.acknowledge()
                    order._abandon()
                await self._connection.close(detach=detach)
            finally:
                self._wake_all()
        return self._unrecorded()

    async def __aenter__(self) -> Self:
        return await self.connect()

    async def __aexit__(self, error: type[BaseException] | None, *_: object) -> None:
        await self.close(detach=error is not None)

    def _act(self, action: Callable[[], object]) -> None:
        """The first lines of a turn of the loop go at once, and the rest together."""
        action()
        if self._connection.needs_flush:
            self._connection.flush_unless_due()
            self._connection.flush_soon()

    async def _run(self, steps: Steps[T]) -> T:
        try:
            while True:
                subject, until = next(steps)
                waiter: asyncio.Future[None] = asyncio.Future()
                wake = functools.partial(_finish, waiter)
                self._waiters.setdefault(subject, []).append(wake)
                if self._connection.needs_flush:
                    self._connection.flush_unless_due()
                timer = None
                if until < NEVER:
                    timer = waiter.get_loop().call_later(sleep_s(until - now_ns()), wake)
                try:
                    await waiter
                finally:
                    if timer:
                        timer.cancel()
                    if subject in self._waiters:
                        self._stop_waiting(subject, wake)
        except StopIteration as stop:
            result: T = stop.value
            return result
        finally:
            steps.close()
            if self._session and self._connection.needs_flush:
                self._connection.flush_soon()  # not now: pairs that were just delivered are waiting


def _finish(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)
