"""A machine whose clocks the test bends, as the service sees them. No real clock changes."""

import asyncio
import time
from pathlib import Path

from entlink.system import clock


class Machine:
    def __init__(self, monkeypatch):
        self.slewed_ns = self.suspended_ns = 0
        monkeypatch.setattr(clock, "_boottime_ns", lambda: self.read(time.CLOCK_BOOTTIME))
        monkeypatch.setattr(clock, "_monotonic_ns", lambda: self.read(time.CLOCK_MONOTONIC))
        monkeypatch.setattr(clock, "_suspended_ns", clock._suspended_ns)  # to be restored

    def read(self, which):
        asleep_ns = self.suspended_ns if which == time.CLOCK_BOOTTIME else 0
        return time.clock_gettime_ns(which) + self.slewed_ns + asleep_ns


def boot_id():
    """What nature files from before 0.2.0 call CLOCK_BOOTTIME."""
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def former_cursor_clock():
    """What their cursors call it."""
    offsets = Path("/proc/self/timens_offsets")
    return "/".join([boot_id(), *(offsets.read_text().split()[-2:] if offsets.exists() else [])])


class SkippingLoop(asyncio.SelectorEventLoop):
    """Its clock starts at 0, and jumps over every sleep."""

    def __init__(self):
        super().__init__()
        self._skipped_s, select = 0.0, self._selector.select

        def skip(timeout_s):
            ready = select(timeout_s and 0)
            self._skipped_s += 0 if ready else timeout_s or 0
            return ready

        self._selector.select = skip

    def time(self):
        return self._skipped_s
