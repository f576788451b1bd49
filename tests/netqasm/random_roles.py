"""Two roles run random subroutines, while their connections break and their calls time out."""

import math
import threading
from contextlib import nullcontext, suppress
from random import Random

from netqasm.sdk import Qubit, external
from netqasm.sdk.qubit import QubitMeasureAxes
from netqasm.sdk.transpile import NVSubroutineTranspiler

import entlink
from entlink.client import connection
from entlink.netqasm.application import ApplicationError
from tests.netqasm.sdk_cases import Player
from tests.support.states import GATES, I2, State, turn

TWO_QUBITS = {"cnot": "cnot", "cphase": "cz", "swap": "swap"}
KINDS = *"XYZHKST", "rot_X", "rot_Y", "rot_Z", *TWO_QUBITS, *TWO_QUBITS, "measure", "flush"
FAILURES = entlink.NodeUnreachable, entlink.NodeBusy, entlink.QubitGone, ApplicationError


def draw_steps(rng):
    """Each has a kind, two qubits, three numbers, and what it is wrapped in."""
    wrappings = None, None, None, "loop", "if"
    return [
        (kind, rng.sample(range(3), 2), rng.choices(range(32), k=3), rng.choice(wrappings))
        for kind in ("measure", *rng.choices(KINDS, k=40))
    ]


def perform(conn, qubits, steps, blocks):
    found = []
    for kind, (first, second), numbers, wrapping in steps:
        act = getattr(qubits[first], kind, None)
        if kind == "flush":
            conn.flush(blocks)
        elif kind == "measure":
            axes, in_array = QubitMeasureAxes(second), len(found) > 8 or not wrapping
            found.append(
                act(None, True, in_array, basis_rotations=numbers, basis_rotation_axes=axes)
            )
            (last := conn.new_array(init_values=[0]).get_future_index(0)).add(found[-1])
        else:
            wrap = {None: nullcontext, "loop": conn.loop, "if": last.if_eq}[wrapping]
            with wrap(3 if wrapping == "loop" else 1):
                act(*[qubits[second]] * (kind in TWO_QUBITS), *[numbers[0], 4] * ("rot" in kind))
    conn.flush()
    return [*map(int, found)]


def calculate(state, role, steps, found):
    outcomes = iter(found)
    for kind, places, numbers, wrapping in steps:
        names, angles = [(role, place) for place in places], [n * math.pi / 16 for n in numbers]
        if kind == "measure":
            turns = I2
            for axis, angle in zip(("xyx", "yzy", "zxz")[places[1]], angles, strict=True):
                turns = turn(axis, angle) @ turns
            state.found(names[0], last := next(outcomes), turns)
        elif kind != "flush":
            name = TWO_QUBITS.get(kind, kind[-1].lower())
            gate = turn(name, angles[0]) if "rot" in kind else GATES[name]
            for _ in range({None: 1, "loop": 3, "if": last}[wrapping]):
                state.apply(gate, *names[: len(gate) // 2])


def play_round(me, client, seed):
    """Returns whether the role got a state, which then fits the calculation."""
    rng, roles = Random(seed), ("alice", "bob")
    steps = {role: draw_steps(rng) for role in roles}
    is_hasty, blocks, found, matrix = rng.random() < 0.3, rng.random() < 0.5, None, None
    with me.connect() as conn:
        qubits = [*getattr(me.epr, f"{me.verb}_keep")(2), Qubit(conn)]
        conn.flush(), me.swap(0)
        conn.builder._compiler = rng.choice((None, NVSubroutineTranspiler))
        stop = threading.Event()
        (cutter := threading.Thread(target=cut, args=(client, rng, stop))).start()
        client.timeout_s = 0.001 if is_hasty else 60
        with suppress(FAILURES if is_hasty else ()):
            found = perform(conn, qubits, steps[me.name], blocks or is_hasty)
        client.timeout_s = 60
        with suppress(FAILURES if found is None else ()):
            matrix = external.get_qubit_state(qubits)
        conn.builder._reset(), stop.set(), cutter.join()
    theirs = me.swap(found)
    if matrix is None:
        return False
    assert found is not None, "a subroutine failed, but the connection went on"
    state = State((role, place) for role in roles for place in range(3))
    for place in range(2):
        state.apply(GATES["h"], ("alice", place))
        state.apply(GATES["cnot"], ("alice", place), ("bob", place))
    calculate(state, me.name, steps[me.name], found)
    assert state.allows(matrix, *((me.name, place) for place in range(3))), seed
    if theirs:
        calculate(state, me.peer, steps[me.peer], theirs)
    return True


def cut(client, rng, stop):
    for _ in range(2):
        if not stop.wait(rng.uniform(0, 0.02)):
            client._act(client._connection.start_afresh)


def play(config, rounds):
    me, connection.REDIAL_S = Player(config), 0.005
    client = external.NetQASMConnection.source.role(me.name).client
    return sum(play_round(me, client, seed) for seed in range(rounds))
