"""`restart` says that it has drained a node, and destroys the qubits held at the link's other end.

Promises: O12 and O13 (`drain` waits until no stored order is open and no qubit is held on the node's
links; `restart` drains first), and C3 (outside a fault, no delivered half is reset within its hold).

Steps: an order for 4 stored pairs with a hold of 10 s is fulfilled. alice at a measures hers at
once, as in remote state preparation, and bob at b keeps his. `entlink restart a` does not wait, and
exits 0. Well within his hold, bob's qubits are gone. With `--control` alice keeps hers too, so the
command waits, and bob's measurement works.

Cause: `_in_use` in cli/steering.py counts only the drained node's own `held_qubits`, and a restart
makes the peer drop all of its halves (`orphan_all`, from `_on_catch_up` in link/end.py), even those
whose partners were measured and which the restart cannot have harmed.
"""

import time

from common import CONTROL, main, need, verdict, wait_until


def scenario(net):
    net.init("a:b")
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    terms = dict(pairs=4, min_fidelity=0.8, deadline_ms=3000, together=True, hold_ms=10_000)
    order = alice.create_keep("b", "bob", **terms)
    incoming = bob.receive()
    hers, his = next(order), next(incoming)
    since = time.monotonic()
    need(order.outcome().fulfilled and incoming.outcome().fulfilled, "the order failed")
    if not CONTROL:
        need(None not in alice.measure(hers), "alice could not measure")
    restart = net.spawn("restart", "a")
    wait_until(lambda: restart.poll() is not None, 5)
    state = "still waits" if restart.poll() is None else f"said {restart.output()!r}"
    bits, after = bob.measure(his), time.monotonic() - since
    need(after < 9, "too slow")
    return verdict(
        None in bits,
        f"`restart` {state}; {after:.1f} s into a hold of 10 s, bob measures {bits}",
        "four bits",
    )


main(scenario)
