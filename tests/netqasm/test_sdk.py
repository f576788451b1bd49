"""Each option of the SDK does what its authors say, or fails with an error that names it."""

import pytest
from msgspec.structs import replace

from entlink.model.processor import ProcessorSettings
from tests.netqasm.running import command, fidelity, run, write
from tests.netqasm.test_command import CERTAIN, keep_and_measure, pair_of, party
from tests.support.cluster import FAST

HERS, HIS = 'Socket("alice", "bob")', 'Socket("bob", "alice")'
TRIES = "min_fidelity_all_at_end=0, max_tries=200"


def one_by_one(role, peers, verb, rounds, options="", socket="", first=""):
    return f"""
        sockets, bits = {{name: EPRSocket(name, {socket}) for name in {peers}}}, {{}}
        with NetQASMConnection("{role}", epr_sockets=[*sockets.values()], {options}) as conn:
            {first}
            for _ in range({rounds}):
                for name, epr in sockets.items():
                    bit = epr.{verb}_keep()[0].measure()
                    conn.flush()
                    bits.setdefault(name, []).append(int(bit))
        return bits
    """


def on(cluster, **nodes):
    return (
        "--dir",
        cluster.layout.directory,
        "--app=alice",
        *map("--node=%s=%s".__mod__, nodes.items()),
    )


def failure(folder, *options):
    done = command(folder, *options)
    assert done.returncode == 1 and "Traceback" not in done.stderr, done.stderr
    return done.stderr


def test_both_ends_are_told_the_same_duration_of_each_pair(tmp_path):
    read = "(20); conn.flush(); return [r.generation_duration for r in rs]"
    bodies = (f"rs = epr.{verb}_measure{read}" for verb in ("create", "recv"))
    results, _ = run(pair_of(tmp_path, *bodies))
    assert results["alice"] == results["bob"]


@pytest.mark.parametrize("is_open", [True, False])
def test_a_pair_meets_the_minimum_of_the_receiving_socket_too(tmp_path, is_open):
    (tmp_path / "network.yaml").write_text(
        "links:\n- {node_name1: a, node_name2: b, fidelity: 0.7}\n"
        "- {node_name1: b, node_name2: a, fidelity: 0.7}\n"
    )
    meet = 'Socket("a", "b")', 'Socket("b", "a")'
    hers = one_by_one("a", ["b"], "create", 1, first=meet[0] * is_open)
    his = one_by_one("b", ["a"], "recv", 1, socket="min_fidelity=95", first=meet[1] * is_open)
    if not is_open:
        hers, his = hers.replace("return bits", meet[0]), f"\n        {meet[1]}{his}"
    cause = "fidelity_unreachable" if is_open else "b asks for a fidelity of 0.95"
    assert cause in failure(write(tmp_path, a=hers, b=his))


def test_roles_of_one_qubit_get_their_pairs(tmp_path):
    hers = one_by_one("a", ["b"], "create", 10, "max_qubits=1, node_name='delft'")
    write(tmp_path, a=hers, b=one_by_one("b", ["a"], "recv", 10, "max_qubits=1"))
    results, _ = run(tmp_path, "--node=a=delft")
    assert results["a"]["b"] == results["b"]["a"]


def test_two_roles_at_one_node_each_get_their_own_pairs(tmp_path):
    roles = {name: one_by_one(name, ["a"], "recv", 10) for name in "bc"}
    folder = write(tmp_path, a=one_by_one("a", [*roles], "create", 10), **roles)
    results, _ = run(folder, "--node=c=b", "--timeout=20")
    assert results["a"] == {name: results[name]["a"] for name in roles}


@pytest.mark.parametrize("room", [2, 7])
def test_pairs_that_come_early_leave_their_receiver_its_room(make_cluster, tmp_path, room):
    settings = ProcessorSettings(qubits_per_application=room, decay_ms=None)
    cluster = make_cluster(
        {("a", "b"): replace(FAST, fidelity=1, decay_ms=1e12)}, processor=settings
    )
    his = one_by_one("b", ["a"], "recv", 12, first="import time; time.sleep(1)")
    folder = write(tmp_path, a=one_by_one("a", ["b"], "create", 12), b=his)
    results, _ = run(folder, *on(cluster))
    assert results["a"]["b"] == results["b"]["a"]


def test_a_slow_link_holds_up_no_other(make_cluster, tmp_path):
    slow = replace(FAST, emitters=1, attempt_hz=1, success_prob=0.002)
    cluster = make_cluster({("a", "b"): FAST, ("b", "c"): slow})
    write(
        tmp_path,
        a=party("a", "b", "import time; time.sleep(1); epr.create_measure(9); conn.flush(); 1 / 0"),
        b="import time; time.sleep(600)",
        c=party("c", "b", "epr.create_measure(9)"),
    )
    assert "a failed: division by zero" in command(tmp_path, *on(cluster), "--timeout=3600").stderr


def test_a_requester_orders_no_pair_for_longer_than_its_timeout(make_cluster, tmp_path):
    cluster = make_cluster({("a", "b"): replace(FAST, emitters=1, attempt_hz=1, success_prob=1)})
    folder = write(tmp_path, a=party("a", "b", "epr.create_measure()"), b="pass")
    assert "a got no pair with b" in failure(folder, *on(cluster), "--timeout=0.2")


def test_a_flush_need_not_block(tmp_path):
    hers = 'Socket("alice", "bob").recv(); return epr.create_keep()[0].measure()'
    his = (
        "done = []; q = epr.recv_keep()[0]; "
        "conn.flush(block=False, callback=lambda: done.append(1)); "
        "bit = q.measure(); conn.flush(block=False, callback=lambda: done.append(2)); "
        'line = Socket("bob", "alice"); line.send("go"); conn.block(); return [int(bit), *done]'
    )
    results, _ = run(pair_of(tmp_path, hers, his), "--timeout=20")
    assert results["bob"] == [results["alice"], 1, 2]


def test_gates_that_were_compiled_for_nv_centres_do_the_same(tmp_path):
    body = """
        import random
        from netqasm.sdk.transpile import NVSubroutineTranspiler
        states = []
        for compiler in None, NVSubroutineTranspiler:
            rng = random.Random(1)
            with NetQASMConnection("alice", compiler=compiler) as conn:
                qubits = [Qubit(conn) for _ in range(2)]
                for gate in rng.choices([*"XYZHK", "cnot", "cphase", "rot_Y"], k=60):
                    first, second = rng.sample(qubits, 2)
                    getattr(first, gate)(*{"c": [second], "r": [3, 4]}.get(gate[0], []))
                states.append(get_qubit_state(qubits))
        return (states[0] @ states[1]).trace().real
    """
    assert run(write(tmp_path, alice=body))[0]["alice"] == CERTAIN


def test_states_are_read_in_the_order_given_and_measured_ones_stay(tmp_path):
    body = """
        with NetQASMConnection("alice") as conn:
            first, second = Qubit(conn), Qubit(conn)
            first.H(), second.K(), second.Z()
            first.measure(basis=QubitMeasureBasis.X, inplace=True)
            second.measure(basis=QubitMeasureBasis.Y, inplace=True)
            return get_qubit_state([second, first])
    """
    assert fidelity(run(write(tmp_path, alice=body))[0]["alice"], [1, 1, -1j, -1j]) == CERTAIN


def test_a_seed_fixes_a_lone_roles_bits_which_it_can_return_as_an_array(tmp_path):
    body = """
        import collections, numpy
        with NetQASMConnection("alice") as conn:
            bits = conn.new_array(64)
            for index in range(64):
                (qubit := Qubit(conn)).H()
                qubit.measure(bits.get_future_index(index))
        return bits, collections.deque([{numpy.longdouble(0.5)}])
    """
    first, second = (run(write(tmp_path, alice=body))[0]["alice"] for _ in range(2))
    assert first == second and {*first[0]} == {0, 1} and first[1] == [[0.5]]


@pytest.mark.parametrize(
    ("hers", "his", "cause"),
    [
        ("pass", "epr.recv_keep()", "bob waits for alice to create a pair, but that role has"),
        (keep_and_measure("create", 9), "pass", "alice waits for bob to receive its pairs, but"),
        ("pass", "epr.recv_keep(); conn.flush(False); import time; time.sleep(600)", "has ended"),
        ('Socket("alice", "bob")', 'Socket("bob", "alice").recv()', "for alice, which has ended"),
        ("pass", 'Socket("bob", "alice")', "for alice, which has ended"),
        (
            'global s; s = Socket("A", "B")',
            'Socket("B", "A").recv()',
            "for A, which has ended",
        ),
        (
            'BroadcastChannel("alice", ["bob"])',
            'BroadcastChannel("bob", ["alice"]).recv()',
            "for alice, which has ended",
        ),
        ('Socket("alice", "bob").recv()', 'Socket("bob", "alice").recv()', "all others wait"),
        (f"Qubit(conn); conn.flush(False); {HERS}.recv()", f"{HIS}.recv()", "all others wait"),
        (f"{HERS}.wait()", f"{HIS}.recv()", "all others wait"),
        (
            "epr.recv_keep(); q = Qubit(conn); [(q.X(), conn.flush(False)) for _ in range(1100)]",
            "epr.recv_keep()",
            "all others wait",
        ),
        ("epr.recv_keep(); conn.flush(False)", "epr.recv_keep()", "pair, and all others wait"),
        (f"epr.create_keep(); {HERS}.recv()", "epr.recv_keep()", "all others wait"),
        (f"{HERS}.recv(timeout=3600)", HIS, "for bob, which has ended"),
        (f"epr.create_keep({TRIES})", "epr.recv_keep()", "the same `min_fidelity_all_at_end`"),
        (f"epr.create_keep(2, {TRIES})", f"epr.recv_keep({TRIES})", "and `number`"),
        ("pass", 'Socket("bob", "carol")', "for carol, which has ended"),
        ("epr.create_measure()", "epr.recv_keep()", "alice has created a pair for it to measure"),
        ("epr.create_keep()", "epr.recv_measure()", "alice has created a pair for it to keep"),
        ("return object()", "pass", "JSON cannot hold the `object`"),
        ('return {1: 0, "1": 1}', "pass", "two keys that are the same"),
        (
            "from netqasm.lang.ir import BreakpointAction as B; conn.insert_breakpoint(B.NOP)",
            "pass",
            "`insert_breakpoint` is not served",
        ),
    ],
)
def test_a_role_that_cannot_go_on_ends_at_once_and_says_why(tmp_path, hers, his, cause):
    assert cause in failure(pair_of(tmp_path, hers, his), "--timeout=3600")


def test_inputs_are_read_as_netqasm_writes_them_and_logs_outlive_a_failure(tmp_path):
    (tmp_path / "a.yaml").write_text("bases: !!python/tuple [X, Z]\nphase: !!python/complex '1j'\n")
    (tmp_path / "app_a.py").write_text(
        "from netqasm.logging.output import get_new_app_logger\n"
        "def main(app_config, bases, phase):\n"
        "    get_new_app_logger('a', app_config.log_config).log(f'{bases[:0]} {phase}')\n"
        "    1 / 0\n"
    )
    assert command(tmp_path, "--logs", logs := tmp_path / "logs").returncode == 1
    assert "() 1j" in "".join(path.read_text() for path in logs.iterdir())


def test_a_callbacks_flush_follows_what_was_posted_before_it(tmp_path):
    body = """
        import threading
        bits, posted = [], threading.Event()
        with NetQASMConnection("alice") as conn:
            qubit = Qubit(conn)
            measure = lambda: (posted.wait(), bits.append(qubit.measure()), conn.flush(False))
            conn.flush(block=False, callback=measure)
            qubit.X()
            conn.flush(block=False)
            posted.set()
            conn.block()
        return bits
    """
    assert run(write(tmp_path, alice=body))[0]["alice"] == [1]
    blocking = body.replace("flush(False)", "flush()")
    assert run(write(tmp_path, alice=blocking))[0]["alice"] == [1]


def test_a_careless_application_runs_too(tmp_path):
    hers = """
        import enum
        line, epr = Socket("A", "B"), EPRSocket("b")
        conn = NetQASMConnection("a", epr_sockets=[epr])
        bit = epr.create_keep()[0].measure()
        conn.flush(block=False, callback=lambda: line.send("made"))
        return bit, enum.Flag("Kind", "ONE").ONE
    """
    his = one_by_one("b", ["a"], "recv", 1, "max_qubits=255", first='Socket("B", "A").recv()')
    results, _ = run(write(tmp_path, a=hers, b=his, c="pass"), "--node=c=b", "--timeout=20")
    assert results["a"] == [*results["b"]["a"], "Kind.ONE"]
