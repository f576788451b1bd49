"""What a link said or knew when it was removed still holds once it is back."""

import pytest
from msgspec.structs import replace

from entlink.lab.virtual.cluster import Cluster
from entlink.link.lead.findings import Findings
from entlink.model.orders import Reason, Terms
from entlink.wire import client_messages as wire
from tests.support.disks import acknowledged, restart
from tests.support.virtual import ONE_PAIR, key, link, run_to_end
from tests.virtual.test_new_calibration import Z, held_set, quote
from tests.virtual.test_off_calibration import at_lead
from tests.virtual.test_settling_removed_links import FOR_GOOD_S, remove
from tests.virtual.test_vouching import answer, loss, metro_link, seconds_until


@pytest.mark.parametrize("is_under_way", [False, True])
def test_qubits_that_were_called_gone_are_free(is_under_way):
    cluster = Cluster([link(qubits=4)])
    actions = [wire.Measurement(pair, Z) for pair in held_set(cluster, 3)]
    for node in "ab":
        if is_under_way:
            cluster.loop.call_at(cluster.loop.now + 10**6, remove, cluster, node, 0, 1)
        else:
            remove(cluster, node, for_s=1)
        timing = {"after_ms": 5000} if is_under_way else {}
        assert cluster.app(node).ask(wire.Operate, actions=actions, **timing).results == [None] * 3
    cluster.run(3)
    assert at_lead(cluster).held_qubits == 0
    assert quote(cluster, Terms("keep", 3, 0.8, 1000, together=True)).reason is None
    for node in "ab":
        assert cluster.app(node).ask(wire.Operate, actions=actions).results == [None] * 3


@pytest.mark.parametrize("restarted", ["", "a", "ab"])
def test_a_noisy_link_is_still_noisy(restarted):
    cluster = metro_link(1)
    cluster.inject("noisy", "a:b", 1000, 0.17)
    assert seconds_until(cluster, lambda: loss(cluster), 150) < 150
    cluster.run(20)
    remove(cluster, for_s=5)
    cluster.inject("kill_station", "a:b", 5)
    cluster.run(1)
    for node in restarted:
        cluster.inject("kill", node, 0.1)
    cluster.run(6)
    assert answer(cluster) == Reason.LINK_NOISY


def test_a_noisy_link_is_still_noisy_on_a_disk_that_has_only_its_epoch_to_show_it(monkeypatch):
    with monkeypatch.context() as as_in_an_earlier_release:
        as_in_an_earlier_release.setattr(Findings, "save", lambda *_: None)
        cluster = metro_link(1)
        cluster.inject("noisy", "a:b", 1000, 0.17)
        assert seconds_until(cluster, lambda: loss(cluster), 150) < 150
        cluster.run(20)
        cluster.inject("kill", "a", 1)
        cluster.inject("kill_station", "a:b", 5)
        cluster.run(0.1)
    remove(cluster, for_s=5)
    cluster.run(7)
    assert answer(cluster) == Reason.LINK_NOISY


def test_a_file_that_is_put_back_from_before_a_removal_cancels_nothing():
    cluster = Cluster([link()], seed=1)
    remove(cluster, for_s=1)
    cluster.run(3)
    order = acknowledged(cluster, "a", "b", key(1000))
    for process in cluster.nodes.values():
        process._use(replace(process.config.links[0], removals=0))
    assert run_to_end(cluster, order) == ["fulfilled"]


def test_an_end_that_waits_for_its_peer_refuses_an_order_that_is_surely_new_for_good():
    cluster = Cluster([link()], seed=1)
    cluster.inject("kill", "b", for_s=FOR_GOOD_S)
    cluster.inject("kill", "a", for_s=0.1)
    cluster.run(1)
    remove(cluster)
    cluster.run(4)
    session = cluster.app("a").session
    ids = session.lanes.made_up_id("1"), "chosen"
    orders = [cluster.app("a").order("b", ONE_PAIR, id=each) for each in ids]
    run_to_end(cluster, *orders)
    refusals = [(order.declined.reason, order.declined.retry_after_ms) for order in orders]
    assert refusals == [(Reason.NO_SUCH_LINK, None), (Reason.LINK_DOWN, 250)]


def test_an_end_that_waits_for_its_peer_quotes_the_removal_and_denies_no_order():
    cluster = Cluster([link()], seed=1)
    order = cluster.app("a").order("b", ONE_PAIR)
    run_to_end(cluster, order)
    cluster.inject("pause", "b", for_s=8)
    restart(cluster, {"a": None})
    cluster.run(1)
    remove(cluster, for_s=FOR_GOOD_S)
    cluster.run(4)
    quoted = quote(cluster, ONE_PAIR)
    assert (quoted.reason, quoted.retry_after_ms) == (Reason.NO_SUCH_LINK, None)
    for state in ("catching_up", "fulfilled"):
        assert cluster.app("a").ask(wire.LookUp, order=order.name).state == state
        cluster.run(5)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_link_that_was_mended_during_a_long_removal_serves_again(restarts):
    cluster = metro_link(1)
    cluster.inject("noisy", "a:b", 160, 0.17)
    cluster.run(150)
    assert loss(cluster)
    remove(cluster, for_s=400)
    cluster.inject("kill_station", "a:b", 400)
    cluster.run(200)
    if restarts:
        cluster.inject("kill", "a", 0.1)
    cluster.run(230)
    assert answer(cluster) == "fulfilled"
