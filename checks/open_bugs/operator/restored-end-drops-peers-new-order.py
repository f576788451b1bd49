"""Restoring one stopped end makes the other end drop an order that it has, with its unsaved outcomes.

Promises: D3 (a copy of any age can be put back at one end), C28, B4 (no acknowledged order is silently
dropped) and L18. The order is placed after both disks were lost, and b's disk stays whole from then on.

Steps: a network runs for longer than its retention time, and a is backed up. Both disks are lost, and it
comes up empty. A new key order is acknowledged, and bob has unsaved pairs of it. Stop the network,
`restore a`, and start it. Neither node knows the order any more. With `--control` the backup is from
before any order had expired, and b keeps the order.

Cause: `_over_through` in link/history/catch_up.py compares the peer's open orders with the backup's
`forgotten_through`, although the stamps of histories that began apart do not compare. a sends
`Forgotten`, which b obeys. `_expired_through` checks the origins, but only for a running peer.
"""

import shutil

from common import CONTROL, entlink, in_thread, main, need, read_all, try_order, verdict, wait_until

RETENTION_S = 5


def scenario(net):
    net.init("a:b", options=("--retention", RETENTION_S))
    up = net.up()
    for _ in range(3):  # Each restart is a new epoch, of which an old link has had many.
        net.run("restart", "b")
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    first = alice.create_measure("b", "bob", pairs=1, min_fidelity=0.8, deadline_ms=1000)
    list(first), first.outcome()

    def has_expired():
        try_order(alice, "b", pairs=1)
        return alice.look_up(first.name).state == "unknown"

    need(CONTROL or wait_until(has_expired, 70, 0.005), "no order expires")
    alice.close(), bob.close()
    net.run("backup", "a", "a.zip")
    net.end(up)

    shutil.rmtree(net.dir / "data")
    up = net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    terms = dict(pairs=50_000, min_fidelity=0.8, deadline_ms=600_000)
    order = alice.create_measure("b", "bob", id="new", **terms)
    had = len(next(bob.receive(auto_ack=False)))
    alice.close(detach=True), bob.close(detach=True)
    net.end(up)

    net.run("restore", "a", "a.zip")
    net.up()
    states = [net.client(node, "operator").look_up(order.name).state for node in "ab"]
    try:
        again = f"gets {len(next(net.client('b', 'bob').resume(order.name)))} pairs"
    except entlink.EntlinkError as error:
        again = f"gets {error!r:.80}"
    return verdict(
        "unknown" in states,
        f"a and b say {states}; bob had {had} unsaved pairs, resumes, and {again}",
        "the order runs, and bob gets his pairs",
    )


main(scenario)
