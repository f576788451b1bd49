"""Compares two checkouts' CPU for an order, by replaying one scenario on both at once.

python -m benchmarks.side_by_side CONTROL [CANDIDATE] [--name tidewater] [--scale 0.15] ...

Successive runs on a shared machine differ by 20%, but runs at the same time by about 3%. Choose a
scenario that leaves some cores idle, or each run slows the other.
"""

import argparse
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.replays import THIS_CHECKOUT, Report, replay
from entlink.lab.scenario import write_scenario
from entlink.lab.scenario.builtin import SCENARIOS, build


def ms_an_order(*parts: str) -> Callable[[Report], float]:
    return lambda r: (
        1000
        * r["seconds"]
        * sum(r["cores"].get(p, 0) for p in parts)
        / max(1, r["orders"]["fulfilled"])
    )


FIGURES: dict[str, Callable[[Report], float]] = {
    "service, cores": lambda r: r["service_cores"],
    "applications, cores": lambda r: r["cores"]["generator"],
    "service, ms an order": ms_an_order("nodes", "stations", "recorders"),
    "  nodes": ms_an_order("nodes"),
    "  stations": ms_an_order("stations"),
    "applications, ms": ms_an_order("generator"),
    "stored orders a second": lambda r: r["stored_fulfilled_per_s"],
    "kept, %": lambda r: 100 * (r["orders"]["kept_share"] or 0),
    "answer p50, ms": lambda r: r["answer_p50_ms"] or 0,
    "hand-over p50, ms": lambda r: r["handover_p50_ms"] or 0,
    "hand-over p99, ms": lambda r: r["handover_p99_ms"] or 0,
    "memory, MB": lambda r: r["service_memory_mb"],
    "violations": lambda r: r["violations"],
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("control", type=Path)
    parser.add_argument("candidate", type=Path, nargs="?", default=THIS_CHECKOUT)
    parser.add_argument("--name", choices=SCENARIOS, default="tidewater")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=12)
    parser.add_argument("--load", type=float, default=1)
    parser.add_argument("--scale", type=float, default=0.15)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as work, ThreadPoolExecutor() as pool:
        scenario = Path(work, "scenario")
        write_scenario(build(args.name, args.seed, args.seconds, args.load, args.scale), scenario)
        control = pool.submit(replay, args.control, scenario, Path(work, "control"))
        candidate = pool.submit(replay, args.candidate, scenario, Path(work, "candidate"))
        print(f"{'':24}{'control':>10}{'candidate':>10}{'ratio':>8}")
        for name, read in FIGURES.items():
            before, after = read(control.result()), read(candidate.result())
            ratio = f"{after / before:8.3f}" if before else ""
            print(f"{name:24}{before:10.2f}{after:10.2f}{ratio}")


if __name__ == "__main__":
    main()
