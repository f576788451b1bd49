"""No change of a link's settings leaves it without an epoch, and such a link would be noticed."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.model.orders import Terms
from tests.support.virtual import ONE_PAIR, key, link, run_to_end


def parties(end, **changes):
    return replace(end, parties=replace(end.parties, **changes))


def renamed(end, party):
    return parties(end, **{party: replace(getattr(end.parties, party), part="station.7")})


CHANGES = {
    "lost hosts": lambda end: parties(end, lost_hosts=("127.0.0.9",)),
    "founders": lambda end: parties(end, are_founders=False),
    "revived": lambda end: parties(end, revived=(0, 0)),
    "new here": lambda end: parties(end, is_new_here=not end.parties.is_new_here),
    "station's process": lambda end: renamed(end, "station"),
    "device's process": lambda end: renamed(end, "device"),
    "local device": lambda end: replace(end, device_is_local=not end.device_is_local),
    "further secret": lambda end: replace(end, peer_secrets=(*end.peer_secrets, bytes(32))),
    "calibration": lambda end: replace(end, calibration=replace(end.calibration, km=1.5)),
}


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("change", CHANGES)
@pytest.mark.parametrize("for_s", [0, 0.5])
def test_a_link_serves_after_any_change_of_its_settings(node, change, for_s):
    cluster = Cluster([link()])
    running = cluster.app("a").order("b", key(1000, 60_000))
    cluster.run(0.3)
    process = cluster.nodes[node]
    first = process.config
    process.reload(replace(first, links=tuple(map(CHANGES[change], first.links))))
    cluster.run(for_s)
    if change == "calibration" or not for_s:
        process.reload(first)
    cluster.run(1)
    new = cluster.app("b").order("a", ONE_PAIR)
    assert run_to_end(cluster, running, new) == ["fulfilled"] * 2


def fails_all(cluster):
    return [cluster.inspect(node).links[0].fails_all for node in "ab"]


def order_for(cluster, seconds, node="b", mode="keep"):
    for _ in range(2 * seconds):
        cluster.app(node).order("ba"[node == "b"], Terms(mode, 1, 0.8, 500))
        cluster.run(0.5)


@pytest.mark.parametrize("node", "ab")
@pytest.mark.parametrize("mode", ["keep", "measure"])
def test_a_link_that_admits_orders_and_makes_no_pairs_says_so_until_it_is_mended(node, mode):
    cluster = Cluster([link()])
    order_for(cluster, 5)
    (served,) = cluster.nodes["a"].node.links
    served.end.grants.end_epoch()
    assert fails_all(cluster) == [False, False]
    order_for(cluster, 5, node, mode)
    assert fails_all(cluster) == [True, False]
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(2)
    assert fails_all(cluster) == [False, False]


@pytest.mark.parametrize("fault", [("cut", "a:b"), ("dark", "a:b"), ("pause", "a")])
def test_orders_that_an_outage_fails_are_no_sign_of_that(fault):
    cluster = Cluster([link()])
    for seconds in range(3, 13):
        cluster.app("b").order("a", key(5 * seconds, 1000 * seconds))
    cluster.run(0.05)
    cluster.inject(*fault, for_s=15)
    order_for(cluster, 14)
    cluster.run(4)
    assert fails_all(cluster) == [False, False]
