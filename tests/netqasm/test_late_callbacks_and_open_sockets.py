"""Callbacks that wait behind one which flushes, and sockets that outlive their role."""

from threading import current_thread
from types import SimpleNamespace

import pytest

from entlink.netqasm.deadlocks import Deadlocks
from entlink.netqasm.roles import NetqasmRole
from entlink.netqasm.sockets import SocketHub
from tests.netqasm.running import run, write


@pytest.mark.parametrize(
    ("action", "store_array"),
    [
        ("pass", False),
        ("conn.flush()", False),
        ("conn.flush(False)", True),
        ("conn.flush(False)", False),
    ],
)
def test_a_callback_reads_its_own_subroutines_measurement(tmp_path, action, store_array):
    body = f"""
        import threading
        seen, posted = [], threading.Event()
        def first():
            posted.wait()
            {action}
        with NetQASMConnection("alice") as conn:
            Qubit(conn).measure()
            conn.flush(block=False, callback=first)
            for bit in (1, 0):
                qubit = Qubit(conn)
                if bit:
                    qubit.X()
                m = qubit.measure(store_array={store_array})
                conn.flush(block=False, callback=lambda m=m: seen.append(int(m)))
            posted.set()
            conn.block()
        return seen
    """
    assert run(write(tmp_path, alice=body))[0]["alice"] == [1, 0]


@pytest.mark.parametrize(("is_closed", "is_opener_known"), [(True, False), (False, True)])
def test_a_socket_with_a_name_of_its_own_ends_with_its_role(is_closed, is_opener_known):
    def socket(near, far):
        keys = {"key": (near, far, 0), "remote_key": (far, near, 0)}
        return SimpleNamespace(
            app_name=near, remote_app_name=far, id=0, use_callbacks=False, **keys
        )

    a, b = (NetqasmRole(name, 0, name, None, 32) for name in "ab")
    b.thread, b.has_ended = current_thread() if is_opener_known else None, True
    hub = SocketHub([a, b], Deadlocks())
    hers, his = socket("Alice", "Bob"), socket("Bob", "Alice")
    with pytest.raises(TimeoutError):
        hub.connect(hers, timeout=0)
    hub.connect(his)
    if is_closed:
        hub.disconnect(his)
    assert hub._has_ended(hers)
