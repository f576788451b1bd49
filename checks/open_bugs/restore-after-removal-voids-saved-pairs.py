"""Pairs that both applications saved are made void, if an end of a removed link is restored.

Promises: docs/guarantees.md (if "an end of a removed link may have lost its disk, the acknowledgement
may have been lost, so nothing is voided"), and C14 (a pair is void only if the other end lost it).
Steps: a link is removed during a key order, and b is backed up. While a is paused, bob acknowledges all
his pairs and closes. Then b is restored, and a carries on. After the retention time, or at least 30 s,
a says that all those pairs are void.
Control: the backup is from just before the removal. Nothing is voided.
Cause: `forsake` (node/service/losses.py) takes `recalls_removal` to show that the disk has every
acknowledgement. `Removal.follow` sets that for any disk that knows of the removal, even one that
`restore` has marked as old.
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, verdict, wait_until


def scenario(net):
    net.init("a:b", options=("--retention", 20))
    net.up()
    bob, alice, saved = net.client("b", "bob"), net.client("a", "alice"), {"a": [], "b": []}
    bob.accept("*/alice")
    ours = alice.create_measure("b", "bob", pairs=300_000, min_fidelity=0.8, deadline_ms=600_000)
    theirs = bob.receive(auto_ack=False)

    def read(order, ids):
        for block in order:
            ids += [] if block.lost else block.ids

    readers = [in_thread(read, ours, saved["a"]), in_thread(read, theirs, saved["b"])]
    need(wait_until(lambda: saved["a"] and saved["b"], 8), "no pairs came")
    copy = net.root / "b.zip"
    if CONTROL:
        net.run("backup", "b", copy)
    net.run("link", "remove", "a:b")
    net.run("reload")
    need(wait_until(lambda: not any(each.is_alive() for each in readers), 5), "it runs on")
    need(saved["a"] == saved["b"], "a pair was lost")
    if not CONTROL:
        net.run("backup", "b", copy)
    os.kill(net.pid("a"), signal.SIGSTOP)
    time.sleep(7)  # until b goes on alone
    theirs.acknowledge(len(saved["b"]))
    time.sleep(0.5)
    bob.close()
    restore = net.run("restore", "b", copy, "--now", "--timeout", 3, check=False)
    need("Restored" in restore.text, restore.text)
    os.kill(net.pid("a"), signal.SIGCONT)
    operator = net.client("a", "operator")
    void = sum(run.count for run in wait_until(lambda: operator.look_up(ours.name).void, 45, 1))
    got = f"both applications saved {len(saved['b'])} pairs, and {void} are void at a"
    return verdict(void, got, "none is void")


main(scenario)
