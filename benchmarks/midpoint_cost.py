"""What one link's station and simulator cost for each kind of order, on the virtual cluster.

Run from the repository's root: `python -m benchmarks.midpoint_cost`. Counts are steady where times
are not. They leave out the sockets, the event loop and the channels' C code.
"""

import sys
import time
from collections import Counter
from contextlib import ExitStack, contextmanager
from random import Random
from unittest import mock

from msgspec.structs import replace

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.station import StationProcess
from entlink.model.orders import Terms
from entlink.model.physics import X, Z
from entlink.model.time import MS, SECOND
from entlink.simulator.midpoint import Midpoint
from entlink.simulator.store import NatureStore
from tests.support.midpoint import Rig, stream
from tests.support.virtual import ONE_PAIR, SENSING, key, link

CASES = {
    "a set, 1 a second": (SENSING, 1),
    "a single pair, 1 a second": (ONE_PAIR, 1),
    "8 one by one, 1 a second": (replace(SENSING, together=False), 1),
    "100 measured, 1 in 3 s": (key(100, 10_000), 1 / 3),
    "a set, under overload": (SENSING, 29),
}
COLUMNS = "turns", "writes", "saves", "bytecodes", "distinct"


@contextmanager
def counting(counts: Counter):
    """Bytecodes within the midpoint's methods. `distinct` counts each once in a turn."""
    seen = set()

    def trace(frame, event, _):
        frame.f_trace_opcodes, frame.f_trace_lines = True, False
        if event == "opcode" and "/entlink/" in frame.f_code.co_filename:
            counts["bytecodes"] += 1
            counts["distinct"] += (place := (id(frame.f_code), frame.f_lasti)) not in seen
            seen.add(place)
        return trace

    def traced(method):
        def call(*arguments):
            sys.settrace(trace)
            try:
                return method(*arguments)
            finally:
                sys.settrace(None)

        return call

    def counted(method, column):
        def call(*arguments):
            counts[column] += 1
            if column == "turns":
                seen.clear()
            return method(*arguments)

        return call

    with ExitStack() as stack:
        for owner, name, wrapper in (
            *((Midpoint, n, traced(m)) for n, m in vars(Midpoint).items() if n[0] != "_"),
            (StationProcess, "_take_turn", counted(StationProcess._take_turn, "turns")),
            (NatureStore, "save", counted(NatureStore.save, "saves")),
        ):
            stack.enter_context(mock.patch.object(owner, name, wrapper))
        yield


def cost(terms: Terms, per_s: float, orders: int = 200) -> dict[str, float]:
    """For each admitted order, on a link of 20 qubits and 200 pairs a second."""
    cluster, random, counts = Cluster([link(success_prob=1e-4)]), Random(1), Counter()
    cluster.stations["a:b"].midpoint._truth._write = lambda _: counts.update(writes=1)
    with counting(counts):
        for _ in range(orders):
            cluster.app("a").order("b", terms)
            cluster.run(random.expovariate(per_s))
    admitted = sum(isinstance(record, records.Acknowledged) for record in cluster.history)
    return {column: counts[column] / admitted for column in COLUMNS}


def us_a_measured_pair(streams: int) -> float:
    """At 200,000 pairs a second, in 10 ms batches. The nodes' ends of the channels count too."""
    rig, began = Rig(qubits=20, emitters=20, success_prob=0.1), time.thread_time()
    terms = [stream(n, weight=n + 1, batch_ns=10 * MS) for n in range(streams)]
    rig.measure(*terms, bases=((Z, X), (Z, X)))
    rig.run(2 * SECOND)
    return (time.thread_time() - began) / sum(map(rig.count, range(streams))) * 1e6


def main() -> None:
    print(f"{'':26}", *(f"{column:>9}" for column in COLUMNS))
    for name, case in CASES.items():
        row = cost(*case).values()
        print(f"{name:26}", *(f"{value:9,.{0 if value > 99 else 1}f}" for value in row))
    for streams in (1, 8):
        print(f"{streams} fast streams: {us_a_measured_pair(streams):.1f} µs of CPU a pair")


if __name__ == "__main__":
    main()
