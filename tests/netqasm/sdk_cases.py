"""What each call and option of the SDK does here. Two roles play every case side by side."""

import json
import math
import pickle
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import pytest
from netqasm.lang.instr.flavour import NVFlavour, TrappedIonFlavour
from netqasm.lang.ir import BreakpointAction, BreakpointRole
from netqasm.lang.operand import Template
from netqasm.lang.parsing.text import parse_text_protosubroutine, parse_text_subroutine
from netqasm.lang.subroutine import Subroutine
from netqasm.qlink_compat import EPRType, LinkLayerCreate, RandomBasis, TimeUnit
from netqasm.sdk import EPRSocket, Qubit, external, toolbox
from netqasm.sdk.build_epr import EprMeasBasis
from netqasm.sdk.build_types import NVHardwareConfig
from netqasm.sdk.classical_communication.message import StructuredMessage
from netqasm.sdk.config import LogConfig
from netqasm.sdk.constraint import ValueAtMostConstraint
from netqasm.sdk.futures import RegFuture
from netqasm.sdk.qubit import QubitMeasureAxes, QubitMeasureBasis
from netqasm.sdk.transpile import NVSubroutineTranspiler

from entlink.netqasm import pairs
from entlink.netqasm.application import ApplicationError
from tests.support.states import GATES, State, turn

IN_TIME = {"max_time": 600, "time_unit": TimeUnit.SECONDS}
TRIES = {"min_fidelity_all_at_end": 0, "max_tries": 200}
HEADER = "# NETQASM 1.0\n# APPID 0\n"
MINUS_Z = {"local": (16, 0, 0), "remote": (0, 16, 0)}
AXES = {"local": QubitMeasureAxes.YZY, "remote": QubitMeasureAxes.ZXZ}


def refused(name):
    return pytest.raises(ApplicationError, match=name)


def one(conn):
    (qubit := Qubit(conn)).X()
    return qubit


def values(conn, *futures):
    conn.flush()
    return [*map(int, futures)]


def bits(*qubits):
    return values(qubits[0].connection, *[qubit.measure() for qubit in qubits])


def case_gates(me):
    for compiler in None, NVSubroutineTranspiler:
        with me.connect(compiler=compiler) as conn:
            a, b, state = Qubit(conn), Qubit(conn), State("ab")
            for name in "HTXSKYZ":
                getattr(a, name)(), state.apply(GATES[name.lower()], "a")
            for axis, gate in zip("xyz", ("cnot", "cphase", "swap"), strict=True):
                rotate = getattr(b, f"rot_{axis.upper()}")
                rotate(n=300, d=9), rotate(angle=1)
                state.apply(turn(axis, 1 + 300 * math.pi / 512), "b")
                getattr(a, gate)(b), state.apply(GATES.get(gate, GATES["cz"]), *"ab")
            assert state.allows(external.get_qubit_state([a, b]), *"ab")
            assert external.get_qubit_state(a, reduced_dm=False).shape == (4, 4)


def case_measurements(me):
    with me.connect() as conn:
        qubit, array = one(conn), conn.new_array(2)
        first = qubit.measure(inplace=True, store_array=False)
        conn.flush()
        qubit.H(), qubit.measure(array.get_future_index(1), True, basis=QubitMeasureBasis.X)
        qubit.reset()
        second = qubit.measure(
            store_array=False, basis_rotations=(16, 0, 0), basis_rotation_axes=QubitMeasureAxes.ZXZ
        )
        assert values(conn, first, second, *array.get_future_slice(slice(1, 2))) == [1, 0, 1]
        (turned := Qubit(conn)).rot_X(first, 0)
        with first.if_eq(0):
            turned.X()
        assert bits(turned) == [1]


def case_futures_that_are_used_again(me):
    with me.connect() as conn:
        table, count = conn.new_array(init_values=[10, 20]), conn.builder.new_register(5)
        for future in RegFuture(conn), conn.new_array().get_future_index(0):
            entry = table.get_future_index(future)
            Qubit(conn).measure(future), conn.flush()
            for bit in 1, 0, 1:
                (one if bit else Qubit)(conn).measure(future), count.add(future)
                (turned := Qubit(conn)).rot_X(future, 0)
                looped = Qubit(conn)
                with conn.loop(future):
                    looped.X()
                assert bits(turned, looped) + values(conn, future) == [bit] * 3
                assert int(entry) == table[future] == 10 + 10 * bit
        with count.if_ne(9):
            skipped = Qubit(conn).measure(store_array=False)
        first, *others = (one(conn).measure(store_array=False) for _ in range(20))
        conn.flush()
        assert skipped.value is None and [first ^ each for each in others] == [0] * 19


def case_addresses(me):
    with me.connect() as conn:
        Qubit(conn, virtual_address=3).X()
        alias = Qubit(conn, add_new_command=False, ent_info="note", virtual_address=3)
        assert (alias.entanglement_info, bits(alias)) == ("note", [1])
        (qubit := one(conn)).free(deactivate=False)
        qubit.assert_active()
        assert bits(Qubit(conn, virtual_address=qubit.qubit_id)) == [0]
    with me.connect(hardware_config=NVHardwareConfig(5)) as conn:
        first, second, third = one(conn), Qubit(conn), Qubit(conn)
        assert bits(second, first, third) == [0, 1, 0]


def case_connections(me):
    with refused("`node_name` is delft"):
        me.connect(node_name="delft")
    logs = LogConfig(True, me.logs, app_dir=str(Path(__file__).parent))
    with me.connect(app_id=7, log_config=logs, return_arrays=False) as conn:
        bit = one(conn).measure()
        conn.flush()
        assert (conn.app_id, bit.value) == (7, None)
    assert len(pickle.loads(Path(me.logs, f"subroutines_{me.name}.pkl").read_bytes())) == 1
    conn = me.connect(max_qubits=1, app_id=8)
    with pytest.raises(ValueError, match="outside the unit module"):
        bits(Qubit(conn), Qubit(conn))
    with refused("an earlier subroutine has failed"):
        bits(one(conn))
    conn.close(clear_app=False, stop_backend=True, exception=True), conn.clear()
    assert conn.get_app_ids()[me.name] == [] and conn.get_app_names()[me.name][8] == me.name


def case_subroutines(me):
    with me.connect() as conn:
        qubit, done = Qubit(conn), []
        conn.flush(block=False, callback=lambda: done.append(1))
        qubit.rot_X(Template("turns"), 0)
        subroutine = conn.compile()
        with refused("`turns` no value"):
            conn.commit_subroutine(subroutine)
        subroutine.instantiate(conn.app_id, {"turns": 2})
        conn.commit_subroutine(subroutine, block=False, callback=lambda: done.append(2))
        flip = parse_text_protosubroutine(f"{HEADER}set Q0 0\nx Q0")
        conn.commit_protosubroutine(flip, block=False, callback=lambda: done.append(3))
        conn.block()
        assert done + bits(qubit) == [1, 2, 3, 1]
        assert conn.tomography(one, 2, progress=False)["Z"] == 1
        assert not conn.test_preparation(one, (0.5, 0.5, 0), 1.1, iterations=4, progress=False)
    with refused("insert_breakpoint"), me.connect() as conn:
        conn.insert_breakpoint(BreakpointAction.NOP, BreakpointRole.RECEIVE)


def case_conditions(me):
    for name, holds in {"eq": 1, "ne": 0, "lt": 0, "ge": 1, "ez": 0, "nz": 1}.items():
        with me.connect() as conn:
            other, bit = [1] * (name[1] != "z"), one(conn).measure()
            first, second = Qubit(conn), Qubit(conn)
            getattr(conn, f"if_{name}")(bit, *other, lambda _, first=first: first.X())
            with getattr(bit, f"if_{name}")(*other):
                second.X()
            assert bits(first, second) == [holds] * 2


def case_loops(me):
    with me.connect() as conn:
        total = conn.new_array(init_values=[0]).get_future_index(0)
        with conn.loop(6, start=1, step=2) as index:
            total.add(index)
        with conn.loop(2, loop_register="R9"):
            total.add(10)
        conn.loop_body(lambda _, i: total.add(i), 3, start=9, step=-4, loop_register="R8")
        array = conn.new_array(init_values=[100, 200])
        with array.foreach() as value:
            total.add(value)
        with array.enumerate() as (index, _), conn.try_until_success(max_tries=3):
            total.add(index, mod=300)
        with conn.loop_until(5) as loop:
            total.add(-1)
            loop.set_exit_condition(ValueAtMostConstraint(total, 42))
            loop.set_cleanup_code(lambda _: array.undefine())
        (bit := one(conn).measure(store_array=False)).add(4, mod=3)
        assert [*values(conn, total, bit), array[0]] == [42, 2, None]


def case_instructions_that_only_text_can_name(me):
    text = """
        array 6 @0; set R0 7; set R1 2; sub R2 R0 3; mul R3 R0 R1; store R3 @0[0]; div R3 R0 R1;
        store R3 @0[1]; rem R3 R0 R1; store R3 @0[2]; subm R3 R1 R0 R2; store R3 @0[3]; lea R3 @5;
        store R3 @0[4]; wait_any @0[0:6]; set Q0 0; set Q1 1; qalloc Q0; qalloc Q1; rot_x Q0 1 0;
        crot_y Q0 Q1 1 1; meas_basis_yzy Q1 M0 24 0 0 4; store M0 @0[5]; ret_arr @0;
        ret_reg R2
    """
    lines = "\n".join(line.strip() for line in text.split(";"))
    with me.connect() as conn:
        conn.commit_subroutine(parse_text_subroutine(HEADER + lines, flavour=NVFlavour()))
        assert conn.shared_memory.get_array_part(0, slice(0, 6)) == [14, 3, 1, 3, 5, 1]
        assert conn.shared_memory.get_register("R2") == 4
        for kind in TrappedIonFlavour().instrs:
            with refused(kind.mnemonic):
                conn.commit_subroutine(Subroutine(instructions=[kind()], app_id=0))


def case_fields_that_only_text_can_set(me):
    fields = LinkLayerCreate._fields[2:]
    for place in 4, *range(7, 14):
        lines = f"array 22 @0\narray 10 @1\nstore 1 @0[0]\nstore 1 @0[{place}]\n"
        with refused(fields[place]), me.connect() as conn:
            conn.commit_subroutine(parse_text_subroutine(f"{HEADER}{lines}create_epr(0,0) C0 0 1"))


def case_kept_pairs(me):
    for call in "_keep", "_keep_with_info", "":
        for sequential in False, True:
            with me.connect() as conn:
                found = conn.new_array(3)
                getattr(me.epr, me.verb + call)(
                    3,
                    lambda _, qubit, pair, found=found: qubit.measure(found.get_future_index(pair)),
                    sequential,
                    **me.either(IN_TIME, {}),
                )
                conn.flush()
                assert me.swap(found[:]) == found[:]
    with me.connect() as conn:
        found = conn.new_array(9)
        with getattr(me.epr, f"{me.verb}_context")(9, True, **me.either(IN_TIME, {})) as (q, pair):
            q.measure(found.get_future_index(pair))
        conn.flush()
        assert me.swap(found[:]) == found[:]


def case_expected_states(me):
    for call, options in [
        ("keep", {"expect_psi_plus": True}),
        *((call, {}) for call in ("keep_with_info", "rsp", "rsp_with_info")),
    ]:
        with me.connect() as conn:
            bystander, receive = Qubit(conn), getattr(me.epr, f"recv_{call}")
            made = (
                me.epr.create_keep(3)
                if me.creates
                else receive(3, expect_phi_plus=False, **options)
            )
            found = bits(*made[0] if isinstance(made, tuple) else made)
            assert me.swap(found) == [bit ^ len(options) for bit in found]
            assert bits(bystander) == [0]


def case_measured_pairs(me):
    def agreement(call, **options):
        with me.connect() as conn:
            kind = {} if call else {"tp": EPRType.M}
            options = me.either(options | IN_TIME, {"expect_phi_plus": False} if call else {})
            results = getattr(me.epr, me.verb + call)(count, **kind, **options)
            conn.flush()
            found = [each.measurement_outcome for each in results]
            return {a == b for a, b in zip(found, me.swap(found), strict=True)}

    for call in "_measure", "":
        for end, rotations in MINUS_Z.items():
            count, turns = 4, {f"rotations_{end}": rotations, f"rotation_axes_{end}": AXES[end]}
            assert agreement(call, **{f"basis_{end}": EprMeasBasis.MZ}) == {False}
            assert agreement(call, **turns) == {False}
            assert agreement(call, **turns | {f"rotations_{end}": (*rotations[1::-1], 0)}) == {True}
            count = 50
            assert agreement(call, **{f"random_basis_{end}": RandomBasis.XYZ}) == {True, False}


def case_prepared_states(me):
    def agreement(count, **options):
        with me.connect() as conn:
            found = []
            for _ in range(count):
                if me.creates:
                    results = me.epr.create(2, tp=EPRType.R, **IN_TIME, **options)
                    found += values(conn, *(each.raw_measurement_outcome for each in results))
                else:
                    found += bits(*me.epr.recv(2, tp=EPRType.R))
            return {a == b for a, b in zip(found, me.swap(found), strict=True)}

    assert agreement(2, basis_local=EprMeasBasis.MZ) == {False}
    assert agreement(2, rotations_local=(16, 0, 0)) == {False}
    assert agreement(2, rotations_local=(16, 0, 0), rotation_axes_local=AXES["remote"]) == {True}
    assert agreement(25, random_basis_local=RandomBasis.XYZ) == {True, False}


def case_slow_pairs_are_tried_again(me):
    for call in "keep", "keep_with_info", "rsp", "rsp_with_info":
        with me.connect() as conn, me.first_pair_is_slow():
            if not me.creates:
                made = getattr(me.epr, f"recv_{call}")(**TRIES)
                found = bits(*made[0] if "info" in call else made)
            elif "keep" in call:
                found = bits(*me.epr.create_keep(**TRIES))
            else:
                found = values(conn, me.epr.create_rsp(**TRIES)[0].raw_measurement_outcome)
            assert me.swap(found) == found
    with refused("all of its `max_tries`"), me.first_pair_is_slow(), me.connect():
        getattr(me.epr, f"{me.verb}_keep")(**TRIES | {"max_tries": 1})
    with refused("all of its `max_tries`"), me.first_pair_is_slow(), me.connect():
        getattr(me.epr, f"{me.verb}_rsp")(**TRIES | {"max_tries": 1})


def case_a_slow_try_frees_just_the_qubits_that_it_holds(me):
    for hardware in None, NVHardwareConfig(5):
        for is_measured in False, True:
            with me.connect(hardware_config=hardware) as conn, me.first_pair_is_slow():
                bystander, entry = one(conn), conn.new_array().get_future_index(0)
                routine = (lambda _, q, pair, at=entry: q.measure(at)) if is_measured else None
                made = getattr(me.epr, f"{me.verb}_keep")(1, routine, not is_measured, **TRIES)
                found = values(conn, entry) if is_measured else bits(*made)
                assert me.swap(found) == found and bits(bystander) == [1]


def case_a_post_routine_on_nv_hardware_leaves_no_qubit_behind(me):
    with me.connect(hardware_config=NVHardwareConfig(5)) as conn:
        getattr(me.epr, f"{me.verb}_keep")(3, lambda _, qubit, pair: qubit.measure())
        assert bits(one(conn), one(conn), one(conn)) == [1, 1, 1]


def case_a_kept_pairs_result_has_its_qubits_address(me):
    with me.connect() as conn:
        Qubit(conn)
        qubits, results = getattr(me.epr, f"{me.verb}_keep_with_info")(2)
        addresses = values(conn, *(each.qubit_id for each in results))
        assert addresses == [each.qubit_id for each in qubits] == [1, 2]


def case_errors_name_their_causes(me):
    with pytest.raises(ValueError, match="post_routine"), me.connect():
        me.epr.create_keep(2, sequential=True, **TRIES)
    with pytest.raises(ZeroDivisionError), me.connect():
        me.epr.recv_keep(post_routine=lambda *_: 1 / 0, **TRIES)
    with refused("`set_exit_condition`"), me.connect() as conn, conn.loop_until(2):
        Qubit(conn).measure()
    with refused("NV hardware"), me.connect(hardware_config=NVHardwareConfig(5)) as conn:
        Qubit(conn), me.epr.create_keep(2)


def case_a_half_that_is_lost_between_the_moves_is_made_again(me):
    def lose_once(end, *others, take=pairs._take):
        pairs._take, arrival = take, take(end, *others)
        pairs._release(end, arrival.qubit)
        return arrival

    with me.connect():
        if me.creates:
            pairs._take = lose_once
        found = bits(*getattr(me.epr, f"{me.verb}_keep")())
        assert me.swap(found) == found


def case_requests_that_cannot_be_met(me):
    with refused("`max_tries`"), me.connect():
        me.epr.create_keep_with_info(min_fidelity_all_at_end=80)
    with refused("a percentage"), me.connect():
        me.epr.create_rsp(min_fidelity_all_at_end=110, max_tries=1)
    with pytest.raises(RuntimeError, match="`post_routine`"), me.connect() as conn:
        me.epr.create_keep(post_routine=lambda _, qubit, pair: qubit.X()), Qubit(conn)
    with refused("`basis_local` means nothing"), me.connect():
        me.epr.create(basis_local=EprMeasBasis.X)
    with refused("`rotations_remote`, but not both"), me.connect():
        me.epr.create_measure(basis_remote=EprMeasBasis.X, rotations_remote=(1, 2, 3))
    with refused("within its `max_time`"), me.connect():
        me.epr.create_keep(max_time=1)


def case_epr_sockets(me):
    epr = EPRSocket(me.peer, *me.either((100, 101), (101, 102)), min_fidelity=90)
    with external.NetQASMConnection(me.name, epr_sockets=[epr]) as conn:
        getattr(epr, f"{me.verb}_measure")()
        if not me.creates:
            with refused("`remote_epr_socket_id`"):
                conn.flush()
            conn.builder._reset()


def case_toolbox(me):
    with me.connect() as conn:
        a, b, c = one(conn), one(conn), Qubit(conn)
        toolbox.toffoli_gate(a, b, c)
        assert values(conn, toolbox.parity_meas([a, c], "-ZZ")) + bits(a, b, c) == [1] * 4
        toolbox.set_qubit_state(qubit := Qubit(conn), phi=math.pi / 4, theta=math.pi / 2)
        toolbox.t_inverse(qubit), qubit.H()
        assert bits(qubit) == [0]
        assert toolbox.get_angle_spec_from_float(math.pi / 2 + 0.01, tol=0.1) == [(1, 1)]
        way = me.either("up", "down")
        sockets = {f"{way}_epr_socket": me.epr, f"{way}_socket": me.line}
        found = bits(toolbox.create_ghz(**sockets, do_corrections=True)[0])
        assert me.swap(found) == found


def case_sockets(me):
    line = external.Socket(me.name, me.peer, 1, 60, log_config=LogConfig(comm_log_dir=me.logs))
    for kind, message in {
        "": "ab",
        "_silent": "cd",
        "_structured": StructuredMessage(*"ef"),
    }.items():
        send, receive = (getattr(line, verb + kind) for verb in ("send", "recv"))
        with pytest.raises(RuntimeError):
            receive(block=False)
        with pytest.raises(TimeoutError):
            receive(timeout=0.01)
        me.swap(0), send(message)
        assert receive(maxsize=1) == message  # Its authors say that this is not used.
        me.swap(0)
    if me.creates:
        line.wait()


def case_callbacks_of_sockets(me):
    class Listener(external.Socket):
        def recv_callback(self, msg):
            super().recv_callback(msg), heard.append(msg)

        def conn_lost_callback(self):
            super().conn_lost_callback(), lost.set()

    heard, lost = [], threading.Event()
    line = Listener(me.name, me.peer, 2, use_callbacks=True)
    if me.creates:
        line.send("bye")
    else:
        assert lost.wait(60) and heard == ["bye"]


def case_broadcasts(me):
    with refused("use_callbacks"):
        external.BroadcastChannel(me.name, [me.peer], use_callbacks=True)
    channel = external.BroadcastChannel(me.name, [me.peer], socket_id=3)
    with pytest.raises(TimeoutError):
        channel.recv(timeout=0.01)
    me.swap(0), channel.send("all"), me.swap(0)
    assert channel.recv(block=False) == (me.peer, "all")
    assert channel.recv_callback(me.peer, "") is channel.conn_lost_callback() is None


class Player:
    def __init__(self, config):
        self.name, self.logs = config.app_name, config.log_config.log_subroutines_dir
        self.creates = self.name == "alice"
        self.peer, self.verb = self.either(("bob", "create"), ("alice", "recv"))
        self.line = external.Socket(self.name, self.peer)

    def either(self, hers, his):
        return hers if self.creates else his

    def connect(self, **options):
        self.epr = EPRSocket(self.peer)
        return external.NetQASMConnection(self.name, epr_sockets=[self.epr], **options)

    def swap(self, value):
        """Returns the other role's value."""
        self.line.send(json.dumps(value))
        return json.loads(self.line.recv())

    @contextmanager
    def first_pair_is_slow(self):
        client, delays = external.NetQASMConnection.source.role(self.name).client, iter([0.11])
        create = client.create_keep
        client.create_keep = lambda *to, **terms: (
            time.sleep(next(delays, 0)) or create(*to, **terms)
        )
        try:
            yield
        finally:
            del client.create_keep
