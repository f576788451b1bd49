"""B3, C16, P9: a link that knows it is noisy goes on handing over sets below their minimum.

Steps: alice has a standing order for one pair of fidelity 0.9 every 3 s. The two nodes are cut off from
each other, but not from the station, just as another order is placed. The fidelity falls by 0.17. The
station notices within seconds, and the lead's `status` shows the loss. Yet both applications get all
the rest of the grant's 16 sets, with bounds of 0.96 and a true fidelity of 0.80. None is voided.
With `--long` the period is 12 s, and that goes on for over 150 s. With `--disk` nothing is cut, and
the follower's disk stalls.
Control: the nodes are not cut off.

Cause: link/lead/epochs.py `open_if_due` returns before `grants.end_epoch()` while the peer owes a sync.
Only a new epoch fences the grants and lowers the bounds, also when the evidence has lapsed.
"""

import sys
import time

import entlink

from common import CONTROL, Network, background, link, need, release, run, verdict, wait_for

LONG = "--long" in sys.argv


def main():
    calibration, delivered = link(success_prob=1e-3), []
    with Network(calibration) as net:
        net.receiver("b", release)
        alice = net.client("a", "alice")
        terms = dict(pairs=1, min_fidelity=0.9)
        time.sleep(0.5)
        order = alice.create_standing(
            "b", "bob", **terms, period_ms=12_000 if LONG else 3000, periods=30
        )

        def read():
            for block in order:
                if not block.lost:
                    delivered.extend(block)
                    alice.release(block)

        background(read)
        time.sleep(1)
        if "--disk" in sys.argv:
            net.fault("disk_slow", "b", 200_000)
        elif not CONTROL:
            net.fault("cut", "a>b")
            net.fault("cut", "b>a")
        background(lambda: alice.create_keep("b", "bob", **terms, deadline_ms=200))
        fell_at = entlink.now_ns()
        net.fault("noisy", "a:b", 0.17)
        need(wait_for(net.loss, 30), "the fall was not noticed")
        since = fell_at + 150e9 if LONG else entlink.now_ns() + 2e9
        time.sleep((since - entlink.now_ns()) / 1e9 + 25)
        truth = net.truth()
        late = [pair for pair in delivered if pair.delivered_ns > since]
        found = [(truth.fidelity(p.id, p.delivered_ns, calibration), p.fidelity) for p in late]
        poor = [f"{true:.2f} as {bound:.2f}" for true, bound in found if true < 0.9]
        return verdict(
            poor,
            f"{len(poor)} pairs below 0.9 {poor[:3]}, while the link states a loss of {net.loss()}",
            "none, once the fall has been noticed",
        )


run(main)
