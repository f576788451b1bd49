"""`restore` deletes the only record of the orders on a link that has been removed.

Promise: `restore --help`, "The disk that it replaces is kept for as long as it may hold the only
record of something"; O8, a removed link's orders can still be looked up.

Steps: back up a. Fulfil 20 orders from a to c, remove c, and restore a. The command says that a has
caught up, and keeps no `replaced-N`. Every order is `unknown`. `--control` does not remove c.

Cause: cli/restore.py deletes the former disk once the node's present links are `whole`. No
neighbour sends the orders of a removed link.
"""

from collections import Counter

from common import CONTROL, in_thread, main, need, read_all, try_order, verdict


def scenario(net):
    net.init("a:b", "a:c")
    net.up()
    net.run("backup", "a", "a.zip")
    alice, bob = net.client("a", "alice"), net.client("c", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    ids = [f"order-{number}" for number in range(20)]
    need(all(try_order(alice, "c", id=id) == "fulfilled" for id in ids), "an order failed")
    alice.close()
    bob.close()
    if not CONTROL:
        net.run("remove", "c")
        net.run("reload")

    def states():
        alice = net.client("a", "alice")
        return dict(Counter(alice.look_up(id).state for id in ids))

    need(states() == {"fulfilled": 20}, "the orders are not known before the restore")
    net.run("restore", "a", "a.zip")
    kept, after = list((net.dir / "data" / "a").glob("replaced-*")), states()
    return verdict(
        not kept and after != {"fulfilled": 20},
        f"{after}, and {len(kept)} disks kept",
        "all are fulfilled, or the former disk is kept",
    )


main(scenario)
