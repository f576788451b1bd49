"""B3, B8, C16: a standing order's sets keep coming long after the lead has died, and nobody tests them.

docs/client.md says that when the other end goes down, "sets can still come for about a second".
Steps: alice at the lead has a standing order for one pair of fidelity 0.9 every 2 s. The lead is killed,
and stays down. bob goes on getting a set in every period until the grant's 16 are used up, 30 s later.
Their partners are never kept, and he is not told so until the lead is back.
With `--long` the period is 12 s, and the fidelity falls by 0.17 at the kill. After 150 s bob still gets
pairs with a bound of 0.96 and a true fidelity of 0.80.
Control: the period is 60 ms, so 16 sets are about a second. (A grant then has 4 s of them, so the
control orders sets of 16.)

Cause: policy/periods.py `_rhythms` gives a grant at least 16 sets, however long the period. Neither the
station nor the follower stops it while the lead is silent, and only the lead lets the evidence lapse.
"""

import sys
import time

import entlink

from common import CONTROL, Network, background, link, need, release, run, verdict

LONG = "--long" in sys.argv


def main():
    calibration, delivered = link(success_prob=1e-3), []

    def on_block(client, order, block):
        if not block.lost:
            delivered.extend(block)
        release(client, order, block)

    with Network(calibration) as net:
        net.receiver("b", on_block)
        alice = net.client("a", "alice")
        time.sleep(0.5)
        period_ms = 12_000 if LONG else 60 if CONTROL else 2000
        terms = dict(pairs=16 if CONTROL else 1, min_fidelity=0.9, period_ms=period_ms)
        order = alice.create_standing("b", "bob", **terms, periods=400_000 // period_ms)
        background(lambda: [release(alice, order, block) for block in order])
        time.sleep(1)
        need(delivered, "no set came")
        net.supervisor.kill("a")
        died_at = entlink.now_ns()
        if LONG:
            net.fault("noisy", "a:b", 0.17)
        time.sleep(185 if LONG else 25)
        last = delivered[-1]
        after_s = (last.delivered_ns - died_at) / 1e9
        true = net.truth().fidelity(last.id, last.delivered_ns, calibration)
        return verdict(
            after_s > 5,
            f"a pair {after_s:.0f} s after the kill, of fidelity {true:.2f} as {last.fidelity:.2f}",
            "none after about a second",
        )


run(main)
