"""A name that is added again is a stranger, and an application that is renewed keeps its orders."""

import random
import shutil

import pytest

from entlink import Client, Credential, Denied
from entlink.runtime.config import changes
from entlink.runtime.config.export import export_host
from entlink.runtime.config.keyring import as_written
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.config.rotation import Phase, rotate
from entlink.runtime.errors import NetworkError
from entlink.runtime.parts.node_settings import read_node_settings
from entlink.runtime.setup import create_network
from tests.runtime.test_setup import accepts
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.commands import command
from tests.support.hosts import as_0_5_0_left_it, edit_hosts, leave_mark

HOST = "127.0.0.1"


@pytest.fixture
def layout(tmp_path):
    return create_network(tmp_path / "net", {("a", "b"): FAST}, {"a": ["alice"], "b": ["alice"]})


def config_in(layout):
    return read_node_settings(layout, "b").config(as_written)


def start(layout, app="alice"):
    """The application, as node b has it once it starts from that folder."""
    return config_in(layout).applications.get(app)


def inherits(present, former):
    return present.first_id <= former.id <= present.id


def export(layout, folder="host"):
    return export_host(layout, HOST, layout.directory.parent / folder)


def copy(layout, folder="host"):
    target = layout.directory.parent / folder
    return Layout(shutil.copytree(layout.directory, target, dirs_exist_ok=True))


def credential(layout, node="b"):
    return Credential.load(layout.credential(node, "alice"))


def remove_by_hand(layout):
    network = load_network(layout)
    del network.nodes["b"].applications["alice"]
    save_network(layout, network)


def remove_and_put_the_file_back(layout):
    earlier = layout.network_file.read_bytes()
    changes.remove_application(layout, "alice")
    layout.network_file.write_bytes(earlier)


def remove_with_its_node(layout):
    changes.remove_node(layout, "b")
    changes.add_links(layout, {("a", "b"): FAST})


def remove(layout):
    changes.remove_application(layout, "alice", ["b"])


REMOVALS = remove, remove_by_hand, remove_and_put_the_file_back, remove_with_its_node


@pytest.mark.parametrize("removal", REMOVALS)
def test_a_name_that_is_added_again_is_a_stranger_in_every_folder(layout, removal):
    formers = [start(layout)]
    for turn in range(3):
        removal(layout)
        assert command(layout, "app", "add", "alice") == 0
        present = start(layout)
        assert start(export(layout, f"new host {turn}")) == present
        assert not any(inherits(present, former) for former in formers)
        if removal is not remove_with_its_node:  # whose orders have ended with their links
            assert formers[-1].id < present.first_id
        formers.append(present)


def test_an_earlier_network_file_gives_no_token_a_namesakes_orders(layout):
    earlier = layout.network_file.read_bytes()
    remove(layout)
    changes.add_application(layout, "alice")
    present = start(layout)
    layout.network_file.write_bytes(earlier)
    changes.add_application(layout, "carol")
    assert start(layout) == present


def test_a_first_folder_that_is_put_back_gives_no_id_twice(layout):
    other = copy(layout)
    for folder in (layout, other):
        changes.add_application(folder, "carol")
    assert not inherits(start(other, "carol"), start(layout, "carol"))


def test_a_node_with_old_files_takes_no_later_application_for_a_removed_one(layout):
    old = export(layout)
    changes.add_application(layout, "carol")
    carol = start(layout, "carol")
    changes.remove_application(layout, "carol")
    assert config_in(old).last_application_id < carol.id <= config_in(layout).last_application_id


@pytest.mark.parametrize("phases", range(3))
def test_a_renewed_token_stays_dead_through_a_rotation(layout, phases):
    former, revoked = start(layout), [credential(layout)]
    for phase in [*Phase][:phases]:
        rotate(layout, phase)
        revoked.append(credential(layout))
    at_a = credential(layout, "a")
    assert command(layout, "app", "renew", "alice", "b") == 0
    assert credential(layout, "a") == at_a
    for phase in [*Phase][phases:]:
        assert accepts(config := config_in(layout), credential(layout))
        assert not any(accepts(config, each) for each in revoked)
        rotate(layout, phase)
    assert inherits(start(layout), former) and accepts(config_in(layout), credential(layout))
    assert not any(accepts(config_in(layout), each) for each in revoked)


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        ("carol", "no node has the application 'carol'"),
        ("carol a", "a has no application 'carol'"),
        ("alice a z", "no node 'z'"),
    ],
)
@pytest.mark.parametrize("action", ["renew", "remove"])
def test_a_wrong_name_changes_nothing(layout, capsys, action, words, complaint):
    before = layout.secrets("a").read_bytes()
    assert command(layout, "app", action, *words.split()) == 2
    assert complaint in capsys.readouterr().err and layout.secrets("a").read_bytes() == before


@pytest.mark.parametrize("seed", range(20))
def test_a_token_reaches_just_the_orders_of_its_own_application(layout, seed):
    """The host gets any of the files at any time, and its node starts whenever it can."""
    rng, host, lives, life = random.Random(seed), export(layout), {}, 0
    copies, owners = [export(layout, "0")], []
    for step in range(1, 40):
        if "alice" not in load_network(layout).nodes["b"].applications:
            changes.add_application(layout, "alice")
            life += 1
        elif rng.random() < 0.5:
            lives[credential(layout)] = life
            changes.renew_application(layout, "alice")
        else:
            lives[credential(layout)] = life
            rng.choice([remove, remove_by_hand])(layout)
        copies.append(export(layout, str(step)))
        for name in rng.sample(["network.json", "secrets/b.json"], rng.randint(1, 2)):
            shutil.copy(rng.choice(copies[-4:]).directory / name, host.directory / name)
        try:
            config = config_in(host)
        except NetworkError:
            continue
        app = config.applications.get("alice")
        owners += [(app, n) for token, n in lives.items() if app and accepts(config, token)]
    assert len({life for _, life in owners}) > 1
    assert all(inherits(one, other) == (n == m) for one, n in owners for other, m in owners)


@pytest.mark.parametrize(
    ("generations", "marks", "owned"),
    [
        (None, (), (0, 0)),
        ({"generation": 5}, (), (0, 5)),
        ({"generation": 5, "first": 3}, ("carol.4",), (3, 5)),
        ({"generation": 5}, ("alice.4",), (4, 5)),
    ],
)
def test_an_application_of_an_earlier_release_keeps_its_orders(layout, generations, marks, owned):
    as_0_5_0_left_it(layout, generations)
    host = export(layout)
    for mark in marks:
        leave_mark(host, mark)
    for words in ("app add carol", "app renew alice", *(f"rotate {phase}" for phase in Phase)):
        assert ((alice := start(host)).first_id, alice.id) == owned
        assert config_in(host).last_application_id >= (7 if generations else 0)
        assert command(layout, *words.split()) == 0
        export(layout)
    assert inherits(start(export(layout, "new host")), alice)
    remove(layout)
    changes.add_application(layout, "alice")
    assert start(export(layout)).first_id > 2**31


def test_a_node_that_moves_unasked_gives_no_application_a_former_generation(layout):
    as_0_5_0_left_it(layout, {"generation": 5})
    leave_mark(export(layout), "alice.4")
    edit_hosts(layout, {"b": "127.0.0.2"})
    assert start(export_host(layout, "127.0.0.2", layout.directory.parent / "new")).first_id == 5


def test_a_new_network_ignores_the_generations_of_a_former_one(layout):
    as_0_5_0_left_it(layout, {"generation": 5, "first": 3})
    export(layout)
    layout.network_file.unlink()
    create_network(layout.directory, {("a", "b"): FAST}, {"b": ["alice"]})
    assert start(export(layout)) == start(export(layout, "new host"))


@pytest.mark.parametrize("edits", [["renew"], ["remove", "add"]], ids="-".join)
@pytest.mark.parametrize("node", "ab")
def test_only_a_renewed_application_finds_its_order_again(cluster, edits, node):
    layout, app = cluster.layout, {"a": "alice", "b": "bob"}[node]
    revoked = Credential.load(layout.credential(node, app))
    with (
        Client(layout.credential("a", "alice"), timeout_s=PATIENCE_S) as alice,
        Client(layout.credential("b", "bob"), timeout_s=PATIENCE_S) as bob,
    ):
        bob.accept("a/alice")
        order = alice.create_measure("b", "bob", pairs=10**6, min_fidelity=0.9, deadline_ms=1e7)
        next(bob.receive(timeout_s=PATIENCE_S))
        for edit in edits:
            assert command(layout, "app", edit, app, node) == 0
        assert command(layout, "reload") == 0
        with pytest.raises(Denied):
            Client(revoked).connect()
        with Client(layout.credential(node, app), timeout_s=PATIENCE_S) as again:
            state = again.look_up(order.name).state
        assert state == ("running" if edits == ["renew"] else "unknown")
        if edits != ["renew"]:
            with Client(layout.credential("a", "operator"), timeout_s=PATIENCE_S) as operator:
                eventually(lambda: operator.look_up(order.name).reason == "cancelled")


@pytest.mark.parametrize(
    ("hosts", "advice"),
    [((), "Run `entlink reload`"), (("192.0.2.1",), "Export"), ((HOST, "127.0.0.2"), "Export")],
)
def test_an_edit_asks_for_an_export_unless_the_only_host_is_loopback(
    tmp_path, capsys, hosts, advice
):
    layout = create_network(tmp_path / "net", {("a", "b"): FAST}, hosts=hosts)
    assert command(layout, "app", "add", "carol", "a") == 0
    assert capsys.readouterr().out.splitlines()[-1].startswith(advice)
