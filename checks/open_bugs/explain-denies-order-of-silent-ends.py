"""`explain` says that a fulfilled order was never placed, is too old or was refused, if its ends are down.

Promises: M2 (what a silent node would have to report is shown as unknown) and M7.
Steps: an order on a:b is fulfilled, and a and b are stopped. `explain` gives three possibilities, "It was
never placed, or it ended longer ago than the network keeps outcomes, or it was refused", and all are
false. Only the lines below that say that the ends could not be asked.
Control: b runs on.
Cause: `_fate` (monitor/wording.py) has one text for `unknown`, whether or not the ends have answered.
"""

from common import CONTROL, in_thread, main, need, read_all, try_order, verdict


def scenario(net):
    net.init("a:b", "a:c")
    net.up()
    bob, alice = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    need(try_order(alice, "b", id="key") == "fulfilled", "the order was not fulfilled")
    alice.close()
    bob.close()
    for node in "a" if CONTROL else "ab":
        net.run("stop", node)
    story = " ".join(net.run("explain", "a/alice/key", check=False).stdout.split())
    return verdict("never placed" in story, story, "no claim that rules its fulfilment out")


main(scenario)
