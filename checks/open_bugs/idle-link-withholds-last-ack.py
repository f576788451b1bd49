"""With no fault, one end is told to treat pairs as void that the other has saved and acknowledged.

Promises: C8 ("What both ends got before a failure stays usable"), B1, and
docs/client.md#lost-and-void-pairs (`await_voids` returns what "the other end has still not reported on").
Steps: `entlink receive` reads a key order. The requester is a little behind, and cancels
the order. It then saves and acknowledges all that was made, and its own `await_voids` confirms them. Five
seconds later the command prints `unconfirmed_pairs`. So one end keeps pairs that the other discards.
The qlink adapter makes the same call, and gives `EXPIRE` for them.
Control: another application orders on the link meanwhile.
Cause: `Progress._pace` (node/service/progress.py) sends the acknowledgements of an order that has
ended at `Pace.LATER`, which waits for another datagram. An idle link has none for up to 10 s, and
`await_voids` gives up after 5. Only the lead's acknowledgements were seen to be so late.
"""

import json
import time

from common import CONTROL, in_thread, main, need, try_order, verdict, wait_until


def keep_busy(client):
    while True:
        try_order(client, "b", pairs=1)
        time.sleep(0.5)


def scenario(net):
    net.init("a:b")
    net.up()
    receiver = net.spawn("receive", "--as", "b/bob", "--json")
    need(wait_until(receiver.output, 10), "the receiver did not start")
    alice = net.client("a", "alice")
    if CONTROL:
        in_thread(keep_busy, net.client("a", "bob"))
    results = []
    for _ in range(3):
        order = alice.create_measure("b", "bob", pairs=50_000, min_fidelity=0.8, deadline_ms=90_000)
        time.sleep(1.3)
        order.cancel()
        order.outcome()
        time.sleep(0.3)
        saved = sum(len(block) for block in order)
        saved_at = time.monotonic()
        need(not alice.await_voids(order) and not order.void, "the receiver lacks pairs")
        need(alice.look_up(order).acknowledged == (saved, saved), "some came after the loop")
        time.sleep(saved_at + 6 - time.monotonic())
        lines = [json.loads(line) for line in receiver.output().splitlines()]
        own = [line for line in lines if line.get("order") == order.name]
        results.append((sum(e["count"] for e in own if e["type"] == "unconfirmed_pairs"), saved))
    got = ", ".join(f"{count} of {saved}" for count, saved in results)
    bad = any(count for count, _ in results)
    return verdict(bad, f"unconfirmed at the receiver, of those that both saved: {got}", "none")


main(scenario)
