"""P9, O5, G7, G2: a noisy tunable link whose rate is calibrated anew crashes its lead at every start.

Steps (with `Supervisor`, as docs/operations.md shows, for the `noisy` fault): alice has a key order of fidelity 0.9 on a
tunable link. The link turns noisy by 0.2, and the order waits. The operator applies a links.csv with a tenth of the
`success_prob`. Control: with nine tenths.

Cause: `is_too_noisy` is false for an order that is also hopeless by the calibration (policy/explanations.py:66), so the
lead serves it (link/lead/lead.py:186). No setting reaches its fidelity, and `Bookings.update` divides by the setting 0
(policy/schedule.py:98, policy/bookings.py:80). The loss is on disk, so each start does the same.
"""

from common import *


def body():
    net = Net({"a:b": dict(success_prob=0.002, best_fidelity=0.99)}, start=False)
    supervisor = net.supervised()
    Client(net, "b", "bob").accept()
    Client(net, "a", "alice", remember=False).admitted(
        "b", "bob", measure(20_000_000, 3_600_000, 0.9)
    )
    net.turn_noisy(supervisor, "a:b", 0.2)
    net.recalibrate("a:b", success_prob=0.0018 if CONTROL else 0.0002)
    time.sleep(6)
    deaths = supervisor.deaths()
    return verdict(deaths, f"{len(deaths)} deaths in 6 s: {deaths[:1]}", "the node runs on")


main(body)
