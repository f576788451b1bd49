"""Calls into Linux's C library, and the one that clients need too: a precise timer."""

import ctypes
import os
import struct
import time

from entlink.model.time import NEVER, SECOND

TFD_TIMER_ABSTIME = 1

libc = ctypes.CDLL(None, use_errno=True)
_settime = ctypes.PyDLL(None).timerfd_settime  # Keeps the GIL and spares errno.
_ITIMERSPEC = struct.Struct("4l")


def checked(result: int) -> int:
    if result < 0:
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
    return result


class TimerFd:
    """Becomes readable at a time on CLOCK_BOOTTIME, without rounding or slack."""

    def __init__(self) -> None:
        self.fd = checked(libc.timerfd_create(time.CLOCK_BOOTTIME, os.O_CLOEXEC | os.O_NONBLOCK))

    def set(self, at: int) -> None:
        # Zero disarms the timer, so the distant past is written as 1.
        at = 0 if at >= NEVER else at if at > 0 else 1
        spec = _ITIMERSPEC.pack(0, 0, at // SECOND, at % SECOND)
        if _settime(self.fd, TFD_TIMER_ABSTIME, spec, None):
            raise OSError(f"cannot set a timer to {at}")
