"""Calls into Linux's C library, and the one that clients need too: a precise timer."""

import ctypes
import os
import struct
import time

from entlink.model.time import NEVER, SECOND
from entlink.system.clock import now_ns, sleep_ns

TFD_TIMER_ABSTIME = 1

libc = ctypes.CDLL(None, use_errno=True)
_settime = ctypes.PyDLL(None).timerfd_settime  # Keeps the GIL and spares errno.
_ITIMERSPEC = struct.Struct("4l")


def checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


class TimerFd:
    """Becomes readable at a time of `now_ns`, without rounding or slack.

    It can do so early, as `sleep_ns` says. Its owner then sets it again.
    """

    def __init__(self) -> None:
        self.fd = checked(libc.timerfd_create(time.CLOCK_BOOTTIME, os.O_CLOEXEC | os.O_NONBLOCK))

    def set(self, at: int) -> None:
        rings_at = 0  # which disarms it
        if at < NEVER:
            rings_at = max(time.clock_gettime_ns(time.CLOCK_BOOTTIME) + sleep_ns(at - now_ns()), 1)
        spec = _ITIMERSPEC.pack(0, 0, rings_at // SECOND, rings_at % SECOND)
        if _settime(self.fd, TFD_TIMER_ABSTIME, spec, None):
            raise OSError(f"cannot set a timer to {at}")
