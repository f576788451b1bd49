"""X7, C30: requests that wait for a link are limited by number only, so each connection can take 250 MB.

Steps: node a starts while its neighbour b is down. Three connections of eve's each send 4,000 `resume`
lines of 60 KiB. (She may have 1,536 connections.) Control: b is up.

Cause: `Parking` keeps whole requests, `Lost.first_pair` has no length limit, and the only bound is 4,096
for each connection (node/api/parking.py:30, node/connection.py:62, model/orders.py:222).
"""

from common import *


def body():
    net = Net()
    if not CONTROL:
        net.stop("b")
    net.restart("a")
    need(not CONTROL or net.serving(10), "not serving")
    before = net.rss_mb("a")
    lost = [dict(position=0, count=1, first_pair="x" * 60_000, last_pair="")]
    for _ in range(3):
        eve = Client(net, "a", "eve", remember=False)
        for _ in range(4000):
            eve.send("resume", order="a/eve/1", peer="b", through=1, lost=lost)
        eve.ask("get_links", timeout_s=30)
    grown = net.rss_mb("a") - before
    return verdict(
        grown > 256,
        f"grew by {grown:.0f} MB with 3 connections",
        "a bound for the node, as on unread output (128 MiB)",
    )


main(body)
