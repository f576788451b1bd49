"""An application keeps its orders until its removal takes effect, and no namesake gets them."""

import random
import shutil
from contextlib import suppress
from unittest import mock

import pytest
from msgspec.structs import replace

from entlink.cli.reload import reload_here
from entlink.monitor.sweep import sweep
from entlink.runtime.config import changes, files, generations
from entlink.runtime.config.export import export_host
from entlink.runtime.config.keyring import as_written
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts import locks
from entlink.runtime.parts.node_settings import read_node_settings
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from entlink.wire.client_messages.reports import Edits
from tests.support.cluster import FAST, PATIENCE_S
from tests.support.commands import command
from tests.support.open_bugs import fails_if

HOST = "127.0.0.1"


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "net", {("a", "b"): FAST}, {"a": ["alice"], "b": ["alice"]})


def start(layout, app="alice"):
    """The application, as node b has it once it starts from that folder."""
    return read_node_settings(layout, "b").config(as_written).applications.get(app)


def inherits(present, former):
    return present.first_generation <= former.generation <= present.generation


def export(layout):
    return export_host(layout, HOST, layout.directory.parent / "host")


def elsewhere(layout):
    """The folder of a new host, to which the nodes move."""
    return export_host(layout, HOST, layout.directory.parent / "new host")


def copy(layout):
    target = layout.directory.parent / "host"
    return Layout(shutil.copytree(layout.directory, target, dirs_exist_ok=True))


def reload(layout, host=HOST):
    """As under an `entlink up` whose nodes are all stopped."""
    with mock.patch.object(locks, "running", return_value={locks.supervisor_name(host): 0}):
        reload_here(layout)


def edits_at(layout, node):
    config = read_node_settings(layout, node).config(as_written)
    return Edits(config.last_generation, config.last_reloaded, dict(config.first_generations))


def export_without_b(layout):
    present, network = layout.network_file.read_bytes(), load_network(layout)
    del network.nodes["b"]
    save_network(layout, replace(network, links={}, stations={}))
    elsewhere(layout)
    layout.network_file.write_bytes(present)


WITHOUT_EFFECT = {
    "an export of a file without the node": export_without_b,
    "a failed reload": lambda layout: command(layout, "reload"),
    "nothing": lambda layout: None,
    "an export": export,
    "a failed export": lambda layout: command(layout, "export", "10.9.9.9", layout.directory / "o"),
    "a refused move": lambda layout: command(layout, "move", "b", "--to", HOST),
}
TAKING_EFFECT = {
    "a reload": reload,
    "the node's start": start,
}


@pytest.mark.parametrize("between", WITHOUT_EFFECT | TAKING_EFFECT)
def test_an_application_that_is_added_again_is_new_once_its_removal_has_taken_effect(
    layout, between
):
    changes.add_application(layout, "carol")
    former = start(layout, "carol")
    changes.add_application(layout, "carol", weight=2)
    changes.remove_application(layout, "carol")
    (WITHOUT_EFFECT | TAKING_EFFECT)[between](layout)
    assert command(layout, "app", "add", "carol") == 0
    for folder in (elsewhere(layout), layout):
        assert inherits(start(folder, "carol"), former) == (between in WITHOUT_EFFECT)


@pytest.mark.parametrize("deploy", [export, copy])
def test_only_its_hosts_reload_makes_a_removal_final_at_a_running_node(layout, deploy, monkeypatch):
    monkeypatch.setattr("entlink.cli.app.DEFAULT_TIMEOUT_S", PATIENCE_S)
    former = start(layout)
    with Supervisor(host := deploy(layout), HOST) as supervisor:
        supervisor.wait_ready()
        for reloads in (False, True):
            assert command(layout, "app", "remove", "alice") == 0
            deploy(layout)
            assert not reloads or command(host, "reload") == 0
            assert bool(sweep(host, ["a"], PATIENCE_S)["a"].edits.last_reloaded) == reloads
            assert command(layout, "app", "add", "alice") == 0
            assert inherits(start(elsewhere(layout)), former) != reloads


@pytest.mark.parametrize("take_on", [None, reload, start])
@pytest.mark.parametrize("deploy", [export, copy])
def test_only_its_hosts_reload_makes_a_removal_final_at_a_silent_node(layout, deploy, take_on):
    former = start(layout)
    changes.remove_application(layout, "alice")
    host = deploy(layout)
    if take_on:
        take_on(host)
    assert command(layout, "app", "add", "alice") == 0
    assert inherits(start(deploy(layout)), former) == (take_on is None)


@pytest.mark.parametrize(
    ("answers", "keeps"),
    [
        ({"a": Edits(2, 2)}, False),
        ({"a": Edits(2, 1)}, True),
        ({"a": Edits(1, 1)}, True),
        ({"a": Edits(2, 2), "b": Edits(1, 1)}, True),
    ],
)
def test_a_removal_that_one_host_has_reloaded_is_final_at_a_silent_one(layout, answers, keeps):
    former = start(layout)
    changes.remove_application(layout, "alice", ["a"])
    changes.remove_application(layout, "alice", ["b"])
    changes.add_application(layout, "alice", ["b"], ask=lambda _: answers)
    assert inherits(start(layout), former) == keeps


@pytest.mark.parametrize("take_on", [reload, start])
def test_an_earlier_file_takes_no_generation_back(layout, take_on):
    earlier = layout.network_file.read_bytes()
    changes.remove_application(layout, "alice")
    reload(layout)
    changes.add_application(layout, "alice")
    changes.add_application(layout, "carol")
    alice, carol = start(layout), start(layout, "carol")
    layout.network_file.write_bytes(earlier)
    take_on(layout)
    changes.add_application(layout, "carol")
    assert start(layout) == alice and not inherits(start(layout, "carol"), carol)


@pytest.mark.parametrize("then", [None, reload, changes.add_processors])
@pytest.mark.parametrize("has_taken_effect", [False, True])
def test_an_earlier_file_neither_undoes_a_removal_nor_makes_it_final(
    layout, has_taken_effect, then
):
    former, earlier = start(layout), layout.network_file.read_bytes()
    changes.remove_application(layout, "alice")
    if has_taken_effect:
        reload(export(layout))
    layout.network_file.write_bytes(earlier)
    if then:
        then(layout)
    changes.add_application(layout, "alice")
    assert inherits(start(export(layout)), former) != has_taken_effect


@pytest.mark.parametrize("deploy", [export, copy])
def test_a_removal_by_hand_counts_too(layout, deploy):
    former, network = start(layout), load_network(layout)
    del network.nodes["b"].applications["alice"]
    save_network(layout, network)
    reload(deploy(layout))
    changes.add_application(layout, "alice")
    assert not inherits(start(deploy(layout)), former)


def test_the_applications_of_a_node_that_is_added_again_are_new(layout):
    former = start(layout)
    changes.remove_node(layout, "b")
    changes.add_links(layout, {("a", "b"): FAST})
    changes.add_application(layout, "alice")
    assert not inherits(start(layout), former)


def test_a_new_network_in_the_same_folders_starts_without_removals(layout):
    changes.remove_application(layout, "alice")
    reload(layout)
    reload(export(layout))
    layout.network_file.unlink()
    create_network(layout.directory, {("a", "b"): FAST}, {"b": ["alice"]})
    former = start(export(layout))
    changes.remove_application(layout, "alice")
    changes.add_application(layout, "alice")
    assert former.generation == 0 and inherits(start(export(layout)), former)


def test_a_node_that_cannot_write_remembers_a_removal_while_it_runs(layout, monkeypatch):
    def refuse(*_):
        raise OSError("no space")

    former = start(layout)
    changes.remove_application(layout, "alice")
    host = export(layout)
    with monkeypatch.context() as patch:
        patch.setattr(files, "write_all", refuse)
        running = read_node_settings(host, "b")
    changes.add_application(layout, "alice")
    read_node_settings(export(layout), "b", running)
    assert not inherits(start(host), former)


STEPS = {
    "edit": 6,
    "deploy": 5,
    "reload": 1,
    "start": 4,
    "another host's start": 2,
    "failed reload": 1,
    "file without the node": 1,
    "move": 1,
}


@pytest.mark.parametrize("seed", range(20))
def test_an_application_has_just_the_orders_since_its_node_last_lacked_it(layout, seed):
    rng, host = random.Random(seed), (deploy := (export, copy)[seed % 2])(layout)
    own, others, is_named, is_deployed, answers = [], [], True, True, {}
    for step in rng.choices([*STEPS], STEPS.values(), k=50):
        if step == "edit" and is_named:
            is_named = not changes.remove_application(layout, "alice")
        elif step == "edit":
            is_named = bool(changes.add_application(layout, "alice", ask=lambda _: answers))
        elif step == "deploy":
            deploy(layout)
            is_deployed = is_named
        elif step == "another host's start":
            answers["a"] = edits_at(elsewhere(layout), "a")
        elif step == "failed reload":
            assert not reload_here(rng.choice([layout, host]))
        elif step == "file without the node":
            export_without_b(layout)
        else:
            if step == "reload":
                reload(host)
            elif step == "move":
                generations.keep_removals(layout, {"b": edits_at(host, "b")})
                shutil.rmtree(host.directory)
                deploy(layout)
            elif present := start(host):
                own.append(present)
                assert all(inherits(present, each) for each in own)
                assert not any(inherits(present, each) for each in others)
            if not is_deployed:
                own, others = [], others + own
            is_deployed = is_named if step == "move" else is_deployed
    assert len(host.removal_marks("b")) <= 1


def test_a_reload_in_the_first_folder_leaves_other_hosts_nodes_alone(layout):
    former = start(export(layout))
    changes.remove_application(layout, "alice")
    reload(layout, "127.0.0.2")
    changes.add_application(layout, "alice")
    assert inherits(start(export(layout)), former)


@pytest.mark.parametrize("is_here", [False, True])
def test_a_reload_counts_for_a_stopped_node_with_a_unit_of_its_own(layout, is_here):
    former = start(layout)
    layout.node_disk("b").mkdir(parents=True, exist_ok=True)
    if not is_here:
        changes.move_parts(layout, {"b": "127.0.0.2"}, [], {})
    changes.remove_application(layout, "alice")
    with mock.patch.object(locks, "running", return_value={"a": 0}):
        reload_here(layout)
    changes.add_application(layout, "alice")
    assert inherits(start(layout), former) != is_here


@fails_if("is_by_hand", "only `entlink move` asks a node for the removals in its folder")
def test_a_removal_that_only_the_host_knows_moves_with_its_node(layout, is_by_hand, monkeypatch):
    monkeypatch.setattr("entlink.cli.move._ANSWER_WITHIN_S", PATIENCE_S)
    former = start(export(layout))
    changes.remove_application(layout, "alice")
    start(export(layout))
    changes.add_application(layout, "alice")
    with Supervisor(export(layout), HOST) as supervisor:
        supervisor.wait_ready()
        if is_by_hand:
            (network := load_network(layout)).nodes["b"].host = "127.0.0.2"
            save_network(layout, network)
        else:
            assert command(layout, "move", "b", "--to", "127.0.0.2", "--now", "--force") == 0
    assert not inherits(start(export_host(layout, "127.0.0.2", layout.directory / "o")), former)


@pytest.fixture
def last_release(layout, monkeypatch):
    """The nodes answer as 0.4.0 does."""

    def sweep_without_generations(*args):
        return {node: replace(each, edits=None) for node, each in sweep(*args).items()}

    monkeypatch.setattr("entlink.cli.app.sweep", sweep_without_generations)
    monkeypatch.setattr("entlink.cli.app.DEFAULT_TIMEOUT_S", PATIENCE_S)
    with Supervisor(export(layout), HOST) as supervisor:
        supervisor.wait_ready()
        yield


def test_no_file_gets_generations_that_a_running_node_cannot_read(layout, last_release):
    assert command(layout, "app", "add", "carol") == 0
    for path in (layout.network_file, layout.secrets("b")):
        assert b"generation" not in path.read_bytes()
    assert start(layout, "carol").first_generation == 0


def test_an_export_alone_makes_no_removal_final_at_a_node_of_the_last_release(layout, last_release):
    changes.remove_application(layout, "alice")
    export(layout)
    assert command(layout, "app", "add", "alice") == 0
    assert start(layout).first_generation == 0


def test_a_node_of_the_last_release_gets_no_namesake(layout, last_release, capsys):
    changes.remove_application(layout, "alice")
    reload(layout)
    assert command(layout, "app", "add", "alice") == 2
    assert "still runs an earlier release" in capsys.readouterr().err
    assert start(layout) is None and not layout.credential("b", "alice").exists()


def test_a_name_that_the_last_release_removed_inherits_nothing_after_the_upgrade(layout):
    former = start(layout)
    changes.remove_application(layout, "alice")
    layout.generations.unlink()
    changes.add_application(layout, "alice", ask=lambda _: {"a": Edits(0)})
    assert not inherits(start(layout), former)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="0.4.0 does not say what it has read")
def test_a_node_of_the_last_release_gets_no_namesake_after_its_hosts_reload(layout):
    changes.remove_application(layout, "alice")
    reload(export(layout))
    with suppress(NetworkError):
        changes.add_application(layout, "alice", ask=dict.fromkeys)
    assert start(export(layout)) is None


def test_a_refused_name_leaves_no_file(layout, tmp_path):
    before = {*tmp_path.rglob("*")}
    with pytest.raises(NetworkError):
        changes.add_application(layout, str(tmp_path / "x/y"), ask=lambda _: {"a": Edits(0)})
    assert {*tmp_path.rglob("*")} == before
