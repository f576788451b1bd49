"""C14, L9, B1: a second client of the receiver voids pairs that the first was handed.

Steps: two ordinary workers of b/bob accept orders. The first reads a standing order, and keeps each
set for its hold of 20 ms. Node b is killed and restarted, and the first worker is half a second
slower to reconnect than the second. Up to 10 tries. Control: only one worker.

Cause: the second client adopts the order with no grace for the first, as `left_at` is 0 after a
restart (node/service/receiving.py:42, node/api/requests.py:205). It is told that the sets whose
`ack` died with the node are lost and in doubt, and acknowledges them as lost (client/order.py:401).
That is passed on as a void, and the first client's `resume` cannot undo it.
"""

import signal
import time
from pathlib import Path

import entlink
from common import (
    Job,
    Net,
    admitted,
    judge,
    kill,
    need,
    noted,
    notes,
    read_all,
    run,
    two_workers,
    until,
)

TERMS = {"pairs": 2, "min_fidelity": 0.8, "period_ms": 30, "periods": 10_000, "hold_ms": 20}


def false_voids(net, alice, control):
    workers = two_workers(net, control)
    order = admitted(alice.create_standing, "b", "bob", confidence=0.5, **TERMS)
    Job(read_all, order)
    need(until(lambda: len(noted("first", "block")) > 10, 20), "no pairs came")
    net.kill("b")
    workers[0].send_signal(signal.SIGSTOP)
    net.start("b")
    net.ready()
    time.sleep(0.5)
    workers[0].send_signal(signal.SIGCONT)
    time.sleep(1.5)
    handed = {
        at for row in notes("first") if row.get("lost") is False for at in range(*row["block"])
    }
    void = {at for lost in order.void for at in range(lost.position, lost.end)}
    order.cancel()
    time.sleep(0.5)
    for process, name in zip(workers, ["first", "second"]):
        kill(process)
        Path(name).unlink()
    return sorted(handed & void)


def main(control):
    net = Net()
    alice = entlink.Client(net.alice).connect()
    for tries in range(1, 11):
        if false := false_voids(net, alice, control):
            break
    return judge(
        not false,
        f"in try {tries}, positions that were handed to b/bob and are void at a/alice: {false}",
        "none: a void pair is one that the other application did not get",
    )


run(main)
