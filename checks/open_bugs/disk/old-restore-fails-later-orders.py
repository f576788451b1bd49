"""A plain restart fails a new key order as `history_lost`, because of a restore long before it.

Promises: C23 (a measured order survives restarts), C10 and L23 (each reason means what it says), G2.
Steps: a, b and c are all linked, and c is down. a is restored from a backup and catches up with b.
Then b is, and catches up with a. No history is lost. A key order is placed from a to b. Both nodes
are stopped and started, with their disks as they are. The order fails as `history_lost`.
Control: c is up, so that the restores finish on every link.
Cause: the `restored` mark is one for the whole node, and stays until every link has caught up
(`NodeHost.turn` in runtime/parts/node_host.py). So each later start takes the disk for a backup on
links that caught up long ago (`OldDisks.note_restored` and `review` in link/old_disks.py).
"""

from common import *


def main():
    net = Network(links=("a:b", "a:c", "b:c")).up()
    backups = {node: net.backup(node) for node in "ab"}
    if not CONTROL:
        net.kill("c")
    for node, peer in ("ab", "ba"):
        net.restore(node, backups[node])
        net.start(node)
        need(until(lambda: net.states(node).get(peer) == "serving", 20), "no catch-up")
        time.sleep(2)
    net.receiver("b")
    order = place(net.client("a", "alice"), "b", "key", 16_000, deadline_ms=50_000)
    reader = background(list, order)
    time.sleep(2)
    net.stop("a", "b")
    net.start("a", "b")
    reader.join(55)
    outcome = order.outcome()
    return judge(not outcome.fulfilled, outcome, "fulfilled")


run(main)
