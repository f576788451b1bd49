"""Ctrl-C strikes a blocking call, at each of the library's lines in turn."""

import ctypes
import itertools
import signal
import socket
import subprocess
import sys
import threading
from contextlib import contextmanager, suppress

import msgspec
import pytest

from entlink import Client, Credential, Cursor, InvalidRequest, NoOrder, Terms, now_ns
from entlink.client import connection, questions
from entlink.model.orders import Quote
from entlink.model.physics import Calibration
from entlink.model.time import SECOND
from entlink.wire import client_messages as wire
from tests.support.cluster import eventually
from tests.support.scripted_node import INCOMING, KEEP, MEASURE, OWN, Script, lost, measured, stored

LINK = Calibration(8, 8, 5, 100_000, 5e-4, 0.98, 500)
LEG = Terms("keep", 2, 0.3, 60_000, together=True, hold_ms=30_000, start_ms=0, round=0)
decode = msgspec.json.Decoder(wire.Request).decode
encode_lines = msgspec.json.Encoder().encode_lines


def chosen(name):
    return msgspec.structs.replace(stored(name, 0, 2, now_ns(), within_ns=60 * SECOND), chosen=True)


class Node:
    """It gives each order its two pairs at once, and keeps all requests by their type."""

    def __init__(self, server):
        self.credential = Credential("alice", "a", *server.getsockname(), "secret")
        self.heard = {}
        self._server = server

    def serve(self):
        with suppress(OSError):  # The test is over.
            while True:
                stream = self._server.accept()[0]
                with stream, stream.makefile("rb") as lines, suppress(ConnectionError):
                    for request in map(decode, lines):
                        self.heard.setdefault(type(request), []).append(request)
                        stream.sendall(encode_lines(self._answers(request)))

    def _answers(self, request):
        match request:
            case wire.Hello():
                return [wire.Welcome("a", wire.VERSION)]
            case wire.GetLinks(ref=ref):
                return [wire.Links(ref, [wire.Neighbour("b", LINK, "idle")])]
            case wire.GetReceiver(ref=ref):
                return [wire.Receiver(ref)]
            case wire.GetQuote(ref=ref):
                return [wire.Quoted(ref, Quote(0.99))]
            case wire.Order():
                name = f"a/alice/{request.id}"
                pairs = stored(name, 0, 2, now_ns(), within_ns=60 * SECOND)
                return [wire.Acknowledged(name, 0.99, opened=1), pairs, wire.Complete(name, 2)]
            case wire.Choose():
                return [chosen(request.order)]
            case wire.Resume(take_over=True, claim=claim):
                order = {"peer": "b", "terms": MEASURE, "remaining_ms": 60_000, "opened": 1}
                return [wire.Status(OWN, "running", holding=True, claim=claim, **order)]
            case wire.Accept(ref=ref, again=False):
                pairs = stored(INCOMING, 0, 2, now_ns(), within_ns=60 * SECOND)
                leg = wire.Incoming(INCOMING, "b", LEG, (), opened=1)
                return [leg, pairs, chosen(INCOMING), wire.Ok(ref)]
            case wire.Ack(through=2) | wire.Resume(through=2) if request.order == INCOMING:
                return [wire.Ended(INCOMING, "failed" if request.lost else "fulfilled", through=2)]
            case wire.Verdict():
                return [wire.Recorded(request.order)]
            case wire.Sync(ref=ref) | wire.Accept(ref=ref):
                return [wire.Ok(ref)]
        return []

    def said(self, *kinds):
        return [request for kind in kinds for request in self.heard.get(kind, ())]


@pytest.fixture
def node(monkeypatch):
    monkeypatch.setattr(connection, "REDIAL_S", 0.001)
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        node = Node(server)
        threading.Thread(target=node.serve, daemon=True).start()
        yield node
        server.shutdown(socket.SHUT_RDWR)


@pytest.fixture(autouse=True)
def no_error_stays_current(request):
    """A tracer that strikes at the end of an `except` clause leaves that error current for good."""
    request.addfinalizer(lambda: ctypes.pythonapi.PyErr_SetHandledException(None))


@contextmanager
def interrupt_at(line_count, unless=bool, error=KeyboardInterrupt):
    """Yields a list, which gets an item if the library has run so many lines."""
    lines, struck = itertools.count(), []

    def trace(frame, event, _):
        name = frame.f_code.co_filename
        if "entlink/client/" not in name:
            return None
        if event == "line" and next(lines) == line_count and not unless():
            struck.append(f"{name}:{frame.f_lineno}")
            raise error
        return trace

    earlier = sys.gettrace()
    sys.settrace(trace)
    try:
        with suppress(error):
            yield struck
    finally:
        sys.settrace(earlier)


def placed(client):
    return client.create("b", "bob", Terms("keep", 2, 0.9, 60_000, hold_ms=1000), id="1")


@pytest.mark.parametrize("error", [KeyboardInterrupt, TimeoutError])
def test_the_node_hears_the_outcome_wherever_a_delivery_is_interrupted(node, error):
    for line_count in itertools.count():
        node.heard.clear()
        with Client(node.credential) as client:
            order = placed(client)
            with interrupt_at(line_count, error=error) as struck:
                next(order)
            with client._lock:
                client.session.abandon(order._order, now_ns())
            state = order.outcome().state
            eventually(lambda: node.said(wire.Verdict))
            assert {verdict.outcome for verdict in node.said(wire.Verdict)} == {state}, struck
            if state == "fulfilled":
                assert node.said(wire.Ack, wire.Resume)[-1].through == 2, struck
        if not struck:
            break
    assert line_count > 50


@pytest.mark.parametrize("is_late", [False, True])
@pytest.mark.parametrize("terms", [KEEP, MEASURE])
def test_an_order_goes_on_to_its_outcome_wherever_a_delivery_is_interrupted(terms, is_late):
    for line_count in itertools.count():
        script = Script()
        order = script.acknowledged(terms)
        if terms is KEEP:
            script.say(stored(OWN, 0, 1, script.now))
        else:
            script.say(measured(OWN, 0, 1), lost(OWN, 1, 1), measured(OWN, 2, 1))
        script.now += is_late * SECOND // 10
        with interrupt_at(line_count) as struck:
            while script.take(order):
                pass
        script.session.interrupted(script.now)
        with interrupt_at(10_000) as spun:
            script.connect()
            script.wait(SECOND)
        assert not spun and order.outcome, struck
        while script.take(order):
            pass
        missed = [run.position for run in order.cursor.lost]
        if terms is MEASURE:
            assert (order.cursor.through, missed) == (3, [1]), struck
        else:
            assert order.cursor.through == 1 and (missed or not is_late), struck
        if not struck:
            break
    assert line_count > 50


def test_a_release_outlasts_an_interrupt_of_its_write(node, monkeypatch):
    def interrupt(_):
        raise KeyboardInterrupt

    with Client(node.credential) as client:
        block = next(placed(client))
        monkeypatch.setattr(client._connection._line, "write", interrupt)
        with pytest.raises(KeyboardInterrupt):
            client.release(block)
        eventually(lambda: node.said(wire.Release))
        assert node.said(wire.Release)[0].pairs == block.ids


@pytest.mark.parametrize("is_alarm", [False, True])
@pytest.mark.parametrize("error", [TypeError, NoOrder])
def test_only_a_handlers_error_costs_the_connection(node, monkeypatch, is_alarm, error):
    def fail(*unused):
        del unused
        raise error

    def actions():
        yield wire.Rotation("pair", "x", 0) if is_alarm else len(None)

    former = signal.signal(signal.SIGUSR1, fail)
    try:
        with Client(node.credential) as client:
            breaks = []
            monkeypatch.setattr(client._connection, "start_afresh", lambda: breaks.append(1))
            with pytest.raises(TypeError):
                client.operate(None)
            with pytest.raises(InvalidRequest):
                client.receive()
            assert not breaks
            monkeypatch.setattr(questions, "check", lambda _: signal.raise_signal(signal.SIGUSR1))
            with pytest.raises(error if is_alarm else TypeError):
                client.operate(actions())
            assert bool(breaks) == is_alarm
    finally:
        signal.signal(signal.SIGUSR1, former)


def test_a_handler_that_has_interrupted_a_call_cannot_wait(node, monkeypatch):
    def handler(_):
        monkeypatch.undo()
        client.links()

    with Client(node.credential) as client:
        monkeypatch.setattr(questions, "check", handler)
        with pytest.raises(InvalidRequest, match="signal's handler"):
            client.links()
        assert client.links()


def test_an_alarm_just_after_a_write_is_not_taken_for_a_full_socket(node):
    class Ringing(socket.socket):
        __slots__ = ()

        def send(self, data):
            self.__class__ = socket.socket
            self.send(data)
            raise TimeoutError

    with Client(node.credential) as client:
        block = next(placed(client))
        with client._lock, pytest.raises(TimeoutError):
            client._connection._line._sock.__class__ = Ringing
            client.release(block)


def test_an_order_that_reached_the_node_gets_a_verdict_wherever_its_placing_is_interrupted(node):
    """Once the order is acknowledged, an interrupt is like one just after the call."""

    def is_acknowledged():
        return (order := client.session.open_order(OWN)) and order.chance

    for line_count in itertools.count():
        with Client(node.credential) as client:
            node.heard.clear()
            with interrupt_at(line_count, unless=is_acknowledged) as struck:
                placed(client)
            if not struck:
                break
            eventually(lambda: client.session.open_order(OWN) is None)
            eventually(lambda: node.said(wire.Verdict) or not node.said(wire.Order))
    assert line_count > 50


def test_an_order_is_let_go_wherever_its_resuming_is_interrupted(node):
    """Otherwise the client could not resume it again, and closing would cancel it."""

    def is_answered():
        return (order := client.session.open_order(OWN)) and order.holding

    for line_count in itertools.count():
        client = Client(node.credential).connect()
        client.session.show_life()
        with interrupt_at(line_count, unless=is_answered) as struck:
            client.resume(Cursor(OWN, "b"))
        is_open = client.session.open_order(OWN) is not None
        client.close(detach=True)
        assert is_open != bool(struck), struck
        if not struck:
            break
    assert line_count > 50


def test_a_client_can_close_wherever_a_detach_is_interrupted():
    for line_count in itertools.count():
        script = Script()
        order, session = script.acknowledged(MEASURE), script.session
        with interrupt_at(line_count) as struck:
            session.detach(order, script.now)
        session.interrupted(script.now)
        session.close(script.now, detach=True)
        assert session.open_order(OWN) is None and order.detached, struck
        if not struck:
            break
    assert line_count > 20


def test_every_set_that_was_taken_is_released_wherever_a_group_is_interrupted(node):
    terms = {"pairs": 2, "min_fidelity": 0.3, "deadline_ms": 60_000, "hold_ms": 30_000}
    for line_count in itertools.count():
        with Client(node.credential) as client:
            node.heard.clear()
            client.session.show_life()
            with interrupt_at(line_count) as struck:
                client.create_group([("b", "bob")], confidence=0.5, **terms)
            if not struck:
                break
            for _ in range(2):  # A new connection repeats questions before releases.
                client.links()
            assert not client.session._orders.open, struck
            is_taken = any(ack.through and not ack.lost for ack in node.said(wire.Ack, wire.Resume))
            assert node.said(wire.Release) or not is_taken, struck
    assert line_count > 500


def test_a_set_is_either_released_or_returned_later_wherever_its_receiver_is_interrupted(node):
    for line_count in itertools.count():
        with Client(node.credential) as client:
            client.accept("b/bob")
            node.heard.clear()
            with interrupt_at(line_count) as struck:
                client.receive_group()
            if not struck:
                break
            groups = []
            for _ in range(4):  # Each question lets the node answer what was sent before it.
                with suppress(NoOrder):
                    groups.append(client.receive_group(timeout_s=0))
                client.links()
            is_taken = any(ack.through and not ack.lost for ack in node.said(wire.Ack, wire.Resume))
            assert len(groups) + bool(node.said(wire.Release)) == 1 or not is_taken, struck
    assert line_count > 100


def test_no_signal_leaves_the_clients_lock_held():
    """On Python 3.14, some of these would leak the lock of a bare `with` block."""
    program = """if True:
        import signal, entlink
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        client = entlink.Client()
        def spin():
            while True:
                client.close()
        for _ in range(500):
            try:
                signal.setitimer(signal.ITIMER_REAL, 1e-4)
                spin()
            except KeyboardInterrupt:
                assert not client._lock._is_owned()
    """
    subprocess.run([sys.executable, "-c", program], check=True, timeout=120)
