"""L19, C23, O18: after both nodes restart, as in an upgrade, a saved cursor gives `HeldElsewhere`.

Steps: the requester saves every pair of a key order, with its cursor, and detaches. The receiver has
read none yet. Stop `entlink up` and start it again, with its disks intact. The requester resumes, and
then the receiver does. `--control` leaves out the restart.

Cause: a restart of both ends marks the order `doubted`, and a new client that has every pair of such
an order may not take it over (`is_barred` and `_may_have_been_fulfilled`, node/service/progress.py).
The library raises that answer as if another client ran the order (client/calls/orders.py:232), and
does not wait for the receiver. The order is not sealed, as it is in clients/finished-key-cannot-be-resumed.
"""

import time

from common import CONTROL, in_thread, main, need, told, verdict, wait_until

import entlink

PAIRS = 300


def scenario(net):
    net.init("a:b")
    up = net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    order = alice.create_measure("b", "bob", pairs=PAIRS, min_fidelity=0.8, deadline_ms=20e3)
    cursors, saved = [bob.receive().cursor], 0
    while saved < PAIRS:
        saved += len(next(order))
    cursors.append(order.cursor)
    alice.close(detach=True)
    bob.close(detach=True)
    time.sleep(0.5)
    if not CONTROL:
        net.end(up)
        net.up()
    need(net.serves("a", "b"), "the link does not serve")

    results = {}

    def carry_on(node, app, cursor):
        try:
            order = net.client(node, app).resume(cursor)
            list(order)
            results[app] = told(order.outcome())
        except entlink.EntlinkError as error:
            results[app] = f"{type(error).__name__}: {error}"

    in_thread(carry_on, "a", "alice", cursors[1])
    time.sleep(1)
    in_thread(carry_on, "b", "bob", cursors[0])
    wait_until(lambda: len(results) == 2, 30)
    got = {app: results.get(app, "no outcome 10 s past the deadline") for app in ("alice", "bob")}
    return verdict(set(got.values()) != {"fulfilled"}, got, "both are told `fulfilled`")


main(scenario)
