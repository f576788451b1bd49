"""C9, C22, G2. No fault.

Steps: bob leaves 150 orders of 65,000 measured pairs on a:b unacknowledged. Another application then
places sensing orders (8 pairs, 200 ms) on b:c for 25 s, and a third asks b for its links.
Cause: every checkpoint, which is due after each 128 finished orders, encodes and writes all open
orders with all their pairs and outcomes, and zeroes as much again, on the node's one thread
(storage/ledger.py:96-112, link/history/book.py:143).
Control: no backlog.
"""

from common import *


def main():
    net = Network(["a:b", "b:c"], rate=FAST).up()
    pile_up(net, 0 if CONTROL else 150, 65_000)
    time.sleep(5)
    net.receiver("c")
    waits, results, end = [], Counter(), time.monotonic() + 25

    def watch(client):
        while (asked := time.monotonic()) < end:
            client.links()
            waits.append(time.monotonic() - asked)
            time.sleep(0.01)

    background(watch, net.client("b", "filler"))
    alice = net.client("b", "alice")
    while time.monotonic() < end:
        try:
            terms = dict(pairs=8, min_fidelity=0.9, deadline_ms=200, together=True, hold_ms=0)
            list(order := alice.create_keep("c", "bob", **terms))
            results[str(order.outcome().reason or "fulfilled")] += 1
        except (entlink.Refused, entlink.Unanswered) as error:
            results[f"not admitted: {error.reason}"] += 1
        time.sleep(0.01)
    stalls = sum(wait > 0.1 for wait in waits)
    got = (
        f"b stood still for over 100 ms {stalls} times, at most {max(waits):.2f} s; {dict(results)}"
    )
    return judge(stalls >= 3, got, "another application's link is not slowed")


run(main)
