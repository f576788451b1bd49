"""G2, C30, X8: requests that wait for a link that is down slow every turn of the node, and so its other links.

Steps: node b has links to a and c, and starts while c is down. 8 connections of eve's each send 4,000 short
`resume` lines for orders on b:c, and then nothing more. alice orders 8 pairs within 200 ms on a:b.
Control: c is up.

Cause: whenever any link has news, `Parking.resume` copies and goes through all waiting requests of all
links (node/node.py:129, node/api/parking.py:36).
"""

from common import *


def body():
    net = Net({"a:b": dict(decay_ms=600), "b:c": {}})
    if not CONTROL:
        net.stop("c")
    net.restart("b")
    time.sleep(1)
    need(net.serving(10, ["a"]), "not serving")
    Client(net, "b", "bob").accept()
    alice = Client(net, "a", "alice")
    before = sample(alice, "b", "bob", keep(8, 200, 0.9), 10, 0.1)
    for number in range(8):
        eve = Client(net, "b", "eve", remember=False)
        eve.write(
            b"".join(
                eve.line("resume", order=f"b/eve/{number}-{i}", peer="c", through=0)
                for i in range(4000)
            )
        )
        eve.ask("get_links", timeout_s=15)
    time.sleep(3)
    after = sample(alice, "b", "bob", keep(8, 200, 0.9), 30, 0.2)
    need(before["fulfilled"] >= 7, before)
    return verdict(
        after["fulfilled"] < 24,
        f"alice on a:b: before {dict(before)}, after {dict(after)}",
        "as before",
    )


main(body)
