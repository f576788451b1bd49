"""Shows what a replay's nodes and stations cost when each may use only some of the CPUs.

python -m benchmarks.cpu_sets SCENARIO ROUNDS

One replay goes through every choice in each round, so the machine's drift favours none. It needs
8 s of orders for each round, and 6 s more.
"""

import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from entlink.runtime import linux

CHOICES = (0, 0), (1, 0), (2, 0), (4, 0), (0, 1), (0, 2)
"""How many CPUs each process has, with 0 for all, and how often the machine is halved first."""
SPELL_S = 1.2


def descendants(pid):
    return [each for child in linux.children(pid) for each in (child, *descendants(child))]


def name_of(pid):
    return Path(f"/proc/{pid}/comm").read_text().strip()


def totals(pids):
    """Returns the time, and the processes' time on a CPU, time waiting for one, and runs."""
    rows = [map(int, Path(f"/proc/{pid}/schedstat").read_text().split()) for pid in pids]
    return time.monotonic_ns(), *map(sum, zip(*rows, strict=True))


def measure(pids, rounds):
    cpus, spells = sorted(os.sched_getaffinity(0)), defaultdict(list)
    for size, halvings in CHOICES * rounds:
        used = cpus[: max(len(cpus) >> halvings, 1)]
        size = min(size or len(used), len(used))
        for index, pid in enumerate(pids):
            os.sched_setaffinity(pid, used[index * size % len(used) :][:size])
        time.sleep(0.1)
        before = totals(pids)
        time.sleep(SPELL_S)
        spells[size, len(used)].append([b - a for a, b in zip(before, totals(pids), strict=True)])
    for (size, used), rows in spells.items():
        wall_ns, ran_ns, waited_ns, runs = map(sum, zip(*rows, strict=True))
        print(f"{size} of {used}: {ran_ns / wall_ns:.2f} cores, {waited_ns // runs} ns a wait")


def main(scenario, rounds):
    with tempfile.TemporaryDirectory() as out:
        command = sys.executable, "-m", "entlink", "bench", scenario, "--out", out, "--drain", "1"
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as replay:
            next(line for line in replay.stderr if b" s of " in line)
            names = {pid: name_of(pid) for pid in descendants(replay.pid)}
            measure([pid for pid, name in names.items() if name[-1].isdigit()], int(rounds))
            replay.communicate()


if __name__ == "__main__":
    main(*sys.argv[1:])
