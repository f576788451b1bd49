"""A connection's timer. Its lateness comes out of an outcome's margin before the deadline."""

import asyncio
import os
import sys
from collections.abc import Callable

from entlink.model.time import MS, NEVER, SECOND
from entlink.system.clock import now_ns, sleep_ns

if sys.platform == "linux":
    from entlink.system.libc import TimerFd

MAX_SLEEP_S = 1.0
"""The loop's timers do not count suspension, and the kernel lets long ones run late."""
SHORT_NS = 8 * MS
"""Asyncio rounds a sleep up by a millisecond, and a longer one than this by up to two."""
STOP_SHORT_NS = 3 * MS


class Timer:
    """Sleeps on the loop's timer, which is cheap to cancel, and finishes on a precise one."""

    def __init__(self, loop: asyncio.AbstractEventLoop, ring: Callable[[], object]) -> None:
        self.at = NEVER
        self._loop = loop
        self._ring = ring
        self._handle: asyncio.TimerHandle | None = None
        self._precise: TimerFd | None = None

    def set(self, at: int) -> None:
        """Replaces the earlier time. NEVER cancels it."""
        self.at = at
        if self._handle:
            self._handle.cancel()
            self._handle = None
        if self._precise:
            self._loop.remove_reader(self._precise.fd)
            os.close(self._precise.fd)
            self._precise = None
        if at < NEVER:
            self._handle = self._loop.call_later(sleep_s(at - now_ns()), self._wake)

    def _wake(self) -> None:
        left_ns = self.at - now_ns()
        if left_ns <= 0:
            self.set(NEVER)
            self._ring()
        elif self._precise:
            self._precise.set(self.at)
        elif left_ns > SHORT_NS or not self._finish_precisely():
            self.set(self.at)

    def _finish_precisely(self) -> bool:
        if sys.platform != "linux":
            return False
        try:
            precise = TimerFd()
        except OSError:  # no descriptor is free
            return False
        precise.set(self.at)
        self._precise = precise
        self._loop.add_reader(precise.fd, self._wake)
        return True


def sleep_s(left_ns: int) -> float:
    """A long sleep stops short, so that neither its rounding nor a slew matters."""
    asked_ns = sleep_ns(left_ns - STOP_SHORT_NS) if left_ns > SHORT_NS else left_ns
    return min(asked_ns / SECOND, MAX_SLEEP_S)
