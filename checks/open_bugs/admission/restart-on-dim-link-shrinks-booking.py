"""C21, C23: a restart on a dim link takes most of a key order's booking, and a later order starves it.

Steps: a link of 2,000 pairs a second is dim, at a quarter of its rate, and has noticed. x orders
15,000 measured pairs within 50 s, which is 60% of what the link now makes, and is admitted at 0.999.
The follower is killed and started again, which takes about a second. y then orders 12,000 pairs within
45 s, and is admitted too. The two need more than the link has, and x fails at its deadline.
Control: the same restart and the same shares, on a healthy link of 500 pairs a second. y is refused.

Cause: policy/booking_admission.py `restored` works out the part that the order was admitted with as if
the link had then had its calibrated rate (`* schedule.rate`). So x keeps 15% of the link, not 60%.
Every new epoch does that, also one for a change of the fidelity loss.
"""

import asyncio

from common import CONTROL, link, measure, need, run


async def main(net):
    x, y = await net.app("x"), await net.app("y")
    if not CONTROL:
        net.fault("dim", "a:b", 200, 0.25)
    await asyncio.sleep(6)
    first = await x.admitted(measure(15_000, 50_000))
    await asyncio.sleep(1)
    await asyncio.to_thread(lambda: (net.supervisor.kill("b"), net.supervisor.start("b")))
    for _ in range(100):
        await asyncio.sleep(0.1)
        if not (await y.quote(measure(10, 2000))).reason:
            break
    else:
        need(False, "the link did not come back")
    await asyncio.sleep(1)
    later = await y.place(measure(12_000, 45_000))
    print(f"got: {await first.ended()}\nexpected: fulfilled\nlater: {later}")
    return first.reason == "deadline"


run(main, [link(rate=25 if CONTROL else 100)], faults=True)
