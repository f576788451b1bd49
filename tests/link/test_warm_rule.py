"""The rule that an idle link gives its device."""

from unittest.mock import Mock

from entlink.link.hardware.grants import Grants
from entlink.model.orders import Terms
from entlink.model.slot import Recipe, Slot, Warmth
from entlink.model.time import MS, SECOND


def test_a_memory_that_is_warmed_for_another_life_drops_the_last_set_timer():
    hardware, order = Mock(calibration=Mock(emitters=8, emitter_rate=20)), Mock(standing=False)
    order.terms = Terms("keep", 3, 0.25, 5000, together=True, hold_ms=1)
    recipe = Recipe(17 * SECOND, 200 * MS, 4 * MS, 3, 17 * SECOND, fresh_ns=0, keeps_warm=False)
    grants = Grants(hardware, Mock())
    grants.begin(Mock(), [])
    grants.enqueue(order, Slot(0, SECOND, recipe))
    assert hardware.device.send.call_args.args[0].set_timer.lone_cutoff_ns > 16 * SECOND
    grants.fence(order)
    grants.warm(Warmth(7 * MS))
    rule = hardware.device.send.call_args.args[0]
    assert (rule.cutoff_ns, rule.set_timer) == (7 * MS, None)
