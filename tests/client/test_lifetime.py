"""However a program, its threads, its children or its sockets end, no call is left waiting."""

import _thread
import asyncio
import multiprocessing
import os
import queue
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from random import Random
from unittest.mock import Mock, patch

import msgspec
import pytest

import entlink
from entlink import AsyncClient, Client, Credential, now_ns
from entlink.client import connection, conversation, dialling, events
from entlink.client.calls import orders, voids
from entlink.client.reader import Reader
from entlink.model.limits import ACCEPTS_PER_S
from entlink.model.time import MS, SECOND
from entlink.wire import client_messages as wire
from tests.support.clocks import SkippingLoop
from tests.support.cluster import PATIENCE_S, eventually
from tests.support.scripted_node import OWN, Script

decode = msgspec.json.Decoder(wire.Request).decode


class Node:
    """Welcomes each client that the test has it take, and answers nothing."""

    def __init__(self, stack):
        self._stack = stack
        self._server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        self._server.settimeout(PATIENCE_S)
        self.port = self._server.getsockname()[1]

    def credential(self, host="127.0.0.1", token="secret"):
        return Credential("alice", "a", host, self.port, token)

    def take(self):
        """The next client's hello. `self.line` is its socket."""
        self.line = self._stack.enter_context(self._server.accept()[0])
        self.line.settimeout(PATIENCE_S)
        self.line.sendall(msgspec.json.encode(wire.Welcome("a", wire.VERSION)) + b"\n")
        with self.line.makefile("rb", buffering=0) as lines:
            return decode(lines.readline())

    def hang_up(self):
        self.line.shutdown(socket.SHUT_RDWR)

    @contextmanager
    def client(self, credential=None, **options):
        with ThreadPoolExecutor(1) as thread:
            taken = thread.submit(self.take)
            with Client(credential or self.credential(), timeout_s=PATIENCE_S, **options) as client:
                taken.result()
                yield client


@pytest.fixture
def node():
    with ExitStack() as stack:
        yield Node(stack)


def in_background(call):
    """Returns a call that waits for the error that this one ends with, or None."""
    errors = []

    def run():
        try:
            errors.append(call() and None)
        except Exception as error:
            errors.append(error)

    threading.Thread(target=run, daemon=True).start()
    return lambda: eventually(lambda: errors)[0]


def test_an_exit_in_on_event_closes_the_client_and_wakes_its_calls(node):
    def on_event(event):
        if isinstance(event, events.Disconnected):
            sys.exit("the node is gone")

    with node.client(on_event=on_event) as client:
        client.timeout_s = 10 * PATIENCE_S
        error = in_background(client.links)
        assert node.line.recv(1)
        node.hang_up()
        assert isinstance(error(), entlink.ClientClosed)


def test_closing_from_inside_a_call_does_not_wait_for_that_call(node):
    """As from a signal's handler."""
    with node.client() as client:
        assert in_background(lambda: client._act(client.close))() is None
        assert node.line.recv(1) == b""


def test_nor_for_a_lock_that_its_caller_keeps_from_on_event(node):
    lock = threading.Lock()

    def on_event(event):
        if isinstance(event, events.Disconnected):
            with lock:
                pass

    with node.client(on_event=on_event) as client, lock:
        assert in_background(client.close)() == []


def test_the_on_event_of_two_clients_can_each_use_the_other(node):
    clients, both_are_in, done = [], threading.Barrier(2), threading.Semaphore(0)

    def using(number):
        def on_event(event):
            if isinstance(event, events.Disconnected) and len(clients) == 2:
                both_are_in.wait(PATIENCE_S)
                clients[number].release([])
                done.release()

        return on_event

    with node.client(on_event=using(1)) as one:
        line = node.line
        with node.client(on_event=using(0)) as other:
            clients += one, other
            line.shutdown(socket.SHUT_RDWR)
            node.hang_up()
            assert done.acquire(timeout=PATIENCE_S) and done.acquire(timeout=PATIENCE_S)
            clients.clear()


def test_closing_a_client_that_is_connecting_ends_that_call(node):
    client = Client(node.credential(), timeout_s=10 * PATIENCE_S)
    error = in_background(client.connect)
    eventually(lambda: client._session)
    client.close()
    assert isinstance(error(), entlink.ClientClosed)


def test_a_cursor_is_not_read_while_the_client_s_thread_is_moving_it(cluster, monkeypatch):
    with (
        Client(cluster.credential("a", "alice")) as alice,
        Client(cluster.credential("b", "bob")) as bob,
    ):
        bob.accept("a/alice")
        order = alice.create_measure("b", "bob", pairs=9, min_fidelity=0.8, deadline_ms=1e6)
        monkeypatch.setattr(
            type(order._reader), "cursor", property(lambda _: alice._lock._is_owned())
        )
        assert order.cursor is True


def test_a_client_whose_connecting_is_interrupted_does_not_live_on(node, monkeypatch):
    class Interrupted(queue.SimpleQueue):
        def get(self):
            eventually(lambda: client._session)
            raise KeyboardInterrupt

    client = Client(node.credential(), timeout_s=10 * PATIENCE_S)
    monkeypatch.setattr("entlink.client.blocking.SimpleQueue", Interrupted)
    with pytest.raises(KeyboardInterrupt):
        client.connect()
    eventually(lambda: client.session.closed)


def test_a_client_outlives_the_cancelling_of_every_task(cluster):
    async def cancel_all():
        others = asyncio.all_tasks() - {asyncio.current_task()}
        for task in others:
            task.cancel()
        await asyncio.wait(others)

    async def main():
        async with AsyncClient(cluster.credential("a", "alice"), timeout_s=PATIENCE_S) as alice:
            await cancel_all()
            assert await alice.links()
            terms = {"pairs": 500_000, "min_fidelity": 0.8, "deadline_ms": 3_600_000}
            order = await alice.create_measure("b", "bob", **terms)
            await cancel_all()
        return order.name

    with (
        Client(cluster.credential("b", "bob")) as bob,
        patch.multiple(connection, LINGER_S=PATIENCE_S),
        patch.multiple(conversation, CLOSING_NS=int(PATIENCE_S * 1e9)),
    ):
        bob.accept("a/alice")
        name = asyncio.run(main())
        eventually(lambda: bob.look_up(name).reason == "cancelled")


def test_await_voids_keeps_to_its_time_when_the_node_falls_silent(monkeypatch):
    script = Script()
    client = Client(script.session.credential, timeout_s=3)
    client._session, start = script.session, script.now
    for module in "voids", "waiting":
        monkeypatch.setattr(f"entlink.client.calls.{module}.now_ns", lambda: script.now)
    order = Mock(peer="b", void=(), cursor=Mock(through=4), _order=Mock(is_requester=True))
    order.name = OWN
    for _ in voids.await_voids(client, order):
        for line in script.sent() if script.now < start + 2700 * MS else ():
            client._answers[line.ref] = wire.Status(OWN, "failed", line.ref)
        script.wait(10 * MS)
    assert script.now - start <= 3200 * MS


@pytest.mark.filterwarnings("ignore:.*multi-threaded")
def test_a_forked_child_keeps_no_client_alive_and_cannot_use_one(node):
    def child():
        with pytest.raises(entlink.ClientClosed):
            client.links()
        with pytest.raises(entlink.ClientClosed):
            reader.wait()
        os.write(to_parent, b"refused")
        time.sleep(10 * PATIENCE_S)

    from_child, to_parent = os.pipe()
    worker = multiprocessing.get_context("fork").Process(target=child)
    try:
        with node.client() as client:
            client.timeout_s = 0.1
            order = client.session.place(
                "b", "bob", entlink.Terms("measure", 9, 0.9, 1e6), now_ns()
            )
            reader = Reader(client.session, order, auto_ack=True)
            worker.start()
            os.close(to_parent)
            assert os.read(from_child, 10) == b"refused"
        while node.line.recv(4096):
            pass
    finally:
        worker.kill()
        worker.join()
        os.close(from_child)


@pytest.mark.parametrize("by_variable", [False, True])
def test_a_rotated_credential_is_found_from_another_folder(
    node, tmp_path, monkeypatch, by_variable
):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("ENTLINK_CREDENTIAL", "alice.json")
    node.credential().save("alice.json")
    with ThreadPoolExecutor(1) as thread:
        taken = thread.submit(node.take)
        with Client(None if by_variable else "alice.json", timeout_s=PATIENCE_S):
            assert taken.result().token == "secret"
            monkeypatch.chdir("/")
            node.credential(token="rotated").save(tmp_path / "alice.json")
            node.hang_up()
            assert node.take().token == "rotated"


def test_a_slow_name_server_delays_the_first_dial_and_no_other(node, monkeypatch):
    look_up, answers, at_end = socket.getaddrinfo, [True], threading.Event()

    def slowly(host, port, *arguments, flags=0, **options):
        if host == "node.test" and not flags & socket.AI_NUMERICHOST:
            time.sleep(0.6) if answers and answers.pop() else at_end.wait(2 * PATIENCE_S)
            host = "127.0.0.1"
        return look_up(host, port, *arguments, flags=flags, **options)

    monkeypatch.setattr(socket, "getaddrinfo", slowly)
    monkeypatch.setattr(connection, "DIAL_TIMEOUT_S", 0.5)
    monkeypatch.setattr(dialling, "LOOK_UP_EVERY_S", 0)
    try:
        with node.client(node.credential("node.test")):
            node.hang_up()
            assert node.take().app == "alice"
    finally:
        at_end.set()


def test_the_loop_runs_on_while_a_look_up_s_thread_waits_for_a_cpu(monkeypatch):
    """The loop tells outcomes, and a starved machine can take 100 ms to run a new thread."""
    has_turned, had_turned, start = threading.Event(), [], _thread.start_new_thread

    def starved(work):
        return lambda *args: (had_turned.append(has_turned.wait(PATIENCE_S)), work(*args))

    async def look_up():
        asyncio.get_running_loop().call_soon(has_turned.set)
        return await dialling.BackgroundResolver("localhost", 1).addresses()

    monkeypatch.setattr(threading.Thread, "_bootstrap", starved(threading.Thread._bootstrap))
    monkeypatch.setattr(_thread, "start_new_thread", lambda work, args: start(starved(work), args))
    assert asyncio.run(look_up())
    assert had_turned == [True]


def test_a_thread_redials_a_name_after_the_main_thread_has_returned(node):
    script = (
        "import entlink, sys, threading;"
        f"client = entlink.Client(entlink.Credential('alice', 'a', 'localhost', {node.port}, 's'));"
        "client.connect(); threading.Thread(target=sys.stdin.read).start();"
        "say_when_ended = lambda: (threading.main_thread().join(), print(flush=True));"
        "threading.Thread(target=say_when_ended).start()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script], **pipes) as program:
        node.take()
        program.stdout.readline()
        node.hang_up()
        assert node.take().app == "alice"


class Loop(SkippingLoop):
    """One of `peers` welcomes each dial at once. The first `late` time out as they succeed."""

    late = 0

    def __init__(self):
        super().__init__()
        self.peers = []

    async def sock_connect(self, sock, address):
        near, far = socket.socketpair(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        with near:
            os.dup2(near.fileno(), sock.fileno())
        self.peers.append(far)
        far.send(msgspec.json.encode(wire.Welcome("a", wire.VERSION)) + b"\n")
        if len(self.peers) <= self.late:
            await asyncio.Future()

    def close(self):
        for peer in self.peers:
            peer.close()
        super().close()


def test_the_end_of_an_earlier_socket_leaves_the_present_one_alone(node):
    async def main():
        loop = asyncio.get_running_loop()
        loop.late = 1
        async with AsyncClient(node.credential()) as client:
            await asyncio.sleep(2 * connection.DIAL_TIMEOUT_S)
            stale, present = loop.peers
            with pytest.raises(ConnectionError):  # The client has already closed its side.
                stale.send(b"\n")
            stale.close()
            await asyncio.sleep(connection.DIAL_TIMEOUT_S)
            assert client.session.connected and loop.peers == [stale, present]

    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(main())


@pytest.mark.parametrize("then", ["waits", "closes"])
def test_a_client_whose_tasks_were_cancelled_redials_with_no_call_to_prompt_it(node, then):
    async def main():
        loop = asyncio.get_running_loop()
        client = await AsyncClient(node.credential()).connect()
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
        await asyncio.sleep(connection.REDIAL_S / 2)
        client.session.release(["a:b/1"], now_ns())
        await (asyncio.sleep(1) if then == "waits" else client.close())
        assert len(loop.peers) == 2
        await client.close()

    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(main())


def test_a_crowd_redials_a_dead_node_in_turn(node, monkeypatch):
    async def refuse(_):
        dials.append(asyncio.get_running_loop().time())
        raise ConnectionRefusedError

    async def main():
        crowd = [AsyncClient(node.credential(), timeout_s=3).connect() for _ in range(300)]
        return await asyncio.gather(*crowd, return_exceptions=True)

    dials = []
    monkeypatch.setattr(dialling, "connect", refuse)
    with asyncio.Runner(loop_factory=SkippingLoop) as runner:
        assert {type(error) for error in runner.run(main())} == {entlink.NodeUnreachable}
    assert 450 <= sum(1 <= at < 2 for at in dials) <= 550


def test_a_crowd_has_only_a_few_redials_under_way_at_a_slow_node(node, monkeypatch):
    async def refuse_slowly(_):
        dials.append(asyncio.get_running_loop().time())
        await asyncio.sleep(0.1)
        raise ConnectionRefusedError

    async def main():
        crowd = [AsyncClient(node.credential(), timeout_s=3).connect() for _ in range(300)]
        await asyncio.gather(*crowd, return_exceptions=True)

    dials = []
    monkeypatch.setattr(dialling, "connect", refuse_slowly)
    with asyncio.Runner(loop_factory=SkippingLoop) as runner:
        runner.run(main())
    assert 9 <= sum(1 <= at < 2 for at in dials) / dialling.DIALS_AT_ONCE <= 10.5


def test_closing_has_one_time_limit(node):
    async def main():
        loop = asyncio.get_running_loop()
        client = await AsyncClient(node.credential()).connect()
        order = client.session.place(
            "b", "bob", entlink.Terms("keep", 1, 0.9, 1e6), entlink.now_ns()
        )
        client.session.data_received(
            msgspec.json.encode(wire.Acknowledged(order.name, 0.99)) + b"\n", entlink.now_ns()
        )
        client.session.release(["x" * 5_000_000], now_ns())  # The node never reads this.
        began_s = loop.time()
        await client.close()
        assert loop.time() - began_s == pytest.approx(connection.LINGER_S)
        with pytest.raises(ConnectionError):
            loop.peers[0].send(b"\n")

    with asyncio.Runner(loop_factory=Loop) as runner:
        runner.run(main())


def test_each_of_two_overlapping_accepts_has_its_answer():
    script = Script()
    refs = [script.session.accept([sender], script.now) for sender in ("a/x", "a/y")]
    script.disconnect()
    assert [line.senders for line in script.connect()] == [("a/y",)]
    script.say(wire.Ok(refs[-1]))
    assert [event.ref for event in script.told(events.Answered)] == refs


def test_a_run_of_accepts_keeps_to_the_node_s_limit_and_the_last_stands(monkeypatch):
    script, sent, random = Script(), [], Random(1)
    client = Client(script.session.credential, timeout_s=60)
    client._session = script.session
    for module in "orders", "waiting":
        monkeypatch.setattr(f"entlink.client.calls.{module}.now_ns", lambda: script.now)
    calls = [orders.accept(client, f"a/app{number}") for number in range(256)]
    for _ in range(60):
        for call in calls:
            next(call, None)
        sent += script.sent()
        random.shuffle(calls)  # as threads may wake
        script.wait(100 * MS)
    assert sum(line.now < sent[0].now + SECOND for line in sent) < ACCEPTS_PER_S
    numbers = [int(line.senders[0].removeprefix("a/app")) for line in sent]
    assert numbers == sorted(numbers) and numbers[-1] == 255


def test_waiting_in_vain_for_an_order_is_an_error_of_both_kinds(cluster):
    with Client(cluster.credential("b", "bob")) as bob:
        bob.accept("*")
        with pytest.raises(entlink.EntlinkError) as raised:
            bob.receive(timeout_s=0.01)
    assert isinstance(raised.value, TimeoutError)


def test_an_exit_without_closing_leaves_a_measured_order_running(cluster):
    script = (
        f"import entlink, sys; client = entlink.Client({str(cluster.credential('a', 'alice'))!r});"
        "client.connect().create_measure("
        "'b', 'bob', pairs=999, min_fidelity=0.9, deadline_ms=1e6, id='key'); sys.exit(3)"
    )
    with Client(cluster.credential("b", "bob")) as bob, ThreadPoolExecutor(1) as thread:
        bob.accept("a/alice")
        assert subprocess.call([sys.executable, "-c", script]) == 3
        thread.submit(list, bob.receive())
        with Client(cluster.credential("a", "alice")) as alice:
            order = alice.resume("key")
            assert sum(map(len, order)) == 999 and order.outcome().fulfilled
