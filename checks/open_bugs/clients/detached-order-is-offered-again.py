"""Two receivers that each detach an order are offered it in turn for ever, though neither calls `accept` again.

docs/client-protocol.md#one-reader-at-each-end: after `let_go` the node "offers you an incoming order again only after
`offer_again`". No fault.

Steps: two clients of bob accept. Each detaches the order when it gets it. Control: the second keeps it, and then closes
its connection without a word.

Cause: `Order.released_by` holds one client, and `Progress.let_go` overwrites it. `Receiving._heir` leaves out only that one.
"""

from common import *


def second_receiver(credential, control):
    bob = entlink.Client(credential).connect()
    bob.accept("a/alice")
    note("second", {"ready": True})
    order = bob.receive()
    if control:
        os._exit(0)
    order.detach()
    time.sleep(60)


def main(control):
    net = Net()
    first = entlink.Client(net.bob).connect()
    first.accept("a/alice")
    child(second_receiver, net.bob, control)
    need(until(lambda: notes("second"), 20), "the second receiver did not start")
    alice = entlink.Client(net.alice).connect()
    admitted(alice.create_measure, "b", "bob", pairs=100_000, **KEY)
    first.receive().detach()
    again = None
    with suppress(entlink.NoOrder):
        again = first.receive(timeout_s=8)
    return judge(again is None, f"the first receiver then gets {again}", "nothing")


run(main)
