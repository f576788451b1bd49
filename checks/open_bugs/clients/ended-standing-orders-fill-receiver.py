"""One sender's finished standing orders fill a receiver, which then refuses every other sender.

The receiver has read all of their periods, and can do nothing more about them but cancel.

Promises: C25, C30; `over_receiver_limit` lasts until those orders' deadline, which can be 7 days.
Steps: bob accepts everyone with the default limits, and reads every order. `gone` places 256
standing orders of one period, with a deadline of an hour, and detaches each. Alice then orders.
Control: `gone` places measured orders in the same way.
Cause: a standing order leaves `Connection.incoming` only with a failure or a verdict
(node/service/readers.py, `report` and `_conclude`), and nobody gives one before the deadline. Other
orders leave it once they are read. Past its last period it no longer counts towards the sender's 24
standing orders or 96 places, so nothing bounds the sender's part of `max_open`.
"""

from common import *


def main(control):
    net = Net("--app", "gone")
    net.receive()
    terms = entlink.Terms.standing(1, 0.9, 100, 1, deadline_ms=3_600_000)
    if control:
        terms = entlink.Terms("measure", 1, 0.9, 3_600_000)
    placed, end = 0, time.monotonic() + 80
    with entlink.Client(net.credential("a", "gone")) as gone:
        while placed < 256 and time.monotonic() < end:
            try:
                order = gone.create("b", "bob", terms)
            except entlink.Refused:
                time.sleep(0.05)
            else:
                next(order)
                order.detach()
                placed += 1
    time.sleep(5)
    with entlink.Client(net.alice) as alice:
        for _ in range(20):
            try:
                got = str(read_all(alice.create_measure("b", "bob", pairs=10, **KEY))[1])
                break
            except entlink.Refused as refusal:
                got = f"refused as {refusal.reason}"
                time.sleep(0.5)
    return judge(got == "fulfilled", f"after {placed} orders, alice's is {got}", "fulfilled")


if __name__ == "__main__":
    run(main)
