"""Which event loops wait for a disk during a replay, and which stored orders fail.

python -m benchmarks.disk_waits [--checkout DIR] [--in-memory] [--no-watch] [--seed N] [--scale K]

It replays `tidewater --load 10`, and looks at each process's first thread about 50 times a second.
The kernel shows where a thread waits only to root.
"""

import argparse
import csv
import json
import os
import re
import tempfile
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from threading import Event

from benchmarks.replays import THIS_CHECKOUT, replay
from benchmarks.targets import MEMORY
from entlink.lab.scenario import Scenario, write_scenario
from entlink.lab.scenario.builtin import build
from entlink.runtime.linux import family_of

LOOK_S = 0.02
Wait = tuple[float, float, str]
"""When it was seen, the time since the look before, and its place."""


def place_of(pid: int) -> str:
    """The file of the call's first argument, if that is one, and the kernel's functions."""
    process, file = Path(f"/proc/{pid}"), ""
    frames = re.findall(r"\] (\w+)", (process / "stack").read_text())
    call = (process / "syscall").read_text().split()
    with suppress(OSError, IndexError):
        file = re.sub(r"\d+", "", (process / f"fd/{int(call[1], 16)}").readlink().name)
    return f"{call[0]} {file} {' '.join(frames[:5])}"


def watch(ended: Event) -> list[Wait]:
    waits, pids, listed_at, before = [], [], 0.0, time.monotonic()
    while not ended.wait(LOOK_S):
        if (now := time.monotonic()) > listed_at + 1:
            pids, listed_at = family_of(os.getpid())[1:], now
        for pid in pids:
            with suppress(OSError), open(f"/proc/{pid}/stat", "rb", buffering=0) as stat:
                if b") D " in stat.read(64):
                    waits.append((now, now - before, place_of(pid)))
        before = now
    return waits


def print_waits(waits: list[Wait], out: Path, seconds: float) -> None:
    with (out / "history.jsonl").open() as lines:
        first = next(json.loads(line) for line in lines if '"type":"submitted"' in line)
    start_s = first["t"] / 1e9 + time.monotonic() - time.clock_gettime(time.CLOCK_MONOTONIC_RAW)
    places: Counter[str] = Counter()
    for at, length, place in waits:
        places[place] += length * (0 <= at - start_s <= seconds)
    whole_s = sum(length for _, length, _ in waits)
    print(f"loops waited {places.total():.2f} s, and {whole_s:.2f} s with the start and the stop")
    for place, length in (+places).most_common(7):
        print(f"{length:.2f} {place[:140]}")


def print_failures(scenario: Scenario, out: Path) -> None:
    causes, by_second, stated, admitted = Counter(), Counter(), 0.0, 0
    with (out / "results.csv").open(newline="") as file:
        for order, row in zip(scenario.orders, csv.DictReader(file), strict=True):
            if order.mode == "keep" and row["chance"] and row["outcome"] != "refused":
                admitted, stated = admitted + 1, stated + 1 - float(row["chance"])
                if row["outcome"] == "failed":
                    causes[f"{order.kind} {row['reason']}"] += 1
                    by_second[int(order.at_s)] += 1
    print(f"of {admitted}, {causes.total()} failed and {stated:.0f} were stated:", dict(causes))
    print("by second:", [by_second[second] for second in range(max(by_second, default=0) + 1)])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--checkout", type=Path, default=THIS_CHECKOUT)
    parser.add_argument("--in-memory", action="store_true")
    parser.add_argument("--no-watch", action="store_true", help="as watching takes half a core")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=6)
    parser.add_argument("--scale", type=float, default=1)
    args = parser.parse_args()
    scenario = build("tidewater", args.seed, args.seconds, 10, args.scale)
    with tempfile.TemporaryDirectory(dir=MEMORY if args.in_memory else None) as work:
        folder, out = Path(work, "scenario"), Path(work, "out")
        write_scenario(scenario, folder)
        with ThreadPoolExecutor() as pool:
            ended = Event()
            watching = None if args.no_watch else pool.submit(watch, ended)
            try:
                report = replay(args.checkout, folder, out, f"--seed={args.seed}")
            finally:
                ended.set()
        if watching:
            print_waits(watching.result(), out, args.seconds)
        print_failures(scenario, out)
    for machine in report.get("time_use", ()):
        print(machine["shares"])
    figures = "stored_fulfilled_per_s", "handover_p99_ms", "answer_p99_ms", "violations"
    print({key: report[key] for key in figures}, "kept", report["orders"]["kept_share"])


if __name__ == "__main__":
    main()
