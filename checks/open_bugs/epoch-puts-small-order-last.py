"""After a new epoch, a small order that had passed a long one goes behind it, and fails with time to spare.

Promises: contract promise 5 (measured orders survive restarts if their deadline allows, and do not stand
still while the link could serve them), and docs/scheduling.md ("A stored one keeps its place", "An order that
goes on has the part of the link that it was admitted with").
Steps: on a link of 50 pairs a second, one application orders 620 stored pairs in 20 s. Another then orders 50
measured pairs in 5 s, which is 1 s of work. It is told 0.998, and goes first. The station is killed, and is back
within a second. The small order gets nothing more and fails, while the long one ends about 6 s early.
Control: no kill. `--alone`: the kill, with no long order.
Cause: `Admissions.keep_places` (link/lead/admissions.py) does not keep ranks. It plans each order again by
`Admission.restore` and `_place` (policy/admission.py), as if it were new. The long order's reserve is reckoned
afresh, and less of it can be used at once than when the small order passed. So `Queue.passing` now refuses, and
the small order is put last, where it has no chance.
"""

import os
import signal
import sys
import time

from common import CONTROL, in_thread, main, read_all, row, told, verdict


def scenario(net):
    net.init(row("a:b", qubits=8, emitters=8, p=0.0000625))
    net.up()
    large, small = net.client("a", "alice"), net.client("b", "alice")
    for node in "ab":
        bob = net.client(node, "bob")
        bob.accept("*/alice")
        in_thread(read_all, bob)
    ended, began = [], time.monotonic()

    def read(order):
        for block in order:
            large.release(block)
        ended.append(f"{told(order.outcome())} after {time.monotonic() - began:.1f} of 20 s")

    reader = None
    if "--alone" not in sys.argv:
        terms = dict(pairs=620, min_fidelity=0.6, deadline_ms=20_000, hold_ms=1)
        reader = in_thread(read, large.create_keep("b", "bob", **terms))
    time.sleep(1.5)
    order = small.create_measure("a", "bob", pairs=50, min_fidelity=0.8, deadline_ms=5000)
    time.sleep(0.1)
    if not CONTROL:
        (station,) = [path.stem for path in (net.dir / "logs").glob("station*.jsonl")]
        killed = time.monotonic()
        os.kill(net.pid(station), signal.SIGKILL)
        time.sleep(0.3)
        net.serves("a", "b")
        print(f"the link served again within {time.monotonic() - killed:.1f} s")
    pairs = sum(len(block) for block in order if not block.lost)
    outcome = order.outcome()
    if reader:
        reader.join(20)
    return verdict(
        not outcome.fulfilled,
        f"told {order.chance:.3f}; {told(outcome)} with {pairs} of 50 pairs; the long order: {ended}",
        "both fulfilled",
    )


main(scenario)
