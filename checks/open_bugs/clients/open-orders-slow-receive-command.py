"""One sender's waiting orders make `entlink receive` too slow for another sender's stored pairs.

Promises: C9, C25, C30; L7 (`max_open`).
Steps: `entlink receive` accepts everyone. `slow` places 1,000 orders of one measured pair, reads
them, and is slow to save them: it acknowledges none yet. Then alice places the brief's sensing
order for 10 s, on a link whose pairs stay above 0.9 for 40 ms.
Control: the orders of `slow` go to another `entlink receive`, of another application.
Cause: an order that the receiver has read in full no longer counts towards `max_open`
(node/service/readers.py, `report`), but stays open at the client. The command keeps two threads for
each (cli/receive.py), one of which polls for voids ten times a second under the printer's and the
client's locks (cli/printer.py, `_voids_as_they_come`).
"""

import collections

from common import *

LINK = "a,b,20,20,10,100000,0.001,0.97,400\n"
SENSING = {"pairs": 8, "min_fidelity": 0.9, "deadline_ms": 200, "together": True, "hold_ms": 10}


def sender(credential, receiver):
    with entlink.Client(credential) as slow:
        for _ in range(1000):
            order = admitted(slow.create_measure, "b", receiver, pairs=1, auto_ack=False, **KEY)
            next(order)
        note("sender", "ready")
        time.sleep(100)


def main(control):
    net = Net("--app", "slow", links=LINK)
    net.receive()
    spawn(
        ENTLINK, "receive", "--credential", net.credential("b", "slow"), stdout=subprocess.DEVNULL
    )
    child(sender, net.credential("a", "slow"), "slow" if control else "bob")
    need(until(lambda: notes("sender"), 80), "the orders were not placed")
    time.sleep(3)
    results = collections.Counter()
    with entlink.Client(net.alice) as alice:
        end = time.monotonic() + 10
        while time.monotonic() < end:
            try:
                order = alice.create_keep("b", "bob", **SENSING)
                for block in order:
                    alice.release(block)
                results[str(order.outcome())] += 1
            except (entlink.Refused, entlink.Unanswered) as error:
                results[f"refused: {error.reason}"] += 1
            time.sleep(0.1)
    return judge(
        results["fulfilled"] >= 0.85 * results.total(),
        f"alice's orders: {dict(results)}",
        "nearly all are fulfilled",
    )


if __name__ == "__main__":
    run(main)
