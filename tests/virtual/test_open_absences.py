"""Where a long absence, or an old network file, still costs a living client its outcome."""

import pytest

from entlink.lab.audit import records
from entlink.link.history import untold
from tests.support.disks import acknowledged
from tests.support.virtual import key, recorded
from tests.virtual.test_last_words import FORGOTTEN_S, forgetful


@pytest.mark.xfail(reason="what is kept must be bounded", raises=AssertionError, strict=True)
def test_a_receiver_learns_any_number_of_outcomes_late(monkeypatch):
    monkeypatch.setattr(untold, "MAX_UNTOLD", 3)
    cluster = forgetful()
    orders = [acknowledged(cluster, "a", "b", key(1000, 60_000)) for _ in range(8)]
    cluster.inject("disconnect", "b", for_s=0.001)
    cluster.inject("pause_app", "b", for_s=2 * FORGOTTEN_S)
    cluster.run(2 * FORGOTTEN_S + 10)
    told = recorded(cluster, records.Outcome, "b")
    assert [each.state for each in told] == ["failed"] * len(orders)
