"""After a new epoch, a later order's long hold takes the qubits of the order in front, which fails.

Promise: no order evicts another (contract, promise 5). A stored order that lost no pair survives a
restart (docs/guarantees.md, 5), with "the part of the link that it was admitted with"
(docs/scheduling.md).

Steps: on a link of 20 qubits, 200 pairs a second and 5 ms of delay, alice orders 3,000 pairs one by
one within 30 s, which takes about 19 s. Another application then orders 15 to hold for a minute, and
is admitted to wait behind her. The follower restarts in a fraction of a second, with the fibre dark
meanwhile so that no pair is lost. The later order now gets its 15 at once. Alice is left with 5
qubits, and fails as `deadline` with about half of her pairs.

Control: the same, without the later order. Alice's is fulfilled.

Cause: `Lead.new_epoch` clears the policy, and each order goes back in when it is ready
(`Lead._serve`). The one that was being served must first have its grant fenced and closed. The one
that was held back has no grant, so it is first, `Queue.must_wait` finds nobody in front of it, and
`Schedule.grant` gives it all its pairs. That grant stays when the earlier order comes back.
"""

import time

from common import CONTROL, Network, background, link, need, run, verdict


def release_if_brief(client, order, block):
    if order.terms.hold_ms < 1000 and not block.lost:
        client.release(block)


def main():
    with Network(link(decay_ms=1e5)) as net:
        net.receiver("b", release_if_brief)
        alice, other = net.client("a", "alice"), net.client("a", "bob")
        net.fault("delay", "a:b", 5)
        time.sleep(1)
        pairs, deadline_ms = 3000, 30_000
        terms = dict(min_fidelity=0.3, deadline_ms=deadline_ms, hold_ms=1)
        order, blocks, passed = alice.create_keep("b", "bob", pairs=pairs, **terms), [], []

        def read():
            for block in order:
                blocks.append(block)
                release_if_brief(alice, order, block)

        reader = background(read)
        if not CONTROL:
            terms |= dict(deadline_ms=deadline_ms + 15_000, hold_ms=60_000)
            later = other.create_keep("b", "bob", pairs=15, **terms)
            background(lambda: [passed.append(reader.is_alive()) for _ in later])
        time.sleep(2)
        need(not passed, "the later order was served before the epoch")
        net.fault("dark", "a:b", for_s=0.6)
        time.sleep(0.3)
        net.restart("b")
        reader.join()
        outcome = order.outcome()
        need(not any(block.lost for block in blocks) and not order.void, "a pair was lost")
        need(outcome.fulfilled or any(passed), f"it ended {outcome} for another cause")
        return verdict(
            not outcome.fulfilled,
            f"told {order.chance:.3f}, and ended {outcome} with {sum(map(len, blocks))} pairs; "
            f"the later order went {'first' if any(passed) else 'second, or was left out'}",
            f"fulfilled with {pairs} pairs",
        )


run(main)
