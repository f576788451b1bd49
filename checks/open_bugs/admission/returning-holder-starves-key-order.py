"""C21, C30: an order whose reader was away takes its qubits unjudged, and starves a later key order.

Steps: on a link of 20 qubits and 200 pairs a second, x's set of 15, to be held for 40 s, waits behind a
short order of its own. Its receiver exits, as for an upgrade. y then orders 4,000 measured pairs within 30 s,
and is admitted at 0.999. A new receiver of x accepts, and x gets its 15 qubits. y has a quarter of
the link left, and fails at its deadline. Neither y's applications nor the link had any fault.
Control: x's receiver stays. y is then refused.

Cause: link/lead/lead.py `_close` removes the job of a stored order whose reader has left, so its qubits
are promised again. On its return policy/admission.py `restore` only finds it a place in the queue. It
checks neither the bookings, nor the standing orders' shares, nor the reserve of qubits.
"""

import asyncio

from common import CONTROL, keep, measure, need, run


async def main(net):
    x, y, _ = await net.app("x"), await net.app("y"), await net.app("z")
    front = await x.client.create("b", "z", measure(200, 3000))
    holder = await x.admitted(keep(15, 60_000, together=True, hold_ms=40_000, fidelity=0.5))
    if not CONTROL:
        await x.far.close(detach=True)
    await x.read(x.client, front)
    await asyncio.sleep(1)
    key = await y.place(measure(4000, 30_000))
    await asyncio.sleep(1)
    if not CONTROL:
        await net.app("x")
    await holder.ended()
    need(holder.fulfilled, f"x did not get its set: {holder}")
    print(f"got: {await key.ended()}\nexpected: refused, or fulfilled")
    return key.state == "failed"


run(main)
