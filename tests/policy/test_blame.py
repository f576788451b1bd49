"""What a flood is blamed for, and for how long."""

from entlink.model.time import SECOND
from entlink.policy.blame import Blame


def test_only_its_own_orders_make_up_for_what_a_flow_has_lost():
    blame = Blame(6 * SECOND)
    blame.kept_out("tight", "flood", 2, 0)
    for _ in range(100):
        blame.answered("easy", True, SECOND)
    assert blame.slowing("flood")
    for _ in range(100):
        blame.answered("tight", True, SECOND)
    assert blame.of("flood") == 0


def test_harm_to_a_flow_that_has_gone_is_forgotten():
    blame = Blame(6 * SECOND)
    blame.kept_out("tight", "flood", 2, 0)
    for n in range(70):
        blame.answered("easy", True, n * SECOND // 10)
    assert blame.of("flood") == 0


def test_harm_to_flows_that_order_seldom_adds_up():
    blame = Blame(6 * SECOND)
    for modest in "xyz":
        blame.answered(modest, True, 0)
        blame.kept_out(modest, "flood", 1, 0)
    assert blame.slowing("flood")
