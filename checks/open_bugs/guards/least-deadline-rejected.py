"""J11, J1: the least deadline that the protocol's formula allows is rejected, and the node hangs up.

Steps: standing orders at 30 Hz and so on, each with `deadline_ms` = 1.01 * period * periods + 200 +
the grace. Control: 0.001 ms more.

Cause: `least_deadline_ms` rounds to three places, at times upwards (model/orders.py:140), and the
page does not say so.
"""

from common import *


def body():
    net = Net()
    Client(net, "b", "bob").accept(max_periods=1000)
    rejected = []
    for period_ms, periods in (
        (1000 / 30, 10),
        (1000 / 30, 30),
        (1000 / 7, 10),
        (1000 / 3, 10),
        (100, 7),
        (50, 23),
    ):
        with Client(net, "a", "alice") as alice:
            terms = standing(
                1, period_ms, periods, spare_ms=0.001 if CONTROL else 0, confidence=0.5
            )
            if not alice.order("b", "bob", terms):
                rejected.append((terms["deadline_ms"], alice.error["message"]))
    return verdict(
        rejected,
        f"{len(rejected)} of 6 ended the connection: {rejected}",
        "each is acknowledged or refused",
    )


main(body)
