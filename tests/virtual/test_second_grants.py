"""An order's chance counts the pause before each of its grants, even if pairs are ready."""

import pytest

from entlink.model.orders import Terms
from tests.support.answers import answered, lasting, started
from tests.support.virtual import run_to_end
from tests.virtual.test_open_machines import assert_failures_as_stated


@pytest.mark.parametrize("needs_two_grants", [False, True])
def test_a_large_order_on_slow_disks_is_told_a_true_chance(needs_two_grants):
    cluster, orders = started(lasting(1e-3, qubits=200)), []
    for node in "ab":
        cluster.inject("disk_slow", node, for_s=60, value=100)
    large = Terms("keep", 257 if needs_two_grants else 256, 0.8, 200, hold_ms=5)
    for terms in [Terms("keep", 8, 0.8, 1000, True, 5)] * 40 + [large] * 10:
        orders.append(answered(cluster, terms, is_made_up=True))
        run_to_end(cluster, orders[-1])
        cluster.run(0.1)
    assert_failures_as_stated(orders)
