"""M4, M6, M9: one order is counted as refused and as failed.

Steps: pause the follower b, place one order at a, and resume b. The client is refused as `link_down`.
The control does not pause, and places an order that is refused for its size.
Cause: the lead has admitted the order when it gives up on the follower. It counts the refusal
(node/service/placing.py:120, :138), and then the verdict that a client gives after `link_down`
(node/service/verdicts.py:60; also :119).
"""

from common import *


def check(net):
    net.up()
    net.receiver("b")
    alice = net.client("a")
    for _ in range(3):
        fulfil(alice, "b")
        if not CONTROL:
            net.pause("b")
        name, how = keep(alice, "b", pairs=50 if CONTROL else 1, together=True)
        net.resume("b")
        need(how.startswith("refused"), how)
        time.sleep(2)
        groups = net.json("refusals", "alice")["groups"]
        lines = [
            f"{g['outcome']}: {g['reason']}"
            for g in groups
            for o in g["recent"]
            if o["order"] == name
        ]
        if len(lines) != 1:
            yield (
                f"{name} is listed as {lines}; counters {net.link()['counters']}",
                f"once, as {how}",
            )
            return


main(check)
