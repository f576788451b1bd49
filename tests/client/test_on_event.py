"""A blocking client's `on_event` runs beside the program's other threads, and stops none."""

import threading
from contextlib import ExitStack, contextmanager

import entlink
from entlink.client import events
from entlink.wire import client_messages as wire
from tests.client.test_lifetime import Node, decode, in_background
from tests.support.cluster import PATIENCE_S, eventually

TERMS = entlink.Terms("measure", 9, 0.9, 50)


@contextmanager
def stuck_client():
    """Its `on_event` waits until `go_on` is set, as for a lock that the program has."""
    is_in, go_on = threading.Event(), threading.Event()

    def on_event(event):
        if isinstance(event, events.Answered):
            is_in.set()
            go_on.wait()

    with ExitStack() as stack:
        node = Node(stack)
        client = stack.enter_context(node.client(on_event=on_event))
        stack.callback(go_on.set)
        client._act(lambda: client.session.ask(wire.GetLinks, entlink.now_ns()))
        lines = stack.enter_context(node.line.makefile("rb", buffering=0))
        node.line.sendall(b'{"type":"ok","ref":%d}\n' % decode(lines.readline()).ref)
        assert is_in.wait(PATIENCE_S)
        yield client, go_on, lines


def test_a_call_that_does_not_wait_returns_but_writes_nothing_until_on_event_is_done():
    with stuck_client() as (client, go_on, lines):
        ask = lambda: client.session.ask(wire.GetLinks, entlink.now_ns())  # noqa: E731
        assert in_background(lambda: client._act(ask))() is None
        assert client.session.outbox.due_at == 0
        go_on.set()
        assert type(decode(lines.readline())) is wire.GetLinks


def test_an_order_keeps_its_deadline_while_on_event_waits_for_its_caller():
    with stuck_client() as (client, _, _):
        error = in_background(lambda: client.create("b", "bob", TERMS))
        assert isinstance(error(), entlink.Unanswered)


def test_a_call_that_on_event_may_not_make_sends_nothing():
    errors = []

    def on_event(event):
        if isinstance(event, events.Answered):
            for call in lambda: client.create("b", "bob", TERMS), lambda: client.cancel("1"):
                try:
                    call()
                except entlink.InvalidRequest as error:
                    errors.append(error)

    with ExitStack() as stack:
        node = Node(stack)
        client = stack.enter_context(node.client(on_event=on_event))
        lines = stack.enter_context(node.line.makefile("rb", buffering=0))
        client._act(ask := lambda: client.session.ask(wire.GetLinks, entlink.now_ns()))
        node.line.sendall(b'{"type":"ok","ref":%d}\n' % decode(lines.readline()).ref)
        eventually(lambda: len(errors) == 2)
        client._act(ask)
        assert type(decode(lines.readline())) is wire.GetLinks


def test_a_call_on_qubits_that_on_event_may_not_make_is_not_sent(cluster):
    errors, qubits = [], []

    def on_event(_):
        try:
            while qubits:
                with client.program() as p:
                    p.x(qubits.pop())
        except entlink.InvalidRequest as error:
            errors.append(error)

    with entlink.Client(cluster.credential("a", "alice"), on_event=on_event) as client:
        with client.program() as p:
            qubit = p.new()
        qubits.append(qubit)
        eventually(lambda: client.links() and errors)
        with client.program() as p:
            bits = p.measure(qubit)
        assert bits in ([0], [1])
