"""Measurement outcomes that an end has had to drop are reported lost, and made up."""

from entlink.lab.audit import records
from entlink.lab.virtual.cluster import Cluster
from entlink.link.hardware import readout
from tests.support.disks import acknowledged
from tests.support.virtual import audited, key, link, recorded, run_to_end


def test_key_orders_go_on_after_a_pause_that_overfills_the_follower(monkeypatch):
    monkeypatch.setattr(readout, "_MAX_UNCLAIMED_BATCHES", 4)
    cluster = Cluster([link()])
    orders = [acknowledged(cluster, "a", "b", key(6000, 600_000)) for _ in range(4)]
    cluster.run(1)
    cluster.inject("pause", "a", for_s=30)
    assert run_to_end(cluster, *orders, within_s=200) == ["fulfilled"] * 4
    assert recorded(cluster, records.Lost, "b")
    audited(cluster)


def test_outcomes_are_awaited_for_as_long_as_the_device_is_cut_off():
    cluster = Cluster([link()])
    order = acknowledged(cluster, "a", "b", key(6000, 600_000))
    cluster.run(1)
    cluster.inject("device_loss", "b", for_s=20, value=1)
    assert run_to_end(cluster, order, within_s=200) == ["fulfilled"]
    assert not recorded(cluster, records.Lost)
