"""What the examples leave out: other requests and gates, running networks, and bad input."""

import signal
from contextlib import ExitStack

import pytest

from tests.netqasm.running import INSTALLED, command, fidelity, run, write

CERTAIN = pytest.approx(1, abs=1e-5)


def party(role, peer, body):
    opening = (
        f'epr = EPRSocket("{peer}")\nwith NetQASMConnection("{role}", epr_sockets=[epr]) as conn:\n'
    )
    return opening + "".join(f"    {line}\n" for line in body.split("; "))


def pair_of(folder, hers, his):
    return write(folder, alice=party("alice", "bob", hers), bob=party("bob", "alice", his))


def keep_and_measure(verb, number):
    return (
        f"bits = conn.new_array({number}); "
        "measure = lambda _, q, i: q.measure(bits.get_future_index(i)); "
        f"epr.{verb}_keep({number}, sequential=True, post_routine=measure); "
        "conn.flush(); return list(bits)"
    )


def test_remote_state_preparation(tmp_path):
    results, _ = run(
        pair_of(
            tmp_path,
            "r = epr.create_rsp(basis_local=EprMeasBasis.X)[0]; "
            "conn.flush(); return r.measurement_outcome",
            "q = epr.recv_rsp()[0]; conn.flush(); return get_qubit_state(q)",
        )
    )
    assert fidelity(results["bob"], [1, (-1) ** results["alice"]]) == CERTAIN


def test_random_bases_agree_in_three_rounds_of_four(tmp_path):
    both = "random_basis_local=RandomBasis.XZ, random_basis_remote=RandomBasis.XZ"
    read = "conn.flush(); return [r.raw_measurement_outcome for r in rs]"
    requests = (
        f"rs = epr.create_measure(300, {both}); {read}",
        f"rs = epr.recv_measure(300); {read}",
    )
    results, _ = run(pair_of(tmp_path, *requests))
    assert 185 < sum(a == b for a, b in zip(results["alice"], results["bob"], strict=True)) < 265


@pytest.mark.parametrize("axes", ["XYX", "YZY", "ZXZ"])
def test_gates_and_measurements_in_other_bases(tmp_path, axes):
    body = f"""
        with NetQASMConnection("alice") as conn:
            bits = []
            for basis, gates in [("X", "H"), ("X", "XH"), ("Y", "K"), ("Y", "HTTZ")] * 5:
                q = Qubit(conn)
                for gate in gates + "X" * 250:  # more than fit in one program
                    getattr(q, gate)()
                axes = QubitMeasureAxes.{axes}
                bit = q.measure(basis=QubitMeasureBasis[basis], basis_rotation_axes=axes)
                conn.flush()
                bits.append(int(bit))
        return bits
    """
    assert run(write(tmp_path, alice=body))[0]["alice"] == [0, 1, 0, 1] * 5


def test_a_network_file_gives_the_links_their_fidelity(tmp_path):
    pair_of(tmp_path, keep_and_measure("create", 200), keep_and_measure("recv", 200))
    (tmp_path / "roles.yaml").write_bytes("\ufeffalice: Delft\r\nbob: The Hague\r\n".encode())
    link = "links:\n- {node_name1: Delft, node_name2: The Hague, fidelity: 0.7}\n"
    (tmp_path / "network.yaml").write_text(link)
    results, _ = run(tmp_path)
    assert 14 < sum(a != b for a, b in zip(results["alice"], results["bob"], strict=True)) < 72


def test_it_runs_on_a_running_network_which_shows_no_states(cluster, tmp_path):
    on = "--dir", cluster.layout.directory, "--app=alice"
    folder = pair_of(tmp_path, keep_and_measure("create", 100), keep_and_measure("recv", 100))
    results, _ = run(folder, *on, "--node=alice=a", "--node=bob=b")
    assert sum(a == b for a, b in zip(results["alice"], results["bob"], strict=True)) > 75
    results, _ = run(INSTALLED / "apps/dist_cnot", *on, "--node=controller=b", "--node=target=c")
    assert results["controller"]["final_state"] is None

    done = command(folder, *on, "--node=alice=a", "--node=bob=c")
    assert done.returncode == 1 and "no link joins their nodes a and c" in done.stderr


def test_a_role_that_waits_for_a_pair_in_vain_says_so(tmp_path):
    done = command(
        pair_of(tmp_path, "import time; time.sleep(600)", "epr.recv_keep()"), "--timeout=0.2"
    )
    assert done.returncode == 1 and "bob waited 0.2 s for alice to create" in done.stderr


def test_results_that_are_no_numbers_are_still_json(tmp_path):
    results, _ = run(write(tmp_path, alice='return float("nan"), complex(1, float("inf"))'))
    assert results["alice"] == ["nan", [1, "inf"]]


@pytest.mark.parametrize("name", ["SIGTERM", "SIGHUP"])
def test_a_signal_removes_the_network_and_its_secrets(tmp_path, monkeypatch, name):
    (scratch := tmp_path / "scratch").mkdir()
    monkeypatch.setenv("TMPDIR", str(scratch))
    number = signal.Signals[name].value
    body = f"import os, time; os.kill(os.getpid(), {number}); time.sleep(600)"
    with ExitStack() as stack:  # A child would inherit a signal that is ignored.
        stack.callback(signal.signal, number, signal.signal(number, signal.SIG_DFL))
        assert command(write(tmp_path, alice=body)).returncode == 128 + number
    assert not [*scratch.iterdir()]


@pytest.mark.parametrize(
    ("files", "option", "cause"),
    [
        ({}, "--seed=1", "has no app_ROLE.py"),
        ({"app_a.py": ""}, "--seed=1", "app_a.py has no function `main`"),
        ({"app_a.py": "", "a.yaml": "[1"}, "--seed=1", "a.yaml: "),
        ({"app_a.py": "", "roles.yaml": "- a"}, "--seed=1", "roles.yaml: Expected `object`"),
        ({"app_a.py": ""}, "--node=b=c", "is not ROLE=NODE"),
        ({"app_a.py": ""}, "--input=a=1", "is not ROLE.NAME=VALUE"),
        ({"app_a.py": ""}, "--dir=nowhere", "holds no network"),
    ],
)
def test_bad_input_is_named(tmp_path, files, option, cause):
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    done = command(tmp_path, option)
    assert done.returncode == 2 and cause in done.stderr and "Traceback" not in done.stderr
