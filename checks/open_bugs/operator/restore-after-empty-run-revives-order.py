"""A cancelled order is fulfilled after `restore`, if the empty network had run once before it.

Promises: C18 (no later report contradicts an outcome) and C31 (nothing false is reported when both
ends lose their disks). The disk goes back by `restore`, so the node knows that it is old.

Steps: back a up during a key order, and then cancel that. Both applications hear `cancelled`. Both
disks are lost, and the network comes up empty, as under systemd. Stop it, `restore a`, and start it. A
new client resumes the order, and it is fulfilled. With `--control` the empty network never runs, and
the order ends as `history_lost`.

Cause: `_finish` in link/history/catch_up.py marks a cold start's orders only if both summaries say
`is_restored`. b has had an epoch of its own, so it passes for a witness, although its history has
another origin and knows nothing of the order. A running b would mark it (`_take_left`).
"""

import shutil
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

    shutil.rmtree(net.dir / "data")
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
