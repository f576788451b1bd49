"""Only the run shows whether a `post_routine` has measured its pair inside a condition."""

import pytest

from tests.netqasm.running import command, write
from tests.netqasm.test_whole_sdk import roles_can_import_tests  # noqa: F401

ROLE = """
from tests.netqasm.sdk_cases import TRIES, NVHardwareConfig, Player, bits, one

def measure(_, qubit, pair):
    if not {is_conditional}:
        return qubit.measure()
    with flag.if_eq(1):
        qubit.measure()

me = Player(app_config)
hardware = dict(hardware_config=NVHardwareConfig(5)) if {is_nv} else dict()
with me.connect(**hardware) as conn, me.first_pair_is_slow():
    flag = conn.new_array(init_values=[1]).get_future_index(0)
    getattr(me.epr, me.verb + "_keep")(1, measure, **(dict() if {is_nv} else TRIES))
    assert bits(one(conn)) == [1]
"""


@pytest.mark.parametrize("is_nv", [False, True])
@pytest.mark.parametrize("is_conditional", [False, True])
def test_a_post_routine_may_measure_inside_a_condition(tmp_path, is_conditional, is_nv):
    """NV hardware moves the pair aside for a new qubit. Other hardware frees it for a new try."""
    role = ROLE.format(is_conditional=is_conditional, is_nv=is_nv)
    done = command(write(tmp_path, alice=role, bob=role))
    assert done.returncode == 0, done.stderr
