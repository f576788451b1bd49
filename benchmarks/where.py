"""Where the time of a replay went: each phase of its orders, and its machines' CPUs.

python -m benchmarks.where OUT [--from-s S]

OUT is the output folder of `entlink bench` or `entlink multihost merge`. A run with
`--virtual --ideal` shows the least waits that the links, the network and the disks allow.
Phases are of the fulfilled stored orders, on the requester's clock.
"""

import argparse
import csv
import json
import statistics
from collections import Counter, defaultdict
from pathlib import Path

import msgspec

from entlink.lab.audit import records
from entlink.lab.bench.report.spread import spread
from entlink.lab.scenario import read_scenario
from entlink.model.time import MS

PHASES = "application late", "answer", "pairs", "outcome"
"""Until the submission, the acknowledgement, the requester's last pair, and the outcome."""


def last_pairs_ms(history: Path) -> dict[int, float]:
    """By row, from the submission until the requester had its last stored pair."""
    decoder, submitted, last = msgspec.json.Decoder(records.HistoryRecord), {}, {}
    with history.open("rb") as lines:
        for line in lines:
            if line.startswith((b'{"type":"submitted"', b'{"type":"stored"')):
                record = decoder.decode(line)
                if isinstance(record, records.Submitted):
                    submitted[record.node, record.order] = record
                elif first := submitted.get((record.node, record.order)):
                    last[first.row] = (record.t - first.t) / MS
    return last


def phases_of(row: dict[str, str], last_pair_ms: float) -> dict[str, float]:
    late, answer = float(row["submit_ms"] or 0), float(row["answer_ms"])
    ends = late, answer, max(late + last_pair_ms, answer), float(row["outcome_ms"])
    lengths = (end - start for start, end in zip((0, *ends), ends, strict=False))
    return dict(zip(PHASES, lengths, strict=True)) | {
        "whole wait": ends[-1],
        "hand-over, within pairs": float(row["handover_ms"] or 0),
    }


def print_phases(out: Path, from_s: float) -> None:
    orders, last = read_scenario(out / "scenario").orders, last_pairs_ms(out / records.HISTORY)
    kinds, ends = defaultdict(list), Counter()
    with (out / "results.csv").open(newline="") as file:
        for number, (order, row) in enumerate(zip(orders, csv.DictReader(file), strict=True)):
            if order.at_s >= from_s and order.mode == "keep" and order.kind != "hopeless":
                ends[" ".join(filter(None, (row["outcome"], row["reason"], row["cause"])))] += 1
                if row["outcome"] == "fulfilled" and number in last:
                    kinds[order.kind].append(phases_of(row, last[number]))
    print(*(f"{end} {count / ends.total():.2%}" for end, count in ends.most_common(6)), sep="; ")
    print("\n| Kind: ms at p50, p90, p99 |", *(f"{p} |" for p in next(iter(kinds.values()))[0]))
    for kind, timed in sorted(kinds.items()):
        spreads = (spread(order[phase] for order in timed) for phase in timed[0])
        print(f"| {kind} |", *(f"{s.p50:.1f}, {s.p90:.1f}, {s.p99:.1f} |" for s in spreads))
        slowest = sorted(timed, key=lambda order: -order["whole wait"])[: len(timed) // 100 + 1]
        means = (statistics.fmean(order[phase] for order in slowest) for phase in timed[0])
        print("| its slowest 1%, mean |", *(f"{mean:.1f} |" for mean in means))


def print_machines(report: dict) -> None:
    machines, served = report["time_use"], report["orders"]["fulfilled"] / report["seconds"]
    print(f"\n{served:,.0f} orders a second; kept {report['orders']['kept_share']:.2%};", end=" ")
    print(f"{report['heralds_per_s']} heralds a second; {report['violations']} violations")
    if not machines:
        return
    for state in machines[0]["shares"]:
        shares = sorted(machine["shares"][state] for machine in machines)
        ends = f" ({shares[0]:.1%} to {shares[-1]:.1%})" * (len(shares) > 1)
        print(f"{state} {statistics.median(shares):.1%}{ends}", end="; ")
    print("\n\n| Job | cores | queued, cores | runs an order | µs a run | µs queued a run |")
    for job in sorted({job for machine in machines for job in machine["jobs"]}):
        uses = [machine["jobs"][job] for machine in machines if job in machine["jobs"]]
        ran, queued, runs = (
            sum(u[key] for u in uses) for key in ("running", "queued", "runs_per_s")
        )
        figures = f"{ran:.2f} | {queued:.2f} | {runs / served:.1f}"
        print(f"| {job} | {figures} | {ran / runs * 1e6:.0f} | {queued / runs * 1e6:.0f} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, metavar="OUT")
    parser.add_argument("--from-s", type=float, default=0, help="leave out earlier orders' phases")
    args = parser.parse_args()
    print_phases(args.out, args.from_s)
    print_machines(json.loads((args.out / "report.json").read_text()))


if __name__ == "__main__":
    main()
