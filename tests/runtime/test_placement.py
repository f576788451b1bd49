"""A link's two ends are on two hosts wherever that can be, and the commands name the others."""

import itertools
import json
import random
from collections import Counter

import pytest

from entlink.cli import main
from entlink.model.names import ends_of
from entlink.runtime.config import changes
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network
from entlink.runtime.config.placement import exposed_links, place
from entlink.runtime.setup import create_network, plan_network
from tests.support.cluster import CHAIN, FAST
from tests.support.commands import command

HOSTS = [f"127.0.0.{number}" for number in range(2, 10)]
WARNING = "have both ends on one host"


def together(links, host_of):
    return sum(host_of[a] == host_of[b] for a, b in map(ends_of, links))


def random_links(rng, nodes, count):
    pairs = [f"n{a:03}:n{b:03}" for a, b in itertools.combinations(range(nodes), 2)]
    return rng.sample(pairs, count)


def write_csv(path, *links):
    rows = [f"{link.replace(':', ',')},20,20,2,100000,0.001,0.98,5000\n" for link in links]
    header = "a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms\n"
    path.write_text(header + "".join(rows))
    return str(path)


@pytest.mark.parametrize("seed", range(12))
def test_a_small_network_has_no_more_exposed_links_than_the_best_placement(seed):
    rng = random.Random(seed)
    links, hosts = random_links(rng, 7, rng.randint(5, 13)), HOSTS[: rng.choice((2, 3, 3))]
    placed = place(links, hosts)
    every = itertools.product(hosts, repeat=len(placed))
    best = min(together(links, dict(zip(placed, each, strict=True))) for each in every)
    assert together(links, placed) == best


@pytest.mark.parametrize("seed", range(10))
def test_three_hosts_are_enough_for_a_network_that_was_built_to_fit_them(seed):
    rng = random.Random(seed)
    hidden = {f"n{number:03}": rng.randrange(3) for number in range(40)}
    links = [link for link in random_links(rng, 40, 130) if not together([link], hidden)]
    assert together(links, place(links, HOSTS[:3])) == 0


def test_a_metro_on_eight_hosts_is_balanced_and_has_no_exposed_link():
    links = random_links(random.Random(1), 400, 1200)
    network = plan_network({ends_of(link): FAST for link in links}, hosts=HOSTS)
    loads = Counter(node.host for node in network.nodes.values())
    assert exposed_links(network) == []
    assert list(loads) == HOSTS
    assert max(loads.values()) - min(loads.values()) <= 1


def test_a_hub_is_apart_from_its_neighbours_whatever_it_is_called():
    for hub, *leaves in itertools.permutations("abc"):
        network = plan_network({(hub, leaf): FAST for leaf in leaves}, hosts=HOSTS[:2])
        assert exposed_links(network) == []


def test_nodes_that_are_added_go_apart_from_all_their_neighbours(tmp_path):
    layout = create_network(tmp_path, CHAIN, hosts=HOSTS[:3])
    added = dict.fromkeys([("a", "d"), ("d", "e"), ("b", "d"), ("a", "e")], FAST)
    changes.add_links(layout, added)
    assert exposed_links(load_network(layout)) == []
    changes.match_links(layout, CHAIN | added | {("c", "f"): FAST}, None, lambda *_: True)
    network = load_network(layout)
    assert exposed_links(network) == []
    assert Counter(node.host for node in network.nodes.values()) == dict.fromkeys(HOSTS[:3], 2)


def test_init_names_the_link_that_two_hosts_cannot_keep_apart(tmp_path, capsys):
    layout, csv = Layout(tmp_path / "net"), write_csv(tmp_path / "l.csv", "a:b", "b:c", "a:c")
    assert command(layout, "init", csv, "--hosts", ",".join(HOSTS[:2])) == 0
    (link,) = exposed_links(load_network(layout))
    assert f"{WARNING}, so losing it loses their orders: {link}." in capsys.readouterr().out


def test_edits_and_status_name_the_exposed_links(tmp_path, capsys):
    layout = create_network(tmp_path / "net", CHAIN, hosts=HOSTS[:2])
    triangle = write_csv(tmp_path / "triangle.csv", "a:b", "b:c", "a:c")
    for words in (
        ("apply", triangle, "--dry-run"),
        ("link", "add", write_csv(tmp_path / "more.csv", "a:c")),
        ("status",),
        ("status", "c"),
    ):
        command(layout, *words)
        assert "loses their orders: a:c." in capsys.readouterr().out
    command(layout, "status", "--json")
    assert json.loads(capsys.readouterr().out)["exposed"] == ["a:c"]
    command(layout, "status", "b")
    assert WARNING not in capsys.readouterr().out


def test_only_a_trial_on_loopback_is_spared_the_warning(tmp_path, capsys):
    csv = write_csv(tmp_path / "links.csv", "a:b")
    assert main(["init", csv, "--dir", str(tmp_path / "trial")]) == 0
    assert WARNING not in capsys.readouterr().out
    assert exposed_links(plan_network(CHAIN, hosts=["192.0.2.1"])) == ["a:b", "b:c"]
