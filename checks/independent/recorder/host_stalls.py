"""Records when a virtual machine's host withheld a CPU, which the kernel counts as no wait.

Each CPU gets a process that only sleeps: RECORDS CPU.
"""

import os
import sys
import time
from pathlib import Path

from .processes import Process
from .record import Record, now

TICK_NS = 2_000_000
NOTABLE_NS = 1_000_000


def watchers(records: Path, logs: Path) -> dict[str, Process]:
    command = [sys.executable, "-m", __name__, str(records)]
    cpus = os.sched_getaffinity(0)
    return {f"cpu{n}": Process([*command, str(n)], logs / "cpus.log") for n in cpus}


def watch(records: Path, cpu: int) -> None:
    os.sched_setaffinity(0, {cpu})
    record, parent = Record(records, f"cpu{cpu}", role="witness"), os.getppid()
    with Path("/proc/thread-self/schedstat").open("rb") as file:

        def read() -> tuple[int, int]:
            return now(), int(os.pread(file.fileno(), 100, 0).split()[1])

        last = read()
        while os.getppid() == parent:
            time.sleep(TICK_NS / 1e9)
            first, last = last, read()
            passed, waited = (b - a for a, b in zip(first, last, strict=True))
            if (ns := passed - waited - TICK_NS) > NOTABLE_NS:
                # It may have been asleep when the stall began.
                record.write("withheld", since=first[0], ns=ns + TICK_NS, cpu=cpu)


if __name__ == "__main__":
    watch(Path(sys.argv[1]), int(sys.argv[2]))
