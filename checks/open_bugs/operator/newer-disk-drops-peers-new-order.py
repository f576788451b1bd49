"""Going back to a newer disk at one end makes the other drop a new order, with its unsaved outcomes.

Promises: D3 (a copy of any age can be put back at one end), B4 (no acknowledged order is silently
dropped) and L18. b's disk stays whole from before the order is placed.

Steps: back up both ends. The network runs on, for longer than its retention time. Stop it, restore both
backups, and start it. A new key order is acknowledged, and bob has unsaved pairs of it. Stop it again,
and give a its `replaced-1` back, as `restore` advises; a newer backup would do too. Neither node knows
the order any more. With `--control` no order has expired on the newer disk, and b keeps the order.

Cause: `_expired_through` in link/history/catch_up.py compares stamps whenever the origins are equal.
Two histories that have forked from one origin use the same epoch numbers too, and neither descends from
the other.
"""

from common import CONTROL, entlink, in_thread, main, need, read_all, try_order, verdict, wait_until

RETENTION_S = 5


def scenario(net):
    net.init("a:b", options=("--retention", RETENTION_S))
    up = net.up()
    for node in "ab":
        net.run("backup", node, f"{node}.zip")
    for _ in range(5):  # Each restart is a new epoch, of which an old link has had many.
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
    net.end(up)

    for node in "ab":
        net.run("restore", node, f"{node}.zip")
    up = net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    terms = dict(pairs=50_000, min_fidelity=0.8, deadline_ms=600_000)
    order = alice.create_measure("b", "bob", id="new", **terms)
    had = len(next(bob.receive(auto_ack=False)))
    alice.close(detach=True), bob.close(detach=True)
    net.end(up)

    net.run("restore", "a", net.dir / "data" / "a" / "replaced-1")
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
