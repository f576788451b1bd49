"""An order with `deadline_ms=numpy.int32(10_000)` fails as `deadline` after 1.4 s.

Promise: C17, L23 (the reason), L2. No fault.

Steps: order 6,000 measured pairs, which take 3 s. Control: the deadline is a `numpy.int64`.

Cause: the client accepts NumPy scalars, but converts them only in the line that it sends
(client/codec.py:15-18). Its own `Terms` keep them, and `deadline_ns` (model/orders.py:112) overflows
32 bits from 2,148 ms on. `hold_ns` and `period_ns` do the same.
"""

import time

import entlink
import numpy as np
from common import Net, admitted, judge, read_all, run


def main(control):
    net = Net()
    net.receive()
    deadline_ms = (np.int64 if control else np.int32)(10_000)
    with entlink.Client(net.alice) as alice:
        terms = {"pairs": 6000, "min_fidelity": 0.9, "deadline_ms": deadline_ms}
        order = admitted(alice.create_measure, "b", "bob", **terms)
        start = time.monotonic()
        _, outcome = read_all(order)
        took = time.monotonic() - start
    return judge(outcome.fulfilled, f"{outcome} after {took:.1f} s of 10", "fulfilled")


run(main, 80)
