"""C21, C22: a noisy link gives away the time of the orders that wait for it, and then overbooks.

Steps: on a link of 2,000 pairs a second, x books 70% of a minute for a key of fidelity 0.9. The
fidelity falls by 0.17, the link notices, and x waits. y orders 30,000 pairs of fidelity 0.5 within
25 s, which is 60% of the link, and is admitted at 0.999. The link then recovers, and nothing else
goes wrong. x has its 70% back, and y fails at its deadline with about half of its pairs.
Control: x asks for 0.5 too, so it never waits. y is then refused.

Cause: link/lead/admissions.py `may_serve` gives an order that waits for the noise no job, so the
policy forgets its booking and its place, and admits others as on an empty link. After the recovery
policy/booking_admission.py `restored` gives the older order its part, and the later what is left.
"""

import asyncio

from common import CONTROL, link, measure, need, run


async def main(net):
    x, y = await net.app("x"), await net.app("y")
    operator = await net.client("a", "operator")
    first = await x.admitted(measure(84_000, 60_000, fidelity=0.5 if CONTROL else 0.9))
    net.fault("noisy", "a:b", 100, 0.17)
    for _ in range(300):
        await asyncio.sleep(0.1)
        measured = (await operator.inspect()).links[0].measured
        if measured and 0 < measured.fidelity_loss < 0.45:
            break
    else:
        need(False, "the fall was not noticed")
    later = await y.place(measure(30_000, 25_000, fidelity=0.5))
    net.faults()
    print(f"got: {await later.ended()}\nexpected: refused, or fulfilled\nbeside: {first}")
    return later.state == "failed"


run(main, [link(rate=100)], faults=True)
