"""Two blocking clients of one process stop for ever if each `on_event` uses the other's order.

No outcome comes by the deadline, and `close` and the exit hang too.

Promises: L1 ("from any thread"), C17. `on_event` makes no call that waits, as docs/client.md asks.
Steps: one process has both ends of a key order, as the examples do. With each block, each end's
`on_event` logs it and calls `take_void` on the other end's order. `release`, `cancel` or `acknowledge` would
take the same lock.
Control: each calls it on its own order.
Cause: `on_event` runs under its client's lock (client/connection.py, `_received` and `_flush`), and
every call takes its client's (client/blocking.py, `_act`). The two threads take them in opposite
orders.
"""

from common import *

from entlink.client import events


def main(control):
    net, orders = Net(), {}

    def using(end):
        def on_event(event):
            if isinstance(event, events.PairsReported) and end in orders:
                note(end, event.block.end)
                orders[end].take_void()

        return on_event

    alice = entlink.Client(net.alice, on_event=using("a" if control else "b")).connect()
    bob = entlink.Client(net.bob, on_event=using("b" if control else "a")).connect()
    bob.accept("a/alice")
    terms = {"pairs": 30_000, "min_fidelity": 0.9, "deadline_ms": 25_000}
    orders["a"] = admitted(alice.create_measure, "b", "bob", **terms)
    orders["b"] = bob.receive()
    requester, _ = (Job(read_all, order) for order in orders.values())
    has_ended = requester.ends(28)
    got = requester.result[1] if has_ended else "no outcome, 3 s after the deadline"
    return judge(has_ended, got, "an outcome by the deadline")


if __name__ == "__main__":
    run(main)
