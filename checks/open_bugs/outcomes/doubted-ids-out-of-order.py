"""K2. After old disks, a receiver is told of lost pairs whose IDs come before those that it had.

Promises: B5 (exception E20).
Steps: a standing order runs, and both disks are copied. The station restarts, so later pairs have
the next epoch's IDs. The fibre goes dark. The receiving application and its node restart. Then both
nodes come back with the copies, and the station restarts too, while the requester is cut off.
Control: the receiving application and its node do not restart in between.
Cause: a new client learns the last ID before its own from `last_seen`, which the node keeps only in
memory once it is acknowledged (node/service/statements.py:30-36; readers.py:85). Without it, the
unused IDs of the revived grant are reported at later positions (node/service/handover.py:79).
"""

from common import *


def scenario():
    net = Net(rate=400)
    reported = []

    def note(event):
        if type(event).__name__ == "PairsReported":
            reported.extend((pair, event.block.in_doubt) for pair in event.block.ids)

    def receiver():
        return Receiver(net.client("b/bob", on_event=note))

    bob, wire = receiver(), net.proxy("a/alice")
    alice = net.client(wire)
    terms = dict(pairs=1, min_fidelity=0.8, period_ms=200, periods=100)
    mine = Reading(alice, patiently(lambda: alice.create_standing("b", "bob", **terms)))
    need(until(lambda: len(reported) >= 2, 5), "no pairs came")
    disks = {node: net.snapshot(node) for node in "ab"}
    net.restart("a:b")
    count = len(reported)
    need(until(lambda: len(reported) >= count + 4, 5), "no pairs came after the station's restart")
    net.fault("dark", "a:b", 100)
    time.sleep(0.5)
    if not CONTROL:
        bob.client.close(detach=True)
        time.sleep(0.3)
        net.restart("b")
        receiver().reading(mine.order.name, 8)
    wire.cut()
    for node, disk in disks.items():
        net.rollback(node, disk)
    net.restart("a:b")
    net.start("a"), net.start("b")
    time.sleep(6)
    wrong = [(x, y) for x, y in zip(reported, reported[1:]) if y[0] <= x[0]]
    return judge(
        bool(wrong),
        f"{len(reported)} pairs reported to the receiving application; "
        + (
            f"{wrong[0][1][0]} (in_doubt={wrong[0][1][1]}) came after {wrong[0][0][0]}"
            if wrong
            else "in order"
        ),
        "increasing pair IDs",
    )


if __name__ == "__main__":
    run(scenario)
