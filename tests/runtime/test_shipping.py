"""How a recorder treats what one node sends. The test plays that node."""

import asyncio
from contextlib import asynccontextmanager

from entlink.runtime.recorder import shipping
from entlink.runtime.recorder.keeper import Keeper
from entlink.runtime.recorder.settings import read_settings
from entlink.runtime.setup import create_network
from entlink.wire import recording
from entlink.wire.recording import Batch, Hello, Query, Reply, Stored, from_recorder, line_of
from tests.support.cluster import FAST, PATIENCE_S
from tests.support.recording import order


class Node:
    def __init__(self, reader, writer):
        self._reader, self._writer = reader, writer

    def send(self, message):
        self._writer.write(line := line_of(message))
        return len(line)

    async def hear(self):
        return from_recorder(await self._reader.readline())


@asynccontextmanager
async def connected(folder, answer=None):
    settings = read_settings(create_network(folder, {("a", "b"): FAST}), "recorder.0")
    calls, keeper = asyncio.Queue(), Keeper(settings.place)
    server = await asyncio.start_server(lambda *streams: calls.put_nowait(streams), "127.0.0.1")
    del settings.network.nodes["b"]
    entry = settings.network.nodes["a"]
    entry.port, entry.tls = server.sockets[0].getsockname()[1], False
    await keeper.open(settings.place)
    others = asyncio.all_tasks()
    async with asyncio.timeout(PATIENCE_S), asyncio.TaskGroup() as tasks:
        shipping.Shipping(tasks, keeper, settings, answer, lambda: None, lambda: False)
        node = Node(*(streams := await calls.get()))
        assert isinstance(await node.hear(), Hello)
        yield node
        for task in asyncio.all_tasks() - others:
            task.cancel()
    streams[1].close()
    server.close()
    await keeper.close()


def test_a_node_that_has_sent_all_it_may_waits_for_no_timer(tmp_path, monkeypatch):
    monkeypatch.setattr(shipping, "COMMIT_WITHIN_S", 10 * PATIENCE_S)
    monkeypatch.setattr(shipping, "COMMIT_EVERY_S", 10 * PATIENCE_S)

    async def play():
        async with connected(tmp_path) as node:
            unconfirmed, number = {}, 0
            while number < 100:
                while sum(unconfirmed.values()) < recording.MAX_UNCONFIRMED_BYTES:
                    number += 1
                    records = [("a:b", order(100 * number + n)) for n in range(100)]
                    unconfirmed[number] = node.send(Batch(0, number, b"", records))
                stored = await node.hear()
                assert isinstance(stored, Stored)
                unconfirmed = {n: size for n, size in unconfirmed.items() if n > stored.number}

    asyncio.run(play())


def test_questions_that_get_no_turn_or_take_too_long_are_told_so_and_leave(tmp_path, monkeypatch):
    monkeypatch.setattr(shipping, "QUERIES_AT_ONCE", 2)
    monkeypatch.setattr(shipping, "MAX_QUERY_WAIT_S", 0.05)
    monkeypatch.setattr(shipping, "STORE_PATIENCE_S", 1)

    async def play():
        async def answer(_, body):
            return body or await asyncio.Future()

        async with connected(tmp_path, answer) as node:
            for ref in range(3):
                node.send(Query(ref, b""))
            replies = [await node.hear() for _ in range(3)]
            assert sorted((each.ref, each.is_busy) for each in replies) == [
                (ref, True) for ref in range(3)
            ]
            node.send(Query(3, b"quick"))
            assert await node.hear() == Reply(3, b"quick")

    asyncio.run(play())
