"""`restart` does not wait for the last set of a standing order, which both ends still hold.

Promises: O12 and O13 (docs/operations.md: a drain waits until "no qubit is held at either end", and
for a standing order "at most a period for a moment between their sets"), and L10.
Steps: a standing order has two periods of 6 s, and a hold of 4 s. Just after its second set,
`entlink restart a` is run. It restarts the node at once, and both ends' qubits are gone. So it does
with the last set of an order that is cancelled. `drain` says that they "carry on".
Control: the order has three periods. The command waits until the set is measured.
Cause: `_longest_period_s` (cli/steering.py) looks for the period in the link's queue, which has only
running orders. One ends with its last set, so the wait is 0, while `_in_use` still leaves its qubits out.
"""

import time

from common import CONTROL, main, need, row, verdict


def scenario(net):
    net.init(row("a:b", decay_ms=1e6))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    terms = dict(pairs=4, min_fidelity=0.8, period_ms=6000, hold_ms=4000, confidence=0.5)
    order = alice.create_standing("b", "bob", periods=3 if CONTROL else 2, **terms)
    ends = order, bob.receive()
    for client, block in zip((alice, bob), in_both(ends), strict=True):
        client.release(block)
    ours, theirs = in_both(ends)
    restart = net.spawn("restart", "a")
    time.sleep(3)
    code, bits = restart.poll(), alice.measure(ours) + bob.measure(theirs)
    got = f"`restart` has the exit code {code}; 3 s into a hold of 4 s the ends measure {bits}"
    return verdict(None in bits, got, "it still waits, and they get 8 bits")


def in_both(ends):
    blocks = [next(order) for order in ends]
    need(not any(block.lost for block in blocks), "a period was missed")
    return blocks


main(scenario)
