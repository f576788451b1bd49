"""A look-up explains a refusal only to the application that was refused, and to the operator."""

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from entlink.wire import client_messages as wire
from tests.support.virtual import link
from tests.virtual.test_removed_applications import replace_application


def test_a_namesake_learns_nothing_of_a_refused_order():
    cluster = Cluster([link()], ["app", "old"], seed=1)
    order = cluster.app("a", "old").order("b", Terms("keep", 1, 0.999, 100))
    cluster.run(0.5)
    assert cluster.app("a", "old").ask(wire.LookUp, order=order.name).refusal
    replace_application(cluster, "a")
    cluster.run(2)
    found = cluster.app("a", "old").ask(wire.LookUp, order=order.name)
    assert (found.state, found.terms, found.refusal) == ("unknown", None, None)
    assert cluster.operator("a").ask(wire.LookUp, order=order.name).refusal
