"""An order that failed early says `running` for an hour after its requester's node is removed.

Promises: B4 (an order ends by its deadline), and docs/guarantees.md, by which only "a receiver whose
order may have been fulfilled" waits for a removed node.
Steps: bob's program restarts during a key order with a deadline of 15 s. Then a dies for good, b is
restarted, and a is removed while b runs. Long after the deadline bob still waits for the outcome, and
`look_up` and `explain` say `running`, "with 0 ms to go". That lasts for the retention time, which
each restart of b begins anew.
Control: b does not restart. Bob is told `failed` at once.
Cause: `Removal._speak_for_peer` (link/removal.py) gives no verdict on a doubted key order,
and `_give_up_on_holders` only does so after the retention time. Until then the status
of an order with no verdict is `running`, though it has ended and its deadline has passed.
Why it stays: b cannot tell this from an old disk that lacks a third client, which finished the order.
See journal/bugs/removed-peer-leaves-order-running.md.
"""

import time

from common import CONTROL, in_thread, main, need, read_all, row, told, verdict, wait_until


def scenario(net):
    net.init(row("a:b", p=0.005), "b:c")
    net.up()
    bob, alice, outcomes = net.client("b", "bob"), net.client("a", "alice"), {}
    bob.accept("*/alice")
    order = alice.create_measure("b", "bob", pairs=60_000, min_fidelity=0.8, deadline_ms=15_000)
    deadline_s = time.monotonic() + 15
    in_thread(list, order)
    next(bob.receive())
    bob.close(detach=True)
    bob = net.client("b", "bob")
    bob.accept("*/alice")
    in_thread(read_all, bob, outcomes)
    time.sleep(0.3)
    net.run("stop", "a", "--now")
    need(not outcomes, "the order ended too soon")
    if not CONTROL:
        net.run("restart", "b")
    net.run("remove", "a")
    net.run("reload")
    wait_until(lambda: outcomes, deadline_s + 15 - time.monotonic())
    status = net.client("b", "operator").look_up(order.name)
    heard = told(outcomes[order.name][1]) if outcomes else "nothing"
    got = f"bob has heard {heard}; b says {status.state}, with {status.committed} of 60000 pairs"
    return verdict(not outcomes, got, "an outcome within 15 s of the deadline")


main(scenario)
