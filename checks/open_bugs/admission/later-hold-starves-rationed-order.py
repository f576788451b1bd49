"""C21, C22: one later order with a long hold makes an admitted order fail that was told 0.998.

Steps: on a link of 20 qubits and 200 pairs a second, x orders 150 pairs one by one within 10 s, and
holds each for 300 ms. Alone that takes under 5 s. 0.2 s later y orders 8 together within 20 s, and
holds them for 10 s. Both are admitted, and x fails at its deadline with about 40 pairs.
Control: y orders nothing.

Cause: x is rationed (policy/schedule.py `_ration`), so it has no grant at the station between its
rounds, and y is served in the first such pause. Admission takes y to be served after x
(`Admission._place`), and charges x nothing. With 8 qubits held, fewer than half of x's ration are
ever free, so x is granted one pair for each hold.
"""

import asyncio

from common import CONTROL, keep, run


async def main(net):
    x, y = await net.app("x"), await net.app("y")
    first = await x.admitted(keep(150, 10_000, hold_ms=300))
    await asyncio.sleep(0.2)
    if not CONTROL:
        print(f"later: {await y.order(keep(8, 20_000, together=True, hold_ms=10_000))}")
    print(f"got: {await first.ended()}\nexpected: fulfilled")
    return first.reason == "deadline"


run(main)
