"""Bytecodes, wake-ups and syncs for each kind of order, on one link of the virtual cluster.

python benchmarks/order_cost.py [KIND]

With KIND, it also lists the functions that run the most bytecodes. Orders come from each end in
turn, two seconds apart as on a link of the metro. What an idle link costs is taken off. Test pairs
do not depend on the orders, and have their own rows: one sample, with a cold memory and a warm one.
So does a sensing loop: each set of a standing order, and of single orders at the same pace.
"""

import sys
from functools import cache
from pathlib import Path
from unittest.mock import patch

from msgspec.structs import replace

from entlink.lab.audit.records import Stored
from entlink.lab.scenario import Link
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.cost import cost_of
from entlink.model.orders import Terms
from entlink.station import sampler

LINK = Link("a", "b", 20, 20, 10, 100_000, 1e-4, 0.98, 689.2)
KINDS = {
    "set": Terms("keep", 8, 0.9, 200, together=True, hold_ms=5),
    "one by one": Terms("keep", 8, 0.9, 200, hold_ms=5),
    "single": Terms("keep", 1, 0.9, 1000, hold_ms=5),
    "own ID": Terms("keep", 8, 0.9, 200, together=True, hold_ms=5),
    "measured": Terms("measure", 100, 0.9, 10_000),
    "refused": Terms("keep", 20, 0.9, 200, together=True, hold_ms=5),
}
ON_TICKETS = "set", "one by one", "single"
ORDERS, GAP_S = 40, 2.0
SAMPLES, PERIOD_S = 20, 30
LOOP = Terms.standing(8, 0.9, 100, 200, use_within_ms=10)
LOOP_LINK = replace(LINK, decay_ms=775.4)  # 90 ms above 0.9


@cache
def measure(terms, is_made_up=False):
    with patch.object(sampler, "PAIRS_A_PERIOD", 1e15):
        cluster = Cluster([LINK])

    def place(orders):
        for number in range(orders):
            node, peer = "ab" if number % 2 else "ba"
            if terms:
                cluster.app(node).order(peer, terms, is_made_up=is_made_up)
            cluster.run(GAP_S)

    place(10)
    return cost_of(cluster, lambda: place(ORDERS))


def counts(cost):
    simulator = sum(n for code, n in cost.by_function.items() if "/simulator/" in code.co_filename)
    return {
        "service": cost.bytecodes - simulator,
        "simulator": simulator,
        "node turns": cost.node_turns,
        "station turns": cost.station_turns,
        "syncs": cost.syncs,
        "datagrams": cost.datagrams,
    }


def each_order(kind):
    idle, busy = counts(measure(None)), counts(measure(KINDS[kind], kind in ON_TICKETS))
    return {name: (count - idle[name]) / ORDERS for name, count in busy.items()}


def each_sample(is_warm):
    cluster, idle = Cluster([LINK]), counts(measure(None))
    if is_warm:
        cluster.app("a").order("b", KINDS["set"])
    cluster.run(2 * PERIOD_S)
    cost = counts(cost_of(cluster, lambda: cluster.run(SAMPLES * PERIOD_S)))
    return {name: n / SAMPLES - idle[name] / ORDERS / GAP_S * PERIOD_S for name, n in cost.items()}


def each_set(is_standing):
    cluster, single = Cluster([LOOP_LINK]), replace(LOOP, period_ms=None, periods=None)

    def place():
        for period in range(LOOP.periods):
            if not is_standing:
                cluster.app("a").order("b", replace(single, deadline_ms=200))
            elif not period:
                cluster.app("a").order("b", LOOP)
            cluster.run(LOOP.period_ms / 1000)

    cost = counts(cost_of(cluster, place))
    sets = sum(isinstance(record, Stored) for record in cluster.history) / 2
    return {name: count / sets for name, count in cost.items()}


def main():
    idle = measure(None)
    print(f"{'':12}", *(f"{name:>14}" for name in counts(idle)))
    print(f"{'idle second':12}", *(f"{n / ORDERS / GAP_S:14.1f}" for n in counts(idle).values()))
    for is_warm in () if sys.argv[1:] else (False, True):
        name = f"{'warm' if is_warm else 'cold'} sample"
        print(f"{name:12}", *(f"{count:14.1f}" for count in each_sample(is_warm).values()))
    for name in () if sys.argv[1:] else ("standing set", "single set"):
        print(f"{name:12}", *(f"{n:14.1f}" for n in each_set(name == "standing set").values()))
    for kind in sys.argv[1:] or KINDS:
        print(f"{kind:12}", *(f"{count:14.1f}" for count in each_order(kind).values()))
        functions = measure(KINDS[kind], kind in ON_TICKETS).by_function - idle.by_function
        for code, count in functions.most_common(120 if sys.argv[1:] else 0):
            print(f"{count / ORDERS:8.0f} {Path(code.co_filename).stem}: {code.co_qualname}")


if __name__ == "__main__":
    main()
