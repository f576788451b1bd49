"""Where one machine's CPU time went during a replay, as the kernel counted it."""

import os
import time
from collections.abc import Mapping
from contextlib import suppress
from typing import NamedTuple

from msgspec import Struct

from entlink.model.time import SECOND
from entlink.runtime import linux
from entlink.runtime.config.network import RECORDER_PREFIX, is_hardware


class Use(Struct):
    """Of all threads with one job. Times are in cores: seconds for each second."""

    running: float = 0
    queued: float = 0
    """Ready to run, and waiting for a CPU."""
    runs_per_s: float = 0
    """How often one of them got a CPU."""


class TimeUse(Struct, frozen=True):
    """The shares are of the CPUs that the replay may use, whoever used them."""

    cpus: int
    shares: dict[str, float]
    jobs: dict[str, Use]


class Counts(NamedTuple):
    at_s: float
    states_ns: dict[str, int]
    threads: dict[int, tuple[str, list[int]]]
    """Each thread's job, with its nanoseconds running and queued, and its runs."""


def count(parts: Mapping[str, int]) -> Counts:
    """`parts` has each part's first process. This process's other descendants are applications."""
    jobs = dict.fromkeys(linux.family_of(os.getpid())[1:], "applications and supervisor")
    for part, first in parts.items():
        jobs |= dict.fromkeys(linux.family_of(first), job_of(part))
    threads = {}
    for pid, job in jobs.items():
        with suppress(OSError):  # The process has ended.
            for thread in map(int, os.listdir(f"/proc/{pid}/task")):
                is_writer = job == "nodes" and thread != pid
                if counts := linux.cpu_turns(thread):
                    threads[thread] = "nodes' writers" if is_writer else job, counts
    return Counts(time.monotonic(), _states_ns(), threads)


def between(before: Counts, after: Counts) -> TimeUse:
    span_s, cpus = after.at_s - before.at_s, len(os.sched_getaffinity(0))
    jobs: dict[str, Use] = {}
    for thread, (job, counts) in after.threads.items():
        earlier = before.threads.get(thread, (job, [0, 0, 0]))[1]
        ran, queued, runs = (
            (now - then) / span_s for now, then in zip(counts, earlier, strict=True)
        )
        use = jobs.setdefault(job, Use())
        use.running += ran / SECOND
        use.queued += queued / SECOND
        use.runs_per_s += runs
    shares = {
        state: round((ns - before.states_ns[state]) / SECOND / span_s / cpus, 4)
        for state, ns in after.states_ns.items()
    }
    return TimeUse(cpus, shares, jobs)


def job_of(part: str) -> str:
    if part.startswith(RECORDER_PREFIX):
        return "recorders"
    return "stations" if is_hardware(part) else "nodes"


def _states_ns() -> dict[str, int]:
    """It is empty if the kernel hides them."""
    own = os.sched_getaffinity(0)
    rows = [times for cpu, times in linux.times_by_cpu().items() if cpu in own]
    if not rows:
        return {}
    user, nice, kernel, idle, disk, hard, soft, withheld = map(sum, zip(*rows, strict=True))
    return {
        "user": user + nice,
        "kernel": kernel + hard + soft,
        "waiting for a disk": disk,
        "idle": idle,
        "withheld": withheld,
    }
