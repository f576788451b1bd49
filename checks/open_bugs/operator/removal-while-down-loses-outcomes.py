"""A node that is down while its link is removed reports its unsaved outcomes lost, with no void.

Promises: L18, G6, C8, B1 and C14; docs/protocol.md#removing-a-link ("unsaved outcomes answer
look-ups, repeats and `resume` for the retention time").
Steps: a key order has made thousands of pairs, which both applications were sent and neither has
acknowledged. Both detach. `stop c`, `link remove b:c`, `reload`, `start c`. Both resume from their
cursors. The requester gets every pair as good, and no void. The receiver gets every one as lost,
although its outcome is on c's disk. If the whole network is stopped for the edit, both lose them all.
Control: c runs during the reload, and is restarted after it.
Cause: `Links.recover` calls `RemovedLinks.add` with no safe stamp, so `Removed.safe` is 0
(link/history/removal.py), and `RemovedOrders._rest` then trusts only what the other application has
acknowledged (node/api/removed.py). Nothing on the disk says which commits were safe.
"""

import time

from common import CONTROL, main, need, verdict


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    net.up()
    bob, alice = net.client("c", "bob"), net.client("b", "alice")
    bob.accept("*/alice")
    terms = dict(pairs=60_000, min_fidelity=0.8, deadline_ms=200_000)
    orders = alice.create_measure("c", "bob", auto_ack=False, **terms), bob.receive(auto_ack=False)
    cursors = [order.cursor for order in orders]
    for order in orders:
        had = 0
        while had < 3000:
            had += len(next(order))
    bob.close(detach=True)
    alice.close(detach=True)
    time.sleep(3)

    if not CONTROL:
        net.run("stop", "c")
    net.run("link", "remove", "b:c")
    net.run("reload")
    net.run("restart" if CONTROL else "start", "c")
    need(net.serves("c", "a"), "c is not back")

    got = {}
    for (node, app), cursor in zip([("b", "alice"), ("c", "bob")], cursors, strict=True):
        order = net.client(node, app).resume(cursor)
        blocks = list(order)
        good, lost = (sum(len(b) for b in blocks if b.lost == is_lost) for is_lost in (False, True))
        got[app] = dict(good=good, lost=lost, void=sum(run.count for run in order.void))
    bad = any(counts["good"] < 3000 for counts in got.values())
    return verdict(bad, got, "both get the 3,000 or more pairs that they had been sent")


main(scenario)
