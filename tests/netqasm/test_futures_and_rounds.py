"""Outcomes that are kept, copied or passed on, and calls that are made round after round."""

import textwrap

import pytest

from tests.netqasm.running import run, write

ROLE = """
from netqasm.sdk.classical_communication.message import StructuredMessage
from netqasm.sdk.constraint import ValueAtMostConstraint
me = app_config.app_name
far, verb = ("bob", "create") if me == "alice" else ("alice", "recv")
epr, line = EPRSocket(far), Socket(me, far)
def bit(value, future=None):
    (qubit := Qubit(conn)).rot_X(value, 0)
    return qubit.measure(future)
with NetQASMConnection(me, epr_sockets=[epr]) as conn:
"""


def result_of(folder, body):
    role = ROLE + textwrap.indent(textwrap.dedent(body), "    ")
    return run(write(folder, alice=role, bob=role))[0]["alice"]


def errors_of(folder, start, uses):
    """Each use follows `start` on a connection of its own, and must fail by the next flush."""
    body = f"""
        errors = []
    for use in {[*uses]!r}:
        try:
            with NetQASMConnection(me, epr_sockets=[epr := EPRSocket(far)]) as conn:
                exec({textwrap.dedent(start)!r} + use, globals() | locals())
            errors.append("")
        except Exception as error:
            errors.append(str(error))
    return errors
    """
    role = ROLE + textwrap.dedent(body)
    return run(write(folder, alice=role, bob='Socket("bob", "alice")'))[0]["alice"]


def test_an_outcome_that_was_read_stays_until_its_own_future_is_written(tmp_path):
    body = """
        found, scratch = [], conn.new_array()
        for value in 1, 0, 1, 0:
            found.append(bit(value, scratch.get_future_index(0)))
            conn.flush(), str(found[-1])
        found[-1].add(2)
        counts, subroutine = [], conn.compile()
        for _ in range(3):
            conn.commit_subroutine(subroutine), counts.append(int(found[-1]))
        return found, counts
    """
    assert result_of(tmp_path, body) == [[1, 0, 1, 6], [2, 4, 6]]


def test_an_outcome_is_passed_on_by_its_value(tmp_path):
    body = """
        m, array = bit(1), conn.new_array(init_values=[5, 6, 7])
        conn.flush()
        line.send_structured(StructuredMessage("bits", (m, {"more": [m]})))
        sizes = len(getattr(epr, f"{verb}_keep")(m)), len(conn.new_array(m))
        slices = array[m:3], array.get_future_slice(slice(m, 3))
        return line.recv_structured().payload, sizes, *slices, f"{m:02d}"
    """
    assert result_of(tmp_path, body) == [[1, {"more": [1]}], [1, 1], [6, 7], [6, 7], "01"]


def test_an_outcome_is_its_value_in_every_expression(tmp_path):
    uses = [
        *("m * 0.5", "0.5 * m", "m > 0.5", "0.5 < m", "2.0**m", "m - m + m", "-m", "divmod(3, m)"),
        *("[10, 20][m]", "[*range(m)]", "'ab' * m", "'%d' % m", "math.cos(m)", "sum([m, m])"),
        *("{1: 5}[m]", "bin(m)", "m.bit_count()", "copy.deepcopy(m)", "statistics.fmean([m])"),
        *("float(numpy.mean([m, 0]))", "float(numpy.pi * m)", "(numpy.ones(2) * m).tolist()"),
        *("float(numpy.cos(m))", "numpy.array([m, 0]).dtype.kind"),
    ]
    body = f"""
        import copy, math, numpy, statistics
        outcomes, names = (1, bit(1), conn.builder.new_register(1)), locals()
        conn.flush()
        return [[eval(use, names | dict(m=m)) for use in {uses!r}] for m in outcomes]
    """
    of_number, of_entry, of_register = result_of(tmp_path, body)
    assert of_number == of_entry == of_register


def test_a_flush_inside_a_block_is_refused(tmp_path):
    uses = (
        "with conn.loop(2): q.X(), get_qubit_state(q)",
        "conn.if_eq(bit(0), 1, lambda _: (q.X(), conn.flush()))",
        "with conn.new_array(2).foreach(): q.X(), conn.compile()",
    )
    for error in errors_of(tmp_path, "q = Qubit(conn); conn.flush()\n", uses):
        assert "not served inside a loop" in error


def test_a_flush_inside_a_try_block_runs_all_that_came_before(tmp_path):
    body = """
        earlier = bit(1)
        with conn.try_until_success(max_tries=3):
            m = bit(1)
            conn.flush()
            return int(earlier), int(m)
    """
    assert result_of(tmp_path, body) == [1, 1]


def test_a_copy_of_a_future_is_a_future(tmp_path):
    body = """
        from copy import copy
        early = copy(m := bit(1)), copy(conn.builder.new_register(1))
        conn.flush(), int(m)
        late = copy(m)
        bit(0, m), (values := [each.value for each in early]), conn.flush()
        return *values, late.value, m.value
    """
    assert result_of(tmp_path, body) == [1, 1, 1, 0]


@pytest.mark.parametrize("new", ["conn.builder.new_register()", "bit(0)"])
@pytest.mark.parametrize("steps", ["o = copy(m); conn.flush()", "conn.flush(); o = copy(m)"])
def test_a_copy_that_was_read_keeps_its_outcome(tmp_path, new, steps):
    body = f"""
        from copy import copy
        m, copies = {new}, []
        for value in 1, 0, 1:
            bit(value, m); {steps}
            int(o), copies.append(o)
        bit(0, other := copy(m)), conn.flush()
        return *copies, m, other
    """
    assert result_of(tmp_path, body) == [1, 0, 1, 1, 0]


def test_a_subroutine_uses_no_copy_whose_register_has_changed(tmp_path):
    start = "(o := (m := conn.builder.new_register(1)).__copy__()), conn.flush(), int(o)"
    uses = "conn.if_nz(o, Qubit)", "bit(0).add(o)", "o.add(1)", "bit(0, a.get_future_index(o))"
    errors = errors_of(tmp_path, f"{start}, bit(0, m), (a := conn.new_array(2)); ", uses)
    assert len(errors) == 4 and all("was read as 1" in each for each in errors)


def test_a_gate_takes_no_stale_angle_from_a_register_that_a_loop_counts_in(tmp_path):
    start = "(n := conn.builder.new_register(0)), conn.flush(), int(n), (q := Qubit(conn))\n"
    (error,) = errors_of(tmp_path, start, ["with conn.loop(2, loop_register=n.reg): q.rot_X(n, 0)"])
    assert "was read as 0" in error


def test_a_numpy_array_of_objects_holds_futures(tmp_path):
    body = """
        import numpy
        row, grid = numpy.array([bit(1), bit(0)], dtype=object), numpy.empty((1, 2), object)
        grid[0] = [bit(0), bit(1)]
        conn.flush()
        return [*map(int, [*row, *grid[0]])]
    """
    assert result_of(tmp_path, body) == [1, 0, 0, 1]


def test_a_gate_on_a_spent_qubit_strikes_no_other(tmp_path):
    uses = "spent.X()", "Qubit(conn).cnot(target=spent)", "get_qubit_state(spent)"
    for error in errors_of(tmp_path, "(spent := Qubit(conn)).measure(), Qubit(conn)\n", uses):
        assert "is not active" in error


def test_a_receiver_in_a_loop_gets_each_rounds_pair(tmp_path):
    body = """
        found = {kind: conn.new_array(init_values=[0] * 16) for kind in ("measure", "keep", "rsp")}
        for kind, bits in found.items():
            with conn.loop(16) as index:
                (pair,) = getattr(epr, f"{verb}_{kind}")()
                m = pair.measure() if isinstance(pair, Qubit) else pair.raw_measurement_outcome
                bits.get_future_index(index).add(m)
        conn.flush()
        line.send(own := str([bits[0:16] for bits in found.values()]))
        return own, line.recv()
    """
    hers, his = result_of(tmp_path, body)
    assert hers == his


def test_templates_lists_and_slices_mean_what_they_say(tmp_path):
    body = """
        from netqasm.lang.operand import Template
        m, subroutine, swept = bit(Template("n")), conn.compile(), []
        for n in 1, 0, 1:
            subroutine.instantiate(conn.app_id, {"n": n})
            conn.commit_subroutine(subroutine), swept.append(int(m))
        array = conn.new_array(init_values=(values := [5, 6, 7]))
        values.reverse()
        return swept, array.get_future_slice(slice(1, None))
    """
    assert result_of(tmp_path, body) == [[1, 0, 1], [6, 7]]


def test_a_call_that_has_read_a_future_fails_if_a_write_was_yet_to_run(tmp_path):
    uses = {
        "bit(1, m), conn.new_array(init_values=[0, m])": "`new_array`",
        "m.add(1), conn.new_array(2).get_future_slice(slice(m, 2))": "`get_future_slice`",
        "m.add(1), epr.create_measure(rotations_local=(m, 0, 0))": "`rotations_local`",
        "m.add(1), epr.create_keep(max_time=m)": "a request",
        "m.add(1), conn.new_array(init_values=[a.get_future_index(0)])": "`new_array`",
        "with conn.loop(2): conn.new_array(init_values=[m]), m.add(1)": "`new_array`",
        "with conn.loop_until(2) as loop: "
        "m.add(1), loop.set_exit_condition(ValueAtMostConstraint(bit(1), m))": (
            "`ValueAtMostConstraint`"
        ),
    }
    start = "m = bit(0, (a := conn.new_array()).get_future_index(0)); conn.flush()\n"
    for error, name in zip(errors_of(tmp_path, start, uses), uses.values(), strict=True):
        assert error.startswith(f"{name} took 0 from a future that has become 1")


def test_a_subroutine_fails_on_an_outcome_that_was_read_and_then_overwritten(tmp_path):
    start = """
        m, other = map(conn.new_array().get_future_index, (0, 0))
        bit(1, m), conn.flush(), int(m)
    """
    uses = (
        "bit(0, other), conn.if_eq(m, 1, lambda _: bit(0))",
        "bit(0, other), conn.flush(), bit(0).add(m), bit(1, m)",
        "bit(0, other), bit(0, conn.new_array(2).get_future_index(m))",
        "with conn.loop(2): bit(0).add(m), bit(0, other)",
    )
    for error in errors_of(tmp_path, start, uses):
        assert "was read as 1, but another future has overwritten its entry" in error


def test_an_outcome_that_was_read_serves_until_its_entry_is_overwritten(tmp_path):
    body = """
        scratch, total = conn.new_array(3), bit(0)
        m = bit(1, scratch.get_future_index(0))
        conn.flush(), int(m)
        with conn.loop(3, 1) as index:
            bit(0, scratch.get_future_index(index))
        with m.if_eq(1):
            total.add(m), total.add(total)
        bit(0, scratch.get_future_index(0))
        return m, total
    """
    assert result_of(tmp_path, body) == [1, 2]


def test_an_array_begins_with_an_outcome_as_with_its_value(tmp_path):
    body = """
        m = bit(1)
        conn.flush()
        with m.if_eq(0):
            skipped = conn.new_array(init_values=[m, 1])
        with conn.loop(3):
            sums = conn.new_array(init_values=[m, 1])
            sums.get_future_index(0).add(1), sums.get_future_index(1).add(1)
        return skipped, sums
    """
    assert result_of(tmp_path, body) == [[1, 1], [4, 4]]


def test_a_request_is_rotated_by_a_futures_latest_value(tmp_path):
    body = """
        steps = bit(0)
        conn.flush(), int(steps), steps.add(16), conn.flush()
        basis = dict(rotations_local=(steps, 0, 0)) if me == "alice" else {}
        pairs = getattr(epr, verb + "_measure")(8, **basis)
        conn.flush()
        line.send(own := "".join(str(each.raw_measurement_outcome) for each in pairs))
        return sum(near != far for near, far in zip(own, line.recv()))
    """
    assert result_of(tmp_path, body) == 8


@pytest.mark.parametrize(
    "each_round",
    [
        "with conn.loop_until(3) as loop: "
        "loop.set_exit_condition(ValueAtMostConstraint(bit(0), 0)), total.add(1)",
        "with bit(1).if_nz(): total.add(1)",
        "with getattr(epr, f'{verb}_context')(1, True) as (q, _): q.measure(), total.add(1)",
        "with getattr(epr, f'{verb}_context')(2) as (q, pair): q.measure(), total.add(pair)",
        "with getattr(epr, f'{verb}_context')(1, True) as (q, _), q.measure().if_lt(2): "
        "total.add(bit(1))",
        "with getattr(epr, f'{verb}_context')(1, True) as (q, _): "
        "q.measure(), conn.loop_body(lambda *_: total.add(bit(1)), 1)",
        "getattr(epr, f'{verb}_keep')(2, lambda _, q, pair: (q.measure(), total.add(pair)), True)",
    ],
)
def test_rounds_use_up_no_registers_or_addresses(tmp_path, each_round):
    body = f"""
        total = conn.new_array(init_values=[0]).get_future_index(0)
        for _ in range(20):
            {each_round}
            conn.flush()
        return total
    """
    assert result_of(tmp_path, body) == 20


def test_a_pair_that_its_routine_may_have_kept_keeps_its_address(tmp_path):
    body = """
        def measure_first(_, qubit, pair):
            with pair.if_eq(0):
                qubit.measure()
        _, kept = getattr(epr, f"{verb}_keep")(2, measure_first)
        others = Qubit(conn), Qubit(conn)
        kept.reset(), kept.X()
        return [each.measure() for each in (kept, *others)]
    """
    assert result_of(tmp_path, body) == [1, 0, 0]
