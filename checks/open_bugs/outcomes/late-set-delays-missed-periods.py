"""After one set that is held up for 150 ms, every missed period is reported that much too late.

Promise: L14 (a miss is reported within half a period of the period's end, even with a dead node).

Steps: a standing order has periods of 200 ms. One set is held up on its way to the client, but comes
in time. The node is then killed. Control: that set is not held up.

Cause: `_receive_pairs` (client/standing.py:110-112) times all later periods afresh from each set's
arrival, although `left_ms` counts from its sending and the client already had a better time.
"""

import time

import entlink
from common import CONTROL, Net, judge, need, patiently, run

PERIOD_MS = 200


def main():
    net = Net()
    net.receiver("b/bob")
    proxy = net.proxy("a/alice")
    alice = net.client(proxy)
    terms = {"pairs": 1, "min_fidelity": 0.8, "period_ms": PERIOD_MS, "periods": 100}
    order = patiently(lambda: alice.create_standing("b", "bob", **terms))

    def next_set():
        block = next(order)
        alice.release(block)
        return block

    sets = [block for block in (next_set() for _ in range(5)) if not block.lost]
    need(sets and sets[-1].period == 4, "the first periods were not served")
    # No set comes before its period, so this errs late.
    starts_ns = min(block.at_ns - block.period * PERIOD_MS * 1e6 for block in sets)
    if not CONTROL:
        proxy.flowing.clear()
        time.sleep((starts_ns - entlink.now_ns()) / 1e9 + (5 * PERIOD_MS + 150) / 1e3)
        proxy.flowing.set()
    need(not next_set().lost, "the set came too late")
    net.kill("a")
    missed = [block for block in (next(order) for _ in range(8)) if block.lost][-5:]
    after_ms = [round((b.at_ns - starts_ns) / 1e6 - (b.period + 1) * PERIOD_MS) for b in missed]
    return judge(
        min(after_ms) > PERIOD_MS / 2 + 50,
        f"misses are reported {after_ms} ms after their periods' ends",
        f"{PERIOD_MS // 2} ms",
    )


run(main, 80)
