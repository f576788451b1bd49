"""C30, X10, O2: under the `wfq` policy, one order within the stated limits crashes the lead at every start.

Steps: on a tunable link, eve orders 10^9 measured pairs within an hour, at nearly the best fidelity
and with confidence 0. Control: 100 pairs. (On a fixed link, a few orders of 10^9 stored pairs with a hold
of 60 s crash it once.)

Cause: the rank is now plus the order's mean time, which has no bound (policy/rivals.py:65), and msgpack
cannot encode it (link/lead/streams.py:76). The order is on disk by then, and is ranked anew at each start.
"""

from common import *


def body():
    net = Net({"a:b": dict(best_fidelity=0.99)}, options=("--policy", "wfq"))
    Client(net, "b", "bob").accept()
    Client(net, "a", "eve").order(
        "b", "bob", measure(100 if CONTROL else 10**9, 3_600_000, 0.989999, confidence=0)
    )
    deaths = net.crashes("a")
    return verdict(deaths, f"{len(deaths)} deaths: {deaths}", "the node runs on")


main(body)
