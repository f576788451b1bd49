"""C30, C21, C25: a client that calls its measured pairs lost takes the whole link, and admitted orders of others fail.

Steps: every 100 ms eve orders 2 measured pairs within 500 ms (a tenth of the link), and acknowledges
every pair as lost. alice orders 8 stored pairs within 1 s, one order after another.
Control: eve acknowledges her pairs as received.

Cause: lost pairs are made up at the order's place in the queue, with no new admission, no limit and
no charge to the flow (link/lead/lead.py:190, link/lead/streams.py:42-47).
"""

from common import *


def lose_all(client, event):
    if event["type"] == "measured_pairs" and not CONTROL:
        event["type"] = "lost_pairs"


def body():
    net = Net()
    Client(net, "b", "bob").accept(), Client(net, "b", "eve").accept()
    alice, eve = Client(net, "a", "alice"), Client(net, "a", "eve", on_event=lose_all)

    def order():
        while not eve.closed:
            eve.place("b", "eve", measure(2, 500, confidence=0.5))
            time.sleep(0.1)

    threading.Thread(target=order, daemon=True).start()
    time.sleep(1)
    results = sample(alice, "b", "bob", keep(8, 1000), 25, 0.33)
    chances = [event["chance"] for event in alice.events if event["type"] == "acknowledged"]
    return verdict(
        results["fulfilled"] < 20,
        f"alice: {dict(results)}; least stated chance {min(chances, default=0):.3f}",
        "nearly all 25 fulfilled",
    )


main(body)
