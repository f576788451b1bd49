"""Q1, C4: a request for a purpose that the receiver never welcomed is admitted, and gets pairs.

Steps: b puts `ReqReceive` for purpose 1, and is not inside `receive()` for the moment. Then a asks
for a stored pair with purpose 2. Control: b has put `ReqStopReceive`, and welcomes nothing.

Cause: `put` (client/qlink.py:118-120) accepts the whole remote application. The purpose is looked
at only afterwards, in `receive` (qlink.py:125-129), which cancels an order that was acknowledged.
"""

import asyncio

import entlink
import qlink_interface as qlink
from common import Net, judge, run
from entlink.client.qlink import QlinkAdapter

NODES = {1: "a", 2: "b"}


async def scenario(net, control):
    async with entlink.AsyncClient(net.alice) as alice, entlink.AsyncClient(net.bob) as bob:
        near, far = (
            QlinkAdapter(alice, NODES, remote_app="bob"),
            QlinkAdapter(bob, NODES, remote_app="alice"),
        )
        await far.put(qlink.ReqReceive(remote_node_id=1, purpose_id=1))
        if control:
            await far.put(qlink.ReqStopReceive(remote_node_id=1, purpose_id=1))
        request = qlink.ReqCreateAndKeep(
            2, minimum_fidelity=0.8, time_unit=2, max_time=5, purpose_id=2
        )
        responses = [each async for some in near.create(request) for each in some]
    got = [
        each.error_code.name if isinstance(each, qlink.ResError) else "a pair" for each in responses
    ]
    return judge(got == ["REJECTED"], got, ["REJECTED"])


run(lambda control: asyncio.run(scenario(Net(), control)))
