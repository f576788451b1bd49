"""When lines are written, and in what order."""

import asyncio
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from entlink import AsyncClient, Client, Credential, StoredPair, Terms, now_ns
from entlink.client import delivery
from entlink.client.line import MAX_UNSENT_BYTES
from entlink.model.physics import Bell
from entlink.model.time import MS
from entlink.wire import client_messages as wire
from tests.support.cluster import eventually
from tests.support.scripted_node import KEEP, OWN, Script, stored

decode = msgspec.json.Decoder(wire.Request).decode


def test_a_release_overtakes_the_reports_that_waited_for_it_and_nothing_else():
    script = Script()
    order = script.acknowledged(KEEP)
    script.say(stored(OWN, 0, 2, script.now))
    first, second = script.take(order).ids
    script.session.release([first], script.now)
    assert [type(line) for line in script.sent()] == [wire.Release, wire.Ack]

    script.session.ask(wire.Operate, script.now, actions=[wire.Rotation(second, "x", 1)])
    script.session.release([second], script.now)
    assert [type(line) for line in script.sent()] == [wire.Operate, wire.Release]


def test_a_verdict_follows_its_ack_and_does_not_wait_for_a_release():
    script = Script()
    order = script.acknowledged(KEEP)
    script.say(stored(OWN, 0, 2, script.now), wire.Complete(OWN, 2))
    first, _ = script.take(order).ids
    script.session.release([first], script.now)
    assert [type(line) for line in script.sent()] == [wire.Ack, wire.Verdict, wire.Release]


def pair(id_):
    return StoredPair(id_, OWN, 0, Bell(0), 0, 0.9, lost=False, at_requester=True)


class BlindLoop(asyncio.SelectorEventLoop):
    """Like the loop of Windows, it lets no program watch a socket."""

    def add_reader(self, *_):
        raise NotImplementedError

    add_writer = add_reader


@pytest.fixture(params=[asyncio.SelectorEventLoop, BlindLoop])
def connected(request, monkeypatch):
    """A blocking client, and the lines that its node reads. The node has little room for them."""
    monkeypatch.setattr(asyncio, "new_event_loop", request.param)
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as thread:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        client = Client(Credential("alice", "a", *server.getsockname(), "secret"))
        connecting = thread.submit(client.connect)
        with server.accept()[0] as node, node.makefile("rb") as lines:
            node.settimeout(10)
            node.sendall(msgspec.json.encode(wire.Welcome("a", wire.VERSION)) + b"\n")
            connecting.result()
            assert isinstance(decode(next(lines)), wire.Hello)
            yield client, lines
            client.close()


def test_a_blocking_call_writes_although_the_clients_thread_cannot_run(connected):
    client, lines = connected
    stuck, go_on = threading.Event(), threading.Event()
    client._in_loop(lambda: (stuck.set(), go_on.wait()))
    stuck.wait()
    try:
        client.release(pair("one"))
        assert decode(next(lines)).pairs == ["one"]
    finally:
        go_on.set()


def test_lines_stay_whole_and_in_order_when_the_socket_is_full(connected):
    client, lines = connected
    ids = [f"{number:05000}" for number in range(2000)]
    for id_ in ids[:1500]:
        client.release(pair(id_))
    read = []
    for id_ in ids[1500:]:
        client.release(pair(id_))
        read += [next(lines) for _ in range(4)]
    assert [decode(line).pairs[0] for line in read] == ids


def test_a_client_hangs_up_on_a_node_that_reads_nothing(connected):
    client, lines = connected
    line_bytes = 64_000
    count = 2 * MAX_UNSENT_BYTES // line_bytes
    for _ in range(count):
        client.release(pair("x" * line_bytes))
    eventually(lambda: not client.session.connected)
    assert sum(1 for _ in lines) < count // 2


def test_a_loop_that_ends_without_a_close_first_sends_the_lines_that_were_waiting(monkeypatch):
    def serve():
        with server.accept()[0] as node, node.makefile("rb") as lines:
            node.settimeout(10)
            for request in map(decode, lines):
                heard.append(type(request))
                pairs = stored(OWN, 0, 2, now_ns(), within_ns=60_000 * MS)
                answers = {
                    wire.Hello: [wire.Welcome("a", wire.VERSION)],
                    wire.Order: [wire.Acknowledged(OWN, 0.99), pairs, wire.Complete(OWN, 2)],
                }
                for answer in answers.get(type(request), ()):
                    node.sendall(msgspec.json.encode(answer) + b"\n")

    async def main():
        credential = Credential("alice", "a", *server.getsockname(), "secret")
        client = await AsyncClient(credential).connect()
        order = await client.create("b", "bob", Terms("keep", 2, 0.9, 60_000, hold_ms=10), id="1")
        assert [len(block) async for block in order] == [2]
        return await order.outcome()

    heard = []
    monkeypatch.setattr(delivery, "RELEASE_SLACK_NS", 60_000 * MS)
    with socket.create_server(("127.0.0.1", 0)) as server, ThreadPoolExecutor(1) as thread:
        serving = thread.submit(serve)
        assert asyncio.run(main()).fulfilled
        serving.result()
    assert heard[-2:] == [wire.Ack, wire.Verdict]


class Node(asyncio.Protocol):
    """Acknowledges an order, and later sends half of its pairs."""

    def connection_made(self, transport):
        self.transport = transport
        self.say(wire.Welcome("a", wire.VERSION))

    def say(self, message):
        self.transport.write(msgspec.json.encode(message) + b"\n")

    def data_received(self, data):
        if b'"type":"verdict"' in data:
            self.say(wire.Recorded(OWN))
        if b'"type":"order"' in data:
            self.say(wire.Acknowledged(OWN, 0.99))
            pairs = stored(OWN, 0, 1, now_ns(), within_ns=100 * MS)
            asyncio.get_running_loop().call_later(0.005, self.say, pairs)


def with_async_client(test):
    async def main():
        async with await asyncio.get_running_loop().create_server(Node, "127.0.0.1", 0) as node:
            credential = Credential("alice", "a", *node.sockets[0].getsockname(), "secret")
            async with AsyncClient(credential) as client, asyncio.timeout(10):
                await test(client)

    asyncio.run(main())


def test_the_first_async_release_of_a_turn_is_written_at_once_and_the_rest_together(monkeypatch):
    async def test(client):
        writes = []
        monkeypatch.setattr(client._connection._line, "write", writes.append)
        for id_ in "abc":
            client.release(pair(id_))
        assert len(writes) == 1
        await asyncio.sleep(0)
        assert [data.count(b"\n") for data in writes] == [1, 2]

    with_async_client(test)


def test_pairs_expire_although_the_task_that_they_woke_does_not_take_them():
    async def test(client):
        order = await client.create("b", "bob", Terms("keep", 2, 0.9, 60_000), id="1")
        assert str(await order.outcome()) == "failed: handover_missed"

    with_async_client(test)
