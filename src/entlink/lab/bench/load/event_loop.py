"""An asyncio loop whose readers run straight from the wait, with one precise timer.

A turn of asyncio costs as much as the client library's work on a line. So here asyncio gets a turn
only when it has something to do itself, such as dialling. journal/lean-client.md has the figures.
"""

import asyncio
import selectors
from collections.abc import Callable
from functools import partial
from types import MethodType
from typing import Any, TypeVarTuple

from entlink.model.time import MS, NEVER, SECOND
from entlink.runtime.io.loop import Loop
from entlink.runtime.linux import now_ns

Ts = TypeVarTuple("Ts")

MAX_TURN_NS = 100 * MS
"""Asyncio's next turn comes after all the readers that are ready, but waits no longer than this."""


def _call(reader: Callable[[], object], _events: int) -> None:
    """A closure for each reader would be four more objects to fetch from memory."""
    reader()


class _Selector(selectors.EpollSelector):
    def __init__(self, wait: Callable[[int], None]) -> None:
        super().__init__()
        self._wait = wait

    def select(self, timeout: float | None = None) -> list[tuple[selectors.SelectorKey, int]]:
        self._wait(NEVER if timeout is None else now_ns() + int(timeout * SECOND))
        return super().select(0)


class LeanLoop(asyncio.SelectorEventLoop):
    def __init__(self) -> None:
        self.wake_at = NEVER
        self.on_time: Callable[[int], None] = lambda _: None
        """This is called with the time once `wake_at` has come, and must set that anew."""
        self._turn_at = 0
        self._poller, self._readers = Loop(), set[int]()
        super().__init__(selector := _Selector(self._wait))
        self._poller.watch(selector.fileno(), self._want_turn)

    def wake_by(self, at: int) -> None:
        if at < self.wake_at:
            self.wake_at = at

    def add_reader(self, fd: Any, callback: Callable[[*Ts], object], *args: *Ts) -> None:
        self._poller.watch(fd, MethodType(_call, partial(callback, *args) if args else callback))
        self._readers.add(fd)

    def remove_reader(self, fd: Any) -> bool:
        if is_known := fd in self._readers:
            self._readers.remove(fd)
            self._poller.forget(fd)
        return is_known

    def call_soon(
        self, callback: Callable[[*Ts], object], *args: *Ts, context: Any = None
    ) -> asyncio.Handle:
        self._want_turn()
        return super().call_soon(callback, *args, context=context)

    def call_at(
        self, when: float, callback: Callable[[*Ts], object], *args: *Ts, context: Any = None
    ) -> asyncio.TimerHandle:
        self._want_turn()
        return super().call_at(when, callback, *args, context=context)

    def close(self) -> None:
        if not self.is_closed():
            super().close()
            self._poller.close()

    def _want_turn(self, _: int = 0) -> None:
        self._turn_at = min(self._turn_at, now_ns())

    def _wait(self, until: int) -> None:
        self._turn_at, poller = until, self._poller
        while True:
            poller.wait(self.wake_at if self.wake_at < self._turn_at else self._turn_at)
            if (now := now_ns()) >= self.wake_at:
                self.on_time(now)
                now = now_ns()
            if now >= self._turn_at and not (poller.was_full and now < self._turn_at + MAX_TURN_NS):
                return
