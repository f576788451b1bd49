"""C10, S5: a noisy link refuses an order as `fidelity_unreachable`, though its calibration reaches it.

Steps: a link calibrated at 0.98 loses 0.17, and notices. x asks for 100,000 pairs of fidelity 0.9 within
a second. It is told `fidelity_unreachable`, with no retry time, which means that no state of the link can
make such pairs. The true reason is `hopeless`, or for now `link_noisy`.
Control: the link stays healthy.

Cause: `beyond_the_hardware`, in policy/explanations.py and in policy/standing_admission.py, gives the
noisy link's objection where the calibrated link has another.
"""

import asyncio

from common import CONTROL, link, measure, need, run, show


async def main(net):
    x = await net.app("x")
    if not CONTROL:
        net.fault("noisy", "a:b", 100, 0.17)
        for _ in range(300):
            await asyncio.sleep(0.1)
            if (await x.quote(measure(10, 1000, fidelity=0.9))).reason == "link_noisy":
                break
        else:
            need(False, "the fall was not noticed")
    quote = await x.quote(measure(100_000, 1000, fidelity=0.9))
    print(f"got: {show(quote)}\nexpected: hopeless, or link_noisy")
    return quote.reason == "fidelity_unreachable"


run(main, [link(rate=100)], faults=True)
