"""Runs `entlink netqasm run` as a user would."""

import json
import subprocess
import sys
import textwrap
from pathlib import Path

import netqasm
import numpy

INSTALLED = Path(netqasm.__file__).parent / "examples"
HEADER = """\
from netqasm.qlink_compat import RandomBasis
from netqasm.sdk import EPRSocket, Qubit
from netqasm.sdk.build_epr import EprMeasBasis
from netqasm.sdk.external import BroadcastChannel, NetQASMConnection, Socket, get_qubit_state
from netqasm.sdk.qubit import QubitMeasureAxes, QubitMeasureBasis

def main(app_config):
"""


def command(folder, *options):
    words = sys.executable, "-m", "entlink", "netqasm", "run", folder, *options
    return subprocess.run([*map(str, words)], capture_output=True, text=True)


def run(folder, *options, **inputs):
    """Each role's result, and the finished process. `inputs` has a dict for each role."""
    given = (f"--input={role}.{k}={v}" for role in inputs for k, v in inputs[role].items())
    done = command(folder, "--seed=1", *options, *given)
    assert done.returncode == 0, done.stderr
    return json.loads(done.stdout.splitlines()[-1]), done


def write(folder, **bodies):
    for role, body in bodies.items():
        text = textwrap.indent(textwrap.dedent(body), "    ")
        (folder / f"app_{role}.py").write_text(HEADER + text)
    return folder


def fidelity(matrix, vector):
    """Of a density matrix from the results, with a pure state."""
    vector = numpy.array(vector) / numpy.linalg.norm(vector)
    return (vector.conj() @ (numpy.array(matrix) @ [1, 1j]) @ vector).real
