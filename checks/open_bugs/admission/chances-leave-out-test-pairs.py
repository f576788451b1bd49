"""C22, P9: chances leave out the attempts that test pairs take, so a noisy link breaks its word.

Steps: a link of 5,000 pairs a second loses 0.17 of its fidelity, and notices. x then places, one
after another, the largest measured order of fidelity 0.3 that is admitted within 0.9 s. They are
promised 0.95 or more, and about half fail as `deadline`, for as long as the link is noisy.
With `--poor` there is no fault: the link is calibrated at 0.6, and makes 20,000 pairs a second.
Control: the link stays healthy.

Cause: station/sampler.py `_begin` takes 5% of the attempts of a noisy link, 15% when it seems to
recover, up to 40% when its evidence is overdue, and some percent of a poor link's all the time. The
rate that the station reports (station/rate_meter.py) leaves that share out, so policy/plans.py plans
with every attempt.
"""

import asyncio
import sys
import time

from common import CONTROL, link, measure, need, overstated, run, tally

POOR = "--poor" in sys.argv
RATE = 20_000 if POOR else 5000


async def main(net):
    x, operator = await net.app("x"), await net.client("a", "operator")
    if not (CONTROL or POOR):
        net.fault("noisy", "a:b", 1000, 0.17)
        for _ in range(300):
            await asyncio.sleep(0.1)
            measured = (await operator.inspect()).links[0].measured
            if measured and 0 < measured.fidelity_loss < 0.4:
                break
        else:
            need(False, "the fall was not noticed")
    pairs, results, until = int(RATE * 0.9), [], time.monotonic() + (80 if POOR else 40)
    while time.monotonic() < until:
        result = await x.order(measure(pairs, 900, fidelity=0.3))
        if result.quote:
            pairs = int(pairs * 0.995)
            await asyncio.sleep(0.02)
        else:
            results.append(result)
    print(f"orders of {pairs} pairs: {tally(results)}")
    return overstated(results)


run(main, [link(rate=RATE / 20, fidelity=0.6 if POOR else 0.97)], faults=True)
