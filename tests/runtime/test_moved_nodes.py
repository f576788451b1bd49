"""What a node leaves behind on its former host is not taken for the node."""

import os

import pytest

from entlink.monitor.probe import watched_nodes
from entlink.monitor.sweep import sweep
from entlink.runtime.config import changes
from entlink.runtime.config.export import export_host
from entlink.runtime.config.network_file import load_network
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from tests.runtime.test_revocation import move
from tests.support.cluster import CHAIN, FAST
from tests.support.commands import command

HERE, THERE = "127.0.0.1", "127.0.0.2"


@pytest.fixture
def first(tmp_path):
    return create_network(tmp_path / "first", {("a", "b"): FAST})


def test_the_first_folder_does_not_back_up_or_stop_a_node_that_has_moved(first, tmp_path):
    def exits():
        return command(first, "backup", "b", tmp_path / "b.zip"), command(
            first, "stop", "b", "--now"
        )

    with Supervisor(first, HERE) as here:
        here.wait_ready()
        move(first, "b", host=THERE)
        second = export_host(first, THERE, tmp_path / "second")
        here.reload()
        assert exits() == (2, 2)
        with Supervisor(second, THERE) as there:
            there.wait_ready()
            here.close()
            assert exits() == (2, 2)
            assert command(second, "backup", "b", tmp_path / "b.zip") == 0


def test_a_former_host_does_not_watch_a_node_that_has_moved(first, tmp_path, capsys):
    former = export_host(first, HERE, tmp_path / "former")
    move(first, "b", host=THERE)
    export_host(first, HERE, former.directory)
    assert watched_nodes(former, load_network(former)) == ["a"]
    assert watched_nodes(first, load_network(first)) == ["a", "b"]
    assert command(former, "status", "b") == 2
    assert f"moved to {THERE}" in capsys.readouterr().err


def test_a_reload_drops_the_hold_of_a_node_that_was_removed_elsewhere(tmp_path):
    first = create_network(tmp_path / "first", CHAIN)
    there = export_host(first, HERE, tmp_path / "there")
    with Supervisor(there, HERE) as supervisor:
        supervisor.wait_ready()
        assert command(there, "stop", "a") == command(there, "stop", "c", "--now") == 0
        assert command(first, "remove", "c") == 0
        export_host(first, HERE, there.directory)
        assert command(there, "reload") == 0
    assert [there.hold(node, "stopped").exists() for node in "ac"] == [True, False]


@pytest.mark.parametrize("meanwhile", ["nothing", "two moves", "a namesake"])
def test_a_hold_ends_with_its_nodes_stay_though_the_host_was_off(first, tmp_path, meanwhile):
    host = export_host(first, HERE, tmp_path / "host")
    with Supervisor(host, HERE) as supervisor:
        supervisor.wait_ready()
        assert command(host, "drain", "b", "--keep") == command(host, "stop", "b") == 0
    if meanwhile == "two moves":
        for place in (THERE, HERE):
            move(first, "b", host=place)
            export_host(first, place, tmp_path / place)
    elif meanwhile == "a namesake":
        changes.remove_node(first, "b")
        changes.add_links(first, {("a", "b"): FAST})
    export_host(first, HERE, host.directory)
    with Supervisor(host, HERE) as supervisor:
        supervisor.reload()
        assert len(host.holds()) == 2 * (meanwhile == "nothing")


def test_a_start_removes_the_drafts_of_crashed_writers(first, tmp_path):
    host = export_host(first, HERE, tmp_path / "host")
    writers = 1 << 23, os.getpid()  # No thread has the first number.
    drafts = [host.directory / "secrets" / f".{writer}.a.json.draft" for writer in writers]
    for draft in drafts:
        draft.touch()
    with Supervisor(host, HERE) as supervisor:
        supervisor.wait_ready()
        assert [draft.exists() for draft in drafts] == [False, True]


def test_the_first_folder_expects_a_node_only_while_it_runs_from_there(first):
    with Supervisor(first, HERE) as here:
        here.wait_ready()
    move(first, "b", host=THERE)
    export_host(first, THERE, first.directory.parent / "second")
    assert [each.is_expected for each in sweep(first, ["a", "b"], 1).values()] == [True, False]


def test_the_first_folder_expects_no_node_that_was_only_tried_there(first):
    with Supervisor(first, HERE) as here:
        here.wait_ready()
    assert command(first, "export", HERE, first.directory.parent / "second") == 0
    assert not any(each.is_expected for each in sweep(first, ["a", "b"], 1).values())
