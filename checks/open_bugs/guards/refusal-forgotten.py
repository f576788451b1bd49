"""J5: a refused order, repeated with the same `submitted`, is admitted after 256 refusals of another application.

Steps: alice's order, at the follower, is refused as `not_accepting`. bob starts to accept. eve has 300 orders refused.
alice repeats her order with the same `submitted`. Control: eve is silent.

Cause: a link remembers its last 256 refusals, of all applications together (node/service/tally.py:15, :44).
"""

from common import *


def body():
    net = Net()
    alice, eve = Client(net, "b", "alice"), Client(net, "b", "eve")
    order = dict(peer="a", receiver="bob", terms=measure(100, 60_000), id="once", submitted=now())
    first = alice.order(**order)
    need(first["type"] == "refused", first)
    Client(net, "a", "bob").accept()
    for _ in range(0 if CONTROL else 300):
        eve.order("a", "bob", keep(1, 200, 0.999))
    time.sleep(1)
    second = alice.order(**order)
    return verdict(
        second.get("quote") != first["quote"],
        f"first {first['quote']['reason']}, then {second['type']} {second.get('quote', '')}",
        "the same refusal",
    )


main(body)
