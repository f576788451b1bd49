"""An order that a dead lead never answered keeps its ID for good, though that node is removed.

Promises: L4, L23 and C10 (a refusal names its true cause); docs/client.md#reasons.
Steps: b, the lead of b:c, dies. c's next order is refused as `link_down`. `remove b`, `reload`.
From then on that ID is refused as `link_down` towards b, with a time to retry, and as `id_in_use`
towards any other neighbour, although a look-up says that there is no such order. That outlasts the
retention time.
Control: another order is open on the link at the removal.
Cause: `Removal._look_for_peer` (link/removal.py) does not go alone if no order is open, so
`Placing.ask_again` never closes the unanswered request.
"""

import time

from common import CONTROL, in_thread, main, need, read_all, told, try_order, verdict


def scenario(net):
    net.init("a:b", "a:c", "b:c", options=("--retention", 3))
    net.spawn("station", "station.0")
    nodes = {node: net.spawn("node", node) for node in "abc"}
    need(net.serves("c", "b") and net.serves("c", "a"), "the links do not serve")
    for node in "ab":
        bob = net.client(node, "bob")
        bob.accept("*/alice")
        in_thread(read_all, bob)
    alice = net.client("c", "alice")
    if CONTROL:
        alice.create_measure("b", "bob", pairs=50_000, min_fidelity=0.8, deadline_ms=100_000)

    nodes["b"].kill()
    need("link_down" in try_order(alice, "b", id="key"), "the order was not refused")
    net.run("remove", "b")
    net.run("reload")
    time.sleep(10)

    alice = net.client("c", "alice")
    got = [told(alice.look_up("key")), *(try_order(alice, peer, id="key") for peer in "ba")]
    is_right = "no_such_link" in got[1] and got[2] == "fulfilled"
    return verdict(not is_right, got, "unknown, no_such_link, fulfilled")


main(scenario)
