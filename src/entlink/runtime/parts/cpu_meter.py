"""What the kernel has counted of this process's use of the CPUs."""

import os
import time

from entlink.node.strain import CpuUse
from entlink.runtime.linux import allowed_cpus, cpu_quota, now_ns, parse_schedstat


def usable_cpus() -> float:
    """Those that this process may run on, or its container's quota if that is less."""
    return min(len(allowed_cpus()), cpu_quota())


class CpuMeter:
    """Make it in the process that it is to measure, which is due `cpus` of the machine's."""

    def __init__(self, cpus: float) -> None:
        self._cpus = min(cpus, 1)
        self._machine_cpus = usable_cpus()
        try:
            self._fd: int | None = os.open("/proc/self/schedstat", os.O_RDONLY)
        except OSError:  # a kernel that does not count waits
            self._fd = None

    def read(self) -> CpuUse:
        if self._fd is None:
            counted = time.process_time_ns(), 0, 0
        else:
            counted = parse_schedstat(os.pread(self._fd, 128, 0))
        now = now_ns()
        return CpuUse(*counted, int(now * self._cpus), int(now * self._machine_cpus))
