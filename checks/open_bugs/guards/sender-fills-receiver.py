"""C9, C25, C30: one sender that does not acknowledge uses up a receiver's `max_open`, and other senders are refused.

Steps: bob accepts from everyone, with the default limits, and reads at once. eve orders one measured pair within 5 s, 80 times a second,
and acknowledges none. alice orders 2 pairs from bob. Control: eve acknowledges.

Cause: an order counts against `max_open` until it ends, which waits for the requester's `ack`, and no part of that limit is kept for other
senders (node/clients.py:125, node/service/readers.py:67, :278).
"""

from common import *


def body():
    net = Net({"a:b": dict(success_prob=0.002)})
    Client(net, "b", "bob", remember=False).accept()
    alice, eve = Client(net, "a", "alice"), Client(net, "a", "eve", tidy=CONTROL, remember=False)

    def order():
        while not eve.closed:
            eve.place("b", "bob", measure(1, 5000))
            time.sleep(0.012)

    threading.Thread(target=order, daemon=True).start()
    time.sleep(4)
    results = sample(alice, "b", "bob", keep(2, 500), 50, 0.2)
    return verdict(
        results["refused:over_receiver_limit"] > 5,
        f"alice: {dict(results)}",
        "nearly all 50 fulfilled",
    )


main(body)
