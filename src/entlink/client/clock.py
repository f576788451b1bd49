"""The clock that deadlines and deliveries are read from."""

import sys
import time

if sys.platform == "linux":

    def now_ns() -> int:
        """Monotonic time that counts suspension, as a stored qubit does."""
        return time.clock_gettime_ns(time.CLOCK_BOOTTIME)

elif sys.platform == "darwin":

    def now_ns() -> int:
        return time.clock_gettime_ns(time.CLOCK_MONOTONIC)  # counts sleep on macOS

else:
    now_ns = time.monotonic_ns
