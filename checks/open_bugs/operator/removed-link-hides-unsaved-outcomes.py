"""A receiver that restarts cannot find its unsaved outcomes once their link has been removed.

Promises: L21 (`open_orders` lists all that have measured pairs left), L19 (`accept` alone brings them
back), G6, C8.
Steps: a key order runs. Its receiver exits with thousands of pairs unacknowledged, which the requester
has. `link remove b:c`, `reload`. A new receiver calls `open_orders` and `accept`, and gets nothing.
The outcomes are there, as `resume` shows, but the requester chose the name that it needs. They expire
unread, and the requester never hears of a void.
Control: the order is cancelled, and the link stays.
Cause: `open_orders` asks only for the neighbours that `links` lists, and the node answers only for
live links (node/api/look_up.py). `Requests._accept` goes only through live links too.
"""

import time

from common import CONTROL, in_thread, main, need, read_all, verdict, wait_until


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    net.up()
    bob, alice = net.client("c", "bob"), net.client("b", "alice")
    bob.accept("*/alice")
    key = alice.create_measure("c", "bob", pairs=60_000, min_fidelity=0.8, deadline_ms=200_000)
    bob.receive(auto_ack=False)
    had = 0
    while had < 3000:
        had += len(next(key))
    bob.close(detach=True)
    if CONTROL:
        key.cancel()
    else:
        net.run("link", "remove", "b:c")
        net.run("reload")
    list(key)
    need(key.outcome().state == "failed", "the order did not fail")
    time.sleep(1)

    bob, offered = net.client("c", "bob"), {}
    listed = [status.order for status in bob.open_orders()]
    bob.accept("*/alice")
    in_thread(read_all, bob, offered)
    wait_until(lambda: offered, 5)
    got = f"open_orders: {listed}; accept: {offered}"
    if not offered:
        got += f"; resume: {sum(len(b) for b in bob.resume(key.name) if not b.lost)} pairs"
    return verdict(key.name not in listed or not offered, got, "it is listed, and offered")


main(scenario)
