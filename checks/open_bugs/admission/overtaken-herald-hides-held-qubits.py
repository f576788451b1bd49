"""C21, C22: the lead now and then forgets held qubits, and admits orders that have no chance.

Steps: on each of four links of 20 qubits, with 1% loss, x gets one pair and holds it for 600 ms.
Meanwhile y orders a set of all 20 within 300 ms, which cannot be served. It is mostly refused for
`qubits`. But about one time in twenty it is admitted at 0.999, and fails. That needs no loss on
a busy machine. A forgotten hold is also left out of the reserve.
Control: x's receiver takes its pair 30 ms late, so that the lead has had its herald by then.

Cause: the follower's `Acked` of the whole grant can reach the lead before its own herald, or before
its device's answer to `Keep`, which every long hold waits for. That ends the order, and link/lead/
lead.py `advance` removes its job. `Lead.heralded` then finds no job, and never tells the policy of
the halves.
"""

import asyncio
import time

from common import CONTROL, App, keep, link, overstated, run, tally

PEERS = "bcde"


class Holder(App):
    async def read(self, client, order, result=None):
        if CONTROL and client is self.far:
            await asyncio.sleep(0.03)
        await super().read(client, order, result)


async def main(net):
    net.fault("loss", "*", 200, 0.01)
    results, until = [], time.monotonic() + 90

    async def on_link(peer):
        x, y = await Holder(net, "x", "a", peer).connect(), await net.app("y", "a", peer)
        while time.monotonic() < until and sum(r.state == "failed" for r in results) < 4:
            if (held := await x.order(keep(1, 900, hold_ms=600))).fulfilled:
                if time.monotonic() < held.at + 0.2:
                    results.append(await y.order(keep(20, 300, together=True, fidelity=0.5)))
            await asyncio.sleep(max(held.at + 0.75 - time.monotonic(), 0))

    await asyncio.gather(*map(on_link, PEERS))
    print(f"{tally(results)}\nexpected: all refused")
    return overstated(results)


run(main, [link(b=peer, rate=100) for peer in PEERS], faults=True)
