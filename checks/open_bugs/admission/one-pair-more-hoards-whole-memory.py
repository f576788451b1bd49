"""C25, C26: an order for one pair more than the memory has takes every qubit for its whole hold.

Steps: on a link of 20 qubits and 200 pairs a second, x orders 21 pairs one by one within 100 s, and
holds them for 30 s. It is admitted and gets 20 at once. For the next 30 s every order of y, for
one pair, is refused as `overloaded` (`qubits`). The reserve should leave y five qubits.
22 pairs do the same, and so do 9 on a link of 8 qubits.
Control: x orders 20 pairs. That is refused for the reserve, and y is served.

Cause: policy/admission.py `_takes_the_reserve` counts `entry.work.leaves`, the qubits that the order
holds at its last pair. By then the first few have been freed, so it finds under 16. `Entry.fullest`
has the most that it holds. policy/queue.py `long_held` and policy/explanations.py `fits_an_idle_link`
count in the same way.
"""

import asyncio

from common import CONTROL, keep, run, served, tally


async def main(net):
    x, y = await net.app("x"), await net.app("y")
    hoard = await x.place(keep(20 if CONTROL else 21, 100_000, hold_ms=30_000))
    await asyncio.sleep(2.5)
    results = await y.steadily(keep(1, 900), 2, 8)
    print(f"x: {hoard}\ngot: {tally(results)}\nexpected: nearly all fulfilled")
    return served(results) < 0.5


run(main)
