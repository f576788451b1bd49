"""C30, G2, X10: under the default policy, two orders with `confidence` 0 on a tunable link make the next refusal crash the lead.

Steps: at the follower, eve places two orders for 10^9 measured pairs within 900 ms, at a hair below the best fidelity, with confidence 0.
alice then places a plain order there. Control: eve's confidence is 0.01.

Cause: with confidence 0 an order gets in whatever its mean time, here 1e29 ns (policy/admission.py:211). The refusal's `retry_after_ms` is that
backlog as an integer (policy/explanations.py:102), which msgpack cannot encode (link/lead/admissions.py:205).
"""

from common import *


def body():
    net = Net({"a:b": dict(best_fidelity=0.99)})
    Client(net, "a", "bob").accept(), Client(net, "a", "eve").accept()
    alice, eve = Client(net, "b", "alice"), Client(net, "b", "eve")
    for _ in range(2):
        eve.order(
            "a", "eve", measure(10**9, 900, 0.989999998999999, confidence=0.01 if CONTROL else 0)
        )
    result = alice.run("a", "bob", keep(1, 2000))
    deaths = net.crashes("a", watch_s=2)
    return verdict(deaths, f"{len(deaths)} deaths: {deaths}; alice: {result}", "the node runs on")


main(body)
