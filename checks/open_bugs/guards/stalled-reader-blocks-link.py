"""C9, C24, C25, C30: a client that stops reading two stored orders makes an idle link refuse everyone until their deadlines.

Steps: eve orders 300 stored pairs within 40 s and 5,000 within 41 s, and stops reading (as under SIGSTOP). Each order gets one grant, and
the link is then idle. From 18 s on, alice orders 2 pairs within 500 ms. Control: eve reads. Deadlines of days work alike.

Cause: an order that waits for its `ack` stays in the queue with all its work (link/lead/lead.py:194). Once that no longer fits before its
deadline, nobody may go before it (policy/queue.py:220, :225), and an order that goes last has no chance.
"""

from common import *


def body():
    net = Net()
    Client(net, "b", "bob").accept(), Client(net, "b", "eve").accept()
    alice, eve = Client(net, "a", "alice"), Client(net, "a", "eve", tidy=CONTROL)
    before = sample(alice, "b", "bob", keep(2, 500), 4, 0.25)
    need(before["fulfilled"] >= 3, before)
    eve.admitted("b", "eve", keep(300, 40_000)), eve.admitted("b", "eve", keep(5000, 41_000))
    time.sleep(18)
    start = now()
    after = sample(alice, "b", "bob", keep(2, 500), 40, 0.4)
    made = sum(
        len(e["seqs"]) for e in list(eve.events) if e["type"] == "stored_pairs" and e["at"] > start
    )
    return verdict(
        after["fulfilled"] < 30,
        f"alice: {dict(after)}; eve got {made} pairs meanwhile",
        "nearly all 40 fulfilled",
    )


main(body)
