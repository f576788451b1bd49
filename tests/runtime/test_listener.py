"""The listener, on real sockets, turned by hand."""

import contextlib
import socket
import ssl
import time
from collections import defaultdict

import pytest

from entlink.model.time import MS, SECOND
from entlink.runtime.config.addresses import LOOPBACK, free_ports
from entlink.runtime.config.certificates import self_signed
from entlink.runtime.config.keyring import Identity
from entlink.runtime.io import listener as limits
from entlink.runtime.io.listener import ClientListener
from entlink.runtime.io.loop import Loop
from entlink.runtime.io.tls import server_context
from entlink.runtime.linux import now_ns

pytestmark = pytest.mark.usefixtures("closed_sockets")


class Rig:
    """A service that keeps what it is told."""

    def __init__(self, stack, tls=None):
        self.stack = stack
        self.apps = defaultdict(lambda: "app")
        self.loop = stack.enter_context(contextlib.closing(Loop()))
        self.address = LOOPBACK, next(free_ports(LOOPBACK))
        self.listener = ClientListener(self.loop, self.address, self, tls, self.apps.__getitem__)
        self.connected, self.closed, self.data = [], [], defaultdict(bytes)

    def client_connected(self, connection, made_at, now):
        self.connected.append(connection)
        self.waited_ns = now - made_at

    def client_data(self, connection, data, now):
        self.data[connection] += data

    def client_closed(self, connection, now):
        self.closed.append(connection)

    def turn(self):
        self.loop.wait(now_ns() + MS)
        self.listener.tidy(now_ns())

    def until(self, condition):
        deadline = now_ns() + 30 * SECOND
        while not condition():
            assert now_ns() < deadline
            self.turn()

    def dial(self):
        return self.stack.enter_context(socket.create_connection(self.address))

    def connect(self):
        count, client = len(self.connected), self.dial()
        self.until(lambda: len(self.connected) > count)
        client.setblocking(False)
        return client, self.connected[-1]

    def greet(self, app="app"):
        client, number = self.connect()
        self.apps[number] = app
        self.listener.write(number, b"")
        return client, number

    def retry(self, action):
        while True:
            with contextlib.suppress(BlockingIOError, ssl.SSLWantReadError):
                return action()
            self.turn()

    def connect_securely(self, certificate):
        client, number = self.connect()
        context = ssl.create_default_context(cadata=certificate)
        context.verify_flags |= ssl.VERIFY_X509_STRICT
        client = context.wrap_socket(
            client, server_hostname=LOOPBACK, do_handshake_on_connect=False
        )
        self.retry(self.stack.enter_context(client).do_handshake)
        return client, number

    def read_to_end(self, client):
        data = bytearray()
        while chunk := self.retry(lambda: client.recv(1 << 20)):
            data += chunk
        return data


@pytest.fixture
def rig():
    with contextlib.ExitStack() as stack:
        yield Rig(stack)


@pytest.fixture
def secure_rig():
    identity = Identity(*self_signed("Node_1", LOOPBACK))
    with contextlib.ExitStack() as stack:
        yield Rig(stack, server_context(identity)), identity.certificate


def test_a_connection_is_dated_from_before_its_wait_to_be_accepted(rig):
    began = now_ns()
    client = rig.dial()
    time.sleep(0.2)
    client.send(b"a later line")
    rig.until(lambda: rig.connected)
    assert 150 * MS < rig.waited_ns < now_ns() - began + 50 * MS


def test_writes_beyond_the_kernels_buffer_arrive_whole_before_the_close(rig):
    client, number = rig.connect()
    chunks = [bytes([i]) * 100_000 for i in range(80)]
    for chunk in chunks:
        rig.listener.write(number, chunk)
    received = bytearray()
    while len(received) < 79 * 100_000:
        received += rig.retry(lambda: client.recv(1 << 20))
    rig.listener.close(number)
    assert received + rig.read_to_end(client) == b"".join(chunks)
    assert rig.closed == []


def test_the_last_words_reach_a_client_that_is_still_sending(rig):
    client, number = rig.connect()
    client.send(bytes(50_000))
    rig.listener.write(number, b"too much")
    rig.listener.close(number)
    client.send(b"more")
    assert rig.read_to_end(client) == b"too much"
    assert not rig.data


def test_a_client_that_hangs_up_is_reported_once_after_its_data(rig):
    client, number = rig.connect()
    client.send(b"bye")
    client.close()
    rig.listener.write(number, b"unheard")
    rig.listener.write(number, b"unheard")
    rig.until(lambda: rig.closed)
    rig.turn()
    assert (rig.data[number], rig.closed) == (b"bye", [number])


def test_a_flood_gets_one_bounded_read_a_turn(rig):
    (flood, flooder), (modest, other) = rig.connect(), rig.connect()
    flood.send(bytes(1 << 20))
    modest.send(b"hello")
    turns = 0
    while other not in rig.data:
        rig.turn()
        turns += 1
    assert 0 < len(rig.data[flooder]) <= turns * limits.READ_BYTES_PER_TURN


def test_a_client_that_does_not_read_is_dropped_alone(rig):
    (_, slow), (client, other) = rig.connect(), rig.connect()
    for _ in range(2 * limits.MAX_UNSENT_BYTES >> 20):
        rig.listener.write(slow, bytes(1 << 20))
    rig.listener.write(other, b"fine")
    rig.turn()
    assert rig.closed == [slow]
    assert rig.retry(lambda: client.recv(100)) == b"fine"


def test_connections_past_the_limit_are_refused_until_one_leaves(monkeypatch):
    monkeypatch.setattr(limits, "MAX_CONNECTIONS", 2)
    with contextlib.ExitStack() as stack:
        rig = Rig(stack)
        (first, _), _ = rig.greet(), rig.greet()
        extra = rig.dial()
        extra.setblocking(False)
        assert rig.read_to_end(extra) == b""
        first.close()
        rig.until(lambda: rig.closed)
        rig.connect()
        assert len(rig.connected) == 3


def test_strangers_and_rejected_clients_give_way_to_a_newcomer(monkeypatch):
    monkeypatch.setattr(limits, "MAX_CONNECTIONS", 3)
    with contextlib.ExitStack() as stack:
        rig = Rig(stack)
        _, (_, stranger), (_, rejected) = rig.greet(), rig.connect(), rig.greet()
        rig.listener.close(rejected)
        rig.greet(), rig.greet()
        assert (len(rig.connected), rig.closed) == (5, [stranger])


def test_an_applications_many_connections_share_its_turn(rig):
    crowd = [rig.greet("crowd") for _ in range(300)]
    modest, number = rig.greet("modest")
    for client, _ in crowd:
        client.send(bytes(4 * limits.READ_BYTES_PER_TURN))
    modest.send(b"hello")
    rig.until(lambda: number in rig.data)
    assert len(rig.data) < 100
    rig.until(lambda: len(rig.data) == 301)
    assert max(map(len, rig.data.values())) <= 2 * limits.READ_BYTES_PER_TURN
    rig.until(lambda: sum(map(len, rig.data.values())) == 1200 * limits.READ_BYTES_PER_TURN + 5)


def test_the_application_that_fills_the_buffers_is_the_one_that_loses_them(rig, monkeypatch):
    monkeypatch.setattr(limits, "MAX_UNSENT_BYTES_IN_ALL", 40 << 20)
    _, behind = rig.greet("modest")
    rig.listener.write(behind, bytes(15 << 20))
    for _ in range(10):
        rig.listener.write(rig.greet("deaf")[1], bytes(10 << 20))
    rig.turn()
    assert {rig.apps[number] for number in rig.closed} == {"deaf"}


def test_tls_carries_both_ways_past_a_stalled_handshake(secure_rig):
    rig, certificate = secure_rig
    stalled, _ = rig.connect()
    stalled.send(b"\x16\x03\x01\x02\x00\x01")
    client, number = rig.connect_securely(certificate)
    message = bytes(range(256)) * 150
    client.sendall(message)
    rig.until(lambda: len(rig.data[number]) == len(message))
    rig.listener.write(number, b"answer")
    assert (rig.data[number], rig.retry(lambda: client.recv(100))) == (message, b"answer")
    assert rig.closed == []


def test_plain_text_never_reaches_a_service_behind_tls(secure_rig):
    rig, _ = secure_rig
    client, number = rig.connect()
    client.send(b'{"type":"hello"}\n')
    rig.until(lambda: rig.closed)
    assert (rig.closed, rig.data) == ([number], {})


def test_a_client_does_not_trust_another_nodes_certificate(secure_rig):
    rig, _ = secure_rig
    with pytest.raises(ssl.SSLCertVerificationError):
        rig.connect_securely(self_signed("Node_1", LOOPBACK)[0])


def test_a_client_that_ends_its_tls_session_is_gone(secure_rig):
    rig, certificate = secure_rig
    client, number = rig.connect_securely(certificate)
    client.send(b"bye")
    with contextlib.suppress(ssl.SSLWantReadError):
        client.unwrap()
    rig.until(lambda: rig.closed)
    rig.listener.write(number, b"unheard")
    assert rig.data[number] == b"bye"


def test_no_other_application_waits_behind_a_crowd_that_hangs_up(rig):
    crowd = [rig.greet("crowd")[0] for _ in range(6 * limits.CROWD_FROM)]
    other, number = rig.greet("other")
    for client in crowd:
        client.close()
    other.sendall(b"order\n")
    turns = rig.loop.turns
    rig.until(lambda: rig.data[number])
    assert rig.loop.turns - turns <= 2
    rig.until(lambda: len(rig.closed) == len(crowd))


def test_an_application_is_charged_for_the_work_of_its_hang_ups(rig, monkeypatch):
    """Each takes 100 ms of CPU time, which costs a second, and so uses up the credit."""
    monkeypatch.setattr(limits, "thread_time_ns", lambda: 100 * MS * len(rig.closed))
    *leaving, (last, number) = (rig.greet() for _ in range(3))
    other, others_number = rig.greet("other")
    began = now_ns()
    for client, _ in leaving:
        client.close()
    rig.until(lambda: len(rig.closed) == 2)
    last.send(b"line\n"), other.send(b"line\n")
    rig.until(lambda: rig.data[others_number] and rig.data[number])
    assert now_ns() - began >= SECOND


def test_slow_hang_ups_take_a_turn_each(rig, monkeypatch):
    monkeypatch.setattr(limits, "thread_time_ns", lambda: 10 * MS * len(rig.closed))
    for client, _ in [rig.greet(f"app{number}") for number in range(5)]:
        client.close()
    counts = []
    rig.until(lambda: counts.append(len(rig.closed)) or len(rig.closed) == 5)
    assert {*counts} == {*range(6)}
