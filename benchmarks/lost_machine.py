"""What the loss of real machines cost a replay of `entlink multihost`, and whether its bills hold.

python -m benchmarks.lost_machine KIT RUN [HOST ...] [--usage FILE]

KIT is any kit of the merged RUN, in which the HOSTs were lost. FILE has the output of
`entlink usage --per total --json`, taken once the orders were over. The outage is the longest spell
in which orders on links that kept one end were refused because a link was out of service, or their
receiver was not back.
"""

import argparse
import csv
from collections import Counter
from pathlib import Path

import msgspec

from entlink.lab.audit.evidence.files import read_history
from entlink.lab.audit.records import HISTORY
from entlink.lab.bench.multihost.kit import Kit, Manifest
from entlink.lab.bench.report.recovery import OUT_OF_SERVICE
from entlink.lab.scenario import read_scenario
from entlink.lab.usage_check import disagreements
from entlink.lab.virtual.bills import Bill
from entlink.runtime.config import files
from entlink.wire.queries import UsageRow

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


def print_outage(kit, run, hosts):
    host_of = files.read(Kit(kit).manifest, Manifest).plan.node_hosts
    orders = read_scenario(run / "scenario").orders
    ends_lost = [sum(host_of[node] in hosts for node in (o.node, o.peer)) for o in orders]
    with (run / "results.csv").open() as file:
        results = list(zip(orders, csv.DictReader(file), ends_lost, strict=True))

    def outage(reasons):
        hit = (o.at_s for o, row, lost in results if lost == 1 and row["reason"] in reasons)
        return longest_spell(hit)

    if hosts:
        first_s, links_s = outage(OUT_OF_SERVICE)
        _, receivers_s = outage({*OUT_OF_SERVICE, "not_accepting"})
        print(f"links were out of service from {first_s:.2f} s, for {links_s - first_s:.2f} s")
        print(f"the last receiver was back after {receivers_s - first_s:.2f} s")
    offered = Counter((lost, int(o.at_s)) for o, _, lost in results)
    served = Counter(
        (lost, int(o.at_s)) for o, row, lost in results if row["outcome"] == "fulfilled"
    )
    for lost in sorted({*ends_lost}):
        keys = sorted(key for key in offered if key[0] == lost)
        each = (f"{served[key] / offered[key]:.3f}" for key in keys)
        print(f"orders fulfilled in each second, with {lost} ends lost:", *each)


def print_bills(run, usage):
    answer = msgspec.json.decode(usage.read_bytes())
    print("the links' bills:", dict(Counter(link["state"] for link in answer["links"])))
    lossy = {link["link"] for link in answer["links"] if link["state"] != "complete"}
    accounts = Bill({}, msgspec.convert(answer["rows"], list[UsageRow]), []).accounts
    wrong = [*disagreements(read_history(run / HISTORY), accounts, lossy)]
    print(f"{len(wrong)} figures of {len(accounts):,} accounts differ from the clients' records")
    print(*wrong[:5], sep="\n")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("kit", type=Path, metavar="KIT")
    parser.add_argument("run", type=Path, metavar="RUN")
    parser.add_argument("hosts", nargs="*", metavar="HOST")
    parser.add_argument("--usage", type=Path, metavar="FILE")
    args = parser.parse_args()
    print_outage(args.kit, args.run, args.hosts)
    if args.usage:
        print_bills(args.run, args.usage)


if __name__ == "__main__":
    main()
