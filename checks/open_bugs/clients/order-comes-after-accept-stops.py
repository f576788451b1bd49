"""L7, L23: after `accept()` has stopped orders and `receive` has said that none can come, one does.

Steps: a receiver stops accepting, and drains with `receive` until that raises, as for a clean
shutdown. An order is placed at about that moment. Up to 300 tries. Control: 50 ms after it.

Cause: a node accepts an order at its admission (node/service/receiving.py:31), but offers it only
once both disks have it (node/service/readers.py:143). The `ok` of a later `accept` overtakes that
(node/api/requests.py:201), and `receive` trusts it (client/calls/orders.py:277). The order is
acknowledged, and nobody will read it. `entlink receive --orders N` stops in the same way.
"""

import random
import time

import entlink
from common import Job, Net, judge, need, run


def main(control):
    def place():
        time.sleep(0.05 * control)
        return alice.create_measure("b", "bob", pairs=1, min_fidelity=0.9, deadline_ms=5000)

    net = Net()
    alice = entlink.Client(net.alice).connect()
    for tries in range(1, 301):
        with entlink.Client(net.bob) as bob:
            bob.accept("a/alice")
            placing, drained = Job(place), []
            time.sleep(random.uniform(0, 0.003))
            bob.accept()
            try:
                while True:
                    drained.append(bob.receive(timeout_s=1))
            except (entlink.EntlinkError, TimeoutError) as error:
                said = str(error)
            need(placing.ends(10), "no answer")
            if isinstance(order := placing.result, Exception):
                continue
            if order.name not in [each.name for each in drained]:
                return judge(
                    False,
                    f"try {tries}: '{said}', but {order.name} is acknowledged",
                    "refused, or received",
                )
            order.cancel()
            for each in (order, *drained):
                list(each)
    return judge(True, "each order was refused or received", "refused, or received")


run(main)
