"""G7, C19: a detached key order that a new calibration cannot meet stays `running`, and ends `unconfirmed`.

Steps: place a key order for fidelity 0.9, with a deadline of 20 s, and detach. `apply` lowers the link's
fidelity to 0.85. No node restarts. The order should fail as `fidelity_unreachable`. Look-ups say `running`,
even after a cancel; its receiver waits; and after the deadline it is `unconfirmed`. `--control` cancels
the order in place of the `apply`, and look-ups say `failed` within 4 s.

Cause: a recalibrated link is a new `Link` that counts as restarted (node/links.py:89-91,
link/history/replica.py:114), so the epoch is cold and marks every open order `doubted`, as if both disks
might be old (link/history/book.py:127-131). Only a holder can then say that it failed.
"""

import time

from common import CONTROL, in_thread, main, read_all, row, told, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    bob, alice, received = net.client("b", "bob"), net.client("a", "alice"), {}
    bob.accept("*/alice")
    in_thread(read_all, bob, received)
    began = time.monotonic()
    order = alice.create_measure(
        "b", "bob", pairs=9000, min_fidelity=0.9, deadline_ms=20e3, id="key"
    )
    next(order)
    order.detach()
    alice.close()
    operator = net.client("a", "operator")
    if not CONTROL:
        net.run("apply", net.csv(row("a:b", fidelity=0.85)), "--yes")
        time.sleep(5)
    operator.cancel(order.name)
    time.sleep(5)
    soon = told(operator.look_up(order.name))
    wait_until(lambda: received, 85)
    receiver = [told(outcome) for _, outcome in received.values()]
    got = f"a look-up: {soon}; at {time.monotonic() - began:.0f} s the receiver has {receiver}"
    got += f", and a look-up says {told(operator.look_up(order.name))}"
    return verdict(not soon.startswith("failed"), got, "failed, for everyone")


main(scenario)
