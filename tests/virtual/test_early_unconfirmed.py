"""Both disks lose an order while its holder is replaced, and an old disk then brings it back."""

from entlink.lab.scenario import Fault, Link
from entlink.lab.virtual.injector import Moment
from entlink.lab.virtual.player import Habits
from entlink.lab.virtual.search.case import Case, CaseOrder, Strike
from entlink.lab.virtual.search.trial import run_case
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Terms

TERMS = Terms("keep", 1, 0.9631, 4865.352, True, 5, confidence=0.5, period_ms=47.8, periods=34)
FAULTS = [
    Fault(1.29907, "power_cut", "b", 0.7738),
    Fault(2.40695, "wipe", "b", 0.0024),
    Fault(2.40695, "kill_app", "b/x", 0.004),
    Fault(2.41219, "rollback", "a", 0.001, 1.11314),  # The heir is now told `unknown`.
    Fault(2.9128, "rollback", "b", 0.0482, 0.50589),  # The last period has started by now.
    Fault(2.99404, "kill", "a", 0.0063),
]


def test_the_order_is_not_unconfirmed_before_its_deadline():
    for life in range(40):
        case = Case(
            life,
            links=(Link("a", "b", 1, 1, 100, 100_000, 0.002, 0.98, 700),),
            habits={"a/x": Habits(), "b/x": Habits(0.7, 400_000_000, retries=False)},
            requests=(CaseOrder(1.28046, "7", "x", "b", "a", TERMS),),
            strikes=tuple(Strike(fault, Moment()) for fault in FAULTS),
            timing=Timing(),
            retention_s=4.1,
            checkpoint_bytes=2000,
            drains_first=True,
        )
        assert "needless_unconfirmed" not in [failure.kind for failure in run_case(case).failures]
