"""A node that is already drained does not wait for a standing set that the other end holds.

Promises: O12 and O13 (docs/operations.md: a drain waits until "no qubit is held at either end", and
"at most a period for a moment between" a standing order's sets), and L10.
Steps: a standing order has a set every 4 s. alice measures hers at once, and bob his after 2 s.
`entlink drain a` succeeds. Later, while bob holds a set, a second `drain` says "a is drained." at once.
`restart` asks twice, so it goes wrong only if b's answer is slower than that. Here b is paused for 1 s.
The node is restarted, and bob's qubits are gone.
Control: the first drain is undone before each command, which then waits for bob.
Cause: `FarHolds.count` (link/far_holds.py) asks the peer only when it is itself asked, and returns
the last answer however old that is. Only a change of `draining` forgets it, so the first reports of
a later command repeat the 0 that ended the first drain.
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, row, verdict


def scenario(net):
    net.init(row("a:b", decay_ms=1e6))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    terms = dict(pairs=4, min_fidelity=0.8, period_ms=4000, periods=100, hold_ms=2500)
    order = alice.create_standing("b", "bob", confidence=0.5, **terms)
    in_thread(lambda: [alice.measure(block) for block in order if not block.lost])
    theirs = (block for block in bob.receive() if not block.lost)
    bob.measure(next(theirs))
    spoilt = []
    for command in "drain", "restart":
        net.run("drain", "a")
        if CONTROL:
            net.run("drain", "a", "--undo")
        block = next(theirs)
        time.sleep(0.1)
        if command == "restart":
            os.kill(net.pid("b"), signal.SIGSTOP)
        process = net.spawn(command, "a")
        time.sleep(1)
        os.kill(net.pid("b"), signal.SIGCONT)
        time.sleep(1)
        code, said, bits = process.poll(), process.output(), bob.measure(block)
        print(f"`{command}`: exit code {code}, {said!r}; bob then measures {bits}")
        if None in bits or code == 0:
            spoilt.append(command)
        need(process.wait(30) == 0, process.output())
        bob.measure(next(theirs))
    return verdict(spoilt, f"did not wait for bob: {spoilt}", "each waits until he has measured")


main(scenario)
