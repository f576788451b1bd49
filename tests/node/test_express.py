"""What qubits are waiting for leaves a node before its bookkeeping is done."""

import pytest

from entlink.node.hardware.memory import Memory
from entlink.node.link import Link
from entlink.node.service.verdicts import Verdicts
from entlink.storage.ledger import DiskLedger
from entlink.virtual.cluster import Cluster
from entlink.virtual.node import NodeProcess
from tests.support.virtual import SENSING, audited, link, run_to_end


@pytest.fixture
def steps(monkeypatch):
    """What both nodes do for one order that is placed at the lead, as one line."""
    noted = []

    def note(owner, method, name):
        original = getattr(owner, method)

        def noting(self, *args):
            noted.append(name(*args) if callable(name) else name)
            return original(self, *args)

        monkeypatch.setattr(owner, method, noting)

    def channel(datagrams, _now):
        route, _ = datagrams[0]
        return "to-peer" if route.classical else "to-device"

    note(NodeProcess, "_keep_datagrams", channel)
    note(NodeProcess, "_keep_lines", lambda _, data: "pairs" if b'"born"' in data else "other")
    note(DiskLedger, "end_sync", "sync")
    note(Memory, "hold", "hold")
    note(Link, "settle", "settle")
    note(Verdicts, "decide", "verdict")
    cluster = Cluster([link()], seed=1)
    assert run_to_end(cluster, cluster.app("a").order("b", SENSING)) == ["fulfilled"]
    cluster.run(0.1)
    audited(cluster)
    return " ".join(noted)


def test_a_commit_is_on_its_way_to_the_peer_before_its_qubits_are_noted(steps):
    assert steps.count("to-peer hold") == 1


def test_each_end_reports_its_sync_and_hands_over_before_it_settles(steps):
    after_commit = steps[steps.index("hold") :]
    assert after_commit.count("sync to-peer settle") == 2
    assert after_commit.count("pairs settle") == 2


def test_a_release_does_not_wait_for_the_verdict_that_came_with_it(steps):
    assert steps.count("to-device") == 2
    assert "to-device verdict" in steps
