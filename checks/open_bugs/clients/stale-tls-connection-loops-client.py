"""L1, C27: one late TLS handshake makes a client reconnect for ever.

Steps: an `AsyncClient` over TLS, through a proxy, loses its connection. The replies on the next
one, and only that one, are half a second late for 4 s. Meanwhile the program keeps its loop busy for
3 s. Then all is healthy, and it places stored orders for 10 s. Control: the loop is not kept busy.

Cause: one `Connection` is the protocol of every socket (client/connection.py:227). The dial times
out just as its handshake ends, so that socket is still closing when the next is up, and its
`connection_lost` (connection.py:208-215) disowns the new one without closing it. The redial makes
the node close the disowned one, whose `connection_lost` disowns its successor, and so on.
"""

import asyncio
import itertools
import logging
import time
from collections import Counter
from contextlib import suppress

import entlink
import msgspec
from common import Net, child, free_ports, judge, need, note, notes, run, until
from entlink.client import events


def proxy(port, to):
    numbers = itertools.count()

    async def copy(reader, writer, slow_for_s):
        slow_until = time.monotonic() + slow_for_s
        delay = lambda: asyncio.sleep(0.5 * (time.monotonic() < slow_until))
        with suppress(OSError):
            while data := await reader.read(1 << 16):
                await delay()
                writer.write(data)
        await delay()
        writer.close()

    async def serve(reader, writer):
        number = next(numbers)
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", to)
        if number == 0:
            asyncio.get_running_loop().call_later(1, writer.close)
        await asyncio.gather(
            copy(reader, far_writer, 0), copy(far_reader, writer, 4 * (number == 1))
        )

    async def listen():
        server = await asyncio.start_server(serve, "127.0.0.1", port)
        note("proxy", True)
        await server.serve_forever()

    asyncio.run(listen())


async def scenario(credential, control):
    drops, outcomes = [], Counter()
    on_event = lambda event: isinstance(event, events.Disconnected) and drops.append(event)
    async with entlink.AsyncClient(credential, on_event=on_event) as alice:
        while not drops:
            await asyncio.sleep(0.01)
        await asyncio.sleep(0.2)
        await asyncio.sleep(3) if control else time.sleep(3)
        await asyncio.sleep(3)
        drops.clear()
        stop = time.monotonic() + 10
        while time.monotonic() < stop:
            try:
                order = await alice.create_keep(
                    "b", "bob", pairs=300, min_fidelity=0.9, deadline_ms=5000
                )
                async for block in order:
                    alice.release(block)
                outcomes[str(await order.outcome())] += 1
            except entlink.EntlinkError as error:
                outcomes[type(error).__name__] += 1
            await asyncio.sleep(0.1)
        return judge(
            not drops, f"{len(drops)} lost connections in 10 s; orders: {dict(outcomes)}", "none"
        )


def main(control):
    logging.disable(logging.WARNING)
    net, port = Net("--tls"), free_ports(1)
    net.receive()
    credential = entlink.Credential.load(net.alice)
    child(proxy, port, credential.port)
    need(until(lambda: notes("proxy"), 20), "the proxy did not start")
    return asyncio.run(scenario(msgspec.structs.replace(credential, port=port), control))


run(main)
