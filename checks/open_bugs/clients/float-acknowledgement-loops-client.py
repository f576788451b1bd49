"""After `order.acknowledge(1024.0)` a client is thrown out again and again, and other orders fail.

Promise: L24 (a mistake raises `InvalidRequest`), L1, L2.

Steps: with `auto_ack=False`, acknowledge a position that is a float, as one read back from a table
of numbers may be. Then order a stored pair. Control: the position is an int.

Cause: `Order.acknowledge` (client/order.py:213-222) checks only the range, and keeps the value. The
node hangs up on that `ack` as malformed, and on the `resume` with which each new connection starts.
"""

import logging
import time

import entlink
from common import KEY, Net, admitted, judge, read_all, run


def main(control):
    logging.getLogger("entlink.client").setLevel(logging.ERROR)
    net, events = Net(), []
    net.receive()
    with entlink.Client(net.alice, on_event=events.append) as alice:
        order = admitted(alice.create_measure, "b", "bob", pairs=2000, auto_ack=False, **KEY)
        end = next(order).end
        try:
            order.acknowledge(end if control else float(end))
        except entlink.InvalidRequest as error:
            return judge(True, repr(error), "an error, or no harm")
        time.sleep(1)
        try:
            terms = {"pairs": 1, "min_fidelity": 0.9, "deadline_ms": 3000}
            _, result = read_all(admitted(alice.create_keep, "b", "bob", **terms))
        except entlink.Unanswered as error:
            result = error
        lost = sum(type(event).__name__ == "Disconnected" for event in events)
    return judge(
        not lost,
        f"no error, {lost} lost connections, and for the next order: {result}",
        "an error, or no harm",
    )


run(main, 80)
