"""A connection's timer. Its lateness comes out of an outcome's margin before the deadline."""

import asyncio
import os
import sys
from collections.abc import Callable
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


class _LoopTimers(dict["Timer", None]):
    """The timers of one event loop that are set."""

    earliest = NEVER
    """No timer is due before this."""


_by_loop = WeakValueDictionary[asyncio.AbstractEventLoop, _LoopTimers]()


class Timer:
    """Sleeps on the loop's timer, which is cheap to cancel, and finishes on a precise one."""

    def __init__(
        self,
        loop: asyncio.AbstractEventLoop,
        ring: Callable[[], object],
        read_first: Callable[[], bool] = lambda: True,
    ) -> None:
        """`read_first` takes in what its connection has received, and says whether it could."""
        self.at = NEVER
        self._read_first = read_first
        self._all = _by_loop.setdefault(loop, _LoopTimers())
        self._loop = loop
        self._ring = ring
        self._handle: asyncio.TimerHandle | None = None
        self._precise: TimerFd | None = None

    @property
    def earliest(self) -> int:
        """No timer of this loop is due before this."""
        return self._all.earliest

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
            self._all[self] = None
            self._all.earliest = min(self._all.earliest, at)
        else:
            self._all.pop(self, None)

    def ring_overdue(self) -> None:
        """Rings every timer of this loop that is due. Call it with no connection's lock held.

        A loop runs its timers only after all that is ready. With many busy connections, that
        takes longer than an outcome's margin, so each of them calls this when it has had its turn.
        """
        timers = self._all
        if timers.earliest > (now := now_ns()):
            return
        timers.earliest = NEVER
        for timer in sorted([each for each in timers if each.at <= now], key=lambda each: each.at):
            if timer._read_first() and timer.at <= now:
                timer.set(NEVER)
                timer._ring()
        timers.earliest = min([timer.at for timer in timers], default=NEVER)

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
