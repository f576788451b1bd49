"""Closing an `AsyncClient` leaves its key order running, if the program has cancelled all its tasks.

The order has a random ID, and keeps its place on the link until its deadline.

Promises: L3, G9.
Steps: a task reads a key order. The program shuts down in the usual way: it cancels all other
tasks, waits for them, and leaves its `async with`. The node is up throughout.
Control: it cancels only its own task.
Cause: one of those tasks is the client's dialler, which then drops the socket and never redials
(client/connection.py, `_stay_connected`). Nothing tells the application. `Connection.close` sees that
it is done, and returns with nothing sent.
"""

import asyncio

from common import *


def program(credential, control):
    async def work(client, has_pairs):
        order = await client.create_measure("b", "bob", pairs=100_000, **KEY)
        note("order", order.name)
        async for _ in order:
            has_pairs.set()

    async def serve():
        async with entlink.AsyncClient(credential) as client:
            task = asyncio.create_task(work(client, has_pairs := asyncio.Event()))
            await has_pairs.wait()
            tasks = {task} if control else asyncio.all_tasks() - {asyncio.current_task()}
            for each in tasks:
                each.cancel()
            await asyncio.wait(tasks)
        note("order", "closed")

    asyncio.run(serve())


def main(control):
    net = Net()
    net.receive()
    need(ends(child(program, net.alice, control), 20), "the program did not end")
    name, *rest = notes("order")
    need(rest == ["closed"], "`close` did not return")
    time.sleep(5)
    status = net.look_up(name)
    got = f"5 s after `close` returned, the order is {status.state} ({status.reason})"
    return judge(status.reason == entlink.Reason.CANCELLED, got, "failed (cancelled)")


if __name__ == "__main__":
    run(main)
