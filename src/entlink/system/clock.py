"""The clock that every part reads: no time daemon slews it, and it counts suspension.

No timer of the kernel or of an event loop runs on it, so each sleep goes through `sleep_ns`.
journal/clocks.md has the options and their costs.
"""

import sys
import time
from functools import partial
from pathlib import Path

from entlink.model.time import MAX_SLEW, MS, NEVER

IS_STEADY = sys.platform in ("linux", "darwin")
"""Whether `now_ns` keeps to that here. Elsewhere it is the system's monotonic clock."""
MAX_OVERSLEEP_NS = MS
"""The most that a slew can add to a sleep."""

if sys.platform == "linux":
    _raw_ns = partial(time.clock_gettime_ns, time.CLOCK_MONOTONIC_RAW)
    _boottime_ns = partial(time.clock_gettime_ns, time.CLOCK_BOOTTIME)
    _monotonic_ns = time.monotonic_ns
    _suspended_ns = -NEVER

    def now_ns() -> int:
        """The oscillator's time, plus the time that the machine has been suspended."""
        global _suspended_ns
        # Both are slewed alike. The gap between the readings can only make this too small.
        suspended_ns = _boottime_ns() - _monotonic_ns()
        if suspended_ns > _suspended_ns:
            _suspended_ns = suspended_ns
        return _raw_ns() + _suspended_ns

elif sys.platform == "darwin":

    def now_ns() -> int:
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC_RAW)  # which counts sleep on macOS

else:
    now_ns = time.monotonic_ns


def sleep_ns(left_ns: int) -> int:
    """What to ask of a timer that may be slewed. A long sleep ends early, and another follows."""
    sure_ns = int((left_ns + MAX_OVERSLEEP_NS) * (1 - MAX_SLEW))
    return sure_ns if sure_ns < left_ns else left_ns


def clock_name() -> str:
    """The same in two processes only if their readings compare. Empty if that cannot be told."""
    boot = _boot()
    return "/".join([*boot, "steady"]) if boot else ""


def former_clock_ahead_ns(name: str) -> int | None:
    """Files from before 0.2.0 have times on CLOCK_BOOTTIME. If `name` is this boot's, its lead."""
    boot = _boot()
    if sys.platform == "linux" and boot and name in (boot[0], "/".join(boot)):
        return _boottime_ns() - now_ns()
    return None


def _boot() -> list[str]:
    """The boot's ID, and then how far a container has shifted its clock."""
    try:
        boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        offsets = Path("/proc/self/timens_offsets")
        return [boot_id, *(offsets.read_text().split()[-2:] if offsets.exists() else [])]
    except OSError:
        return []
