"""`entlink drain A:B` and its reverse, on real processes."""

import pytest

from entlink import Client, Reason, Terms
from entlink.runtime.config import changes
from entlink.runtime.config.network_file import load_network
from tests.support.cluster import FAST, eventually
from tests.support.commands import await_link, command

LINE = {("a", "b"): FAST, ("b", "c"): FAST}


@pytest.fixture
def cluster(make_cluster):
    return make_cluster(LINE)


def reason(cluster, node, peer):
    with Client(cluster.credential(node, "alice")) as client:
        return client.quote(peer, Terms("keep", 1, 0.5, 9000)).reason


def test_a_drain_outlasts_both_disks_and_spares_the_other_link(cluster, capsys):
    assert command(cluster.layout, "drain", "b:a") == 0
    assert capsys.readouterr().out == "a:b is drained, and makes no attempts.\n"
    await_link(cluster.layout, "b", "c")
    for step in cluster.supervisor.kill, cluster.supervisor.wipe, cluster.supervisor.start:
        step("a"), step("b")
    cluster.supervisor.wait_ready()
    assert reason(cluster, "a", "b") is reason(cluster, "b", "a") is Reason.DRAINING
    assert command(cluster.layout, "drain", "a:b", "--undo") == 0
    await_link(cluster.layout, "a", "b")


def test_the_command_names_an_end_that_is_down(cluster, capsys):
    cluster.supervisor.kill("a")
    assert command(cluster.layout, "drain", "a:b") == 0
    assert "a does not answer" in capsys.readouterr().out
    assert reason(cluster, "b", "a") is Reason.DRAINING
    cluster.supervisor.kill("b")
    assert command(cluster.layout, "drain", "a:b", "--undo") == 2
    assert "neither end of a:b answers. The change is saved" in capsys.readouterr().err
    cluster.supervisor.start("a"), cluster.supervisor.start("b")
    await_link(cluster.layout, "a", "b")


def test_an_earlier_file_neither_ends_a_drain_nor_keeps_it_from_being_undone(cluster):
    before = cluster.layout.network_file.read_bytes()
    for undo in (), ("--undo",), ():
        assert command(cluster.layout, "drain", "a:b", *undo) == 0
    cluster.layout.network_file.write_bytes(before)
    assert command(cluster.layout, "reload") == 0
    assert reason(cluster, "a", "b") is Reason.DRAINING
    assert command(cluster.layout, "drain", "a:b", "--undo") == 0
    assert load_network(cluster.layout).drains == {"a:b": 4}
    await_link(cluster.layout, "a", "b")


def test_a_link_that_is_removed_and_added_again_is_not_drained(cluster, capsys):
    assert command(cluster.layout, "drain", "a:b") == 0
    changes.remove_link(cluster.layout, "a:b")
    assert command(cluster.layout, "reload") == 0
    assert command(cluster.layout, "drain", "a:b") == 2
    assert "has no link 'a:b'" in capsys.readouterr().err
    changes.add_links(cluster.layout, {("a", "b"): FAST})
    eventually(lambda: command(cluster.layout, "reload") == 0)
    await_link(cluster.layout, "a", "b")
