"""One sender's cancelled orders get every other sender refused by a prompt receiver, for an hour.

C30, C9, C25. No fault. The refusals also say that a retry is never worthwhile (C10), which is false.

Steps: bob takes only stored pairs, with `receive_keep()`, and reads each at once. `accept` cannot keep measured orders
out. eve places 256 measured orders of 2 pairs, cancels each after its first block, and exits. alice then orders a
stored pair. Control: eve places 200.

Cause: link/lead/backlogs.py charges failed measured orders to their receiver, whoever sent them, and at 256 refuses all
senders and both modes. They stay for the retention time. model/refusals.py has no retry time for `over_receiver_limit`.
"""

from common import *


def main():
    net = Network(apps=("alice", "bob", "eve"), rate=FAST).up()
    bob, alice = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/*", max_pairs=100, max_hold_ms=100)

    def serve():
        while True:
            background(list, bob.receive_keep())

    def ask():
        try:
            order = alice.create_keep("b", "bob", pairs=1, min_fidelity=0.6, deadline_ms=2000)
        except entlink.Refused as refused:
            return f"{refused.reason}, retry_after_ms={refused.quote.retry_after_ms}"
        list(order)
        return order.outcome().state

    background(serve)
    need(until(lambda: ask() == "fulfilled", 5), "alice is not served at first")
    with entlink.Client(net.credential("a", "eve")) as eve, suppress(entlink.Refused):
        for _ in range(200 if CONTROL else 256):
            order = place(eve, "b", None, 2, deadline_ms=2000)
            next(order), order.cancel(), list(order), order.outcome()
    answers = Counter()
    for _ in range(10):
        time.sleep(1)
        answers[ask()] += 1
    return judge(not answers["fulfilled"], dict(answers), "alice's orders are fulfilled")


run(main)
