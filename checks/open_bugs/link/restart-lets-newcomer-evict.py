"""While a node restarts, a newcomer is given the qubits of an admitted stored order, which fails.

Promise: no order evicts another, and none is admitted that takes an admitted order's chance below
its confidence (contract, promise 5). A stored order that lost no pair survives a restart
(docs/guarantees.md, 5).

Steps: on a link of 20 qubits, 2 pairs a second and 20 ms of delay, alice orders a set of 15 within
45 s, and is told 0.998. Another application keeps asking for 15 to hold for a minute, and is rightly
refused. The follower is killed and started again, until the other application gets in. Once is
usually enough. Both ends of alice's order are back within a second and it has lost no pair, but it
gets nothing, and fails as `deadline`.

Control: twelve restarts, during which the other application does not ask. Alice's order is fulfilled.

Cause: `Lead.new_epoch` clears the policy. A stored order goes back in only once its grant is closed
and both applications attend (`Lead._serve`), and `Admissions._objection` lets new orders be judged
before that, as if it did not exist. `Admissions._plan_again` then marks it `has_lapsed`, and the
policy's `restore` gives it no place while the newcomer has the qubits.
"""

import time

from common import CONTROL, Network, background, link, need, run, verdict

import entlink

SET = dict(pairs=15, together=True, min_fidelity=0.8, deadline_ms=45_000)


def main():
    with Network(link(emitters=1, success_prob=2e-5, decay_ms=1e6)) as net:
        net.receiver("b", lambda *_: None)
        net.fault("delay", "a:b", 20)
        alice, other = net.client("a", "alice"), net.client("a", "bob")
        time.sleep(1)
        order = alice.create_keep("b", "bob", **SET, hold_ms=10_000)
        admitted, quiet = [], []

        def keep_asking():
            while not admitted:
                time.sleep(0.003)
                if not quiet:
                    try:
                        admitted.append(other.create_keep("b", "bob", **SET, hold_ms=60_000))
                    except (entlink.Refused, entlink.Unanswered):
                        pass
            list(admitted[0])

        background(keep_asking)
        time.sleep(1)
        need(not admitted, "the other order got in before the restart")
        if CONTROL:
            quiet.append(True)
        restarts = 0
        while restarts < 12 and not admitted:
            net.restart("b")
            restarts += 1
            time.sleep(1.5)
        quiet.clear()
        blocks, outcome = list(order), order.outcome()
        need(not any(block.lost for block in blocks), "the restart cost a pair")
        newcomer = "was admitted" if admitted else "was kept out"
        return verdict(
            not outcome.fulfilled,
            f"told {order.chance:.3f}, and ended {outcome}; the newcomer {newcomer} ({restarts} restarts)",
            "fulfilled, as the newcomer is kept out",
        )


run(main)
