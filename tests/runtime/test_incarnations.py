"""Which edits give a part a new incarnation, and which links then have founders."""

import random
import shutil

import pytest

from entlink.model.incarnations import Replaced
from entlink.runtime.config import changes, incarnations
from entlink.runtime.config.export import export_host
from entlink.runtime.config.keyring import link_parties, load_keyring, station_configs
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.placement import exposed_links
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import create_network
from tests.support.cluster import CHAIN, FAST
from tests.support.commands import command
from tests.support.hosts import edit_hosts

HOSTS = ONE, TWO, THREE, FOUR = [f"127.0.0.{number}" for number in range(2, 6)]


@pytest.fixture
def unused(tmp_path):
    """a and c are on the first host, and b on the second."""
    return create_network(tmp_path / "first", CHAIN, hosts=[ONE, TWO], tls=True)


@pytest.fixture
def layout(unused):
    export(unused, ONE, TWO)
    return unused


def export(layout, *hosts):
    return [export_host(layout, host, layout.directory.parent / host) for host in hosts][-1]


def numbers(layout):
    changes.follow_addresses(layout)
    return load_network(layout).incarnations


def founded(layout):
    network = load_network(layout)
    return {link for link in network.links if link_parties(network, link, link[0]).are_founders}


def test_a_network_that_moves_nothing_keeps_the_file_that_it_had(layout):
    before = layout.network_file.read_bytes()
    assert b"incarnations" not in before and b"founders" not in before
    assert numbers(layout) == {}
    export(layout, ONE)
    assert layout.network_file.read_bytes() == before


def test_hosts_are_edited_freely_until_a_part_may_have_run(unused):
    edit_hosts(unused, {"a": THREE, "b": FOUR})
    export(unused, THREE)
    edit_hosts(unused, {"b": TWO})
    assert command(unused, "move", "c", "--to", FOUR) == 0
    assert (numbers(unused), founded(unused)) == ({}, {"a:b", "b:c"})


@pytest.mark.parametrize("evidence", ["exported", "ran here", "earlier release"])
def test_a_host_that_is_edited_by_hand_gives_one_new_incarnation(unused, evidence):
    if evidence == "exported":
        export(unused, ONE)
    elif evidence == "ran here":
        unused.node_disk("a").mkdir(parents=True)
    else:
        unused.whereabouts.unlink()
    edit_hosts(unused, {"a": THREE})
    assert load_network(export(unused, THREE)).incarnations == {"a": 1}
    assert (numbers(unused), founded(unused)) == ({"a": 1}, {"b:c"})


def test_a_copy_of_the_first_folder_does_not_number_a_move_again(layout, tmp_path):
    layout.whereabouts.unlink()
    copy = Layout(shutil.copytree(layout.directory, tmp_path / "copy"))
    edit_hosts(layout, {"a": THREE})
    assert numbers(layout) == {"a": 1}
    shutil.copy(layout.network_file, copy.network_file)
    assert numbers(copy) == {"a": 1}


def test_a_folder_that_an_earlier_release_exported_without_a_mark_numbers_nothing(layout):
    exported = export(layout, ONE)
    shutil.rmtree(exported.host_mark(ONE).parent)
    edit_hosts(exported, {"a": THREE})
    assert numbers(exported) == {}


def test_a_name_that_returns_counts_on_from_its_last_incarnation(layout):
    changes.move_parts(layout, {"c": THREE})
    changes.remove_node(layout, "c")
    changes.add_links(layout, {("b", "c"): FAST}, FOUR)
    assert (load_network(layout).incarnations, founded(layout)) == ({"c": 1}, {"a:b", "b:c"})
    layout.node_disk("c").mkdir(parents=True)
    edit_hosts(layout, {"c": THREE})
    assert numbers(layout) == {"c": 2}


def test_a_file_that_is_put_back_in_the_first_folder_is_a_move_back(layout):
    before = layout.network_file.read_bytes()
    edit_hosts(layout, {"b": THREE})
    assert numbers(layout) == {"b": 1}
    layout.network_file.write_bytes(before)
    assert numbers(layout) == {"b": 2}


@pytest.mark.parametrize("seed", range(4))
def test_no_number_is_ever_handed_to_two_hosts(layout, seed):
    rng, handed, versions = random.Random(seed), {}, [layout.network_file.read_bytes()]
    for _ in range(15):
        network = load_network(layout)
        part = rng.choice(list(network.parts))
        host = rng.choice([host for host in HOSTS if host != network.parts[part].host])
        match rng.randrange(3):
            case 0:
                edit_hosts(layout, {part: host})
            case 1:
                changes.move_parts(layout, {part: host})
            case 2:
                layout.network_file.write_bytes(rng.choice(versions))
        versions.append(layout.network_file.read_bytes())
        if rng.random() < 0.7:
            network = load_network(export(layout, load_network(layout).parts[part].host))
            for name, at in network.parts.items():
                assert handed.setdefault(network.incarnation(name), at.host) == at.host


def test_new_links_and_those_that_are_vouched_for_have_founders_until_an_end_moves(layout):
    changes.move_parts(layout, {"a": THREE, "station.0": THREE})
    changes.add_links(layout, {("a", "c"): FAST})
    assert founded(layout) == {"a:c", "b:c"}
    stations = station_configs(load_network(layout), "station.0", load_keyring(layout, "station.0"))
    assert {each.link: each.has_moved for each in stations} == {"a:b": True, "a:c": False}
    assert command(layout, "vouch", "b:a", "--yes") == 0
    assert founded(layout) == {"a:b", "a:c", "b:c"}
    changes.move_parts(layout, {"a": ONE})
    assert founded(layout) == {"b:c"}


def test_only_a_link_that_was_made_after_a_move_has_its_first_ends(layout):
    def with_first_ends():
        network = load_network(layout)
        return {at for at in network.links if link_parties(network, at, at[0]).are_first_ends}

    changes.move_parts(layout, {"a": THREE})
    changes.add_links(layout, {("a", "c"): FAST})
    assert command(layout, "vouch", "b:a", "--yes") == 0
    assert with_first_ends() == {"a:c", "b:c"}
    changes.move_parts(layout, {"c": THREE})
    assert with_first_ends() == set()


def test_apply_follows_a_host_that_was_edited_by_hand(layout):
    edit_hosts(layout, {"a": THREE})
    changes.match_links(layout, CHAIN | {("a", "c"): FAST}, None, lambda *_: True)
    assert (numbers(layout), founded(layout)) == ({"a": 1}, {"a:c", "b:c"})


def test_a_lost_hosts_parts_are_spread_apart_from_their_neighbours(tmp_path):
    ring = {(f"n{i}", f"n{(i + 1) % 8}"): FAST for i in range(8)}
    layout = create_network(tmp_path / "first", ring, hosts=HOSTS)
    assert command(layout, "move", "--from", ONE) == 0
    network = load_network(layout)
    assert (network.parts_on(ONE), exposed_links(network)) == ([], [])


def test_a_process_serves_only_as_the_incarnation_that_its_files_and_its_folder_allow(layout):
    former = export(layout, TWO)
    old = load_network(former)
    incarnations.note_successor(former, "b", 1)
    with pytest.raises(NetworkError, match="has been replaced"):
        incarnations.check_is_current(former, old, "b", None)
    changes.move_parts(layout, {"b": THREE})
    away = load_network(export(layout, TWO))
    with pytest.raises(Replaced):
        incarnations.check_is_current(former, away, "b", old)
    with pytest.raises(NetworkError, match=f"has moved to {THREE}"):
        incarnations.check_is_current(former, away, "b", None)
    changes.move_parts(layout, {"b": TWO})
    back = load_network(export(layout, TWO))
    incarnations.check_is_current(former, back, "b", None)
    with pytest.raises(NetworkError, match="from before the last move"):
        incarnations.check_is_current(former, old, "b", back)


@pytest.mark.parametrize(
    ("words", "message"),
    [
        ("move", "name either the parts"),
        (f"move a --from {ONE}", "name either the parts"),
        (f"move z --to {THREE}", "no node, link or station 'z'"),
        (f"move a --to {ONE}", f"a is already on {ONE}"),
        ("move a --to 192.0.2.1", "cannot reach parts that are placed on loopback"),
        ("move a --to a/b", "is not a host's name"),
        (f"move --from {FOUR}", "nothing is placed on"),
        ("move a b c", "no other host"),
        ("vouch", "name either the links"),
        ("vouch a:c --yes", "no link 'a:c'"),
        ("vouch a:b", "add --yes"),
    ],
)
def test_a_mistake_changes_nothing(layout, capsys, words, message):
    before = layout.network_file.read_bytes()
    assert command(layout, *words.split()) == 2
    assert message in capsys.readouterr().err
    assert layout.network_file.read_bytes() == before


def test_only_the_first_folder_moves_parts(layout, capsys):
    exported = export(layout, ONE)
    assert command(exported, "move", "a", "--to", THREE) == command(exported, "vouch", "a:b") == 2
    assert capsys.readouterr().err.count("in the network's first folder") == 2


def test_real_hardware_and_its_nodes_stay(layout, capsys):
    changes.use_drivers(layout, "a:b", changes.Drivers("tabletop", "tabletop", {}))
    for part in ("a", "a:b", "device.0"):
        assert command(layout, "move", part, "--to", THREE, "--force") == 2
        assert "works with real hardware" in capsys.readouterr().err
