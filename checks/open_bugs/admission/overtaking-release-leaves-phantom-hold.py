"""C10, C24, C25: an idle link with an empty memory refuses orders for qubits that nobody holds.

Steps: on a link of 20 qubits, with 1% loss, x orders 15 pairs one by one with a `hold_ms` of 30 s.
Both of its applications release each pair as soon as they have it. 3 s after the order has been
fulfilled, y asks for a set of all 20 within 2 s. After some tens of such orders, that is refused as
`overloaded` (`qubits`), with a retry time of nearly 30 s.
Control: x's receiver releases its pairs 50 ms late, so that the lead has had its herald by then.

Cause: the follower's `Freed` can reach the lead before its own herald, or before its device's answer to
`Keep`. policy/queue.py `freed` ignores a hold that it does not know yet. `hold` then records it, and
as the follower never says so again, its qubits count as held for the whole `hold_ms`.
"""

import asyncio

from common import CONTROL, App, keep, run, show


class Prompt(App):
    async def read(self, client, order, result=None):
        async for block in order:
            if CONTROL and client is self.far:
                asyncio.get_running_loop().call_later(0.05, client.release, block)
            elif not block.lost:
                client.release(block)
        outcome = await order.outcome()
        if result:
            result.state, result.reason = outcome.state, outcome.reason


async def main(net):
    net.fault("loss", "*", 200, 0.01)
    x, y = await Prompt(net, "x", "a", "b").connect(), await net.app("y")
    whole = keep(20, 2000, together=True, fidelity=0.5)
    for count in range(1, 301):
        await x.order(keep(15, 2000, hold_ms=30_000))
        await asyncio.sleep(0.1)
        if (await y.quote(whole)).cause != "qubits":
            continue
        await asyncio.sleep(3)
        if (quote := await y.quote(whole)).cause == "qubits":
            print(f"got: after {count} orders, {show(quote)}\nexpected: admitted")
            return True
    return False


run(main, faults=True)
