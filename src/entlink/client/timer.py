"""The timers of one event loop's connections. Their lateness comes out of an outcome's margin.

Nearly every order ends long before its timer is due. So the connections share one alarm, which is
left to ring when its timer is cancelled, and setting a later timer only notes its time.
"""

import asyncio
import os
import sys
import threading
from collections.abc import Callable, Coroutine, Generator
from typing import Any
from weakref import WeakValueDictionary

from entlink.model.time import MS, NEVER, SECOND
from entlink.system.clock import now_ns, sleep_ns

if sys.platform == "linux":
    from entlink.system.libc import TimerFd

MAX_SLEEP_S = 1.0
"""The loop's timers do not count suspension, and the kernel lets long ones run late."""
SHORT_NS = 8 * MS
"""Asyncio rounds a sleep up by a millisecond, and a longer one than this by up to two."""
STOP_SHORT_NS = 3 * MS
MAY_RING_LATE_NS = 2 * MS
"""This leaves a millisecond of the least margin."""
MAX_AWAITING_LULL_NS = 100 * MS


Ring = Callable[[], object]


class Timers:
    """An alarm that `is_exact` sleeps on the loop's timer, and finishes on a precise one."""

    def __init__(self, loop: asyncio.AbstractEventLoop, *, is_exact: bool) -> None:
        self.earliest = NEVER
        """The alarm rings by then, and no timer is due sooner."""
        self.set_alarm: Callable[[int], None] = self._use_the_loop
        """A host with a timer of its own may replace this, and call `ring_overdue` in time."""
        self.lock = threading.RLock()
        """The loop's connections that no other thread uses share this, so that it stays warm."""
        self.handshake_ns = 0
        """The CPU time of the loop's last check of a certificate."""
        self._due: dict[Ring, int] = {}
        self._loop, self._is_exact = loop, is_exact
        self._handle: asyncio.TimerHandle | None = None
        self._precise: TimerFd | None = None

    def set(self, ring: Ring, at: int) -> None:
        """Replaces the earlier time of `ring`. NEVER cancels it."""
        if at < NEVER:
            self._due[ring] = at
            if at < self.earliest:
                self.earliest = at
                self.set_alarm(at)
        elif self._due.pop(ring, None) and not self._due and (self._precise or not self._is_exact):
            # A precise alarm would leak if the loop closed, and a loose one would soon wake it.
            self.earliest = NEVER
            self.set_alarm(NEVER)

    def ring_overdue(self, now: int) -> None:
        """Ring every timer that is due. Call it with no connection's lock held.

        A loop runs its timers only after all that is ready. With many busy connections, that
        takes longer than an outcome's margin, so each of them calls this when it has had its turn.
        """
        if now < self.earliest:
            return
        due = self._due
        try:
            for ring in sorted([ring for ring in due if due[ring] <= now], key=due.__getitem__):
                if due.pop(ring, None) is not None:
                    ring()
        finally:
            self.earliest = min(due.values(), default=NEVER)
            self.set_alarm(self.earliest)

    async def await_lull(self, length_ns: int) -> None:
        """Wait a little for a time at which so long a call would make no outcome late."""
        await asyncio.sleep(0)
        give_up_at = now_ns() + MAX_AWAITING_LULL_NS
        while self.earliest + MAY_RING_LATE_NS - length_ns < (now := now_ns()) < give_up_at:
            await asyncio.sleep((min(self.earliest, give_up_at) - now) / SECOND)

    def _use_the_loop(self, at: int) -> None:
        self.earliest = at
        if self._handle:
            self._handle.cancel()
            self._handle = None
        if self._precise:
            self._loop.remove_reader(self._precise.fd)
            os.close(self._precise.fd)
            self._precise = None
        if at < NEVER:
            left_ns = at - now_ns()
            wait_s = sleep_s(left_ns) if self._is_exact else left_ns / SECOND
            self._handle = self._loop.call_later(wait_s, self._wake)

    def _wake(self) -> None:
        at = self.earliest = min(self._due.values(), default=NEVER)
        if at <= (now := now_ns()):
            self.ring_overdue(now)
        elif at - now > SHORT_NS or not self._finish_precisely(at):
            self._use_the_loop(at)

    def _finish_precisely(self, at: int) -> bool:
        if sys.platform != "linux" or not self._is_exact:
            return False
        if self._precise is None:
            try:
                self._precise = TimerFd()
            except OSError:  # No descriptor is free.
                return False
            self._loop.add_reader(self._precise.fd, self._wake)
        self._precise.set(at)
        return True


_by_loop = WeakValueDictionary[tuple[asyncio.AbstractEventLoop, bool], Timers]()


def timers_of(loop: asyncio.AbstractEventLoop, *, is_exact: bool = True) -> Timers:
    return _by_loop.setdefault((loop, is_exact), Timers(loop, is_exact=is_exact))


class _AfterOutcomes(Coroutine[Any, Any, None]):
    """A task's coroutine, each of whose steps first lets the outcomes that are due be told."""

    def __init__(self, steps: Coroutine[Any, Any, None], timers: Timers) -> None:
        self._steps, self._timers = steps, timers

    def send(self, value: Any) -> Any:
        return self._step(self._steps.send, value)

    def throw(self, error: Any, *_: Any) -> Any:
        return self._step(self._steps.throw, error)

    def close(self) -> None:
        self._steps.close()

    def __await__(self) -> Generator[Any, None, None]:
        return self._steps.__await__()

    def _step(self, resume: Callable[[Any], Any], argument: Any) -> Any:
        try:
            self._timers.ring_overdue(now_ns())
        except BaseException as error:  # `on_event` can end the loop, and sockets must be closed.
            return self._steps.throw(error)
        return resume(argument)


def start_chore(
    loop: asyncio.AbstractEventLoop, steps: Coroutine[Any, Any, None]
) -> asyncio.Task[None]:
    """A task that holds up an outcome for at most one step, however many such tasks are ready."""
    return loop.create_task(_AfterOutcomes(steps, timers_of(loop)))


def sleep_s(left_ns: int) -> float:
    """A long sleep stops short, so that neither its rounding nor a slew matters."""
    asked_ns = sleep_ns(left_ns - STOP_SHORT_NS) if left_ns > SHORT_NS else left_ns
    return min(asked_ns / SECOND, MAX_SLEEP_S)
