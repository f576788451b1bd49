"""C16, P7, C22: a link with a long-lived memory does not notice half the rate within 2 s.

Steps: a link of 200 pairs a second has a `decay_ms` of 30,000. One stored pair is ordered, after which
the memory is kept warm. The link is dimmed to half its rate. 4 s later, an order for 600 measured pairs
in 4 s, which would take 6, must be refused. This is tried three times, and once is put down to luck.

Cause: policy/plans.py, `_testable_ns` lets a warm memory keep its halves for 30 fillings, here 3 s. It is
then full nearly always, and attempts at a fifteenth of the rate or less, so station/rate_meter.py has
too little to go by.

The control's `decay_ms` is 900.
"""

import time

from common import CONTROL, Network, entlink, link, release, run, verdict


def main():
    with Network(link(decay_ms=900 if CONTROL else 30_000)) as net:
        net.receiver("b", release)
        alice, failures = net.client("a", "alice"), []
        for _ in range(3):
            order = alice.create_keep("b", "bob", pairs=1, min_fidelity=0.8, deadline_ms=2000)
            for block in order:
                release(alice, order, block)
            time.sleep(1)
            brighten = net.fault("dim", "a:b", 0.5)
            time.sleep(4)
            try:
                order = alice.create_measure(
                    "b", "bob", pairs=600, min_fidelity=0.8, deadline_ms=4000
                )
                list(order)
                if not order.outcome().fulfilled:
                    failures.append(round(order.chance, 3))
            except entlink.Refused:
                pass
            brighten()
            list(alice.create_measure("b", "bob", pairs=800, min_fidelity=0.8, deadline_ms=60_000))
        return verdict(
            len(failures) > 1,
            f"{len(failures)} of 3 were admitted and failed, with the chances {failures}",
            "each is refused",
        )


run(main)
