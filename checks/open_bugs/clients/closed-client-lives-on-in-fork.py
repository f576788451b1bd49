"""L3, L6, L7, L19: a client that has closed stays connected while a forked child lives.

Steps: a receiver accepts, starts a `multiprocessing` worker that never touches the client, and
closes the client. Then an order is placed. Control: the worker is forked before connecting.

Cause: `Connection.close` (client/connection.py:99-105) closes the descriptor and never shuts the
socket down, and the protocol has no goodbye. The child's copy keeps the connection open, so the
node still has the `accept`, and still counts the client as holder and reader of its orders.
"""

import multiprocessing
import time

import entlink
from common import Net, child, judge, need, note, notes, run, until


def receiver(credential, control):
    worker = multiprocessing.get_context("fork").Process(target=time.sleep, args=[100])
    if control:
        worker.start()
    with entlink.Client(credential) as bob:
        bob.accept("a/alice")
        if not control:
            worker.start()
    note("closed", True)
    worker.join()


def main(control):
    net = Net()
    child(receiver, net.bob, control)
    need(until(lambda: notes("closed"), 20), "the receiver did not close")
    time.sleep(2)
    expected = "refused as not_accepting, since the only receiver has closed"
    with entlink.Client(net.alice) as alice:
        try:
            order = alice.create_measure("b", "bob", pairs=100, min_fidelity=0.9, deadline_ms=4000)
        except entlink.Refused as refusal:
            return judge(refusal.reason == "not_accepting", refusal, expected)
        list(order)
        return judge(
            False, f"acknowledged with chance {order.chance:.4f}, {order.outcome()}", expected
        )


run(main)
