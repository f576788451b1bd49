"""Questions about unused IDs at a network's first start, before its recorders have come."""

import asyncio
import shutil

import pytest

from entlink import Client
from entlink.monitor.story import investigate
from entlink.runtime.config.export import export_host
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts.starts import noting_start
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from entlink.wire.client_messages import STORE_ARRIVAL_S
from tests.support.cluster import APPS, CHAIN


def new_layout(folder):
    return create_network(folder, CHAIN, dict.fromkeys("abc", APPS))


def kill_recorders(supervisor, count=2):
    for name in sorted(load_network(supervisor.layout).recorders)[:count]:
        supervisor.kill(name)


@pytest.mark.parametrize("late", [1, 2])
def test_a_new_network_answers_before_its_recorders_start(tmp_path, late):
    with Supervisor(layout := new_layout(tmp_path)) as supervisor:
        kill_recorders(supervisor, late)
        supervisor.wait_ready()
        for node in "abc":
            with Client(layout.credential(node, "alice"), timeout_s=30) as alice:
                assert alice.look_up("unused").state == "unknown"
                assert alice.cancel("unused").asked


def test_a_second_start_on_empty_disks_does_not_pass_for_the_first(tmp_path):
    with Supervisor(layout := new_layout(tmp_path)) as supervisor:
        kill_recorders(supervisor)
        supervisor.wait_ready()
        supervisor.wipe("a"), supervisor.wipe("b"), supervisor.kill("a:b")
        for part in "a", "b", "a:b":
            supervisor.start(part)
        supervisor.wait_ready()
        with Client(layout.credential("a", "alice"), timeout_s=30) as alice:
            assert alice.look_up("unused").state == "catching_up"


def test_no_folder_vouches_for_the_first_start_of_an_exported_node(tmp_path):
    layout = new_layout(tmp_path / "first")
    assert layout.first_start("a").exists()
    exported = export_host(layout, load_network(layout).nodes["a"].host, tmp_path / "host")
    assert not layout.first_start("a").exists() and not exported.first_start("a").exists()


def test_no_copy_of_a_new_folder_vouches_for_a_first_start(tmp_path):
    layout = new_layout(tmp_path / "first")
    copy = Layout(shutil.copytree(layout.directory, tmp_path / "copy"))
    for folder in layout, copy:
        with noting_start(folder, "a", (), empty_links=()) as start:
            assert start.is_first is (folder is layout)


def test_a_node_that_waits_for_its_stores_is_not_called_silent(tmp_path):
    layout = new_layout(tmp_path)
    for node in "abc":
        layout.first_start(node).unlink()
    with Supervisor(layout) as supervisor:
        kill_recorders(supervisor)
        supervisor.wait_ready()
        asked = (investigate(layout, "a/alice/unused", STORE_ARRIVAL_S - 0.1) for _ in range(4))
        assert any(asyncio.run(story).ends[0].status for story in asked)


def test_a_node_remembers_that_it_has_found_its_disk_emptied(tmp_path):
    layout, said = new_layout(tmp_path), []
    for empty_links in ["a:b"], [], ["a:b"], []:
        with noting_start(layout, "a", [layout.node_disk("a")], empty_links=empty_links) as start:
            said.append(start.emptied)
    assert said == [(), (), ("a:b",), ("a:b",)]


def test_a_new_volume_counts_as_an_emptied_disk(tmp_path):
    layout = new_layout(tmp_path)
    with Supervisor(layout) as supervisor:
        supervisor.wait_ready()
        supervisor.wipe("a")
        (layout.node_disk("a") / "lost+found").mkdir(parents=True)
        supervisor.start("a")
        supervisor.wait_ready()
    assert layout.emptied_links("a").read_text() == "a:b"
