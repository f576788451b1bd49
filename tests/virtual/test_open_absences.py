"""Where a long absence, or an old network file, still costs a living client its outcome."""

import pytest

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.link.history import untold
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged, restart
from tests.support.virtual import key, link, recorded, run_to_end
from tests.virtual.test_last_words import FORGOTTEN_S, forgetful
from tests.virtual.test_missing_links import give_old_file


@pytest.mark.xfail(reason="what is kept must be bounded", raises=AssertionError, strict=True)
def test_a_receiver_learns_any_number_of_outcomes_late(monkeypatch):
    monkeypatch.setattr(untold, "MAX_UNTOLD", 3)
    cluster = forgetful()
    orders = [acknowledged(cluster, "a", "b", key(1000, 60_000)) for _ in range(5)]
    cluster.inject("disconnect", "b", for_s=0.001)
    cluster.inject("pause_app", "b", for_s=2 * FORGOTTEN_S)
    cluster.run(2 * FORGOTTEN_S + 10)
    told = recorded(cluster, records.Outcome, "b")
    assert [each.state for each in told] == ["failed"] * len(orders)


@pytest.mark.xfail(reason="it has no neighbour to ask", raises=AssertionError, strict=True)
def test_a_cancel_that_names_no_peer_holds_though_the_node_s_file_lacks_the_link():
    cluster = Cluster([link(), link("a", "c")], seed=1)
    order = acknowledged(cluster, "a", "b", key(4000))
    restart(cluster, {"a": None})
    give_old_file(cluster, "a", "b")
    cluster.run(5)
    answer = cluster.app("a").ask(wire.Cancel, order=order.name)
    cluster.reload("a")
    assert (type(answer), run_to_end(cluster, order)) != (wire.Ok, ["fulfilled"])
