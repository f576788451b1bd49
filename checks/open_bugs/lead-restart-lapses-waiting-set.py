"""After its lead restarts, a set that was waiting its turn goes behind a later order, and fails.

Promises: contract promise 5 (admitted work is not starved, and no other order evicts it); "a stored order that
lost no pair survives a restart"; "it keeps its place in the queue if its readers are back within 2 s".
Steps: a long order runs. A set of 12 waits behind it, and a later order of 4 with a long hold waits behind that.
The lead is killed, and is back in about 0.1 s. No client leaves. The later order is served, and the set never is.
Control: the follower is killed instead.
Cause: `Places.recall` (link/lead/places.py) takes every stored order with no grant to have lapsed, if a later one is
open. `Admission.restore` (policy/admission.py) then holds it to the reserve beside that later order's qubits,
though the later one was admitted on top of it.
"""

import os
import signal
import time

from common import CONTROL, in_thread, main, need, row, told, verdict


def read(client, order, blocks):
    for block in order:
        blocks.append(block)
        if order.terms.hold_ms < 100 and not block.lost:
            client.release(block)


def receive(bob):
    while True:
        in_thread(read, bob, bob.receive(), [])


def place(client, **terms):
    order = client.create_keep("b", "bob", min_fidelity=0.8, **terms)
    return order, in_thread(read, client, order, blocks := []), blocks


def scenario(net):
    net.init(row("a:b", p=0.00005, decay_ms=100_000), options=("--app", "carol", "--app", "dave"))
    net.up()
    alice, carol, dave = (net.client("a", app) for app in ("alice", "carol", "dave"))
    bob = net.client("b", "bob")
    bob.accept("*/*")
    in_thread(receive, bob)
    need(net.serves("a", "b"), "the link does not serve")
    time.sleep(1.5)
    place(alice, pairs=500, deadline_ms=10_000, hold_ms=2)
    order, reader, blocks = place(carol, pairs=12, deadline_ms=14_000, together=True, hold_ms=4000)
    _, _, later = place(dave, pairs=4, deadline_ms=18_000, hold_ms=30_000)
    time.sleep(1)
    need(not blocks and not later, "they did not wait")
    os.kill(net.pid("b" if CONTROL else "a"), signal.SIGKILL)
    reader.join()
    need(not any(block.lost for block in blocks), "a pair was lost")
    outcome = told(order.outcome())
    return verdict(
        outcome != "fulfilled",
        f"the set was told {order.chance:.3f}, and {outcome} with {sum(map(len, blocks))} pairs; "
        f"the later order had {sum(map(len, later))} by then",
        "it is fulfilled",
    )


main(scenario)
