"""After a new epoch, a stored order that had lost its place takes the qubits of an admitted key order.

Promises: contract promise 5 (no order evicts an admitted one; a measured order survives restarts if its
deadline allows), and docs/scheduling.md ("If its qubits are promised to others meanwhile, it waits until
they are spare").
Steps: on a link of 200 pairs a second, an order for a set of 15 with a long hold is admitted, and its receiver
leaves before the set is made. A key order is admitted at 0.999. The receiver returns, and the set rightly
waits. Then the station is killed, and is back within a second. The set is served at once, its hold leaves
5 of 20 qubits, and the key order fails by far.
Control: the receiver does not return, and the station is killed all the same. `--no-kill`: it returns, with no kill.
Cause: that an order has lapsed is kept on its job, or in `Admissions._left` while it has none
(link/lead/admissions.py). `Lead.new_epoch` clears the jobs without `remove`, so `_plan_again` finds nothing in
`_left`, and takes it that nobody was admitted meanwhile. A restart of the lead forgets `_left` too.
"""

import os
import signal
import sys
import time

from common import CONTROL, in_thread, main, need, read_all, row, told, verdict


def scenario(net):
    net.init(row("a:b", p=0.0001, decay_ms=1_000_000))
    net.up()
    holder, receiver = net.client("a", "alice"), net.client("b", "bob")
    key, key_receiver = net.client("b", "alice"), net.client("a", "bob")
    receiver.accept("*/alice")
    key_receiver.accept("*/alice")
    in_thread(read_all, key_receiver)
    held = holder.create_keep(
        "b", "bob", pairs=15, min_fidelity=0.5, deadline_ms=90_000, together=True, hold_ms=60_000
    )
    receiver.close(detach=True)
    sets = []
    in_thread(lambda: sets.extend(time.monotonic() for block in held if not block.lost))
    time.sleep(2)
    need(not sets, "the set came before its receiver left")
    began = time.monotonic()
    order = key.create_measure("a", "bob", pairs=4000, min_fidelity=0.8, deadline_ms=35_000)
    time.sleep(1)
    if not CONTROL:
        receiver = net.client("b", "bob")
        receiver.accept("*/alice")
        in_thread(read_all, receiver)
    time.sleep(2)
    need(not sets, "the set did not wait")
    if "--no-kill" not in sys.argv:
        (station,) = [p.stem for p in (net.dir / "logs").glob("station*.jsonl")]
        os.kill(net.pid(station), signal.SIGKILL)
    pairs = sum(len(block) for block in order if not block.lost)
    outcome, took = order.outcome(), time.monotonic() - began
    when = f"after {sets[0] - began:.1f} s" if sets else "not before that"
    return verdict(
        not outcome.fulfilled,
        f"told {order.chance:.3f}; {told(outcome)} after {took:.1f} s with {pairs} of 4000 pairs; "
        f"the set came {when}",
        "fulfilled, and then the set",
    )


main(scenario)
