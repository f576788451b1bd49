"""O15: `restore a; restore b`, one after the other, loses what has happened since the backups.

Steps: back up both nodes, fulfil about 11,000 orders, and restore one node after the other. Both commands
exit 0, and thousands of fulfilled orders are `unknown`. `--control` waits between them until the link serves.

The contract lets a link's history go if its second disk is lost before the first has caught up. Here no
disk fails: the tool returns before the catch-up, and then deletes the only copy without a word.

Cause: `restore` waits only until the process holds its lock (cli/restore.py:36-37), where `restart` waits
until the links serve. Its drain does not notice a neighbour that is catching up (cli/steering.py:111-124).
"""

import time
from collections import Counter

from common import CONTROL, in_thread, main, need, read_all, try_order, verdict


def scenario(net):
    net.init("a:b")
    net.up()
    for node in "ab":
        net.run("backup", node, f"{node}.zip")
    bob, alice, fulfilled = net.client("b", "bob"), net.client("a", "alice"), []
    bob.accept("*/alice")
    in_thread(read_all, bob)
    until = time.monotonic() + 60

    def place(thread):
        for number in range(3000):
            id = f"order-{thread}-{number}"
            if time.monotonic() < until and try_order(alice, "b", pairs=1, id=id) == "fulfilled":
                fulfilled.append(id)

    for thread in [in_thread(place, number) for number in range(4)]:
        thread.join()
    alice.close()
    time.sleep(3)
    codes = []
    for node in "ab":
        codes.append(net.run("restore", node, f"{node}.zip", check=False).returncode)
        need(not CONTROL or net.serves(node, "ab".strip(node), 30), "the link does not serve")
    need(net.serves("a", "b", 30), "the link does not serve")
    alice = net.client("a", "alice")
    states = Counter(alice.look_up(id).state for id in fulfilled)
    return verdict(
        set(states) != {"fulfilled"}, f"exits {codes}; {dict(states)}", "all are fulfilled"
    )


main(scenario)
