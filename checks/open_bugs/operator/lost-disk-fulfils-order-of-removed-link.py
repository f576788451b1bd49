"""An order that failed as `no_such_link` at its receiver is fulfilled after one lost disk.

Promises: C18 and C28; docs/protocol.md#removing-a-link ("neither a node that was down nor an old
disk undoes a removal").
Steps: b orders from c. The receiver has saved every pair, and the requester has yet to. The link is
removed, and c reloads first, as another machine would. It goes on alone, and the receiver is told
`failed`. The requester saves its pairs. c is restored from a backup, and b reloads. The holder and
both nodes now say `fulfilled`. With `--empty`, c loses its disk instead.
Control: c keeps its disk.
Cause: b seals the order while c cannot hear it. At b's own reload, `Removal._end_orders`
(link/removal.py) leaves a sealed order as it is, even if the seal is not safe, and the catch-up then
makes it safe. Only c's disk had `abandoned`.
"""

import os
import shutil
import signal
import sys
import time

from common import CONTROL, main, need, told, verdict


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    net.up()
    backup = net.root / "c.zip"
    net.run("backup", "c", backup)
    bob, alice = net.client("c", "bob"), net.client("b", "alice")
    bob.accept("*/alice")
    terms = dict(pairs=100, min_fidelity=0.8, deadline_ms=60_000)
    order = alice.create_measure("c", "bob", auto_ack=False, **terms)
    incoming = bob.receive(auto_ack=False)
    for each in (order, incoming):
        had = 0
        while had < 100:
            had += len(next(each))
    incoming.acknowledge(100)
    time.sleep(1)

    net.run("link", "remove", "b:c")
    os.kill(net.pid("c"), signal.SIGHUP)
    got = dict(receiver=told(incoming.outcome()))
    need(got["receiver"] == "failed (no_such_link)", got)
    order.acknowledge(100)
    bob.close()

    net.run("stop", "c", "--now")
    if "--empty" in sys.argv:
        shutil.rmtree(disk := net.dir / "data" / "c")
        disk.mkdir(mode=0o700)
    elif not CONTROL:
        net.run("restore", "c", backup)
    net.run("start", "c")
    net.run("reload")

    got["holder"] = told(order.outcome())
    time.sleep(1)
    for node in "bc":
        got[node] = told(net.client(node, "operator").look_up(order.name))
    return verdict("fulfilled" in got.values(), got, "failed (no_such_link) everywhere")


main(scenario)
