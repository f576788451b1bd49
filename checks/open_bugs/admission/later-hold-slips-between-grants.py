"""C21, C22: a later order takes the qubits of a long order of brief holds, which then fails.

Steps: on a link of 8 qubits and 200 pairs a second, x orders 1,000 pairs one by one within 11 s, and
releases each at once. Alone that takes under 7 s. 0.2 s later y orders 6 pairs one by one within 30 s,
and holds them for 10 s. Both are admitted. y is served while x runs, and x fails at its deadline.
x is not rationed. There are up to three tries, as y needs some luck to get its pairs early.
Control: y orders nothing.

Cause: x is granted 256 pairs at a time, and the next grant waits for its acknowledgements (link/lead/
lead.py `_serve`). Meanwhile the station serves the next in line. `Admission._place` takes an order with
a later deadline to start after x has ended, and so never charges x for the qubits that it holds.
"""

import asyncio

from common import CONTROL, keep, link, run


async def main(net):
    x, y = await net.app("x"), await net.app("y")
    for _ in range(3):
        first = await x.admitted(keep(1000, 11_000))
        await asyncio.sleep(0.2)
        if not CONTROL:
            print(f"later: {await y.order(keep(6, 30_000, hold_ms=10_000))}")
        print(f"got: {await first.ended()}\nexpected: fulfilled")
        if first.reason == "deadline":
            return True
        await asyncio.sleep(0 if CONTROL else 11)
    return False


run(main, [link(qubits=8, rate=25)])
