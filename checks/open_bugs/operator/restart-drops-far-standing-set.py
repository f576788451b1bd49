"""`restart` does not wait for a standing order's set that is held at the other end.

Promises: O12 and O13 (docs/operations.md: a drain waits until "no qubit is held at either end", and
for standing orders "at most a period for a moment between their sets").
Steps, with no fault: a standing order has a period of 10 s and a hold of 6 s. Alice, at a, measures
her set at once, and bob measures his after 4 s. `entlink restart a` goes ahead at once, though a
moment between the sets is 4 s away, and bob's qubits are gone. `drain a` says "a is drained."
Control: `entlink restart b`, which waits for that moment.
Cause: `FarHolds.peer_says` (link/far_holds.py) leaves standing orders out, and `steering.drain`
counts only this end's `standing_qubits`.
"""

import time

from common import CONTROL, in_thread, main, need, row, verdict


def scenario(net):
    net.init(row("a:b", decay_ms=1e6))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice", max_hold_ms=6000)
    terms = dict(pairs=2, min_fidelity=0.8, period_ms=10_000, periods=3, hold_ms=6000)
    order = alice.create_standing("b", "bob", **terms)
    in_thread(lambda: [alice.measure(block) for block in order if not block.lost])
    block = next(iter(bob.receive()))
    need(not block.lost, "the first period was missed")
    restart = net.spawn("restart", "b" if CONTROL else "a")
    time.sleep(4)
    bits = bob.measure(block)
    need(restart.wait(30) == 0, restart.output())
    got = f"{restart.output()!r}; 4 s into a hold of 6 s bob measures {bits}"
    return verdict(None in bits, got, "it waits until bob has his 2 bits")


main(scenario)
