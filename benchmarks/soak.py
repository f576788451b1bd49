"""Whether a long replay's memory and disk use have levelled off. It exits with 1 if not.

entlink scenario tidewater soak --seconds 1800
entlink bench soak --out run --retention 60
python benchmarks/soak.py run
"""

import json
import sys
from pathlib import Path
from statistics import linear_regression

LEVEL_KB = 1.0
"""For each node, in a minute. Even if that never slowed, it would take a week to double a node."""
SIZES = {
    "nodes_memory_mb": "nodes' memory",
    "stations_memory_mb": "stations' memory",
    "nodes_disk_mb": "nodes' disks",
    "other_disk_mb": "logs and simulators' files",
}


def main(run: Path) -> bool:
    report = json.loads((run / "report.json").read_text())
    minutes = [minute for minute in report["minutes"] if minute["footprint"]]
    if len(minutes) < 6:
        sys.exit("a soak takes at least six minutes")
    print("minute fulfilled  answer p50/p99 hand-over p50/p99 cores  MB:", *SIZES.values(), sep=" ")
    for minute in minutes:
        times = (minute[kind][p] for kind in ("answer_ms", "handover_ms") for p in ("p50", "p99"))
        print(
            f"{minute['from_s'] // 60 + 1:6.0f} {minute['fulfilled'] / minute['orders']:9.1%}",
            *(f"{ms:7.1f}" for ms in times),
            f"{minute['cores']:6.1f}",
            *(f"{minute['footprint'][size]:9.1f}" for size in SIZES),
        )

    print("\nkB a node a minute, in each third of the run")
    third, level = len(minutes) // 3, True
    for size, label in SIZES.items():
        kb = [1000 * minute["footprint"][size] / report["nodes"] for minute in minutes]
        slopes = [_slope(part) for part in (kb[:third], kb[third:-third], kb[-third:])]
        level &= abs(slopes[-1]) < LEVEL_KB
        verdict = _verdict(slopes[-1])
        print(f"{label:27}", *(f"{slope:7.2f}" for slope in slopes), f" {verdict}")
    print(f"\n{report['violations']} violations")
    return level and not report["violations"]


def _verdict(slope: float) -> str:
    """Other programs that share a node's libraries lower its proportional set size."""
    if abs(slope) < LEVEL_KB:
        return "level"
    return "STILL RISING" if slope > 0 else "UNCLEAR: it fell, so was the machine otherwise idle?"


def _slope(values: list[float]) -> float:
    return linear_regression(range(len(values)), values).slope


if __name__ == "__main__":
    sys.exit(not main(Path(sys.argv[1])))
