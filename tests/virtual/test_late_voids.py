"""An end that has a pair of a failed order hears that it is void, however late that is known."""

import pytest

from entlink.client import book
from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import ONE_PAIR, audited, delivered, link, recorded, run_to_end

ENDS = pytest.mark.parametrize(("requester", "receiver"), ["ab", "ba"])


def one_sided(cluster, requester, receiver, asleep_s):
    """A failed order, whose pair the requester has and the receiver will find that it missed."""
    cluster.inject("pause_app", receiver, for_s=asleep_s)
    order = cluster.app(requester).order(receiver, ONE_PAIR)
    run_to_end(cluster, order)
    cluster.run_until(lambda: not order.unrecorded)
    assert delivered(cluster, requester, order) and not order.void
    return order


@ENDS
@pytest.mark.parametrize("fault", ["disconnect", "kill"])
def test_a_connection_breaks_long_after_the_order_failed(requester, receiver, fault):
    cluster = Cluster([link()])
    order = one_sided(cluster, requester, receiver, asleep_s=70)
    cluster.run(40)
    cluster.inject(fault, requester, for_s=0.1)
    cluster.run(40)
    assert len(recorded(cluster, records.Void, requester, order)) == 1
    audited(cluster)


@ENDS
def test_a_paused_client_notices_a_broken_connection_long_after(requester, receiver):
    cluster = Cluster([link()])
    order = one_sided(cluster, requester, receiver, asleep_s=30)
    cluster.inject("pause_app", requester, for_s=50)
    cluster.inject("kill", requester, for_s=0.1)
    cluster.run(60)
    assert len(recorded(cluster, records.Void, requester, order)) == 1
    audited(cluster)


def test_later_orders_do_not_crowd_out_one_that_awaits_a_void(monkeypatch):
    monkeypatch.setattr(book, "MAX_FINISHED", 2)
    cluster = Cluster([link(), link("a", "c")])
    order = one_sided(cluster, "a", "b", asleep_s=30)
    later = [cluster.app("a").order("c", Terms("measure", 1, 0.9, 1000)) for _ in range(3)]
    assert run_to_end(cluster, *later) == ["fulfilled"] * 3
    cluster.run(35)
    assert len(recorded(cluster, records.Void, "a", order)) == 1
    audited(cluster)


@ENDS
@pytest.mark.parametrize("restarted", "ab")
@pytest.mark.parametrize("also_paused", [False, True])
@pytest.mark.parametrize("cut", ["b>a", "*>a"])
def test_a_link_is_down_for_longer_than_retention(requester, receiver, restarted, also_paused, cut):
    """If only the follower hears the station, only it hands the pairs over."""
    cluster = Cluster([link()], retention_s=1)
    order = cluster.app(requester).order(receiver, Terms("keep", 20, 0.8, 1000, hold_ms=1))
    cluster.run_until(lambda: delivered(cluster, "a", order))
    cluster.inject("cut", cut, for_s=70)
    cluster.run(2)
    if also_paused:
        cluster.inject("pause", restarted, for_s=66)
    cluster.run(67)
    cluster.inject("kill", restarted, for_s=0.1)
    cluster.run(5)
    assert bool(recorded(cluster, records.Lost, "a", order)) == (cut == "*>a")
    assert bool(recorded(cluster, records.Void, "b", order)) == (cut == "*>a")
    audited(cluster)


def test_a_client_hears_when_no_more_can_follow():
    cluster = Cluster([link()], retention_s=1)
    order = one_sided(cluster, "a", "b", asleep_s=30)
    assert order.more_may_follow
    cluster.run(35)
    assert order.void and not order.more_may_follow
    audited(cluster)
