"""After two restores an order is `running` until its deadline, though its holder is there and knows.

Promise: docs/guarantees.md (if `entlink restore` gave both ends their disks, "the open orders then fail as
`history_lost`", and one whose verdict is lost ends as "what the holder says when asked again").
Steps: both ends are backed up during a key order with a long deadline, which is then fulfilled. Both are
stopped, restored and started. The holder connects again, but look-ups and `explain` say `running`.
Control: the deadline is 15 s. Once that has passed, the holder is asked, and they say `fulfilled`.
Cause: `Verdicts.recall` (node/service/verdicts.py) asks a holder only after the deadline, even of an order
that the nodes have ended.
"""

import threading

from common import CONTROL, in_thread, main, need, read_all, told, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    bob, alice, copied = net.client("b", "bob"), net.client("a", "alice"), threading.Event()
    bob.accept("*/alice")
    in_thread(read_all, bob)
    deadline_ms = 15_000 if CONTROL else 3_600_000
    order = alice.create_measure("b", "bob", pairs=2000, min_fidelity=0.8, deadline_ms=deadline_ms)
    reader = in_thread(lambda: copied.wait() and list(order))
    for node in "ab":
        net.run("backup", node, net.root / f"{node}.zip")
    copied.set()
    reader.join(15)
    need(order.outcome().fulfilled, "it was not fulfilled")
    for node in "ab":
        net.run("stop", node, "--now")
    for node in "ab":
        net.run("restore", node, net.root / f"{node}.zip")
    for node in "ab":
        net.run("start", node)
    need(net.serves("a", "b"), "the link does not serve")
    wait_until(lambda: alice.look_up(order).state != "running", 25, 0.5)
    status = alice.look_up(order)
    return verdict(
        status.state == "running", f"its own holder is told {told(status)}", "an outcome"
    )


main(scenario)
