"""L24, L1, L2, G2: a client with 5,000 open orders is thrown out again and again while a peer is down.

Steps: nodes a and b are down. A client at a places 5,000 orders to b, of the 8,192 that it may hold.
Node a returns. The client then orders from c, whose link is healthy. Control: 3,000 orders.

Cause: a new connection repeats every open order at once (client/session.py:109-112; only verdicts
are paced). The node parks each until its link has caught up, and hangs up at 4,096
(node/connection.py:62-66). The client's questions and `accept` come later, and are never read.
"""

import asyncio
import logging

import entlink
from common import FAST, KEY, Job, Net, judge, read_all, run
from entlink.client import events


async def scenario(net, control):
    drops = []
    on_event = lambda event: isinstance(event, events.Disconnected) and drops.append(event)
    async with entlink.AsyncClient(net.alice, on_event=on_event) as alice:
        net.kill("b")
        net.kill("a")
        await asyncio.sleep(0.3)
        place = lambda: asyncio.create_task(alice.create_measure("b", "bob", pairs=10, **KEY))
        waiting = [place() for _ in range(3000 if control else 5000)]
        await asyncio.sleep(0.5)
        net.start("a")
        await asyncio.sleep(8)
        try:
            await alice.links()
            order = await alice.create_measure(
                "c", "bob", pairs=10, min_fidelity=0.9, deadline_ms=5000
            )
            [block async for block in order]
            got = str(await order.outcome())
        except entlink.EntlinkError as error:
            got = repr(error)
        for task in waiting:
            task.cancel()
        await asyncio.gather(*waiting, return_exceptions=True)
        return judge(got == "fulfilled", f"{got}, after {len(drops)} lost connections", "fulfilled")


def main(control):
    logging.disable(logging.WARNING)
    net = Net(links=FAST + FAST.replace("a,b", "a,c"))
    bob = entlink.Client(net.credential("c", "bob")).connect()
    bob.accept("a/alice")
    Job(lambda: read_all(bob.receive()))
    return asyncio.run(scenario(net, control))


run(main)
