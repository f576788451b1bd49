"""What an operator is shown is fresh, can be found again, and can be explained."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Cause, Reason
from entlink.model.time import SECOND
from entlink.monitor.setbacks import groups_in
from entlink.node.api.reports import probe_quiet_hardware
from entlink.wire.client_messages import LookUp, Setback, Setbacks
from tests.support.monitor import link_report, report
from tests.support.virtual import ONE_PAIR, link

TOO_LARGE = replace(ONE_PAIR, pairs=500, together=True)
TOO_GOOD = replace(ONE_PAIR, min_fidelity=0.9999)


@pytest.mark.parametrize("seed", range(5))
def test_the_second_poll_after_an_idle_station_s_death_shows_it(seed):
    cluster = Cluster([link()], seed=seed)
    cluster.run(3 + seed)
    cluster.inject("kill_station", "a:b", for_s=60)
    for _ in range(2):
        cluster.run(1)
        (end,) = cluster.inspect("a").links
    assert end.state == "down" and "station" in end.unreached


@pytest.mark.parametrize(
    ("device_address", "heard_at", "probes"),
    [("its own", 0, 1), ("its own", SECOND, 0), ("the station's", 0, 0)],
)
def test_a_poll_probes_a_follower_s_device_if_it_is_separate_and_quiet(
    device_address, heard_at, probes
):
    end = Mock(leads=False)
    end.config.station_address, end.config.device_address = "the station's", device_address
    end.hardware.device.heard_at = heard_at
    served = Mock(end=end, is_too_slow=lambda _: False)
    assert probe_quiet_hardware(served, SECOND) == bool(probes)
    assert end.hardware.device.probe.call_count == probes


def flood(cluster, terms, orders=300):
    for _ in range(orders):
        cluster.app("a").order("b", terms)
        cluster.run(0.01)


def reason_of(cluster, name):
    refusal = cluster.operator("a").ask(LookUp, order=name).refusal
    return refusal and refusal.reason


def test_a_refusal_that_would_be_listed_is_explained_after_a_flood_of_another_kind():
    cluster = Cluster([link()])
    order = cluster.app("a").order("b", TOO_GOOD)
    flood(cluster, TOO_LARGE)
    assert reason_of(cluster, order.name) is Reason.FIDELITY_UNREACHABLE


def test_a_refusal_that_was_listed_is_explained_after_a_flood_of_its_own_kind():
    cluster = Cluster([link()], retention_s=20)
    flood(cluster, TOO_LARGE, 3)
    (group,) = groups_in({"a": cluster.inspect("a")})
    assert group.receivers == ["app"]
    flood(cluster, TOO_LARGE)
    assert reason_of(cluster, group.recent[0].order) is Reason.TOO_FEW_QUBITS
    cluster.run(30)
    assert reason_of(cluster, group.recent[0].order) is None


def refusing(node, peer, app, reason, cause=None):
    end = link_report(peer)
    latest = Setback(f"{node}/{app}/5affab-{len(app)}", ONE_PAIR, 0, len(app))
    end.setbacks = [Setbacks(app, "refused", reason, 1, [latest], cause, [f"for-{node}"])]
    return report(node, end, link_report("n"))


@pytest.mark.parametrize(
    ("typed", "found"),
    [
        ("link down", ["n1"]),
        ("Over Share", ["n2"]),
        ("refused: hopeless", ["n10"]),
        ("refused: over_share/reserve", ["n2"]),
        ("SENS", ["n1", "n10"]),
        ("sense", ["n1"]),
        ("n1", ["n1"]),
        ("n", []),
        ("n1:n", []),
        ("n3:n10", ["n10"]),
        ("n2:", ["n2"]),
        ("n10/sense-2/5affab-7", ["n10"]),
        ("for-n2", ["n2"]),
        ("sens hope", ["n10"]),
        ("failed", []),
    ],
)
def test_a_filter_takes_what_the_page_spells_and_a_whole_name_means_only_itself(typed, found):
    reports = (
        refusing("n1", "n3", "sense", Reason.LINK_DOWN),
        refusing("n10", "n3", "sense-2", Reason.HOPELESS),
        refusing("n2", "n3", "key-maker", Reason.OVER_SHARE, Cause.RESERVE),
    )
    groups = groups_in({each.node: each for each in reports}, typed.split())
    assert [group.node for group in groups] == found
