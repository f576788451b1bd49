"""A repeat of a fulfilled order is reported `failed` if the node is slow to answer it.

Promises: C18, L5; and docs/client.md, where `Unanswered` means "the order failed ... and handed over nothing".
Steps: a stored order with a deadline of 200 ms is fulfilled. The application's next client repeats the
ID, while its node pauses for 0.5 s.
Control: the node does not pause.
Cause: a client takes itself for the holder as soon as it sends `order` (client/order.py:124), and so
decides an outcome by its own timer (order.py:451), for an order that is not its own. `create` raises
`Unanswered` (client/calls/orders.py:149), and the `status` that then comes is ignored (order.py:345).
"""

from common import *

TERMS = dict(pairs=4, deadline_ms=200, together=True, id="k")


def scenario():
    net = Net()
    net.receiver("b/bob")
    time.sleep(1)
    alice = net.client("a/alice")
    need(
        Reading(alice, patiently(lambda: stored(alice, **TERMS))).wait(2).fulfilled, "not fulfilled"
    )
    alice.close()
    ended = []
    again = net.client(
        "a/alice", on_event=lambda e: hasattr(e, "outcome") and ended.append(said(e.outcome))
    )
    if not CONTROL:
        net.pause("a")
        threading.Timer(0.5, net.resume, ["a"]).start()
    try:
        got = said(stored(again, **TERMS).outcome())
    except entlink.EntlinkError as error:
        got = f"{type(error).__name__}: {error}"
    time.sleep(1)
    return judge(
        "failed" in got or any("failed" in each for each in ended),
        f"fulfilled; the repeat: {got}; its OrderEnded: {ended}; a look-up: {said(again.look_up('k'))}",
        "fulfilled, or an error that does not call the order failed",
    )


if __name__ == "__main__":
    run(scenario)
