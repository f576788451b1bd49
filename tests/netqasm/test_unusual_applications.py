"""Applications that use callbacks, threads, or all of their processor."""

import sys
from subprocess import PIPE, Popen

import pytest

from entlink.model.processor import ProcessorSettings
from tests.netqasm.running import command, run, write
from tests.netqasm.test_command import pair_of
from tests.netqasm.test_sdk import HERS, HIS, on
from tests.support.cluster import FAST


@pytest.mark.parametrize(
    ("action", "count"),
    [
        ("pass", 300),
        ("conn.flush()", 300),
        ("conn.flush(False)", 3),
        ("conn.flush(False)", 300),
    ],
)
def test_callbacks_run_one_after_another(tmp_path, action, count):
    body = f"""
        import functools, threading
        seen, posted = [], threading.Event()
        def done(number):
            posted.wait()
            {action}
            seen.append(number)
        with NetQASMConnection("alice") as conn:
            qubit = Qubit(conn)
            for number in range({count}):
                qubit.X()
                conn.flush(block=False, callback=functools.partial(done, number))
            posted.set()
            conn.block()
        return seen
    """
    assert run(write(tmp_path, alice=body))[0]["alice"] == [*range(count)]


@pytest.mark.parametrize("timeout", [60, None])
def test_two_threads_of_a_role_can_share_a_socket(tmp_path, timeout):
    body = f"""
        import threading, time
        def helper():
            line = Socket("helper", "main", timeout=60)
            time.sleep(1)
            line.send("done")
            threading.Event().wait()
        threading.Thread(target=helper, daemon=True).start()
        return Socket("main", "helper", timeout=60).recv(timeout={timeout})
    """
    assert run(write(tmp_path, alice=body))[0]["alice"] == "done"


def test_a_deadlock_ends_though_a_role_joins_its_own_thread(tmp_path):
    hers = f"import threading; t = threading.Thread(target={HERS}.recv); t.start(); t.join()"
    done = command(pair_of(tmp_path, hers, f"{HIS}.recv()"))
    assert done.returncode == 1 and "all others wait" in done.stderr


def test_a_wait_on_an_own_queue_is_no_deadlock_while_a_thread_may_end_it(tmp_path):
    hers = (
        "import queue, threading; q = queue.Queue(); threading.Timer(2.5, q.put, ['hi']).start(); "
        f"line = {HERS}; line.send(q.get())"
    )
    done = command(pair_of(tmp_path, hers, f"{HIS}.recv()"))
    assert done.returncode == 0, done.stderr


@pytest.mark.parametrize("wait", ["Queue().get()", "(lock := Lock()).acquire(), lock.acquire()"])
@pytest.mark.parametrize(
    "his", [f"{HIS}.recv()", f"line = {HIS}"], ids=["he waits", "he has ended"]
)
def test_a_deadlock_ends_though_a_role_waits_on_its_own_queue_or_lock(tmp_path, wait, his):
    hers = f"from queue import Queue; from threading import Lock; line = {HERS}; {wait}"
    folder = pair_of(tmp_path, hers, his)
    with Popen([sys.executable, "-m", "entlink", "netqasm", "run", folder], stderr=PIPE) as running:
        try:
            assert b"all others wait" in running.communicate(timeout=60)[1]
        finally:
            running.terminate()
            running.communicate()


def test_a_message_that_an_unlisted_thread_will_send_is_no_deadlock(tmp_path):
    late = "_thread.start_new_thread(lambda: (time.sleep(1.6), line.send('late')), ())"
    his = f"import _thread, time; line = {HIS}; {late}; line.recv()"
    run(pair_of(tmp_path, f"line = {HERS}; line.send(line.recv())", his))


@pytest.mark.parametrize("start", ["Thread(target=late).start()", "start_new_thread(late, ())"])
def test_an_event_that_a_timer_will_set_is_no_deadlock(tmp_path, start):
    hers = f"""
        from _thread import start_new_thread
        from threading import Event, Thread
        from time import sleep
        line, event = {HERS}, Event()
        late = lambda: (sleep(3.5), event.set())
        {start}, event.wait(), line.send("late")
    """
    assert "late" in run(pair_of(tmp_path, hers, f"return {HIS}.recv()"))[0].values()


@pytest.mark.parametrize("declared", [31, 32])
def test_early_pairs_leave_a_role_the_qubits_that_it_declared(make_cluster, tmp_path, declared):
    cluster = make_cluster({("a", "b"): FAST})
    hers = """
        epr, line = EPRSocket("b"), Socket("a", "b")
        with NetQASMConnection("a", epr_sockets=[epr]) as conn:
            for _ in range(2):
                epr.create_keep()[0].measure()
                conn.flush()
        line.send("made")
        line.recv()
    """
    his = f"""
        import contextlib
        epr, word = EPRSocket("a"), None
        with NetQASMConnection("b", epr_sockets=[epr], max_qubits={declared}) as conn:
            line = Socket("b", "a")
            with contextlib.suppress(TimeoutError):
                word = line.recv(timeout=1)
            for qubit in [Qubit(conn) for _ in range(31)]:
                qubit.measure()
            conn.flush()
            for _ in range(2):
                epr.recv_keep()[0].measure()
                conn.flush()
        line.send(word or line.recv())
    """
    run(write(tmp_path, a=hers, b=his), *on(cluster))


@pytest.mark.parametrize("wait", ["line.recv(timeout=1000)", "heard.wait()"])
def test_a_receiver_that_declares_nothing_gets_early_pairs_on_five_qubits(
    make_cluster, tmp_path, wait
):
    settings = ProcessorSettings(qubits_per_application=5)
    cluster = make_cluster({("a", "b"): FAST}, processor=settings)
    meet = "import sys, threading; heard = vars(sys).setdefault('heard', threading.Event()); line ="
    hers = f"{meet} {HERS}; epr.create_keep(); conn.flush(); line.send('made'); heard.set()"
    folder = pair_of(tmp_path, hers, f"{meet} {HIS}; {wait}; epr.recv_keep()")
    run(folder, *on(cluster, alice="a", bob="b"), "--timeout=3600")
