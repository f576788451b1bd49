"""A cancelled order is fulfilled after `restore`, if the link had run from older backups before it.

Promises: C18 (no later report contradicts an outcome) and C31. Every disk goes back by `restore`.

Steps: back up both ends. Back a up again during a key order, and then cancel that. Both applications hear
`cancelled`. Restore the two older backups, and run the network. Stop it, restore a's newer backup, and
start it. A new client resumes the order, and it is fulfilled. With `--control` the network does not run
in between, and the order ends as `history_lost`.

Cause: `_take_unknown` in link/history/catch_up.py marks a restored peer's order only if the origins
differ, or this end is ahead. A history that has forked from the same origin is no witness either.
"""

import time

from common import CONTROL, in_thread, main, need, read_all, told, verdict


def clients(net):
    bob = net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    return net.client("a", "alice"), bob


def scenario(net):
    net.init("a:b")
    up = net.up()
    for node in "ab":
        net.run("backup", node, f"older-{node}.zip")
    for _ in range(3):  # Each restart is a new epoch.
        net.run("restart", "b")
    alice, bob = clients(net)
    terms = dict(pairs=10_000, min_fidelity=0.8, deadline_ms=600_000)
    order = alice.create_measure("b", "bob", id="key", **terms)
    net.run("backup", "a", "a.zip")
    order.cancel()
    list(order)
    need((first := told(order.outcome())) == "failed (cancelled)", "it was not cancelled")
    time.sleep(0.5)
    alice.close(), bob.close()
    net.end(up)

    for node in "ab":
        net.run("restore", node, f"older-{node}.zip")
    if not CONTROL:
        net.end(net.up())
    net.run("restore", "a", "a.zip")
    net.up()
    alice, bob = clients(net)
    order = alice.resume("key")
    list(order)
    second = told(order.outcome())
    return verdict(second == "fulfilled", f"{first}, and then {second}", "it is not fulfilled")


main(scenario)
