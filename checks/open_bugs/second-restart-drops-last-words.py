"""A closing client's cancel and acknowledgements are lost if its node restarts twice in a peer's outage.

Promises: L3 and C12 (closing cancels), C8 and L18 (only unacknowledged pairs come again or turn void).
Steps: a key order and a standing order run. The peer is paused, and the requester's node is killed and
restarts. The client reconnects, saves and acknowledges a block, and closes. Three seconds later its node
is killed again, and the peer goes on. Both orders run on with no client, the standing one keeping its
part of the link, and the acknowledgement is gone.
Control: no second kill. Without the first kill the result is right too: the cancel is then on disk.
Cause: a link that has not caught up keeps a closed client's requests only in memory, for as long as the
peer is away (`_Queue.last_words` in node/api/parking.py).
"""

import contextlib
import os
import signal
import time

import entlink
from common import CONTROL, in_thread, main, need, read_all, told, verdict, wait_until


def read(order):
    with contextlib.suppress(entlink.EntlinkError):
        list(order)


def scenario(net):
    net.init("a:b")
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    operator = net.client("a", "operator")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    terms = dict(pairs=2, min_fidelity=0.8, period_ms=200, periods=9000)
    in_thread(read, standing := alice.create_standing("b", "bob", **terms))
    key = alice.create_measure("b", "bob", pairs=200_000, min_fidelity=0.8, deadline_ms=900_000)
    time.sleep(3)
    os.kill(net.pid("b"), signal.SIGSTOP)
    os.kill(net.pid("a"), signal.SIGKILL)
    time.sleep(1)
    need(alice.links(), "the client is not back")
    saved = len(next(key))
    key.acknowledge()
    alice.close()
    time.sleep(3)
    if not CONTROL:
        os.kill(net.pid("a"), signal.SIGKILL)
        time.sleep(1)
    os.kill(net.pid("b"), signal.SIGCONT)
    need(net.serves("a", "b"), "the link is not back")

    def statuses():
        return [operator.look_up(order.name) for order in (key, standing)]

    has_ended = wait_until(lambda: all(each.state == "failed" for each in statuses()), 10)
    found = statuses()
    kept = found[0].acknowledged[0]
    got = f"{' and '.join(map(told, found))}, with {kept} of {saved} saved pairs acknowledged"
    return verdict(not has_ended or kept < saved, got, "both cancelled, and all acknowledged")


main(scenario)
