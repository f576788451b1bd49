"""The clock that deadlines and deliveries are read from."""

import sys
import time
from pathlib import Path

if sys.platform == "linux":

    def now_ns() -> int:
        """Monotonic time that counts suspension, as a stored qubit does."""
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME)

elif sys.platform == "darwin":

    def now_ns() -> int:
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC)  # counts sleep on macOS

else:
    now_ns = time.monotonic_ns


def clock_name() -> str:
    """The same in two processes only if their readings compare. Empty if that cannot be told."""
    try:
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        offsets = Path("/proc/self/timens_offsets")  # a container may shift its clock
        shift = offsets.read_text().split()[-2:] if offsets.exists() else []
    except OSError:
        return ""
    return "/".join([boot, *shift])
