"""`resume` takes the answer to a repeat that was given up for its own, and strands the order.

Promises: L19 (a saved cursor resumes the order), L24 and docs/client.md#errors (`HeldElsewhere` is for an order
that another client runs).
Steps: a client detaches a key order and closes. Its node pauses for 0.5 s. A new asyncio client repeats the
order's ID under a time-out of 0.2 s, gives up, and resumes from its cursor. That raises `HeldElsewhere`, though
no other client exists. The node has meanwhile made this client the holder, which it does not know and never
lets go of. So the order stands still, and any other client's repeat raises `HeldElsewhere` too.
Control: the same pause, but it only resumes.
Cause: the `status` that answers an `order` has no `claim`, and `Order._receive_status` (client/order.py) lets
a claim of 0 through while it is `resuming`. It declines the order, and then ignores the real answer.
"""

import asyncio
import os
import signal
import threading

import entlink
from common import CONTROL, in_thread, main, read_all, verdict

TERMS = entlink.Terms("measure", 2000, 0.8, 60_000)


async def carry_on(net, cursor):
    async with entlink.AsyncClient(net.dir / "credentials/a/alice.json") as alice:
        os.kill(node := net.pid("a"), signal.SIGSTOP)
        threading.Timer(0.5, os.kill, (node, signal.SIGCONT)).start()
        if not CONTROL:
            try:
                await asyncio.wait_for(alice.create("b", "bob", TERMS, id="key"), 0.2)
            except TimeoutError:
                print("the repeat timed out")
        try:
            order = await alice.resume(cursor)
        except entlink.HeldElsewhere:
            await asyncio.sleep(3)
            status = await alice.look_up("key")
            return f"HeldElsewhere; 3 s later it is {status.state}, attended={status.attended}"
        async for _ in order:
            pass
        return (await order.outcome()).state


def scenario(net):
    net.init("a:b")
    net.up()
    bob, first = net.client("b", "bob"), net.client("a", "alice")
    bob.accept("*/alice")
    in_thread(read_all, bob)
    order = first.create("b", "bob", TERMS, id="key")
    next(order)
    cursor = order.cursor
    first.close(detach=True)
    got = asyncio.run(carry_on(net, cursor))
    return verdict(got != "fulfilled", got, "fulfilled")


main(scenario)
