"""A requester that fetches the unsaved pairs of a failed key order hangs if its connection breaks.

Promise: L1, L18, L19, C8 ("what both ends got before a failure stays usable").

Steps: a requester leaves a measured order with pairs unsaved, and the order is cancelled. A new
client resumes it. Its connection breaks once, before the pairs have come, and it reconnects at
once. It never gets them, nor an outcome, nor an error. Control: the connection holds.

Cause: a client that resumes an ended order does not become its holder. Its next `resume` has no
`take_over` (client/order.py:172), so the node answers with a bare `status` and sends no pairs
(node/service/progress.py:83-85). The client waits for them for ever (client/order.py:460-464).
"""

import time

from common import CONTROL, Call, Net, judge, key, need, patiently, run, until


def main():
    net = Net()
    net.receiver("b/bob")
    first = net.client("a/alice")
    order = patiently(lambda: key(first, 50_000, 600_000, id="key"))
    next(order)
    cursor = order.cursor
    need(until(lambda: first.look_up(order).committed > cursor.through, 20), "no pairs are made")
    first.close()
    time.sleep(0.5)

    proxy = net.proxy("a/alice")
    second = net.client(proxy)
    status = second.look_up("key")
    need(status.state == "failed", f"the order is {status.state}")
    if not CONTROL:
        proxy.break_at("measured_pairs")
    order, blocks = second.resume(cursor), []
    reading = Call(lambda: (blocks.extend(order), order.outcome()))
    reading.join(15)
    need(CONTROL or proxy.sprung.is_set(), "the connection did not break")
    need(second.links(), "the client did not reconnect")
    count, unsaved = sum(map(len, blocks)), status.committed - cursor.through
    ending = "is still waiting after 15 s" if reading.is_alive() else "has ended"
    return judge(
        reading.is_alive() or count != unsaved,
        f"{count} pairs, and the loop {ending}",
        f"the {unsaved} unsaved pairs, and the outcome",
    )


run(main, 80)
