"""B8, and the contract's "its peers drop the orphaned halves": after a node's restart its peer goes
on holding delivered halves whose partners are gone.

Steps: alice at a and bob at b get 3 pairs together, with a `hold_ms` of 30 s, on a link of 4
qubits. Node b is killed and started, which resets bob's halves. 3 s after the link serves again,
a's halves must be gone too: `measure` gives None, and their qubits serve new orders.

Cause: link/end.py, `_begin_epoch` passes all of `qubits.held()` to `Begin` as halves to keep, also
in an epoch that follows the peer's restart. Nothing tells `Qubits` that the peer has restarted.

The control restarts nothing, and bob and alice free their halves themselves.
"""

import time

from common import CONTROL, Network, entlink, link, need, run, verdict, wait_for


def main():
    with Network(calibration := link(qubits=4, emitters=4, decay_ms=1e6)) as net:
        at_bob = []
        bob = net.receiver("b", lambda client, order, block: at_bob.append(block))
        alice = net.client("a", "alice")
        order = alice.create_keep(
            "b", "bob", pairs=3, min_fidelity=0.9, deadline_ms=2000, together=True, hold_ms=30_000
        )
        (block,) = order
        need(order.outcome().fulfilled and wait_for(lambda: at_bob, 1), "the order failed")

        if CONTROL:
            bob.release(at_bob[0])
            alice.release(block)
        else:
            net.restart("b")
            net.supervisor.wait_ready()
        time.sleep(3)

        truth, pair = net.truth(), next(iter(block))
        need(truth.end(pair.id, "b"), "b's half is still there")
        held = net.report("a").held_qubits
        quote = net.client("a", "bob").quote(
            "b", entlink.Terms("keep", 2, 0.9, 2000, together=True)
        )
        true, bound = truth.fidelity(pair.id, entlink.now_ns(), calibration), pair.fidelity_at()
        bits = alice.measure(block)
        return verdict(
            held or quote.reason or bits != [None] * 3,
            f"a holds {held} qubits; `measure` gives {bits} (true fidelity {true:.2f}, "
            f"`fidelity_at` {bound:.2f}, void {order.void}); 2 new pairs: {quote.reason}, {quote.cause}",
            "a holds 0 qubits, `measure` gives None, and 2 new pairs are admitted",
        )


run(main)
