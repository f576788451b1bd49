"""J15, C30: after its node restarts, a requester's false failure reasons are believed and passed on.

Steps: eve has two key orders with bob, each with an hour left and pairs delivered. Node a is restarted. With its true clock, and no
`resume`, eve's client says that one failed for its `deadline`, and the other for `link_down`. Control: no restart.

Cause: the check rests on `stated_deadline` and `acknowledged`, which only a process knows and which start as 0 and false
(node/service/statements.py:114, :119), though the record has the deadline and the pairs.
"""

from common import *


def body():
    net = Net()
    bob, eve = Client(net, "b", "bob").accept(), Client(net, "a", "eve")
    names = {
        reason: eve.admitted("b", "bob", measure(100_000, 3_600_000))
        for reason in ("deadline", "link_down")
    }
    need(
        all(bob.find("measured_pairs", order=name, timeout_s=10) for name in names.values()),
        "no pairs",
    )
    if not CONTROL:
        net.restart("a")
        need(net.serving(20), "not serving")
    eve = Client(net, "a", "eve", client=eve.client)
    for reason, name in names.items():
        eve.send("verdict", order=name, peer="b", outcome="failed", reason=reason)
    heard = [
        need(bob.find("ended", order=name), "no outcome").get("reason") for name in names.values()
    ]
    return verdict(set(heard) & set(names), f"bob hears {heard}", "['cancelled', 'cancelled']")


main(body)
