"""The qlink adapter gives `EXPIRE` first and then the expired pairs as good, so two keys differ.

Promise: Q5, C14, and docs/client.md#lost-and-void-pairs (an application is told "afterwards").

Steps: both ends keep each measured pair, and drop those that an `EXPIRE` covers. The receiver's
machine goes down and comes back with an empty disk, which loses the pairs that it had not read. The
requester is busy with its first delivery meanwhile. Control: it does not fall behind.

Cause: `_responses` (client/qlink.py:180-182) passes on every void that the client has heard of, also
of positions that are still waiting to be read. It later gives those pairs with no further `EXPIRE`.
"""

import asyncio
import shutil
import signal
import time

import entlink
import qlink_interface as qlink
from common import Net, child, judge, kill, need, note, noted, notes, run, until
from entlink.client.qlink import QlinkAdapter

NODES = {1: "a", 2: "b"}
PAIRS = 20_000


def receiver(credential, name):
    async def serve():
        async with entlink.AsyncClient(credential) as bob:
            far = QlinkAdapter(bob, NODES, remote_app="alice")
            await far.put(qlink.ReqReceive(remote_node_id=1))
            note(name, True)
            async for responses in far.receive():
                pairs = [r for r in responses if isinstance(r, qlink.ResMeasureDirectly)]
                note("far-key", {"pairs": [pair.sequence_number for pair in pairs]})

    asyncio.run(serve())


def lose_pairs(net, far):
    need(until(lambda: notes("far-key"), 20), "the receiver got no pairs")
    time.sleep(0.3)
    far.send_signal(signal.SIGSTOP)
    time.sleep(4)
    kill(far)
    net.kill("b")
    shutil.rmtree(net.dir / "data" / "b")
    net.start("b")
    child(receiver, net.bob, "second")
    need(until(lambda: len(notes("far-key")) > 5, 20), "the order did not go on")


async def scenario(net, control):
    far, key, expiries = child(receiver, net.bob, "first"), set(), 0
    need(until(lambda: notes("first"), 20), "the receiver did not start")
    fault = asyncio.create_task(asyncio.to_thread(lose_pairs, net, far))
    async with entlink.AsyncClient(net.alice) as alice:
        request = qlink.ReqMeasureDirectly(2, minimum_fidelity=0.9, number=PAIRS)
        async for responses in QlinkAdapter(alice, NODES, remote_app="bob").create(request):
            for each in responses:
                if isinstance(each, qlink.ResMeasureDirectly):
                    key.add(each.sequence_number)
                else:
                    need(each.use_sequence_number_range, f"the request failed: {each}")
                    low, high = each.sequence_number_low, each.sequence_number_high
                    key -= {number for number in key if low <= number < high}
                    expiries += 1
            if not control:
                await fault
    await fault
    need(expiries, "no pair expired")
    far_key = {number for pairs in noted("far-key", "pairs") for number in pairs}
    return judge(
        key == far_key,
        f"success, with {len(key)} pairs at the requester and {len(far_key)} at the receiver",
        f"the same {PAIRS} pairs at both ends",
    )


run(lambda control: asyncio.run(scenario(Net(), control)), 85)
