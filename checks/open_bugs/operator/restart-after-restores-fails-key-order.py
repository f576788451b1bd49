"""A plain restart fails a new key order as `history_lost`, long after both ends were restored.

Promise: C23, a measured order survives restarts. No disk is old or lost at this restart.

Steps: a, b and c form a triangle, and c is down. Restore a and then b; they catch up with each
other. Place a key order from a to b, and restart `entlink up`. `--control` has c running.

Cause: the file `restored` stays until the node has caught up on every link (`turn` in
runtime/parts/node_host.py), and each start applies it to all links, also those that have caught up.
"""

from common import CONTROL, in_thread, main, need, read_all, told, verdict


def scenario(net):
    net.init("a:b", "a:c", "b:c")
    up = net.up()
    if not CONTROL:
        net.run("stop", "c")
    for node in "ab":
        net.run("backup", node, f"{node}.zip")
        net.run("restore", node, f"{node}.zip")
    need(net.serves("a", "b"), "the link does not serve")
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    order = alice.create_measure("b", "bob", pairs=10_000, min_fidelity=0.8, deadline_ms=50_000)
    next(order)
    net.end(up)
    net.up()
    list(order)
    outcome = order.outcome()
    return verdict(not outcome.fulfilled, told(outcome), "fulfilled")


main(scenario)
