"""An order's chance allows for held qubits, whatever becomes of the orders in front of it."""

import pytest

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import audited, link, run_to_end

DOOMED = [
    Terms("keep", 3, 0.9, 140, together=True, confidence=0),
    Terms("keep", 3, 0.9, 140, confidence=0),
    Terms("measure", 3, 0.9, 140, confidence=0),
]


@pytest.mark.parametrize("doomed", DOOMED, ids=["set", "singly", "measured"])
@pytest.mark.parametrize("mode", ["keep", "measure"])
def test_an_order_that_gives_up_waiting_does_not_bring_the_qubits_back(doomed, mode, monkeypatch):
    monkeypatch.setattr("entlink.policy.limits.LEAST_CHANCE", 0)  # to be sure that it gives up
    cluster = Cluster([link(qubits=4, emitters=4, success_prob=5e-4, decay_ms=20_000)])
    app = cluster.app("a")
    run_to_end(cluster, app.order("b", Terms("keep", 4, 0.5, 3000, together=True, hold_ms=500)))
    first = app.order("b", doomed)
    cluster.run(0.02)
    early, late = (app.order("b", Terms(mode, 1, 0.9, ms)) for ms in (250, 900))
    run_to_end(cluster, first, early, late)
    assert first.chance < 0.01
    assert early.declined.chance < 0.01
    assert late.outcome.fulfilled
    audited(cluster)
