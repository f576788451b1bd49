"""A node that is catching up drops the acknowledgements of a client that closes, and saved pairs turn void.

Promises: C8 ("What both ends got before a failure stays usable", and acknowledging erases), C14, L18,
and docs/guarantees.md#1-the-same-pair-at-both-ends (only unacknowledged pairs expire).
Steps: a key order's requester is behind with its reading. The peer is paused, and the requester's node
is killed and restarts. The client reconnects, saves and acknowledges all 400 pairs, has its outcome
(`deadline`) and closes, with no error. The peer goes on. After the retention time the receiver is told
that the 400 are void, while the requester keeps them as good. Until then the node keeps the outcomes.
Control: the client closes only once the peer is back.
Cause: a link that has not caught up parks each `ack` and `resume`. When their connection closes,
`Parking.forget` (node/api/parking.py) drops all but verdicts. The verdict is then recorded without the
acknowledgements that came before it, and `forsake` voids the pairs.
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, verdict, wait_until


def scenario(net):
    net.init("a:b", options=("--retention", 5))
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    order = alice.create_measure("b", "bob", pairs=400, min_fidelity=0.8, deadline_ms=7000)
    in_thread(list, incoming := bob.receive(timeout_s=5))
    need(wait_until(lambda: incoming.cursor.through == 400, 3), "the pairs were not made")
    time.sleep(0.5)
    os.kill(net.pid("b"), signal.SIGSTOP)
    os.kill(net.pid("a"), signal.SIGKILL)
    time.sleep(1)
    need(alice.links(), "the client is not back")
    good = sum(len(block) for block in order if not block.lost)
    need(good and not order.outcome().fulfilled, "it did not fail with pairs")
    if not CONTROL:
        alice.close()
    os.kill(net.pid("b"), signal.SIGCONT)
    need(net.serves("a", "b"), "the link is not back")
    alice.close()

    wait_until(lambda: incoming.void, 35)
    void = sum(run.count for run in incoming.void)
    got = f"the requester acknowledged {good} pairs; the receiver was told that {void} are void"
    return verdict(void, got, "no void")


main(scenario)
