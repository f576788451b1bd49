"""L14: a standing order that is resumed while the station is down reports no periods.

Steps: a requester reads a standing order (100 ms periods), saves its cursor and goes away. The
station is killed, and the requester's node restarts: one machine, in the default layout. A client
resumes from the cursor, with success, and reads for 6 s. Control: the node does not restart.

Cause: the client times periods only from a `period` line or a set (client/standing.py:102-126), and
a node that has not heard the station's clock sends neither (node/service/handover.py:59). The
cursor does not carry the periods' times, though it has the deadline.
"""

import time

import entlink
from common import Job, Net, admitted, judge, need, run


def main(control):
    net = Net()
    net.receive()
    with entlink.Client(net.alice) as alice:
        terms = {"pairs": 2, "min_fidelity": 0.8, "period_ms": 100, "periods": 1000}
        order = admitted(alice.create_standing, "b", "bob", **terms)
        need(any(not block.lost for block in order), "no set came")
        cursor = order.cursor
        order.detach()
    time.sleep(1)
    net.kill("station.0")
    if not control:
        net.restart("a")
    alice, periods = entlink.Client(net.alice, timeout_s=20).connect(), []
    order = alice.resume(cursor)
    Job(lambda: [periods.append(block.period) for block in order])
    time.sleep(6)
    reported = sum(period is not None for period in periods)
    return judge(
        reported >= 55, f"{reported} periods reported in 6 s", "60 or more, each as missed"
    )


run(main)
