"""A client that resumes an order just after fulfilling it is told `failed (deadline)`.

Promise: no later report, at either end, contradicts an outcome.

The holder reads a measured order to its end and is told `fulfilled`. It detaches the order, and at
once resumes it from its cursor. That waits until the deadline, and then says `failed (deadline)`.
The receiver and look-ups say `fulfilled`. The control leaves half a second before the detach.

Cause: `resume` waits for this client's verdict to be recorded, unless the order was detached
(`Session.is_recording`). So the new claim overtakes the recording, and is answered `running`.
The node then has nothing more to tell the holder, whose timer fails the order.
"""

import time

from common import CONTROL, in_thread, main, need, read_all, told, verdict


def scenario(net):
    net.init("a:b")
    net.up()
    bob, received = net.client("b", "bob"), {}
    bob.accept("*/alice")
    in_thread(read_all, bob, received)
    need(net.serves("a", "b"), "the link does not serve")
    alice, rounds = net.client("a", "alice"), []
    for _ in range(3):
        order = alice.create_measure("b", "bob", pairs=200, min_fidelity=0.8, deadline_ms=3000)
        list(order)
        first = told(order.outcome())
        time.sleep(0.5 if CONTROL else 0)
        cursor = order.cursor
        order.detach()
        order = alice.resume(cursor)
        list(order)
        again = told(order.outcome())
        time.sleep(0.3)
        rounds.append(
            (first, again, told(alice.look_up(order.name)), told(received[order.name][1]))
        )
    got = f"(holder, holder after resume, look-up, receiver): {rounds}"
    return verdict(any(len(set(each)) > 1 for each in rounds), got, "one outcome for each order")


main(scenario)
