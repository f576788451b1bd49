"""Whole hosts fail in the virtual cluster, and the shipped rules move their parts."""

import pytest

from entlink.lab.audit import records
from entlink.lab.bench.host_faults import HOST_ACTIONS, Hosting
from entlink.lab.scenario import Link
from entlink.lab.virtual.cluster import Cluster
from entlink.lab.virtual.hosts import strike_hosts
from entlink.lab.virtual.placement import Placement
from entlink.lab.virtual.search.sweep import sweep
from entlink.model.orders import Terms
from entlink.runtime.faults import Fault


def struck(ends, *faults):
    links = [Link(a, b, 20, 20, 10, 100_000, 1e-4, 0.98, 700) for a, b in ends]
    strike_hosts(cluster := Cluster(links, seed=1), links, faults, Hosting(), seed=1)
    return cluster, cluster.app("a").order("b", Terms("measure", 2000, 0.9, deadline_ms=120_000))


def faults_of_parts(cluster):
    faults = (each for each in cluster.history if isinstance(each, records.Fault))
    return [fault for fault in faults if fault.action not in HOST_ACTIONS]


def actions_once_over(cluster):
    cluster.run_until(lambda: not cluster.faults.pending, within_s=120)
    cluster.finish()
    assert cluster.audit().violations == [] and not cluster.moves.served_twice
    return {fault.action for fault in faults_of_parts(cluster)}


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("action", sorted(HOST_ACTIONS))
def test_a_key_order_is_fulfilled_while_its_host_is_still_away(action, node):
    cluster, order = struck(["ab"], Fault(1, action, node, 30))
    cluster.run(20)
    assert order.outcome.fulfilled
    assert actions_once_over(cluster) - {"move_station"} == {"move"}
    excused_until = max(fault.until for fault in faults_of_parts(cluster))
    assert excused_until - cluster.start_ns < 2.2e9


def test_a_short_outage_moves_nothing():
    cluster, _ = struck(["ab"], Fault(1, "pause_host", "a", 0.7))
    assert actions_once_over(cluster) == {"pause", "pause_station"}


def test_a_power_cut_of_all_hosts_moves_nothing():
    cluster, _ = struck(["ab", "bc"], Fault(1, "kill_host", "*", 5))
    assert actions_once_over(cluster) == {"power_cut", "power_cut_station"}


@pytest.mark.parametrize("revives", [True, False])
def test_neighbours_that_were_lost_together_need_their_old_disks_or_an_operator(
    monkeypatch, revives
):
    if not revives:
        monkeypatch.setattr(
            Placement, "counted", lambda self, _, node: self.incarnation(node).number
        )
    cluster, order = struck(["ab", "bc", "ac"], *(Fault(1, "kill_host", node, 6) for node in "ab"))
    cluster.run_until(lambda: order.is_over)
    actions = actions_once_over(cluster)
    assert "move_back" in actions and ("vouch" not in actions) == revives
    assert order.outcome.fulfilled == revives


def test_no_outage_of_a_host_breaks_a_promise():
    results = list(sweep(range(60), jobs=1, draw="hosts"))
    assert [each for result in results for each in result.failures] == []
    assert all(any(f"faults: {it}" in each.tally for each in results) for it in ("move", "wait"))
