"""An order fails as `history_lost`, "both ends lost their disks", although no disk was touched.

Promises: C10 and L23 (each reason means what its table says), O8 (`no_such_link`).
Steps: a key order runs from b to c. `link remove b:c`, and only c restarts. The operator then adds
the link again, and reloads. The holder and look-ups at both ends say `failed: history_lost`.
Control: c reloads without the link, in place of the restart.
Cause: a node that starts without the link records `unconfirmed` with no reason (`_verdict` in
link/history/removal.py), and the lead fails an order with such a verdict as `history_lost`
(`Lead._run` in link/lead/lead.py).
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, read_all, told, verdict


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    net.up()
    bob, alice = net.client("c", "bob"), net.client("b", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    key = alice.create_measure("c", "bob", pairs=30_000, min_fidelity=0.8, deadline_ms=60_000)
    in_thread(list, key)
    time.sleep(1)
    net.run("link", "remove", "b:c")
    if CONTROL:
        os.kill(net.pid("c"), signal.SIGHUP)
    else:
        net.run("restart", "c", check=False)
    time.sleep(2)
    net.run("link", "add", net.csv("b:c"))
    net.run("reload")
    need(net.serves("b", "c"), "b:c does not serve")
    got = [told(key.outcome())]
    time.sleep(1)
    got += [told(client.look_up(key.name)) for client in (alice, bob)]
    return verdict("history_lost" in str(got), got, "failed (no_such_link)")


main(scenario)
