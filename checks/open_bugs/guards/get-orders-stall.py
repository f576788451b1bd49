"""X8, C30: one 8 KiB read of `get_orders` stalls a node for seconds.

Steps: eve has 1,000 small measured orders whose pairs she has not acknowledged. On each of 4 connections she
sends 170 `get_orders`, in one write. alice times `get_links` meanwhile. Control: `look_up` in their place.

Cause: a turn is shared out by bytes read and not by work. Each request lists up to 1,024 orders, and all
answers are built before any limit on output applies (node/api/look_up.py:47, node/node.py:98, :196).
"""

from common import *


def body():
    net = Net({"a:b": dict(success_prob=0.01)})
    Client(net, "b", "bob").accept(max_open=4096)
    eve = Client(net, "a", "eve", tidy=False, remember=False)
    bases = [dict(theta=i / 7, phi=i / 11) for i in range(16)]
    for _ in range(1000):
        eve.admitted("b", "bob", measure(1, 4000), bases=bases)
    others = [Client(net, "a", "eve", remember=False) for _ in range(4)]
    watch, before = Stopwatch(net, "a"), net.rss_mb("a")
    request = (
        dict(type="look_up", order="a/eve/1") if CONTROL else dict(type="get_orders", peer="b")
    )
    for other in others:
        other.write(b"".join(other.line(**request, ref=ref, now=0) for ref in range(170)))
    time.sleep(3)
    worst_s = watch.stop()
    return verdict(
        worst_s > 0.5,
        f"alice waited {worst_s} s; the node's peak grew by {net.rss_mb('a', 'VmHWM') - before:.0f} MB",
        "milliseconds",
    )


main(body)
