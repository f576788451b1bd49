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


def test_an_array_begins_with_the_outcome_as_of_its_call(tmp_path):
    body = """
        m, arrays = bit(0), []
        conn.flush()
        for value in 1, 0:
            bit(value, m), arrays.append(conn.new_array(init_values=[0, m]))
        return arrays
    """
    assert result_of(tmp_path, body) == [[0, 1], [0, 0]]


@pytest.mark.parametrize(
    "each_round",
    [
        "with conn.loop_until(3) as loop: "
        "loop.set_exit_condition(ValueAtMostConstraint(bit(0), 0)), total.add(1)",
        "with bit(1).if_nz(): total.add(1)",
        "with getattr(epr, f'{verb}_context')(1, True) as (q, _): q.measure(), total.add(1)",
        "with getattr(epr, f'{verb}_context')(2) as (q, pair): q.measure(), total.add(pair)",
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
