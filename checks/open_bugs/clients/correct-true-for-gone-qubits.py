"""L10: `correct` returns true for qubits that are gone.

Steps: both ends take 16 stored pairs and release them, then call `correct` on each.
Control: `rotate`, to which docs/client.md likens its result.

Cause: `correct` (client/calls/qubits.py:70-77) asks the node only about pairs that need a turn. For
Φ+ pairs, and for all at the receiver, it asks nothing and returns true.
"""

import time

import entlink
from common import Job, Net, admitted, judge, need, run


def main(control):
    def count(client, order):
        block = next(order)
        need(not block.lost, "the set was lost")
        client.release(block)
        time.sleep(0.5)
        return sum(
            client.rotate(pair, "z", 0) if control else client.correct(pair) for pair in block
        )

    net = Net()
    alice, bob = entlink.Client(net.alice).connect(), entlink.Client(net.bob).connect()
    bob.accept("a/alice")
    far = Job(lambda: count(bob, bob.receive()))
    terms = {"pairs": 16, "min_fidelity": 0.7, "deadline_ms": 5000, "together": True}
    near = count(alice, admitted(alice.create_keep, "b", "bob", **terms))
    need(far.ends(10) and isinstance(far.result, int), f"the receiver: {far.result!r}")
    got = (
        f"true for {near} of 16 released qubits at the requester, and {far.result} at the receiver"
    )
    return judge(near == far.result == 0, got, "false for each")


run(main)
