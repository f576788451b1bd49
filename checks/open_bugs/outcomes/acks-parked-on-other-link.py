"""An ID that one link refused is admitted on another, gets all its pairs, and fails at its deadline.

Promises: G2, C23, B4. The guide advises a new ID after a refusal, but the library and the node take this one.
Steps: node b is down, and a has restarted since. The order `k` for b is refused as `link_down`, and the
application places `k` with c instead.
Control: it uses a new ID for c.
Cause: the refusal's verdict is parked on the link to b. An `ack` has no peer, and goes to the link where
anything of that name is parked (node/api/requests.py:110, 173-175), so it waits there too.
"""

from common import *


def scenario():
    net = Net("a:b", "a:c")
    bob = net.receiver("c/bob")
    net.kill("b")
    net.restart("a")
    alice = net.client("a/alice")
    need(
        isinstance(
            (first := Call(key, alice, 100, 4000, id="k")).wait(5) and first.error, entlink.Refused
        ),
        "no refusal",
    )
    try:
        mine = Reading(
            alice, patiently(lambda: key(alice, 100, 4000, peer="c", id="j" if CONTROL else "k"))
        )
    except (entlink.Refused, entlink.InvalidRequest) as error:
        return judge(False, error, "a refusal, or an order that is served")
    outcome = need(mine.wait(6), "no outcome")
    return judge(
        not outcome.fulfilled,
        f"{said(outcome)}, with {len(mine.ids)} and {len(bob.reading(mine.order.name).ids)} of 100 pairs",
        "a refusal, or an order that is served",
    )


if __name__ == "__main__":
    run(scenario)
