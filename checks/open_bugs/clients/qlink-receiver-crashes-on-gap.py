"""A qlink receiver that comes back after another has read on dies with `IndexError`, and cancels the order.

L24, C27; docs/client.md#receiving and #qlink-interface. A pause and a node restart, with two receivers.

Steps: two processes of bob use the adapter. The one with the request is paused, and node b restarts, so the other takes
the order over. That one is killed, and the first goes on. Control: the first is killed and the other goes on.

Cause: positions that another client acknowledged now come as a lost block with no pairs (`PairStream.gap`).
`QlinkAdapter._responses` in client/qlink.py takes `ids[0]` of every lost block, and its `finally` cancels the order.
"""

import asyncio

import qlink_interface as qlink
from common import *

from entlink.client.qlink import QlinkAdapter

NODES = {1: "a", 2: "b"}


def receiver(credential, name):
    async def serve():
        async with entlink.AsyncClient(credential) as client:
            adapter = QlinkAdapter(client, NODES, remote_app="alice")
            await adapter.put(qlink.ReqReceive(remote_node_id=1, purpose_id=0))
            note(name, {"ready": True})
            try:
                async for responses in adapter.receive():
                    note(name, {"responses": len(responses)})
            except Exception as error:
                note(name, {"error": repr(error)})

    asyncio.run(serve())


def main(control):
    net, workers = Net(), {}
    for name in ("first", "second"):
        workers[name] = child(receiver, net.bob, name)
        need(until(lambda: notes(name), 20), "a receiver did not start")
    alice = entlink.Client(net.alice).connect()
    order = admitted(alice.create_measure, "b", "bob", pairs=24_000, id="qlink:0:1", **KEY)
    reading = Job(read_all, order)
    need(until(lambda: noted("first", "responses"), 20), "the first receiver got nothing")
    workers["first"].send_signal(signal.SIGSTOP)
    net.restart("b")
    need(until(lambda: len(noted("second", "responses")) > 3, 30), "the second did not take over")
    kill(workers["first" if control else "second"])
    if not control:
        workers["first"].send_signal(signal.SIGCONT)
    need(reading.ends(40), "the order did not end")
    errors, outcome = noted("first", "error") + noted("second", "error"), reading.result[1]
    return judge(outcome.fulfilled and not errors, f"{outcome}, errors {errors}", "fulfilled")


run(main)
