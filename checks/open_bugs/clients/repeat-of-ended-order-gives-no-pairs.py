"""Repeating the ID of a detached key order that has failed gives its outcome and none of its unread pairs.

L5, C8; docs/client.md#repeating-an-order: an order that has ended is "as `resume(id)`: its pairs from the last
acknowledgement, then its outcome". No fault.

Steps: bob reads some pairs and cancels. alice, who has read none, detaches the order and stays connected. Another client
of hers repeats the ID, and gets an empty loop with no error. Control: the first client closes.

Cause: `Session._let_go` in client/session.py sends `let_go` only for an open order, and the end can come at any moment
before `detach`. So the node still says `attended`. `_inherit` in client/calls/orders.py then falls back to
`order.recall`, where it should resume or raise `HeldElsewhere`. In the same way, an incoming order that is detached after
its end is offered to no other receiver.
"""

from common import *


def main(control):
    net = Net()
    bob = entlink.Client(net.bob).connect()
    bob.accept("a/alice")
    first = entlink.Client(net.alice).connect()
    terms = {"pairs": 100_000, "id": "key", **KEY}
    order = admitted(first.create_measure, "b", "bob", **terms)
    incoming = bob.receive()
    bobs = len(next(incoming))
    incoming.cancel()
    bobs += sum(map(len, incoming))
    need(order.outcome().reason == "cancelled", "the order was not cancelled")
    order.detach()
    if control:
        first.close(detach=True)
    time.sleep(1)
    blocks, outcome = read_all(
        entlink.Client(net.alice).connect().create_measure("b", "bob", **terms)
    )
    alices = sum(map(len, blocks))
    return judge(alices == bobs, f"{alices} pairs, {outcome}", f"the {bobs} pairs that bob has")


run(main)
