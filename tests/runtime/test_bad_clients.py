"""Clients that misbehave are told why and cut off, while a key order on the same node runs on."""

import contextlib
import json
import random
import resource
import socket
import threading
from collections import Counter

import pytest

from entlink import Client, Credential, NodeUnreachable
from entlink.runtime.parts import locks
from entlink.wire.client_messages import MAX_REQUEST_BYTES, VERSION
from tests.support.cluster import PATIENCE_S
from tests.support.traffic import assert_serves, key_order


def line(kind, **fields):
    return json.dumps({"type": kind, "now": 1, **fields}).encode() + b"\n"


@pytest.fixture
def node(cluster):
    with contextlib.ExitStack() as stack:

        class Node:
            credential = Credential.load(cluster.credential("a", "bob"))
            address = credential.host, credential.port

            def hello(self, **changes):
                fields = {"version": VERSION, "app": "bob", "token": self.credential.token}
                return line("hello", **{"client": "c1"} | fields | changes)

            def connect(self):
                return stack.enter_context(socket.create_connection(self.address, PATIENCE_S))

        yield Node()


def last_word(client):
    with client.makefile("rb") as lines:
        *_, last = lines
    return json.loads(last)


def test_each_mistake_is_named_before_the_connection_closes(cluster, node):
    mistakes = [
        ("malformed", b"GET / HTTP/1.1\r\n\r\n"),
        ("malformed", b"\n" * 1000),
        ("malformed", node.hello() + b"\xff\xfe\n"),
        ("malformed", node.hello() + b"[" * 50_000 + b"\n"),
        ("malformed", node.hello() + line("order", id="1")),
        ("too_large", node.hello() + b"x" * (MAX_REQUEST_BYTES + 1)),
        ("too_large", b" " * (MAX_REQUEST_BYTES + 1) + node.hello()),
        ("version", node.hello(version=VERSION + 1)),
        ("denied", node.hello(token="wrong")),
        ("denied", node.hello(app="alice")),
        ("denied", line("get_links", ref=1)),
    ]
    with key_order(cluster.layout, 500):
        for code, data in mistakes:
            client = node.connect()
            client.sendall(data)
            assert last_word(client)["code"] == code, data[:200]


def test_a_flood_is_cut_off(cluster, node):
    client = node.connect()

    def flood():
        with contextlib.suppress(OSError):
            client.sendall(node.hello())
            while True:
                client.sendall(line("pong") * 1000)

    flooder = threading.Thread(target=flood, daemon=True)
    with key_order(cluster.layout, 500):
        flooder.start()
        assert last_word(client)["code"] == "too_fast"
    flooder.join()


def test_silent_dribbling_and_deaf_clients_hold_nobody_up(cluster, node):
    for _ in range(200):
        node.connect()
    dribbler, deaf = node.connect(), node.connect()
    dribbler.sendall(node.hello()[:-1])
    deaf.sendall(node.hello(client="c2") + line("get_links", ref=1) * 5000)
    assert_serves(cluster.layout)


def test_neither_an_applications_connections_nor_strangers_lock_others_out(cluster, node):
    # The node's own limit on open files stands in for the thousands that it would take.
    launcher = locks.holder(cluster.layout, "supervisor.all")
    resource.prlimit(launcher, resource.RLIMIT_NOFILE, (256, 256))
    cluster.kill_and_restart("a")
    answers = Counter()
    for index in range(200):
        client = node.connect()
        client.sendall(node.hello(client=f"c{index}"))
        with client.makefile("rb") as lines:
            answers[json.loads(lines.readline())["type"]] += 1
    assert answers == {"welcome": 48, "error": 152}
    with pytest.raises(NodeUnreachable, match="bob has too many connections"):
        Client(node.credential, timeout_s=1).connect()
    for _ in range(300):
        node.connect()
    for app in ("alice", "operator"):
        with Client(cluster.credential("a", app), timeout_s=4) as client:  # before strangers expire
            assert client.links()


def test_garbage_datagrams_change_nothing(cluster, node):
    rng = random.Random(1)
    with key_order(cluster.layout, 500), socket.socket(type=socket.SOCK_DGRAM) as sender:
        for size in [0, 1, 9000, *(rng.randrange(1500) for _ in range(500))]:
            sender.sendto(rng.randbytes(size), node.address)
    assert cluster.supervisor.deaths() == []
