"""C27, O2, O13, G2: a key order whose deadline passes while its lead is stopped crashes the lead at every start.

Steps: alice has a long key order, and then places a shorter one (20,000 pairs in 12 s). Node a is
stopped with SIGTERM until the second deadline has passed, and is started again.
Control: it is started again before that deadline.

Cause: `Lead._serve` restores and paces an order that has expired (link/lead/lead.py:185-193), and
leaves its end to an alarm. `pace_of` divides by half a nanosecond, so `stream_weight` is
`missing * 2**51`, which msgpack cannot encode from 8,192 missing pairs on (policy/bookings.py:32, :82).
An earlier measured order has put `Streams._publish` before that alarm (link/lead/streams.py:56, :76).
"""

from common import *


def body():
    net = Net({"a:b": dict(success_prob=0.002)})  # 4,000 pairs a second
    Client(net, "b", "bob").accept()
    alice = Client(net, "a", "alice")
    alice.admitted("b", "bob", measure(50_000, 600_000))
    alice.admitted("b", "bob", measure(20_000, 12_000))
    time.sleep(0.5)
    net.stop("a")
    time.sleep(1 if CONTROL else 13)
    net.start("a")
    deaths = net.crashes("a")
    return verdict(
        deaths or not net.serving(5),
        f"{len(deaths)} deaths: {deaths}",
        "the node starts and serves",
    )


main(body)
