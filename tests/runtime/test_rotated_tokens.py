"""A connection outlasts a rotation only if its client has the new token."""

import queue
import shutil
import threading
from contextlib import closing

import pytest

from entlink import Client
from entlink.runtime.config import changes
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from tests.support.cluster import CHAIN, PATIENCE_S
from tests.support.commands import command


@pytest.mark.parametrize(("workers", "tls"), [(1, True), (2, False)])
def test_a_client_with_the_rewritten_credential_stays_connected(tmp_path, workers, tls):
    def note_drop(event):
        if type(event).__name__ == "Disconnected":
            was_dropped.set()

    was_dropped = threading.Event()
    layout, events = create_network(tmp_path / "net", CHAIN, {"b": ["bob"]}, tls=tls), []
    changes.set_workers(layout, ["b"], workers)
    stale = shutil.copy(path := layout.credential("b", "bob"), tmp_path)
    with Supervisor(layout) as supervisor:
        supervisor.wait_ready()
        bob = Client(path, timeout_s=PATIENCE_S, on_event=events.append)
        thief = Client(stale, timeout_s=PATIENCE_S, on_event=note_drop).connect()
        with bob, closing(thief):
            for phase in "prepare", "switch", "retire":
                for peer in "acac":  # These also leave no ping unanswered.
                    assert bob.open_orders(peer) == thief.open_orders(peer) == []
                assert command(layout, "rotate", phase) == command(layout, "reload") == 0
            assert bob.open_orders() == []
            assert "Disconnected" not in [type(event).__name__ for event in events]
            assert was_dropped.wait(PATIENCE_S)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its certificate has been retired")
def test_a_tls_connection_outlasts_two_rotations(tmp_path):
    layout, events = create_network(tmp_path, CHAIN, {"b": ["bob"]}, tls=True), queue.Queue()
    path = layout.credential("b", "bob")
    with Supervisor(layout) as supervisor:
        supervisor.wait_ready()
        with Client(path, timeout_s=PATIENCE_S, on_event=events.put) as bob:
            for phase in ("prepare", "switch", "retire") * 2:
                assert command(layout, "rotate", phase) == command(layout, "reload") == 0
                assert bob.links() and bob.links()
            with pytest.raises(queue.Empty):
                while True:
                    assert type(events.get(timeout=PATIENCE_S)).__name__ != "Disconnected"
