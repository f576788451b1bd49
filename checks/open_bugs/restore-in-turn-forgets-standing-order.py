"""An order that both backups have is forgotten, if the ends run while they are restored.

Promise: docs/operations.md (of orders that were open in both backups, "a client that resumes one gets its
unsaved pairs, and `unconfirmed`", and if the ends run, "an open order ends at the first restore").
Steps: both ends are backed up during a standing order. Both lose their disks, start empty, and are restored
in turn. Each `restore` succeeds, but look-ups say `unknown` and `resume` raises `InvalidRequest`. The same
goes for a measured order that had no pairs yet.
Control: both are restored while they are stopped. The order is `unconfirmed`.
Cause: `is_worth_keeping` (link/history/left.py) drops an order with an open grant or no pairs, even where
the running peer has begun afresh and so cannot have seen it end.
"""

import shutil

import entlink
from common import CONTROL, in_thread, main, need, read_all, told, verdict


def scenario(net):
    net.init("a:b")
    net.up()
    bob, alice = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    order = alice.create_standing(
        "b", "bob", pairs=1, min_fidelity=0.8, period_ms=300, periods=1000, confidence=0.5
    )
    need(any(not block.lost for block in order), "no set came")
    for node in "ab":
        net.run("backup", node, net.root / f"{node}.zip")
    alice.close(detach=True)
    bob.close(detach=True)
    for node in "ab":
        net.run("stop", node, "--now")
        shutil.rmtree(net.dir / "data" / node)
        (net.dir / "data" / node).mkdir(0o700)
    for node in "" if CONTROL else "ab":
        net.run("start", node)
    need(CONTROL or net.serves("a", "b"), "the link does not serve")
    for node in "ab":
        net.run("restore", node, net.root / f"{node}.zip")
    for node in "ab":
        net.run("start", node)
    need(net.serves("a", "b"), "the link does not serve")
    try:
        resumed = net.client("a", "alice").resume(order.name)
    except entlink.InvalidRequest as error:
        return verdict(True, f"`resume` raises: {error}", "it has an outcome")
    list(resumed)
    return verdict(False, told(resumed.outcome()), "it has an outcome")


main(scenario)
