"""An order that failed as `no_such_link` at its holder is fulfilled after one lost disk.

Promises: C18 and C28; docs/protocol.md#removing-a-link ("neither a node that was down nor an old
disk undoes a removal").
Steps: c orders from b, the lead. The requester has saved every pair, and the receiver has yet to.
The link is removed, and c reloads first, as another machine would. The holder is told `failed`, and
closes. The receiver saves its pairs. c is restored from a backup, and b reloads. The application at
c resumes from its saved cursor. It, the receiver and both nodes now say `fulfilled`.
Control: c keeps its disk.
Cause: `Removal._end_orders` (link/removal.py) abandons an unsafe seal only at the requester's end,
which here gets the order afterwards, by catching up. `Verdicts.fulfil_for_lost_holder` then goes by
the seal, although the order is noted as `removed`.
"""

import os
import signal
import time

from common import CONTROL, main, need, told, verdict


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    net.up()
    backup = net.root / "c.zip"
    net.run("backup", "c", backup)
    bob, alice = net.client("b", "bob"), net.client("c", "alice")
    bob.accept("*/alice")
    terms = dict(pairs=100, min_fidelity=0.8, deadline_ms=60_000)
    order = alice.create_measure("b", "bob", auto_ack=False, **terms)
    incoming = bob.receive(auto_ack=False)
    for each in (order, incoming):
        had = 0
        while had < 100:
            had += len(next(each))
    order.acknowledge(100)
    cursor = order.cursor
    time.sleep(1)

    net.run("link", "remove", "b:c")
    os.kill(net.pid("c"), signal.SIGHUP)
    got = dict(holder=told(order.outcome()))
    need(got["holder"] == "failed (no_such_link)", got)
    alice.close()
    incoming.acknowledge(100)

    net.run("stop", "c", "--now")
    if not CONTROL:
        net.run("restore", "c", backup)
    net.run("start", "c")
    net.run("reload")

    got["heir"] = told(net.client("c", "alice").resume(cursor).outcome())
    got["receiver"] = told(incoming.outcome())
    for node in "bc":
        got[node] = told(net.client(node, "operator").look_up(order.name))
    return verdict("fulfilled" in got.values(), got, "never fulfilled")


main(scenario)
