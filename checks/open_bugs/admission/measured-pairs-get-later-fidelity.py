"""P9: measured pairs that a link made while it knew itself noisy are later handed over as good ones.

Steps: a link calibrated at 0.98 loses 0.17, and notices. x orders 2,000 measured pairs of fidelity 0.5.
Its blocks say about 0.73. It detaches before it has acknowledged them, as in a crash. The link recovers, and
x resumes. The same pairs, whose true fidelity was 0.81, now come with `fidelity` 0.98.
The other way round, good pairs that are read during a noisy spell are stated below the order's minimum.
Control: x resumes while the link is still noisy.

Cause: node/service/handover.py `measured_pairs` takes the fidelity from the link's calibration at the
time of sending. A commit does not say under which loss, or which calibration, its pairs were made.
"""

import asyncio

from common import CONTROL, link, need, run


async def main(net):
    x, operator = await net.app("x"), await net.client("a", "operator")

    async def await_loss(is_right):
        for _ in range(400):
            measured = (await operator.inspect()).links[0].measured
            if measured and is_right(measured.fidelity_loss):
                return await asyncio.sleep(0.3)
            await asyncio.sleep(0.1)
        need(False, "the change was not noticed")

    net.fault("noisy", "a:b", 200, 0.17)
    await await_loss(lambda loss: 0 < loss < 0.3)
    terms = dict(pairs=2000, min_fidelity=0.5, deadline_ms=90_000)
    order = await x.client.create_measure("b", "x", **terms, auto_ack=False)
    before = await anext(order)
    order.detach()
    if not CONTROL:
        net.faults()
        await await_loss(lambda loss: loss == 0)
    after = await anext(await (await net.client("a", "x")).resume(order.name))
    need(not (before.lost or after.lost) and after.ids[0] == before.ids[0], "other pairs came")
    print(f"got: {before.fidelity:.2f} at first, and then {after.fidelity:.2f}")
    print("expected: about the same, and not above the true 0.81")
    return after.fidelity > 0.9


run(main, [link(rate=100)], faults=True)
