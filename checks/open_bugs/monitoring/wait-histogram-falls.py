"""M4, M9: a node's `order_wait_seconds` counters fall part of the way when one of its links is changed or removed.

Prometheus takes any fall for a reset to 0, so `rate` and `increase` count all that is left as new orders. The documented
query for the p99 then shows the waits of the node's whole life as those of the last minutes.
Steps: fulfil 20 orders from b on each of two links, remove b:c, and scrape before and after. The control only reloads.
Cause: monitor/metrics.py:110 adds up per-link tallies under the label `node` alone, and node/links.py:82 and :90 drop a
link's tally.
"""

from common import *


def check(net):
    net.up([f"a,b,{FAST}", f"b,c,{FAST}"])
    net.dashboard()
    alice = net.client("b")
    for peer in "ac":
        net.receiver(peer)
        fulfil(alice, peer, 20)

    def counts():
        return {
            k: v
            for k, v in net.metrics().items()
            if k.startswith("entlink_order_wait_seconds_count")
        }

    until(lambda: sum(counts().values()) == 40, 10, "40 waits")
    before = counts()
    if not CONTROL:
        net.must("link", "remove", "b:c")
    net.must("reload")
    time.sleep(4)
    for series, count in counts().items():
        if 0 < count < before.get(series, 0):
            got = f"{series} fell from {before[series]:.0f} to {count:.0f}, which is an increase of {count:.0f} to Prometheus"
            yield got, "no increase, as no order was placed"


main(check)
