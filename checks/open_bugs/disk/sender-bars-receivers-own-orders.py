"""Four unwanted orders from one sender get the receiver's own key orders refused, for an hour.

C30, C9, C25. No fault.

Steps: bob takes only stored pairs, with `receive_keep()`, and allows many for standing orders. `accept` cannot keep
measured orders out. eve places four measured orders of 65,536 pairs, reads and cancels them, and exits. bob then places a
measured order of his own, to carol. Control: eve places three.

Cause: `Backlogs.objection` in link/lead/backlogs.py sums a requester's backlog over both of its sides. So pairs that
others sent to it count against the orders that it places.
"""

from common import *

WINDOW = 65_536


def main():
    net = Network(apps=("bob", "carol", "eve"), rate=FAST).up()
    net.receiver("a", "carol")
    bob = net.client("b", "bob")
    bob.accept("*/*", max_pairs=100_000, max_hold_ms=100)

    def serve():
        while True:
            background(list, bob.receive_keep())

    def ask():
        try:
            order = bob.create_measure("a", "carol", pairs=10, min_fidelity=0.6, deadline_ms=2000)
        except entlink.Refused as refused:
            return str(refused.reason)
        list(order)
        return order.outcome().state

    background(serve)
    need(until(lambda: ask() == "fulfilled", 5), "bob is not served at first")
    with entlink.Client(net.credential("a", "eve")) as eve, suppress(entlink.Refused):
        for _ in range(3 if CONTROL else 4):
            order, had = place(eve, "b", None, WINDOW), 0
            while had < WINDOW:
                had += len(next(order))
            order.cancel(), list(order), order.outcome()
    answers = Counter()
    for _ in range(10):
        time.sleep(1)
        answers[ask()] += 1
    return judge(not answers["fulfilled"], dict(answers), "bob's orders are fulfilled")


run(main)
