"""A node that is killed a second after a client has acknowledged and closed voids the saved pairs.

Promises: C8 ("What both ends got before a failure stays usable"), C14, L18, and
docs/guarantees.md#1-the-same-pair-at-both-ends (only unacknowledged pairs expire).
Steps: a key order fails at its deadline, as its requester is late. The requester then saves and
acknowledges all 400 pairs, sees in a look-up that its node has that, and closes. One second later its
node is killed, and restarts. After the retention time the receiver is told that the 400 are void.
Control: the kill comes 12 s later.
Cause: the acknowledgement of an order that has ended is neither synced nor sent until something else
is, which on an idle link takes seconds (`Progress._pace` in node/service/progress.py, and
`Replica.publish`). `forsake` (node/service/losses.py) assumes that one restart cannot lose it.
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, verdict, wait_until


def scenario(net):
    net.init("a:b", options=("--retention", 15 if CONTROL else 5))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    order = alice.create_measure("b", "bob", pairs=400, min_fidelity=0.8, deadline_ms=2000)
    in_thread(list, incoming := bob.receive(timeout_s=5))
    time.sleep(2.5)
    good = sum(len(block) for block in order if not block.lost)
    need(good and alice.look_up(order).acknowledged[0] == good, "nothing was acknowledged")
    alice.close()
    time.sleep(12 if CONTROL else 1)
    os.kill(net.pid("a"), signal.SIGKILL)
    time.sleep(1)
    need(net.serves("a", "b"), "the link is not back")

    wait_until(lambda: incoming.void, 35)
    void = sum(run.count for run in incoming.void)
    got = f"the requester acknowledged {good} pairs; the receiver was told that {void} are void"
    return verdict(void, got, "no void")


main(scenario)
