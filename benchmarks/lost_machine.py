"""What the loss of a real machine cost a replay of `entlink multihost`, second by second.

python -m benchmarks.lost_machine KIT CALM STRUCK

KIT is the lost host's kit. CALM and STRUCK are merged runs of one scenario, without the fault and
with it. The outage lasts from the first order that found one of the host's links out of service to
the last.
"""

import csv
import sys
from collections import Counter
from pathlib import Path

from entlink.lab.bench.multihost.kit import Kit, Manifest
from entlink.lab.bench.report.recovery import OUT_OF_SERVICE
from entlink.lab.scenario import read_scenario
from entlink.runtime.config import files


def rows_of(run):
    with (run / "results.csv").open() as file:
        return list(csv.DictReader(file))


def main(kit, calm, struck):
    manifest = files.read(Kit(kit).manifest, Manifest)
    host_of, orders = manifest.plan.node_hosts, read_scenario(calm / "scenario").orders
    is_hit = [manifest.host in (host_of[order.node], host_of[order.peer]) for order in orders]

    def fulfilled(run):
        results = zip(orders, rows_of(run), is_hit, strict=True)
        return Counter(
            (hit, int(o.at_s)) for o, row, hit in results if row["outcome"] == "fulfilled"
        )

    unserved_s = [
        order.at_s
        for order, row, hit in zip(orders, rows_of(struck), is_hit, strict=True)
        if hit and (row["outcome"] == "unanswered" or row["reason"] in OUT_OF_SERVICE)
    ]
    first_s, last_s = min(unserved_s), max(unserved_s)
    before, after = fulfilled(calm), fulfilled(struck)
    seconds = sorted({second for _, second in before if second >= int(first_s)})
    print(f"out of service from {first_s:.2f} s, for {last_s - first_s:.2f} s")
    for label, hit in (("its links", True), ("the others", False)):
        whole = sum(after[hit, s] for s in seconds) / sum(before[hit, s] for s in seconds)
        each = (f"{after[hit, s] / max(before[hit, s], 1):.2f}" for s in seconds)
        print(f"{label}, against the calm run: {whole:.3f} from then on;", *each)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*map(Path, sys.argv[1:]))
