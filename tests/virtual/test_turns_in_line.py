"""A request that waits in its lead's line is judged only if nothing has changed meanwhile."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.link.line import Line
from entlink.model.orders import Reason, Terms
from entlink.policy import standing, standing_admission
from tests.support.virtual import ONE_PAIR, link, run_to_end

STANDING = Terms.standing(1, 0.8, 100, 20, confidence=0.5)


@pytest.fixture
def cluster():
    cluster = Cluster([link()], seed=1)
    assert run_to_end(cluster, cluster.app("a").order("b", ONE_PAIR)) == ["fulfilled"]
    return cluster


def test_a_request_that_has_waited_through_a_new_epoch_is_refused(cluster, monkeypatch):
    end = cluster.nodes["a"].node.links.get("a:b").end
    epoch = end.book.epoch
    with monkeypatch.context() as held:
        held.setattr(Line, "_ready_at", lambda line, flow: line._expires_at)
        order = cluster.app("a").order("b", STANDING)
        cluster.run(0.01)
        cluster.inject("kill_station", "a:b", 0.05)
        cluster.run(0.5)
        assert end.book.epoch > epoch and not order.is_over
    run_to_end(cluster, order)
    assert order.declined.reason is Reason.CATCHING_UP


@pytest.mark.parametrize("nodes", ["ab", "ba"])
def test_a_defect_in_a_step_refuses_only_that_order(cluster, monkeypatch, planning_faults, nodes):
    app = cluster.app(nodes[0])
    monkeypatch.setattr(standing_admission, "TRIED_AT_ONCE", -1)
    with monkeypatch.context() as broken:
        broken.setattr(standing, "place", lambda *_: (1 / 0 for _ in range(1)))
        order = app.order(nodes[1], STANDING)
        run_to_end(cluster, order)
    assert order.declined.reason is Reason.CATCHING_UP
    assert planning_faults.pop().exc_info[0] is ZeroDivisionError
    assert run_to_end(cluster, app.order(nodes[1], STANDING)) == ["fulfilled"]
