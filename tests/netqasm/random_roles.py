"""Two roles run random subroutines, while connections break and calls time out or are cancelled."""

import math
import threading
from contextlib import closing, nullcontext, suppress
from random import Random

from netqasm.sdk import Qubit, external
from netqasm.sdk.futures import RegFuture
from netqasm.sdk.qubit import QubitMeasureAxes
from netqasm.sdk.transpile import NVSubroutineTranspiler

import entlink
from entlink.client import connection
from entlink.netqasm.application import ApplicationError
from tests.netqasm.sdk_cases import TRIES, Player
from tests.support.states import GATES, I2, State, turn

TWO_QUBITS = {"cnot": "cnot", "cphase": "cz", "swap": "swap"}
KINDS = *"XYZHKST", "rot_X", "rot_Y", "rot_Z", *TWO_QUBITS, *TWO_QUBITS, *["measure", "flush"] * 3
ON_THE_LAST_OUTCOME = "flip", "log", "read"


class Cancelled(BaseException):
    pass


FAILURES = entlink.NodeUnreachable, entlink.NodeBusy, entlink.QubitGone, ApplicationError, Cancelled


def draw_steps(rng):
    """Each has a kind, two qubits, three numbers, and what it is wrapped in."""
    wrappings = None, None, "loop", "if", "index"
    return [
        (kind, rng.sample(range(3), 2), rng.choices(range(32), k=3), rng.choice(wrappings))
        for kind in ("measure", *rng.choices(KINDS + ON_THE_LAST_OUTCOME, k=55))
    ]


def perform(conn, qubits, steps, blocks):
    found, table = [], conn.new_array(init_values=[7, 1])
    reused = None, None, RegFuture(conn), conn.new_array().get_future_index(0)
    latest = {}  # each future, a copy of its last outcome, and whether it was flipped since
    for kind, (first, second), numbers, wrapping in steps:
        act = getattr(qubits[first], kind, None)
        if kind == "flush":
            conn.flush(blocks)
        elif kind == "measure":
            basis = {"basis_rotations": numbers, "basis_rotation_axes": QubitMeasureAxes(second)}
            last = act(reused[numbers[0] % 4], True, not wrapping, **basis)
            found.append(conn.new_array(init_values=[0]).get_future_index(0))
            found[-1].add(last)
            latest[id(last)] = [last, found[-1], 0]
        elif kind == "flip":
            last.add(1, mod=2)
            latest[id(last)][2] ^= 1
        elif kind == "log":
            str(last)
        elif kind == "read":
            conn.flush(), found.append(int(last))
        else:
            conditions = {"if": last.if_eq, "index": table.get_future_index(last).if_eq}
            wrap = {None: nullcontext, "loop": conn.loop, **conditions}[wrapping]
            with wrap(3 if wrapping == "loop" else 1):
                act(*[qubits[second]] * (kind in TWO_QUBITS), *[numbers[0], 4] * ("rot" in kind))
    conn.flush()
    for future, outcome, flipped in latest.values():
        assert int(future) == int(outcome) ^ flipped, "a later measurement has changed a future"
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
        elif kind == "flip":
            last ^= 1
        elif kind == "read":
            assert next(outcomes) == last, "a future has another value than it was given"
        elif kind not in ("flush", "log"):
            name = TWO_QUBITS.get(kind, kind[-1].lower())
            gate = turn(name, angles[0]) if "rot" in kind else GATES[name]
            for _ in range({None: 1, "loop": 3}.get(wrapping, last)):
                state.apply(gate, *names[: len(gate) // 2])


def play_round(me, client, seed):
    """Returns whether the role got a state, which then fits the calculation."""
    rng, cancels, roles = Random(seed), Random(f"{seed}{me.name}"), ("alice", "bob")
    steps = {role: draw_steps(rng) for role in roles}
    is_hasty, blocks, found, matrix = rng.random() < 0.3, rng.random() < 0.5, None, None
    with me.connect() as conn:
        tries = TRIES if seed % 4 == 0 else {}
        with me.first_pair_is_slow() if tries else nullcontext():
            keep = getattr(me.epr, f"{me.verb}_keep")
            qubits = [*keep(**tries), *keep()] if tries else [*keep(2)]
            qubits.append(Qubit(conn))
            conn.flush(), me.swap(0)
        conn.builder._compiler = rng.choice((None, NVSubroutineTranspiler))
        stop = threading.Event()
        (cutter := threading.Thread(target=cut, args=(client, rng, stop))).start()
        if is_hasty and seed % 2:
            client._run = lambda steps, run=client._run: run(cancel_some(steps, cancels))
        elif is_hasty:
            client.timeout_s = 0.001
        with suppress(FAILURES if is_hasty else ()):
            found = perform(conn, qubits, steps[me.name], blocks or is_hasty)
        client.timeout_s = 60
        vars(client).pop("_run", None)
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


def cancel_some(steps, rng):
    """It breaks a call off once its request has been made."""
    if rng.random() < 0.8:
        return (yield from steps)
    with closing(steps):
        next(steps)
        raise Cancelled


def cut(client, rng, stop):
    for _ in range(2):
        if not stop.wait(rng.uniform(0, 0.02)):
            client._act(client._connection.start_afresh)


def play(config, rounds):
    me, connection.REDIAL_S = Player(config), 0.005
    client = external.NetQASMConnection.source.role(me.name).client
    return sum(play_round(me, client, seed) for seed in range(rounds))
