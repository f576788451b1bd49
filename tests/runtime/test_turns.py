"""The listener shares a node's time. Work is counted on a stopwatch that only these tests move."""

import contextlib
import socket
import ssl
import threading
from functools import partial

import pytest

from entlink.model.allowance import CREDIT_NS
from entlink.model.time import MS, SECOND
from entlink.runtime.config.addresses import LOOPBACK
from entlink.runtime.config.certificates import self_signed
from entlink.runtime.config.keyring import Identity
from entlink.runtime.io import listener
from entlink.runtime.io.side_thread import SideThread
from entlink.runtime.io.tls import TlsFilter, server_context
from entlink.runtime.linux import now_ns
from tests.runtime.test_listener import Rig

pytestmark = pytest.mark.usefixtures("closed_sockets")


class TimedRig(Rig):
    """A line is a number, and takes so many milliseconds."""

    cpu_ns = 0

    def client_data(self, connection, data, now):
        super().client_data(connection, data, now)
        self.cpu_ns += sum(map(int, data.split())) * MS


@pytest.fixture
def timed(monkeypatch):
    def start(tls=None):
        rig = TimedRig(stack, tls)
        monkeypatch.setattr(listener, "thread_time_ns", lambda: rig.cpu_ns, raising=False)
        return rig

    with contextlib.ExitStack() as stack:
        yield start


@pytest.fixture
def secure(timed, monkeypatch):
    """A handshake takes a millisecond."""
    rig = timed(server_context(Identity(*self_signed("a", LOOPBACK))))
    decrypt = TlsFilter.decrypt

    def slowly(tls, data):
        rig.cpu_ns += MS
        return decrypt(tls, data)

    monkeypatch.setattr(TlsFilter, "decrypt", slowly)
    return rig


def client_hello():
    said = ssl.MemoryBIO()
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT).wrap_bio(ssl.MemoryBIO(), said, False, "a")
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.do_handshake()
    return said.read()


def test_a_turn_ends_with_its_first_slow_line_and_none_is_lost(timed):
    rig = timed()
    heavy = [rig.greet("heavy") for _ in range(4)]
    for client, _ in heavy:
        client.send(b"1\n" * 20)
        client.close()
    while len(rig.closed) < 4:
        before = rig.cpu_ns
        rig.turn()
        assert rig.cpu_ns - before <= MS
    assert [rig.data[number] for _, number in heavy] == [b"1\n" * 20] * 4


def test_long_steps_get_a_tenth_of_the_time_and_others_need_not_wait(timed):
    rig = timed()
    (heavy, _), (modest, number) = rig.greet("heavy"), rig.greet("modest")
    began = now_ns()
    heavy.send(b"20\n" * 1000)
    for count in range(1, 101):
        modest.send(b"0\n")
        rig.until(lambda count=count: len(rig.data[number]) == 2 * count)
    assert 20 * MS <= rig.cpu_ns <= (now_ns() - began + CREDIT_NS) / 10 + 20 * MS


def test_handshakes_take_a_few_side_threads_and_hold_up_no_line(timed, monkeypatch):
    rig = timed(server_context(Identity(*self_signed("a", LOOPBACK))))
    may_finish, threads, decrypt = threading.Event(), [], TlsFilter.decrypt

    def held_up(tls, data):
        threads.append(threading.current_thread())
        assert threads[-1] is not threading.main_thread()
        may_finish.wait()
        return decrypt(tls, data)

    monkeypatch.setattr(TlsFilter, "decrypt", held_up)
    crowd = [rig.connect()[0] for _ in range(30)]
    for client in crowd:
        client.send(client_hello())
    rig.until(lambda: threads)
    rig.listener.tls = None
    plain, number = rig.greet()
    plain.send(b"0\n")
    rig.until(lambda: rig.data[number])
    assert len(threads) <= listener.MAX_HANDSHAKE_THREADS
    may_finish.set()
    assert all(rig.retry(partial(client.recv, 4096)) for client in crowd)


def test_a_connection_that_is_closed_during_its_handshake_frees_its_thread(secure):
    for _ in range(2 * listener.MAX_HANDSHAKE_THREADS):
        client, number = secure.connect()
        client.send(client_hello())
        connection = secure.listener._connections[number]
        secure.until(lambda connection=connection: connection.reads)
        secure.listener.write(number, b"too late\n")
        secure.listener.close(number)
        assert b"too late" not in secure.read_to_end(client)


def test_without_threads_strangers_get_one_handshake_a_turn(secure, monkeypatch):
    monkeypatch.setattr(SideThread, "get_thread", lambda _: False)
    for client in [secure.connect()[0] for _ in range(30)]:
        client.send(client_hello())
    while (before := secure.cpu_ns) < 30 * MS:
        secure.turn()
        assert secure.cpu_ns - before <= MS


def test_those_who_hang_up_while_they_wait_get_no_handshake(secure):
    clients = [secure.connect()[0] for _ in range(30)]
    secure.listener._strangers.allowance.ready_at = now_ns() + 3600 * SECOND
    for client in clients:
        client.send(client_hello())
        client.shutdown(socket.SHUT_WR)
    secure.until(lambda: len(secure.closed) == 30)
    assert secure.cpu_ns == 0


def test_those_who_hang_up_before_they_are_accepted_get_no_handshake(secure):
    for _ in range(30):
        with socket.create_connection(secure.listener._socket.getsockname()) as client:
            client.send(client_hello())
    secure.until(lambda: len(secure.closed) == 30)
    assert secure.cpu_ns == 0
