"""More blocking clients than threads."""

import sys
import threading
from contextlib import ExitStack, suppress

import pytest

from entlink import ClientClosed
from entlink.client import events, threads
from tests.client.test_lifetime import Node
from tests.support.cluster import PATIENCE_S


def client_threads():
    return {thread for thread in threading.enumerate() if thread.name == "entlink client"}


def test_a_crowd_of_clients_has_a_bounded_number_of_threads_and_leaves_none():
    before = client_threads()
    with ExitStack() as stack:
        node = Node(stack)
        for _ in range(50):
            stack.enter_context(node.client())
        assert 0 < len(client_threads() - before) <= 32
    assert client_threads() <= before


@pytest.fixture
def node_of_one_thread(monkeypatch):
    monkeypatch.setattr(threads, "MAX_THREADS", 1)
    monkeypatch.setattr(threads._pool, "threads", [])
    with ExitStack() as stack:
        yield Node(stack)


def test_a_client_that_exits_leaves_its_thread_to_the_others(node_of_one_thread):
    node, has_exited = node_of_one_thread, threading.Event()

    def exit_at_once(event):
        if isinstance(event, events.Connected):
            has_exited.set()
            sys.exit()

    with node.client() as staying:
        line = node.line
        with suppress(ClientClosed), node.client(on_event=exit_at_once):
            pass
        assert has_exited.wait(PATIENCE_S)
        node.line = line
        node.hang_up()
        assert node.take().client == staying.session.client_id
