"""C3, L10: `apply` of a new calibration takes delivered qubits away within their hold.

Steps: an order is fulfilled, with `hold_ms` 10,000. `apply` changes the link's `km` from 10 to 11. No
node restarts, and there is no fault. 3 s into the hold, `measure` gives None at both ends.
`--control` recalibrates another link.

Cause: a changed calibration replaces the whole `Link` (node/links.py:89-91). `Book.succeed` carries
the orders over, but not `end.qubits`, and the next epoch resets every half that is not held.
`apply` does not drain the link first, as `restart` does for a node.
"""

import time

from common import CONTROL, in_thread, main, need, row, verdict


def scenario(net):
    net.init("a:b", "b:c")
    net.up()
    bob, alice, theirs = net.client("b", "bob"), net.client("a", "alice"), []
    bob.accept("*/alice", max_hold_ms=10_000)
    reader = in_thread(lambda: theirs.extend(bob.receive()))
    terms = dict(pairs=4, min_fidelity=0.8, deadline_ms=2000, together=True, hold_ms=10_000)
    order = alice.create_keep("b", "bob", **terms)
    (ours,), began = order, time.monotonic()
    reader.join(5)
    need(order.outcome().fulfilled, "the order failed")
    rows = ["a:b", row("b:c", km=11)] if CONTROL else [row("a:b", km=11), "b:c"]
    apply = net.spawn("apply", net.csv(*rows), "--yes")
    time.sleep(3)
    bits = alice.measure(ours), bob.measure(theirs[0])
    age = time.monotonic() - began
    need(age < 9 and apply.wait(30) == 0, apply.output())
    return verdict(
        None in bits[0] + bits[1], f"{age:.1f} s into the hold: {bits}", "four bits each"
    )


main(scenario)
