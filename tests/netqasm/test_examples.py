"""The example applications of the `netqasm` package, from where they are installed.

Their own network has perfect pairs and gates, so most results are certain.
"""

import cmath
import math
import re

import numpy
import pytest
import yaml

from tests.netqasm.running import INSTALLED, command, fidelity, run

BOTH_SETS = pytest.mark.parametrize("kind", ["apps", "qne_apps"])
CERTAIN = pytest.approx(1, abs=1e-5)


def test_every_installed_example_is_known():
    assert len({path.parent for path in INSTALLED.glob("*apps/*/app_*.py")}) == 19


def test_anonymous_transmission_delivers_the_state():
    """The example can mix up two rounds' broadcasts, but not at alice, who begins each round."""
    roles = {"bob": {"sender": True, "theta": 1.1, "phi": 0.7}, "alice": {"receiver": True}}
    results, _ = run(INSTALLED / "apps/anonymous_transmission", **roles)
    sent = math.cos(0.55), cmath.exp(0.7j) * math.sin(0.55)
    assert fidelity(results["alice"]["qubit_state"], sent) == CERTAIN


@pytest.mark.parametrize("name", ["apps/bb84", "qne_apps/qkd"])
def test_key_distribution_gives_both_the_same_key(name):
    results, _ = run(INSTALLED / name)
    # A row has the index, the basis, whether the other's is the same, and the outcome.
    hers, his = ([row[3] for row in results[role]["table"] if row[2]] for role in ("alice", "bob"))
    assert hers == his and {*hers} == {0, 1}


@pytest.mark.parametrize(("b0", "b1"), [(0, 1), (1, 1)])
def test_blind_grover_finds_the_marked_item(b0, b1):
    secret = {"b0": b0, "b1": b1, "r1": 1, "theta1": math.pi / 4, "theta2": math.pi / 2}
    results, _ = run(INSTALLED / "apps/blind_grover", client=secret)
    assert (results["client"]["result0"], results["client"]["result1"]) == (b0, b1)


def after_blind_steps(first_bit, angles, outcomes, bits):
    """The last qubit of a line of |±⟩ qubits, once the others are measured at these angles."""
    state = numpy.array([1, (-1) ** first_bit])
    for angle, outcome, bit in zip(angles, outcomes, bits, strict=True):
        zero, one = state[0], state[1] * cmath.exp(1j * angle) * (-1) ** outcome
        state = numpy.array([zero + one, (zero - one) * (-1) ** bit])
    return state


def test_blind_rotation_leaves_the_rotated_state_at_the_server():
    results, _ = run(INSTALLED / "apps/blind_rotation", client={"phi": [0.3, 1.0, 2.2]})
    client = results["client"]
    expected = after_blind_steps(client["m"][0], client["delta"], client["s"], client["m"][1:])
    assert fidelity(results["server"]["output_state"], expected) == CERTAIN


def test_blind_computation_leaves_the_computed_state_at_the_server():
    results, _ = run(INSTALLED / "qne_apps/blind_computation", client={"alpha": 0.3, "beta": 0.2})
    client = results["client"]
    first, second = client["delta1"] * math.pi, client["delta2"] * math.pi
    expected = after_blind_steps(
        client["p1"], [first, second], [client["m1"], 0], [client["p2"], 0]
    )
    assert fidelity(results["server"]["final_state"], expected) == CERTAIN


@BOTH_SETS
def test_chsh_is_won_more_often_than_by_chance(kind, tmp_path):
    """One run is one round, so each role plays 100 in a loop around its unmodified `main`."""
    for role in ("alice", "bob", "repeater"):
        inputs = {"alice": "x=n % 2", "bob": "y=n // 2 % 2", "repeater": ""}[role]
        (tmp_path / f"app_{role}.py").write_text(
            f"from netqasm.examples.{kind}.chsh.app_{role} import main as play\n"
            "from rounds import barrier\n"
            "def main(app_config):\n"
            f"    return [(play(app_config, {inputs}), barrier.wait())[0] for n in range(100)]\n"
        )
    (tmp_path / "rounds.py").write_text("import threading\nbarrier = threading.Barrier(3)\n")
    results, _ = run(tmp_path)
    rounds = enumerate(zip(results["alice"], results["bob"], strict=True))
    assert sum(a["a"] ^ b["b"] == (n % 4 == 3) for n, (a, b) in rounds) >= 67  # 85 on average
    results, _ = run(INSTALLED / kind / "chsh")
    assert {results["alice"]["a"], results["bob"]["b"]} <= {0, 1}


def test_a_distributed_cnot_entangles_its_qubits():
    results, _ = run(INSTALLED / "apps/dist_cnot", controller={"theta": math.pi / 2})
    assert fidelity(results["controller"]["final_state"], [1, 0, 0, 1]) == CERTAIN


def test_the_one_example_that_needs_netsquid_says_where_it_fails():
    done = command(INSTALLED / "qne_apps/dist_cnot")
    assert done.returncode == 1 and "original_dm.tolist()" in done.stderr


def test_kept_pairs_give_both_ends_the_same_bits():
    _, done = run(INSTALLED / "apps/link_layer_ck")
    hers, his = re.findall(r"[01]{10}", done.stdout)
    assert hers == his


def test_pairs_measured_along_y_give_opposite_bits():
    _, done = run(INSTALLED / "apps/link_layer_md")
    hers, his = (re.findall(rf"{role}: ([01])", done.stdout) for role in ("Client", "Server"))
    assert len(hers) == 10 and all(a != b for a, b in zip(hers, his, strict=True))


@BOTH_SETS
@pytest.mark.parametrize(("row", "col"), [(1, 1), (2, 0)])
def test_the_magic_square_is_won(kind, row, col):
    results, _ = run(INSTALLED / kind / "magic_square", player1={"row": row}, player2={"col": col})
    across, down = results["player1"]["row"], results["player2"]["col"]
    assert (sum(across) % 2, sum(down) % 2, across[col]) == (0, 1, down[row])


def test_an_application_of_several_files_sends_its_messages(tmp_path):
    run(INSTALLED / "apps/multiple_files", "--logs", tmp_path)
    heard = yaml.safe_load((tmp_path / "bob_class_comm.yaml").read_text())
    assert [entry["MSG"] for entry in heard if entry["MSG"]] == [
        "hello from main()",
        "message from mod.myfunc()",
    ]


def test_a_single_node_runs_its_circuit():
    results, _ = run(INSTALLED / "apps/single_node", alice={"theta": math.pi})
    assert results["alice"]["m2"] == 1


@pytest.mark.parametrize(("kind", "half_turn"), [("apps", math.pi), ("qne_apps", 1)])
def test_teleportation_delivers_the_state(kind, half_turn, tmp_path):
    """The example shows the state only on NetSquid, so its receiver's last flush is watched."""
    installed = f"netqasm.examples.{kind}.teleport"
    (tmp_path / "app_sender.py").write_text(f"from {installed}.app_sender import main\n")
    (tmp_path / "app_receiver.py").write_text(
        f"import {installed}.app_receiver as app\n"
        "states = []\n"
        "class Watched(app.NetQASMConnection):\n"
        "    def flush(self):\n"
        "        super().flush()\n"
        "        states.append(app.get_qubit_state(self.active_qubits[0]))\n"
        "app.NetQASMConnection = Watched\n"
        "def main(app_config):\n"
        "    app.main(app_config)\n"
        "    return states[-1]\n"
    )
    results, _ = run(tmp_path, sender={"theta": half_turn / 2, "phi": half_turn / 4})
    assert fidelity(results["receiver"], [1, cmath.exp(0.25j * math.pi)]) == CERTAIN
    results, _ = run(INSTALLED / kind / "teleport")
    assert (results["receiver"]["correction1"] == "Z") == results["sender"]["m1"]


def test_three_nodes_share_a_bit_with_each_other():
    _, done = run(INSTALLED / "apps/three_nodes", "--verbose")
    bits = {(a, b): bit for a, b, bit in re.findall(r"(\w+): +m_(\w+): *([01])", done.stderr)}
    assert len(bits) == 6 and all(bits[b, a] == bit for (a, b), bit in bits.items())
