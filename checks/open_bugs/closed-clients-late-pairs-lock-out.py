"""Late pairs of clients that have closed pile up, and lock their application out for the retention time.

Promises: docs/resuming.md ("Once over 256 of its ended orders have such pairs ... its clients
give up the oldest"), L23 (`too_many_orders` means a full queue), L26. 0.2.0 acknowledged such pairs.
Steps: a program opens a client, places a key order with a tight deadline, reads it to its end, asks for its
outcome, and closes, again and again. An order that fails at its deadline often has pairs that come after its
loop has ended. Such orders stay open past the bound of 256. With `--full`, which takes some minutes, it goes on
until there are 1,024. The idle link then refuses every order of the application as `too_many_orders`.
Control: one client places all the orders.
Cause: `Reader.collect_late` (client/reader.py) leaves late pairs on the node, also at a plain `close`, and
`ask_for_room` (node/service/crowding.py) can ask only readers that are still connected.
"""

import sys
import time

import entlink
from common import CONTROL, in_thread, main, need_speed, read_all, try_order, verdict

TERMS = dict(min_fidelity=0.8, deadline_ms=45, confidence=0.02)
ENOUGH, PATIENCE_S = (1024, 600) if "--full" in sys.argv else (280, 240 if CONTROL else 90)


def scenario(net):
    net.init("a:b")
    net.up()
    bob, watcher = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    failed, left, pairs = 0, 0, 70  # `pairs` is kept just within admission
    give_up_at = time.monotonic() + PATIENCE_S
    while left < ENOUGH and failed < 4 * ENOUGH and time.monotonic() < give_up_at:
        for _ in range(20):
            client = watcher if CONTROL else net.client("a", "alice")
            try:
                list(order := client.create_measure("b", "bob", pairs=pairs, **TERMS))
                failed += not order.outcome().fulfilled
                pairs += 1
            except (entlink.Refused, entlink.Unanswered):
                pairs = max(pairs - 3, 1)
                time.sleep(0.01)
            if not CONTROL:
                client.close()
        left = len(watcher.open_orders())
    is_enough = left >= ENOUGH or (left > 200 and failed >= 4 * ENOUGH)
    need_speed(is_enough, f"only {failed} orders failed, and {left} have late pairs")
    time.sleep(3)
    left, result = len(watcher.open_orders()), try_order(watcher, "b")
    got = f"{failed} orders failed, {left} are left open, and a new one is {result}"
    return verdict(left > 270, got, "about 256 left open")


main(scenario)
