"""Open bugs in what NetQASM's calls make of futures and of qubits' addresses."""

import textwrap

from tests.netqasm.running import command, write
from tests.netqasm.test_futures_and_rounds import ROLE, result_of
from tests.support.open_bugs import fails_if


@fails_if("is_future", "a future among the first values is stored where the call was made")
def test_an_array_begins_with_an_outcome_as_with_its_value(tmp_path, is_future):
    body = f"""
        m = bit(1)
        conn.flush()
        values = [{"m" if is_future else "int(m)"}, 1]
        with m.if_eq(0):
            skipped = conn.new_array(init_values=values)
        with conn.loop(3):
            sums = conn.new_array(init_values=values)
            sums.get_future_index(0).add(1), sums.get_future_index(1).add(1)
        conn.flush()
        return skipped[0:2], sums[0:2]
    """
    for from_outcome, from_number in result_of(tmp_path, body):
        assert from_outcome == from_number


@fails_if("shares_entry", "an instruction loads the entry, and not the outcome that was read")
def test_an_outcome_that_was_read_stays_in_conditions_and_sums(tmp_path, shares_entry):
    body = f"""
        scratch = conn.new_array(2)
        m = bit(1, scratch.get_future_index(0))
        conn.flush(), int(m)
        bit(0, scratch.get_future_index({0 if shares_entry else 1}))
        taken, total = bit(0), bit(0)
        with m.if_eq(1):
            taken.add(1)
        total.add(m)
        return m, taken, total
    """
    assert result_of(tmp_path, body) == [1, 1, 1]


@fails_if("is_unflushed", "a request reads its futures when it is called")
def test_a_request_is_rotated_by_a_futures_latest_value(tmp_path, is_unflushed):
    body = f"""
        steps = bit(0)
        conn.flush()
        steps.add(16)
        {"" if is_unflushed else "conn.flush()"}
        basis = dict(rotations_local=(steps, 0, 0)) if me == "alice" else dict()
        pairs = getattr(epr, verb + "_measure")(8, **basis)
        conn.flush()
        line.send(own := "".join(str(each.raw_measurement_outcome) for each in pairs))
        return sum(near != far for near, far in zip(own, line.recv()))
    """
    assert result_of(tmp_path, body) == 8


@fails_if("is_conditional", "any qubit that a branch frees makes the context keep its addresses")
def test_a_context_that_measures_another_qubit_uses_up_no_addresses(tmp_path, is_conditional):
    body = f"""
        for _ in range(8):
            with getattr(epr, verb + "_context")(1, True) as (qubit, _):
                m = qubit.measure()
                {"with m.if_eq(1): " * is_conditional}bit(0)
            conn.flush()
    """
    role = ROLE + textwrap.indent(textwrap.dedent(body), "    ")
    done = command(write(tmp_path, alice=role, bob=role))
    assert done.returncode == 0, done.stderr
