"""L1, L8, L25: after a node restart, a second client of the receiver hangs in another's order.

Steps: two ordinary workers of b/bob accept orders. The first reads a key order. Node b is killed
and restarted, up to 12 times, until the second is offered that order too. The requester then
cancels. Control: only one worker.

Cause: `accept` adopts every order that has no reader, with no grace for a client that is about to
resume it (node/api/requests.py:205). When that client does, `Readers.attach` takes the order back,
and tells a displaced reader only if it is a holder (node/service/readers.py:74-78).
"""

import time

import entlink
from common import KEY, Job, Net, admitted, judge, need, noted, read_all, run, two_workers, until


def main(control):
    net = Net()
    two_workers(net, control)
    alice = entlink.Client(net.alice).connect()
    order = admitted(alice.create_measure, "b", "bob", pairs=500_000, **KEY)
    requester = Job(read_all, order)
    need(until(lambda: noted("first", "block"), 20), "no pairs came")
    for restarts in range(1, 13):
        net.restart("b")
        net.ready()
        time.sleep(0.5)
        if noted("second", "order"):
            break
    order.cancel()
    need(requester.ends(20), "the requester got no outcome")
    waiting = lambda: [
        n for n in ("first", "second") if len(noted(n, "order")) > len(noted(n, "outcome"))
    ]
    until(lambda: not waiting(), 20)
    return judge(
        not waiting(),
        f"after {restarts} restarts, still in the order's loop 20 s after its outcome: {waiting()}",
        "every client that was given the order leaves its loop",
    )


run(main)
