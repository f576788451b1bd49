"""Replays a scenario on real processes, and shows who uses the CPUs and who waits for them.

python -m benchmarks.full_machine [SCENARIO] [--load 10] [--scale 1] [--seconds 8] [--seed 1]

The figures for processes leave out the first second. They count each process's main thread.
"""

import argparse
import csv
import json
import os
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from contextlib import suppress
from pathlib import Path

from benchmarks.replays import THIS_CHECKOUT
from entlink.lab.scenario import write_scenario
from entlink.lab.scenario.builtin import build
from entlink.runtime.config.network import STATION_PREFIX

SHOWN = "Stored", "Refused", "Failed", "Answer", "Hand-over", "Service", "Generator", "Simulator"
CPU_STATES = {
    "idle": (4, 5),
    "user": (1, 2),
    "kernel": (3,),
    "interrupts": (6, 7),
    "withheld": (8,),
}
"""These are columns of /proc/stat."""


def processes_under(pid):
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in children.read_text().split():
            yield child
            yield from processes_under(child)


def read_processes(pids):
    """Each one's time on a CPU, its time waiting for one, and its runs."""
    readings = {}
    for pid in pids:
        with suppress(OSError):
            readings[pid] = [*map(int, Path(f"/proc/{pid}/schedstat").read_text().split())]
    return readings


def read_cpus():
    """The seconds that each of this process's CPUs has spent in each of `CPU_STATES`."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    names, tick = {f"cpu{cpu}" for cpu in os.sched_getaffinity(0)}, os.sysconf("SC_CLK_TCK")
    return [
        [sum(int(row[column]) for column in columns) / tick for columns in CPU_STATES.values()]
        for row in rows
        if row[0] in names
    ]


def read_disks():
    """The writes and the flushes of all disks so far."""
    rows = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return [sum(int(row[column]) for row in rows) for column in (7, 18)]


def watch(pid, nodes, for_s):
    names = {each: Path(f"/proc/{each}/comm").read_text().strip() for each in processes_under(pid)}
    began_s, cpus, before = time.monotonic(), read_cpus(), read_processes(names)
    disks = read_disks()
    time.sleep(for_s)
    writes, flushes = ((b - a) / for_s for a, b in zip(disks, read_disks(), strict=True))
    span_s, later_cpus, after = time.monotonic() - began_s, read_cpus(), read_processes(names)
    kinds = defaultdict(list)
    for each, reading in after.items():
        name = names[each]
        kind = "nodes" if name in nodes else "stations" if name.startswith(STATION_PREFIX) else name
        kinds[kind].append([(b - a) / span_s for a, b in zip(before[each], reading, strict=True)])
    for kind in "nodes", "stations", "applications":
        ran_ns, waited_ns, runs = map(sum, zip(*kinds[kind], strict=True))
        print(
            f"{len(kinds[kind])} {kind}: {ran_ns / 1e9:.1f} cores, busiest "
            f"{max(kinds[kind])[0] / 1e9:.2f}; {runs:.0f} runs/s of {ran_ns / runs / 1e3:.0f} us, "
            f"waiting {waited_ns / runs / 1e3:.0f} us"
        )
    shares = [
        [(b - a) / span_s for a, b in zip(*both, strict=True)]
        for both in zip(cpus, later_cpus, strict=True)
    ]
    totals = zip(CPU_STATES, map(sum, zip(*shares, strict=True)), strict=True)
    tenths = "".join(str(min(int(10 * idle), 9)) for idle, *_ in shares)
    print("cores:", *(f"{cores:.1f} {state}," for state, cores in totals), "idle tenths", tenths)
    print(f"disks: {writes:.0f} writes and {flushes:.0f} flushes a second")


def show_each_second(scenario, out):
    ends, hand_overs = defaultdict(Counter), defaultdict(list)
    with (out / "results.csv").open() as results:
        for order, row in zip(scenario.orders, csv.DictReader(results), strict=True):
            ends[int(order.at_s)][row["outcome"]] += order.mode == "keep"
            if row["handover_ms"]:
                hand_overs[int(order.at_s)].append(float(row["handover_ms"]))
    p99_ms = {at: sorted(each)[len(each) * 99 // 100] for at, each in hand_overs.items()}
    seconds = (f"{e['fulfilled']}/{e['failed']}/{p99_ms.get(at, 0):.0f}" for at, e in ends.items())
    print("fulfilled/failed/p99 ms, each second:", *seconds)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", nargs="?", default="tidewater")
    parser.add_argument("--seed", type=int, default=1)
    for name, default in ("load", 10), ("scale", 1), ("seconds", 8):
        parser.add_argument(f"--{name}", type=float, default=default)
    args, options = parser.parse_known_args()
    scenario = build(args.scenario, args.seed, args.seconds, args.load, args.scale)
    with tempfile.TemporaryDirectory() as name:
        folder, out = Path(name, "scenario"), Path(name, "out")
        write_scenario(scenario, folder)
        command = THIS_CHECKOUT / ".venv/bin/entlink", "bench", folder, "--out", out, "--drain=1"
        output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        with subprocess.Popen([*command, *options], **output) as bench:
            for line in bench.stdout:
                if "; playing" in line:
                    time.sleep(1.2)
                    watch(bench.pid, set(scenario.nodes), args.seconds - 1.5)
                elif line.startswith(SHOWN):
                    print(" ".join(line.split())[:150])
        show_each_second(scenario, out)
        report = json.loads((out / "report.json").read_text())
    shares = (f"{kind} {k['fulfilled'] / k['orders']:.0%}," for kind, k in report["kinds"].items())
    on_pace = (report["key_orders"] or {}).get("on_pace_share")
    print(*shares, f"keys on pace {on_pace}, violations {report['violations']}")


if __name__ == "__main__":
    main()
