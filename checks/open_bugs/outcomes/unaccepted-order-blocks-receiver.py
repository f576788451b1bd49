"""After one node restart, an order has no answer until its deadline, and shuts its receiver to all.

Promises: L7, L23, C10, G14.
Steps: the receiver accepts with `max_open=1`, and has no order. Its node is killed just before a key
order is placed, and is back within a second. The order is neither acknowledged nor refused, and the
receiver is never given it. Every other order is refused as `over_receiver_limit`.
Control: `max_open=2`.
Cause: `adopt_orphans` gives the order to the client, which takes its one place, and only then checks
the limits, which the order itself now exceeds (node/service/receiving.py:43-50; node/clients.py,
`receiver`). An objection there refuses nothing, and the order's 1 s alarm is gone, as it is safe
(node/service/placing.py:114-117). So it also hangs if nobody accepts any more.
"""

from common import *


def scenario():
    net = Net()
    net.receiver("b/bob", max_open=2 if CONTROL else 1)
    alice = net.client("a/alice")
    for _ in range(8):
        Reading(alice, patiently(lambda: key(alice, 10, 5000))).wait(6)
        time.sleep(0.3)
        net.pause("b")  # as if it had died a moment before the order
        placing = Call(key, alice, 500, 600_000)
        time.sleep(0.02)
        net.kill("b")
        net.start("b")
        placing.wait(15)
        if not isinstance(placing.error, entlink.Refused):
            break
    else:
        need(False, "node b was never back within a second")
    answered = placing.wait(0)
    if placing.result:
        Reading(alice, placing.result).wait(10)
    other = Call(patiently, lambda: key(alice, 10, 5000), 3)
    other.wait(10)
    return judge(
        not answered,
        f"{'an' if answered else 'no'} answer in 15 s; a later order: {other.error or 'admitted'}",
        "an answer, and a later order is admitted",
    )


if __name__ == "__main__":
    run(scenario)
