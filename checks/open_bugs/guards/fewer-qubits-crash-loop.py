"""O5, O7, G7, G2: lowering a link's qubits under a standing order crashes its lead at every start.

Steps: alice has a standing order for sets of 8 on a link of 20 qubits. The operator applies a
links.csv with 4 qubits. Control: with 12 qubits.

Cause: `Lead._serve` checks only the fidelity against a new calibration (link/lead/lead.py:181), and
`StandingOrders.is_over` restores the job even before that (link/lead/standing.py:41). The planner
takes for granted that the set fits (policy/plans.py:172), and divides by a rate of 0.
The order's deadline does not end the loop: only giving the qubits back does.
"""

from common import *


def body():
    net = Net()
    Client(net, "b", "bob").accept(max_periods=10**6)
    Client(net, "a", "alice").admitted("b", "bob", standing(8, 500, 7200))
    time.sleep(1)
    qubits = 12 if CONTROL else 4
    net.recalibrate("a:b", qubits=qubits, emitters=qubits)
    deaths = net.crashes("a")
    return verdict(
        deaths or not net.serving(5),
        f"{len(deaths)} deaths: {deaths}",
        "the node runs on, and the order fails with a reason",
    )


main(body)
