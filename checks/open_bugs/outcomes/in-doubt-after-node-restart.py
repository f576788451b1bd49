"""A restart of the receiver's node alone puts pairs in doubt, though the station is up and counts them.

Promises: G4, C14.
Steps: the receiver's node is killed just after an order for a set is acknowledged, and is started again
once the requester has the set. The station runs throughout, and the receiving client is the same.
Control: it is the requester's node that is killed. Its pairs are lost, and not in doubt.
Cause: `lost_pairs` puts every pair from before this process in doubt at a receiver
(node/service/handover.py:88-90), although the client has come back with `resume`, and says what it has seen.
"""

from common import *


def scenario():
    net = Net(rate=40)
    bob = net.receiver("b/bob")
    alice = net.client("a/alice")
    mine = Reading(alice, patiently(lambda: stored(alice, 16, 10_000, together=True)))
    theirs = bob.reading(mine.order.name)
    node, kept, hit = ("a", theirs, mine) if CONTROL else ("b", mine, theirs)
    time.sleep(0.02)
    net.kill(node)
    need(
        until(lambda: kept.ids, 5) and not hit.blocks,
        "the kill did not come between arming and the herald",
    )
    net.start(node)
    mine.wait(10), theirs.wait(10)
    return judge(
        any(block.in_doubt for block in hit.blocks),
        [
            f"{len(block)} pairs, lost={block.lost}, in_doubt={block.in_doubt}"
            for block in hit.blocks
        ],
        "no pair in doubt: the other end has them, and the station has counted them",
    )


if __name__ == "__main__":
    run(scenario)
