"""An application keeps its orders until its removal takes effect, and no namesake gets them."""

import shutil

import pytest
from msgspec.structs import replace

from entlink.cli.reload import reload_here
from entlink.monitor.sweep import sweep
from entlink.runtime.config import changes
from entlink.runtime.config.export import export_host
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.parts.node_settings import read_node_settings
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from tests.support.cluster import FAST, PATIENCE_S
from tests.support.commands import command

HOST = "127.0.0.1"


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "net", {("a", "b"): FAST}, {"a": ["alice"], "b": ["alice"]})


def generation(layout, app="alice"):
    return load_network(layout).nodes["b"].applications[app].generation


def export(layout):
    return export_host(layout, HOST, layout.directory.parent / "host")


def copy(layout):
    target = layout.directory.parent / "host"
    return Layout(shutil.copytree(layout.directory, target, dirs_exist_ok=True))


WITHOUT_EFFECT = {
    "nothing": lambda layout: None,
    "a failed export": lambda layout: command(layout, "export", "10.9.9.9", layout.directory / "o"),
    "a refused move": lambda layout: command(layout, "move", "b", "--to", HOST),
}
TAKING_EFFECT = {
    "a reload": reload_here,
    "an export for a node that is down": export,
    "the node's start": lambda layout: read_node_settings(layout, "b"),
}


@pytest.mark.parametrize("between", WITHOUT_EFFECT | TAKING_EFFECT)
def test_an_application_that_is_added_again_is_new_once_its_removal_has_taken_effect(
    layout, between
):
    changes.add_application(layout, "carol")
    first = generation(layout, "carol")
    changes.add_application(layout, "carol", weight=2)
    changes.remove_application(layout, "carol")
    (WITHOUT_EFFECT | TAKING_EFFECT)[between](layout)
    assert command(layout, "app", "add", "carol") == 0
    assert generation(layout, "carol") == first + (between in TAKING_EFFECT)
    assert not layout.removal_notes()


@pytest.mark.parametrize("deploy", [export, copy])
def test_only_its_hosts_reload_makes_a_removal_final_at_a_running_node(layout, deploy):
    with Supervisor(host := deploy(layout), HOST) as supervisor:
        supervisor.wait_ready()
        for reloads in (False, True):
            assert command(layout, "app", "remove", "alice") == 0
            deploy(layout)
            assert not reloads or command(host, "reload") == 0
            assert command(layout, "app", "add", "alice") == 0
            assert generation(layout) == reloads


def test_a_removal_that_has_reached_one_node_is_final_at_a_silent_one(layout):
    changes.remove_application(layout, "alice")
    changes.add_application(layout, "alice", still_have_it=lambda _: {"a": False})
    assert generation(layout) == 1


@pytest.mark.parametrize("take_on", [reload_here, export, changes.follow_moves])
def test_an_earlier_file_takes_no_generation_back(layout, take_on):
    earlier = layout.network_file.read_bytes()
    changes.remove_application(layout, "alice")
    reload_here(layout)
    changes.add_application(layout, "alice")
    changes.add_application(layout, "carol")
    layout.network_file.write_bytes(earlier)
    take_on(layout)
    assert (generation(layout), load_network(layout).last_generation) == (1, 2)
    changes.add_application(layout, "carol")
    assert generation(layout, "carol") == 3


def test_an_earlier_file_does_not_bring_a_removed_application_back(layout):
    earlier = layout.network_file.read_bytes()
    changes.remove_application(layout, "alice")
    reload_here(layout)
    layout.network_file.write_bytes(earlier)
    changes.add_application(layout, "alice")
    assert generation(layout) == 1


@pytest.mark.xfail(strict=True, reason="the first folder cannot tell what a silent node has read")
@pytest.mark.parametrize(("deploy", "reloads"), [(copy, True), (export, False)])
def test_only_its_hosts_reload_makes_a_removal_final_at_a_silent_node(layout, deploy, reloads):
    changes.remove_application(layout, "alice")
    host = deploy(layout)
    if reloads:
        reload_here(host)
    assert command(layout, "app", "add", "alice") == 0
    assert generation(layout) == reloads


def test_an_earlier_removal_elsewhere_says_nothing_of_a_silent_node(layout):
    changes.remove_application(layout, "alice", ["a"])
    changes.remove_application(layout, "alice", ["b"])
    changes.add_application(layout, "alice", ["b"], still_have_it=lambda _: {"a": False})
    assert generation(layout) == 0


@pytest.mark.parametrize("has_taken_effect", [False, True])
def test_the_nodes_decide_on_a_removal_whose_file_was_put_back(layout, has_taken_effect):
    changes.add_application(layout, "carol")
    earlier = layout.network_file.read_bytes()
    changes.remove_application(layout, "carol")
    layout.network_file.write_bytes(earlier)
    changes.add_application(layout, "carol", still_have_it=lambda _: {"b": not has_taken_effect})
    assert generation(layout, "carol") == 1 + has_taken_effect
    assert not layout.removal_notes()


@pytest.fixture
def last_release(layout, monkeypatch):
    """The nodes answer as 0.4.0 does."""

    def sweep_without_applications(*args):
        return {node: replace(each, applications=[]) for node, each in sweep(*args).items()}

    monkeypatch.setattr("entlink.cli.app.sweep", sweep_without_applications)
    monkeypatch.setattr("entlink.cli.app.DEFAULT_TIMEOUT_S", PATIENCE_S)
    with Supervisor(export(layout), HOST) as supervisor:
        supervisor.wait_ready()
        yield


def test_no_file_gets_generations_that_a_running_node_cannot_read(layout, last_release, capsys):
    before = layout.network_file.read_bytes()
    assert command(layout, "app", "add", "carol") == 2
    assert "still runs an earlier release" in capsys.readouterr().err
    assert layout.network_file.read_bytes() == before
    assert not layout.credential("a", "carol").exists()
    assert command(layout, "app", "remove", "alice") == command(layout, "app", "add", "alice") == 0
    assert generation(layout) == 0


@pytest.mark.xfail(strict=True, reason="0.4.0 does not say which applications it runs with")
def test_an_export_alone_makes_no_removal_final_at_a_node_of_the_last_release(layout, last_release):
    changes.remove_application(layout, "alice")
    export(layout)
    assert command(layout, "app", "add", "alice") == 0
    assert generation(layout) == 0
