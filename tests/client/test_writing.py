"""When lines are written, and in what order."""

import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from entlink import Client, Credential, StoredPair
from entlink.model.physics import Bell
from entlink.wire import client_messages as wire
from tests.support.scripted_node import KEEP, OWN, Script, stored

decode = msgspec.json.Decoder(wire.Request).decode


def test_a_release_overtakes_the_reports_that_waited_for_it_and_nothing_else():
    script = Script()
    order = script.acknowledged(KEEP)
    script.say(stored(OWN, 0, 2, script.now), wire.Complete(OWN, 2))
    first, second = script.take(order).ids
    script.session.release([first], script.now)
    assert [type(line) for line in script.sent()] == [wire.Release, wire.Ack, wire.Verdict]

    script.session.ask(wire.Operate, script.now, actions=[wire.Rotation(second, "x", 1)])
    script.session.release([second], script.now)
    assert [type(line) for line in script.sent()] == [wire.Operate, wire.Release]


def pair(id_):
    return StoredPair(id_, OWN, 0, Bell(0), 0, 0.9, lost=False, at_requester=True)


@pytest.fixture
def connected():
    """A blocking client, and the lines that its node reads. The node has little room for them."""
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
