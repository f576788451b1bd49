"""K13; C25, C26: beside one standing order, a newcomer that asks for 5% of the link gets little.

Steps: x has the standing order of docs/client.md, 8 pairs every 100 ms, on a link of 20 qubits and 200
pairs a second that stay above 0.9 for 90 ms. z places one sensing order a second.
Control: no standing order.

Cause: each turn goes first and takes the memory's halves (policy/standing.py), and the quarter that
it leaves lies in gaps too short for a set. `standing_admission.judge` counts only their sum.
"""

import asyncio

from common import CONTROL, Terms, keep, link, run, served, tally


async def main(net):
    x, z = await net.app("x"), await net.app("z")
    if not CONTROL:
        print(
            "standing:",
            await x.admitted(Terms.standing(8, 0.9, 100, 600, use_within_ms=10, confidence=0.9)),
        )
    await asyncio.sleep(1)
    results = await z.steadily(keep(8, 200, together=True, fidelity=0.9), 1, 55, poisson=True)
    print(f"got: {served(results):.0%} fulfilled: {tally(results)}")
    print("expected: nearly all, from the quarter that is kept for newcomers")
    return served(results) < 0.8


run(main, [link(decay_ms=775)])
