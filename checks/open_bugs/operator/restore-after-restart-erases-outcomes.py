"""Restoring one node erases its backup's unsaved outcomes, if the network has restarted since the backup.

Promises: O14 and O15 (a backup holds the unsaved outcomes), L18 (a node keeps them until they are
acknowledged) and C8. Only one disk is lost, and the other end still has the order open.

Steps: alice has 1,000 unsaved pairs of an order that has ended. Back a up. The machine goes down, and
a's disk is lost. `entlink up` comes back by itself, and `restore a` says "caught up". alice resumes,
and all 1,000 are lost. It is the same if no disk is lost (`--intact`), and so for any backup from
before an upgrade. With `--control` only a goes down, and she gets all 1,000.

Cause: a restart of both ends begins a new lineage, so link/history/catch_up.py takes the backup for a
past that the link has left (`_has_been_left`), although the new lineage descends from it.
`_gives_way_to` then saves `Forgotten` for each open order, which clears its outcomes, and learns the
very same order again from the peer.
"""

import shutil
import sys
import time

from common import CONTROL, in_thread, main, need, read_all, verdict


def scenario(net):
    net.init("a:b")
    up = net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    terms = dict(pairs=1000, min_fidelity=0.8, deadline_ms=600_000, auto_ack=False)
    order, had = alice.create_measure("b", "bob", id="key", **terms), 0
    while had < 1000:
        had += len(next(order))
    order.cancel()
    list(order)
    alice.close(detach=True)
    time.sleep(2.5)
    net.run("backup", "a", "a.zip")

    net.run("stop", "a") if CONTROL else net.end(up)
    if "--intact" not in sys.argv:
        shutil.rmtree(net.dir / "data" / "a")
        (net.dir / "data" / "a").mkdir()
    net.run("start", "a") if CONTROL else net.up()
    need(net.serves("a", "b"), "the link does not serve")
    need("a has caught up" in net.run("restore", "a", "a.zip").text, "a has not caught up")

    blocks = list(net.client("a", "alice").resume("key"))
    good, lost = (sum(len(b) for b in blocks if b.lost == kind) for kind in (False, True))
    return verdict(good < 1000, f"{good} pairs, and {lost} lost", "1000 pairs")


main(scenario)
