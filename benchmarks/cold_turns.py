"""Compares two checkouts' CPU for an order in the nodes' cores, with cold caches.

taskset -c 0-2 python -m benchmarks.cold_turns CONTROL [CANDIDATE]

Each checkout runs ten virtual links on every CPU, each in its own process, which yields before
every turn. Both run at once and place the same orders, so their ratio is good to 1 or 2%.
"""

import gc
import importlib.util
import mmap
import os
import subprocess
import sys
import time
from pathlib import Path

PROCESSES_A_CPU, UNTIMED_ORDERS, TIMED_ORDERS, SETTING_UP_S = 10, 3, 21, 6
spent_ns = 0


def timed(method):
    def timed_method(*arguments):
        global spent_ns
        began = time.thread_time_ns()
        result = method(*arguments)
        spent_ns += time.thread_time_ns() - began
        return result

    return timed_method


def measure(start_at):
    """Returns the microseconds for an order. The code is loaded as the launcher loads it."""
    from entlink.lab.virtual.node import NodeProcess
    from entlink.lab.virtual.rehearsal import rehearse
    from entlink.node.node import Node
    from entlink.runtime.parts import heap

    for name in "_read_datagrams", "_read_stream", "_synced":
        setattr(NodeProcess, name, timed(getattr(NodeProcess, name)))
    Node.advance, take_turn = timed(Node.advance), NodeProcess._take_turn
    if importlib.util.find_spec(hot_code := "entlink.runtime.parts.hot_code"):
        heap.replaced = importlib.import_module(hot_code).gather(rehearse)
    rehearse()
    NodeProcess._take_turn = lambda process: os.sched_yield() or take_turn(process)
    heap.prepare_to_share()
    cpus = sorted(os.sched_getaffinity(0)) * PROCESSES_A_CPU
    results = memoryview(mmap.mmap(-1, 8 * len(cpus))).cast("q")
    for seed, cpu in enumerate(cpus):
        if not os.fork():
            os.sched_setaffinity(0, [cpu])
            results[seed] = run_link(seed, start_at)
            os._exit(0)
    assert {os.wait()[1] for _ in cpus} == {0}
    return sum(results) / len(cpus) / TIMED_ORDERS / 1000


def run_link(seed, start_at):
    from entlink.lab.scenario import Link
    from entlink.lab.virtual.cluster import Cluster
    from entlink.model.orders import Terms

    def place(orders):
        before = spent_ns
        for number in range(orders):
            node, peer = "ab" if number % 2 else "ba"
            pairs, together = ((8, True), (1, False), (4, False))[number % 3]
            terms = Terms("keep", pairs, 0.9, 200, together, hold_ms=5)
            cluster.app(node).order(peer, terms, is_made_up=True)
            cluster.run(0.5)
        return spent_ns - before

    cluster = Cluster([Link("a", "b", 20, 20, 10, 100_000, 1e-4, 0.98, 689.2)], seed=seed)
    gc.disable()
    time.sleep(max(start_at - time.time(), 0))
    return [place(orders) for orders in (UNTIMED_ORDERS, TIMED_ORDERS, UNTIMED_ORDERS)][1]


def compare(control, candidate="."):
    arguments = "-P", __file__, "--at", str(time.time() + SETTING_UP_S)
    runs = [
        subprocess.Popen([Path(each, ".venv/bin/python"), *arguments], stdout=subprocess.PIPE)
        for each in (control, candidate)
    ]
    before, after = (float(run.communicate()[0]) for run in runs)
    print(f"control {before:.0f} µs, candidate {after:.0f} µs, ratio {after / before:.3f}")


if __name__ == "__main__":
    match sys.argv[1:]:
        case "--at", start_at:
            print(measure(float(start_at)))
        case [_] | [_, _]:
            compare(*sys.argv[1:])
        case _:
            sys.exit(__doc__)
