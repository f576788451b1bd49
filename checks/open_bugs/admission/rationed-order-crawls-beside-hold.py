"""C21, C22: beside qubits that are already held, an order is told 0.98 and gets a sixth of its pairs.

Steps: on a link of 20 qubits and 200 pairs a second, y holds 8 qubits for 10 s. Then x orders 150
pairs one by one within 10 s, and holds each for 300 ms. The 12 free qubits would make them in 5 s.
x is admitted, gets one pair at a time while 11 qubits idle, and fails. A refusal would be right too.
Control: y holds nothing.

Cause: policy/schedule.py `_ration` waits until half of the ration of 15 is free, less others' holds.
That never happens, so it falls back to one pair for each hold. policy/plans.py `Plan._work` plans
every round but the first as if nobody held anything.
"""

from common import CONTROL, keep, need, run


async def main(net):
    x, y = await net.app("x"), await net.app("y")
    if not CONTROL:
        held = await (await y.admitted(keep(8, 2000, together=True, hold_ms=10_000))).ended()
        need(held.fulfilled, held)
    result = await x.order(keep(150, 10_000, hold_ms=300))
    print(f"got: {result}\nexpected: fulfilled, or refused")
    need(not result.quote or result.quote.cause not in ("cpu", "disk", "delay"), result)
    return result.reason == "deadline"


run(main)
