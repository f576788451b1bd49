"""A `resume` that is cancelled just as its answer comes leaves the client holding an order unread.

Promises: C23 (a measured order does not stand still, and survives restarts), L19, and
docs/client-protocol.md#one-reader-at-each-end (let go "also if you give up on a `resume`").
Steps: an asyncio program resumes a key order inside `asyncio.timeout(0.2)`, while another of its tasks
computes for 0.3 s. The answer and the time-out come in one turn of the loop, so the call raises
`TimeoutError`. Every retry raises `InvalidRequest: this client already has`, and the program has no
object with which to read or detach the order. It fails at its deadline, or is cancelled by `close`.
With `--receiver`, the same happens at the other end.
Control: the time-out comes before the answer, as the node is paused. The retry then works.
Cause: the `finally` of `_resume` (client/calls/orders.py) lets go only while `order.resuming`, which
the answer has cleared. `create` handles `GeneratorExit` whether or not the order was answered.
"""

import asyncio
import os
import signal
import sys
import time

import entlink
from common import CONTROL, in_thread, main, told, verdict

RECEIVER = "--receiver" in sys.argv


async def carry_on(net, cursor):
    node, app = ("b", "bob") if RECEIVER else ("a", "alice")
    async with entlink.AsyncClient(net.dir / f"credentials/{node}/{app}.json") as client:
        if CONTROL:
            os.kill(net.pid(node), signal.SIGSTOP)
        else:
            asyncio.get_running_loop().call_soon(time.sleep, 0.3)
        errors = []
        for timeout_s in 0.2, 5, 5:
            try:
                async with asyncio.timeout(timeout_s):
                    order = await client.resume(cursor)
            except (TimeoutError, entlink.EntlinkError) as error:
                errors.append(repr(error))
                os.kill(net.pid(node), signal.SIGCONT)
                await asyncio.sleep(0.5)
            else:
                async for _ in order:
                    pass
                break
        while (status := await client.look_up(cursor.order)).state == "running":
            await asyncio.sleep(0.2)
        return errors, status


def scenario(net):
    net.init("a:b")
    net.up()
    alice, bob = net.client("a", "alice"), net.client("b", "bob")
    bob.accept("*/alice")
    placed = alice.create_measure("b", "bob", pairs=6000, min_fidelity=0.8, deadline_ms=12_000)
    incoming = bob.receive(timeout_s=5)
    left, read = (incoming, placed) if RECEIVER else (placed, incoming)
    in_thread(list, read)
    next(left)
    cursor = left.cursor
    left.detach()
    errors, status = asyncio.run(carry_on(net, cursor))
    return verdict(status.state != "fulfilled", f"{told(status)}, after {errors}", "fulfilled")


main(scenario)
