"""How a parallel run uses the machine: the number of processes, and what each starts with."""

import os
from pathlib import Path

from entlink.runtime.linux import cpu_quota

LONG_TESTS = Path(__file__).with_name("long_tests.txt")
FEW_CPUS, MOST_PROCESSES = 8, 24


def processes() -> int:
    """A large machine keeps a quarter of its CPUs for the networks that tests start."""
    cpus = max(int(min(len(os.sched_getaffinity(0)), cpu_quota())), 1)
    return max(min(cpus, FEW_CPUS), min(cpus * 3 // 4, MOST_PROCESSES))


def long_ones_first(tests: list, count: int) -> list:
    """xdist cuts the list into `count` equal parts, so each part begins with some long tests."""
    lines = LONG_TESTS.read_text().splitlines()
    rank = {line: place for place, line in enumerate(lines)}
    long = sorted((test for test in tests if test.nodeid in rank), key=lambda t: rank[t.nodeid])
    short = [test for test in tests if test.nodeid not in rank]
    ordered = []
    for part in range(count):
        first = long[part::count]
        room = max((len(tests) - len(ordered)) // (count - part) - len(first), 0)
        ordered += first + short[:room]
        del short[:room]
    assert len(ordered) == len(tests)
    return ordered
