"""An order that failed when its node was removed is fulfilled after one restore and its return.

Promises: C18, B4, C28 (one old disk), O8; docs/protocol.md#removing-a-link ("an end that missed the
removal revives nothing"). The station runs throughout, and c keeps its own disk.
Steps: a key order runs from b to c, and b is backed up. `apply` removes c: the holder and a look-up
say `failed`. b gets its backup while the link is away, and c is added again in the same stop. The
look-up now says `running`, and a client that repeats the ID gets `fulfilled`.
Control: b keeps its disk.
Cause: a removed node is only stopped, so the failure is on b's disk alone when applications are told
(`RemovedLinks.add` in link/history/removal.py). Neither the station nor network.json recalls it, and
one `restored` bit does not end a doubted order (link/old_disks.py).
"""

import time

from common import CONTROL, in_thread, main, need, read_all, told, verdict

TERMS = dict(pairs=16_000, min_fidelity=0.8, deadline_ms=120_000, id="key")
NAME = "b/alice/key"


def scenario(net):
    net.init("a:b", "b:c")
    net.up()
    bob, alice = net.client("c", "bob"), net.client("b", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    order = alice.create_measure("c", "bob", **TERMS)
    in_thread(list, order)
    time.sleep(1)
    net.run("backup", "b", backup := net.root / "b.zip")
    net.run("apply", net.csv("a:b"), "--yes")
    before = [told(order.outcome()), told(alice.look_up(NAME))]
    need(all(each.startswith("failed") for each in before), f"it ended as {before}")
    alice.close()
    bob.close()

    net.run("stop", "b")
    if not CONTROL:
        net.run("restore", "b", backup)
    net.run("apply", net.csv("a:b", "b:c"), "--yes")
    net.run("start", "b")
    need(net.serves("b", "c") and net.serves("c", "b"), "b:c does not serve")
    bob, alice = net.client("c", "bob"), net.client("b", "alice")
    later = [told(alice.look_up(NAME))]
    bob.accept("*/alice")
    in_thread(read_all, bob)
    again = alice.create_measure("c", "bob", **TERMS)
    list(again)
    later += [told(again.outcome()), told(alice.look_up(NAME))]
    got = f"the holder and a look-up: {before}; then a look-up, a repeat and a look-up: {later}"
    return verdict("fulfilled" in later, got, "no later report contradicts `failed`")


main(scenario)
