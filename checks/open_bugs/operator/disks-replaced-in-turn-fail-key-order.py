"""A key order fails as `history_lost` after each end has, at different times, replaced its disk.

Promises: C28 (an end with an empty or old disk catches up), D3 (a copy of any age can be put back at
one end), C23 (a measured order survives restarts), and L23: `history_lost` means that both ends lost
their disks. Here one end has the whole history at every moment.

Steps: a key order runs. Stop `entlink up`, give a an empty disk, and start it. a catches up, and the
order carries on for 2,000 more pairs. Then do the same for b, as when disks are replaced one at a
time. The order fails. `--restore` uses `backup` and `restore` in place of empty disks. `--control`
leaves a's disk alone.

Cause: `Notes.restored` has a bit for each side, which is never cleared and names no epoch. So
`is_from_backups` in link/old_disks.py adds up the bits of different restarts.
"""

import shutil
import sys
import time

from common import CONTROL, in_thread, main, need, read_all, told, verdict, wait_until


def scenario(net):
    net.init("a:b")
    up = net.up()
    bob = net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    terms = dict(pairs=20_000, min_fidelity=0.8, deadline_ms=300_000)
    order = net.client("a", "alice").create_measure("b", "bob", **terms)
    pairs = []
    reader = in_thread(lambda: [pairs.extend(block.ids) for block in order if not block.lost])

    def goes_on():
        had = len(pairs)
        return wait_until(lambda: len(pairs) >= had + 2000, 15)

    for node in "ab":
        need(goes_on(), "the order does not run")
        if "--restore" in sys.argv:
            net.run("backup", node, f"{node}.zip")
        time.sleep(0.5)
        net.end(up)
        if node == "a" and CONTROL:
            pass
        elif "--restore" in sys.argv:
            net.run("restore", node, f"{node}.zip")
        else:
            shutil.rmtree(net.dir / "data" / node)
        up = net.up()
    reader.join(40)
    need(not reader.is_alive(), "the order has not ended")
    outcome = order.outcome()
    return verdict(not outcome.fulfilled, f"{told(outcome)} after {len(pairs)} pairs", "fulfilled")


main(scenario)
