"""`restart` stops waiting for the qubits at the other end if that node pauses for 0.3 s.

Promises: O12 and O13 (docs/operations.md: a drain waits until "no qubit is held at either end").
Steps: bob holds 4 qubits at b, for 30 s. `entlink restart a` waits for them. Node b is paused for
0.3 s. The command then restarts a at once and exits with 0, and bob's qubits are gone. It also says
"Its links to b are down", though they are not. `drain`, `stop` and `restore` wait in the same way.
Control: b is not paused. The command waits until bob has measured.
Cause: `FarHolds.count` (link/far_holds.py) is 0 as soon as the channel has owed an answer for
100 ms, though the last answer was 4. One such report ends `steering.drain`.
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, row, verdict


def held_at_both_ends(net, pairs, hold_ms):
    """The two clients, each with its halves of a fulfilled order."""
    alice, bob, theirs = net.client("a", "alice"), net.client("b", "bob"), []
    bob.accept("*/alice", max_hold_ms=hold_ms)
    reader = in_thread(lambda: theirs.extend(pair for block in bob.receive() for pair in block))
    terms = dict(min_fidelity=0.8, deadline_ms=3000, hold_ms=hold_ms, confidence=0.5)
    order = alice.create_keep("b", "bob", pairs=pairs, **terms)
    ours = [pair for block in order for pair in block]
    need(order.outcome().fulfilled, "the order failed")
    reader.join(5)
    return alice, ours, bob, theirs


def scenario(net):
    net.init(row("a:b", decay_ms=1e6))
    net.up()
    alice, ours, bob, theirs = held_at_both_ends(net, 4, 30_000)
    alice.measure(ours)
    restart = net.spawn("restart", "a")
    time.sleep(4)
    need(restart.poll() is None, f"it did not wait at all: {restart.output()}")
    if not CONTROL:
        os.kill(pid := net.pid("b"), signal.SIGSTOP)
        time.sleep(0.3)
        os.kill(pid, signal.SIGCONT)
    time.sleep(4)
    code, bits = restart.poll(), bob.measure(theirs)
    got = f"`restart` has the exit code {code}; 8 s into a hold of 30 s bob measures {bits}"
    return verdict(None in bits, got, "it still waits, and bob gets 4 bits")


main(scenario)
