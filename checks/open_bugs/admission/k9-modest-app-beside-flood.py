"""K9; C25, S2: an application that asks for a tenth of the link loses many orders to a flood.

Steps: on a link of 20 qubits and 200 pairs a second that last 70 ms, z places two sensing orders a
second (8 together, 0.9, 200 ms). x orders 50 pairs one by one within 400 ms, 12 times a second. With
`--measured`, x instead orders 160 measured pairs within 990 ms, 5 times a second, and z gets about a
third of its orders, far below the 80% that the documents give.
Control: no flood.

Cause: `Admission._leaves` lets an idle link take any order of a flow that is over its share, so long
as its *hold* is short. How long the order takes is not asked, and z's can seldom go before it.
"""

import asyncio
import sys

from common import CONTROL, keep, link, measure, run, served, tally

MODEST = keep(8, 200, together=True, fidelity=0.9)
FLOOD, RATE = (
    (measure(160, 990), 5) if "--measured" in sys.argv else (keep(50, 400, fidelity=0.9), 12)
)


async def main(net):
    x, z = await net.app("x"), await net.app("z")
    await z.steadily(MODEST, 2, 2)
    flood = None if CONTROL else net.spawn(x.steadily(FLOOD, RATE, 63, poisson=True))
    await asyncio.sleep(3)
    results = await z.steadily(MODEST, 2, 60, poisson=True)
    print(f"got: {served(results):.0%} fulfilled: {tally(results)}")
    if flood:
        print("the flood:", tally(await flood))
    print("expected: over 85%")
    return served(results) <= 0.85


run(main, [link(decay_ms=600)])
