"""C21, G11: after the reserve is raised, a stored order that was admitted before gets too few qubits.

Steps: on a link of 20 qubits, x orders 300 pairs one by one within 45 s, holds each for 900 ms, and is
admitted. It is served in rounds of 15. The operator raises `reserve` to 0.8 and restarts the lead between
two rounds. x has lost no pair and goes on, but in rounds of 3 or 4, and fails at its deadline on an
otherwise idle link. Key orders and standing orders keep what they were admitted with.
Control: the same restart, with the reserve as it was.

Cause: policy/schedule.py `plan` rations a restored order by the present reserve.
"""

import asyncio

from common import CONTROL, keep, link, need, run


async def main(net):
    x = await net.app("x")
    for _ in range(4):
        net.edit(lambda network: network.update(reserve=0.25))
        await asyncio.to_thread(lambda: (net.supervisor.kill("a"), net.supervisor.start("a")))
        await asyncio.sleep(2)
        order = await x.admitted(keep(300, 45_000, hold_ms=900))
        net.edit(lambda network: network.update(reserve=0.25 if CONTROL else 0.8))
        await asyncio.sleep(0.4)
        await asyncio.to_thread(lambda: (net.supervisor.kill("a"), net.supervisor.start("a")))
        print(f"got: {await order.ended()}\nexpected: fulfilled")
        if order.reason != "handover_missed":
            return order.reason == "deadline"
    need(False, "every restart cost a pair")


run(main, [link(rate=100)], faults=True)
