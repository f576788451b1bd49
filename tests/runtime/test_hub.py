"""A node with several links, on real processes: it lives, pauses, dies and changes as one."""

import os
import signal

import pytest

from entlink import Client, Refused
from entlink.runtime import linux
from entlink.runtime.config import changes
from entlink.runtime.config.network_file import save_network
from tests.support.cluster import FAST, eventually
from tests.support.traffic import KEY_CHAIN, KEY_PAIRS, assert_serves, key_order, link_state

HUB = "a"


@pytest.fixture
def cluster(make_cluster):
    return make_cluster({**KEY_CHAIN, ("a", "c"): FAST}, tls=True)


def is_gone(pid):
    return not os.path.exists(f"/proc/{pid}")


def assert_serves_all_links(cluster):
    cluster.supervisor.wait_ready()
    for node, peer in ("ab", "ba", "ac", "ca"):
        assert_serves(cluster.layout, node, peer)


def test_a_key_order_outlives_kills_pauses_and_lost_disks(cluster):
    supervisor = cluster.supervisor
    with key_order(cluster.layout, KEY_PAIRS, restarts=True) as key:
        key.await_progress()
        pid, cpu_s = supervisor.pids()[HUB], supervisor.cpu_by_part()[HUB]
        supervisor.pause(HUB)
        assert linux.stands_still(pid)
        supervisor.resume(HUB)
        key.await_progress()
        old_disk = supervisor.snapshot(HUB)
        supervisor.kill(HUB)
        assert is_gone(pid) and supervisor.cpu_by_part()[HUB] > cpu_s
        for disk in (old_disk, {}):
            supervisor.rollback(HUB, disk)
            supervisor.start(HUB)
            supervisor.wait_ready()
            key.await_progress()
    assert_serves_all_links(cluster)


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_it_is_restarted_however_it_ends(cluster, how):
    with key_order(cluster.layout, KEY_PAIRS // 4, restarts=True) as key:
        key.await_progress()
        os.kill(pid := cluster.supervisor.pids()[HUB], how)
        eventually(lambda: is_gone(pid))
    assert_serves_all_links(cluster)


def test_orders_and_their_ids_survive_restarts_and_a_setting_that_is_gone(cluster):
    terms = {"pairs": 5, "min_fidelity": 0.9, "deadline_ms": 20e3, "id": "once"}
    with (
        Client(cluster.credential("a", "bob")) as requester,
        Client(cluster.credential("c", "bob")) as receiver,
    ):
        receiver.accept("*/bob")
        order = requester.create_measure("c", "bob", **terms)
        requester.cancel(order.name)
        order.outcome()
    cluster.supervisor.kill("c")  # so that it cannot make up for a loss
    with key_order(cluster.layout, KEY_PAIRS, restarts=True) as key:
        for workers in (4, 1, 2):
            key.await_progress()
            with changes.editing(cluster.layout) as network:
                network.nodes[HUB].workers = workers
                save_network(cluster.layout, network)
            cluster.supervisor.restart(HUB)
            with Client(cluster.credential("a", "bob")) as later, pytest.raises(Refused) as refused:
                later.create_measure("b", "bob", **terms)
            assert refused.value.reason == "id_in_use"


def test_a_reload_adds_and_removes_links(cluster):
    layout, pid = cluster.layout, cluster.supervisor.pids()[HUB]
    changes.remove_link(layout, "a:c")
    changes.add_links(layout, {("a", "d"): FAST})
    for app in ("alice", "bob"):
        changes.add_application(layout, app, ["d"])
    cluster.supervisor.reload()
    cluster.supervisor.wait_ready()
    assert link_state(layout, "a", "c") is None
    assert_serves(layout, "a", "d")
    assert cluster.supervisor.pids()[HUB] == pid
