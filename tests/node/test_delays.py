"""The way to an application, on a machine whose CPUs are crowded."""

from types import SimpleNamespace

from entlink.model.time import MS, US, Reach
from entlink.node.lead.delays import Delays
from entlink.node.strain import CpuUse, Strain


def added(measured, wait_ns):
    """What a ping's times add to hand-overs, when each run has waited so long for a CPU."""
    readings = iter([CpuUse(), CpuUse(waited_ns=1000 * wait_ns, runs=1000)])
    strain = Strain(lambda: next(readings))
    strain.read(0)
    strain.read(100 * MS)
    epochs = SimpleNamespace(follower=SimpleNamespace(reaches={}))
    return Delays(strain, epochs, SimpleNamespace(by_app={"app": measured})).reach("app", "app")


def test_a_pings_waits_for_a_cpu_are_not_counted_twice():
    assert added(Reach(MS, 3 * MS), wait_ns=0).slow_ns > 2 * MS
    assert added(Reach(MS, 3 * MS), wait_ns=250 * US) == Reach()


def test_a_far_application_is_still_far():
    assert added(Reach(20 * MS, 25 * MS), wait_ns=250 * US) > Reach(18 * MS, 20 * MS)
