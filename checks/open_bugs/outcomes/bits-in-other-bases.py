"""A receiver's bits are measured along X and reported as Z, in an order that is fulfilled.

Promises: C8, C13, C28, C31 ("nothing false is reported").
Steps: the receiver accepts in Z, and is given a key order. For later orders it then accepts in X.
Before the first batch, node a is killed and keeps its disk, and node b comes back empty.
Control: node b keeps its disk too.
Cause: `Accepted` is not waited for, so the client is told its bases while only one disk has them
(link/history/replica.py:184; node/service/readers.py:147-163). The node accepts the order again, in
the bases of the latest `accept` (node/service/receiving.py:45-50), and tells no reader of that.
"""

from common import *

PAIRS = 3000


def bits(reading):
    blocks = (block for block in reading.blocks if not block.lost)
    return {
        pair.id: (pair.basis, bit)
        for block in blocks
        for pair, bit in zip(block, block.phi_plus_outcomes())
    }


def scenario():
    net = Net(rate=500)
    bob = net.receiver("b/bob", bases=[entlink.Z])
    alice = net.client("a/alice")
    mine = Reading(alice, patiently(lambda: key(alice, PAIRS, 60_000, bases=[entlink.Z])))
    theirs = bob.reading(mine.order.name)
    bob.client.accept("*/*", bases=[entlink.X])
    net.kill("a")
    net.kill("b") if CONTROL else net.wipe("b")
    net.start("a"), net.start("b")
    outcome = need(mine.wait(65), "no outcome")
    theirs.wait(5)
    here, there = bits(mine), bits(theirs)
    alike = [pair for pair in here.keys() & there.keys() if here[pair][0] == there[pair][0]]
    wrong = sum(here[pair][1] != there[pair][1] for pair in alike)
    return judge(
        wrong > 20 + len(alike) / 10,
        f"{said(outcome)}; both ends report Z for {len(alike)} pairs, of which {wrong} disagree",
        "about 2% disagree",
    )


if __name__ == "__main__":
    run(scenario)
