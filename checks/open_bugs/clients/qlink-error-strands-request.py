"""An error in a qlink caller's loop leaves its request running for 7 days, and the receiver stuck.

Promise: Q1, L3. No fault.

Steps: a program raises while it handles the first responses to a `ReqMeasureDirectly` with no
`max_time`. Control: it leaves its loop with `break`.

Cause: the adapter cancels only when its generator is finalised (client/qlink.py:184-185). By then
`async with` has detached the order (client/aio.py:127). Its ID is random, and the adapter cannot
resume an order, so the receiver's `adapter.receive()` waits until the deadline.
"""

import asyncio
import subprocess

import entlink
import qlink_interface as qlink
from common import Net, child, ends, judge, need, note, notes, run, until
from entlink.client.qlink import QlinkAdapter

NODES = {1: "a", 2: "b"}


def receiver(credential):
    async def serve():
        async with entlink.AsyncClient(credential) as bob:
            far = QlinkAdapter(bob, NODES, remote_app="alice")
            await far.put(qlink.ReqReceive(remote_node_id=1))
            note("ready", True)
            async for _ in far.receive():
                pass

    asyncio.run(serve())


def requester(credential, control):
    async def ask():
        async with entlink.AsyncClient(credential) as alice:
            request = qlink.ReqMeasureDirectly(2, minimum_fidelity=0.9, number=50_000)
            async for responses in QlinkAdapter(alice, NODES, remote_app="bob").create(request):
                note("first", type(responses[0]).__name__)
                if control:
                    break
                raise OSError("the key store is full")

    asyncio.run(ask())


def main(control):
    net = Net()
    far = child(receiver, net.bob)
    need(until(lambda: notes("ready"), 20), "the receiver did not start")
    near = child(requester, net.alice, control, stderr=subprocess.DEVNULL)
    need(ends(near, 20) and notes("first") == ["ResMeasureDirectly"], "no pairs came")
    has_ended = ends(far, 10)
    with entlink.Client(net.alice) as alice:
        days = [round(s.remaining_ms / 864e5) for s in alice.open_orders() if s.state == "running"]
    return judge(
        has_ended and not days,
        f"days left of running orders: {days}; the receiver {'ended' if has_ended else 'waits'}",
        "the request is cancelled, and the receiver hears so",
    )


run(main, 80)
