"""What the loss of a real machine cost a replay of `entlink multihost`, second by second.

python -m benchmarks.lost_machine KIT CALM STRUCK

KIT is the lost host's kit. CALM and STRUCK are merged runs of one scenario, without the fault and
with it. The outage is the longest spell in which orders on the host's links were refused because a
link was out of service, or their receiver was not back.
"""

import csv
import sys
from collections import Counter
from pathlib import Path

from entlink.lab.bench.multihost.kit import Kit, Manifest
from entlink.lab.bench.report.recovery import OUT_OF_SERVICE
from entlink.lab.scenario import read_scenario
from entlink.runtime.config import files

SPELL_GAP_S = 0.5


def longest_spell(times_s):
    """Its first and last time. A starved machine also causes a stray refusal now and then."""
    spells = []
    for at_s in sorted(times_s):
        if not spells or at_s > spells[-1][-1] + SPELL_GAP_S:
            spells.append([])
        spells[-1].append(at_s)
    longest = max(spells, key=len)
    return longest[0], longest[-1]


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

    def outage(reasons):
        results = zip(orders, rows_of(struck), is_hit, strict=True)
        return longest_spell(o.at_s for o, row, hit in results if hit and row["reason"] in reasons)

    first_s, links_s = outage(OUT_OF_SERVICE)
    _, receivers_s = outage({*OUT_OF_SERVICE, "not_accepting"})
    before, after = fulfilled(calm), fulfilled(struck)
    seconds = range(int(first_s), int(orders[-1].at_s))
    print(f"links were out of service from {first_s:.2f} s, for {links_s - first_s:.2f} s")
    print(f"the last receiver was back after {receivers_s - first_s:.2f} s")
    for label, hit in (("its links", True), ("the others", False)):
        whole = sum(after[hit, s] for s in seconds) / sum(before[hit, s] for s in seconds)
        each = (f"{after[hit, s] / max(before[hit, s], 1):.2f}" for s in seconds)
        print(f"{label}, against the calm run: {whole:.3f} from then on;", *each)


if __name__ == "__main__":
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    main(*map(Path, sys.argv[1:]))
