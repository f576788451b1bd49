"""Look-ups wait for a holder on another machine for a minute past its deadline."""

from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.timing import Timing
from entlink.model.orders import Terms
from tests.support.disks import ENDS, acknowledged
from tests.support.virtual import link
from tests.virtual.test_open_outcomes import cut_off, look_up


def cut_off_for(for_s, requester, receiver):
    cluster = Cluster([link()], seed=1, timing=Timing(lifelines=True))
    cluster.nodes[requester].node.use_lifelines(lambda _: None)
    order = acknowledged(cluster, requester, receiver, Terms("keep", 1, 0.9, 1000))
    cut_off(cluster, requester, for_s)
    return cluster, lambda: {look_up(cluster, node, order).state for node in "ab"}


@ENDS
def test_no_look_up_says_unconfirmed_of_a_holder_that_returns_in_a_minute(requester, receiver):
    cluster, states = cut_off_for(55, requester, receiver)
    said = set()
    for step_s in [1.098] * 50 + [0.0005] * 2000:
        cluster.run(step_s)
        said |= states()
    assert said == {"running", "catching_up", "failed"}


@ENDS
def test_look_ups_say_unconfirmed_after_that_minute(requester, receiver):
    cluster, states = cut_off_for(1000, requester, receiver)
    cluster.run(62)
    assert states() == {"unconfirmed"}
