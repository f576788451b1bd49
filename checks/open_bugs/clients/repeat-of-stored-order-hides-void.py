"""A repeated stored order has an empty `void`, and `await_voids` finds nothing to doubt, though its pair is void.

L9, C14; docs/client.md#lost-and-void-pairs: `order.void` lists the void pairs. One crash of the application.

Steps: bob is paused. alice gets a pair, notes her result, and is killed. bob wakes too late, so the pair is void. alice
restarts and repeats the ID, to learn what became of it. Control: she is not killed, and asks the same of her order.

Cause: `Order.recall` in client/order.py takes only the state from the status, and not its `void` or position. So
`await_voids` has no pairs to wait for. Only a look-up shows the void.
"""

from common import *

TERMS = {"pairs": 1, "min_fidelity": 0.9, "deadline_ms": 5000, "id": "one"}


def requester(credential):
    with entlink.Client(credential) as alice:
        order = alice.create_keep("b", "bob", **TERMS)
        for block in order:
            note("alice", {"bits": alice.measure(block)})
        outcome, unconfirmed = order.outcome(), alice.await_voids(order)
        doubted = sum(run.count for run in order.void) + len(unconfirmed)
        note("alice", {"end": [str(outcome), doubted]})


def main(control):
    net = Net()
    bob = net.receive()
    time.sleep(0.5)
    bob.send_signal(signal.SIGSTOP)
    alice = child(requester, net.alice)
    need(until(lambda: noted("alice", "bits"), 10), "alice got no pair")
    if not control:
        kill(alice)
    time.sleep(1)
    bob.send_signal(signal.SIGCONT)
    need(until(lambda: net.look_up("a/alice/one").void, 10), "the pair is not void")
    if not control:
        child(requester, net.alice)
    need(until(lambda: noted("alice", "end"), 20), "alice got no outcome")
    outcome, doubted = noted("alice", "end")[0]
    return judge(doubted == 1, f"{outcome}, with {doubted} void or unconfirmed", "1 void pair")


run(main)
