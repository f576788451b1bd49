"""An edit touches only the parts that it concerns, and leaves what a look at all of them would."""

import itertools
from contextlib import suppress
from random import Random

import pytest

from entlink.model.names import ends_of
from entlink.runtime.config import changes, files, upkeep
from entlink.runtime.config.board import Board, Version
from entlink.runtime.config.export import export_host
from entlink.runtime.config.network import Takeover
from entlink.runtime.config.network_file import is_settled, load_network
from entlink.runtime.config.rotation import Phase, rotate
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import TakeoverPlan, create_network
from entlink.runtime.takeover import rules
from tests.runtime.test_setup import assert_consistent
from tests.support.cluster import FAST
from tests.support.commands import command
from tests.support.sites import SPARE, A, B, C, start_etcd

NODES = "abcdefgh"


@pytest.fixture(params=["files", "etcd"])
def first(request, tmp_path):
    ring = dict.fromkeys([*itertools.pairwise(NODES), ("a", "h")], FAST)
    options = {"hosts": (A, B, C), "applications": {node: ["alice"] for node in NODES}}
    if request.param == "files":
        yield create_network(tmp_path / "first", ring, **options)
        return
    with start_etcd(tmp_path / "etcd") as etcd:
        plan = TakeoverPlan(Takeover((etcd.url,)), [SPARE])
        yield create_network(tmp_path / "first", ring, takeover=plan, **options)


def contents(layout):
    return {path: path.read_bytes() for path in layout.directory.rglob("*") if path.is_file()}


def edit_at_random(layout, rng):
    network, (node, other) = load_network(layout), rng.sample(NODES + "xy", 2)
    link, app = rng.choice(sorted(network.links)), rng.choice(["alice", "bob"])
    edits = [
        lambda: changes.add_links(layout, {(node, other): FAST}),
        lambda: changes.add_links(layout, {ends_of(rng.choice([link, *network.removals])): FAST}),
        lambda: changes.remove_link(layout, link),
        lambda: changes.remove_node(layout, node),
        lambda: changes.add_application(layout, app, [node]),
        lambda: changes.renew_application(layout, app, [node]),
        lambda: changes.remove_application(layout, app, [node]),
        lambda: changes.use_drivers(layout, link, changes.Drivers("simulator", None, {})),
        lambda: (rotate(layout, rng.choice(list(Phase))), upkeep.purge(layout, network)),
    ]
    with suppress(NetworkError):
        rng.choice(edits)()


@pytest.mark.parametrize("seed", range(2))
def test_a_look_at_every_part_finds_nothing_that_an_edit_has_missed(first, seed):
    rng = Random(seed)
    for _ in range(25):
        edit_at_random(first, rng)
        was = contents(first)
        first.settled_mark.unlink(missing_ok=True)
        changes.set_workers(first, [], None)
        assert contents(first) | {first.settled_mark: b""} == was | {first.settled_mark: b""}
    assert_consistent(first)


def test_an_edit_reads_only_the_secrets_of_the_parts_that_it_concerns(first, monkeypatch, tmp_path):
    if (network := load_network(first)).takeover:
        moved = Version.of(rules.after_move(network, ["e"], {}))
        assert Board(first, network).append(moved, network.revision)
    changes.remove_application(first, "alice", ["h"])
    read, read_bytes = set(), files.read_bytes
    monkeypatch.setattr(files, "read_bytes", lambda at, **k: read.add(at) or read_bytes(at, **k))

    def parts_read_by(action, *arguments):
        read.clear()
        action(first, *arguments)
        assert is_settled(first)
        return {path.stem for path in read if path.parent.name == "secrets"}

    assert parts_read_by(changes.add_application, "bob", ["a"]) == {"a"}
    assert parts_read_by(changes.remove_application, "bob") == {"a"}
    parts = parts_read_by(changes.add_links, {("a", "d"): FAST})
    network = load_network(first)
    assert parts == {"a", "d", network.links["a:d"].station, network.simulated_processors}
    assert parts_read_by(export_host, B, tmp_path / "out") <= {*network.parts_held_by(B)}
    assert upkeep.follow_addresses(first, network) == []


def test_secrets_that_are_put_back_bring_no_revoked_token_with_its_name(first):
    old, credential = first.secrets("a").read_bytes(), first.credential("a", "alice").read_bytes()
    changes.remove_application(first, "alice", ["a"])
    first.secrets("a").write_bytes(old)
    changes.add_application(first, "alice", ["a"])
    assert first.credential("a", "alice").read_bytes() != credential
    assert_consistent(first)


def test_one_command_exports_to_every_host(first, tmp_path):
    assert command(first, "export", "--all", tmp_path / "all") == 0
    hosts = load_network(first).parts_by_holder()
    assert {path.name for path in (tmp_path / "all").iterdir()} == hosts.keys()
    for host in hosts:
        alone = export_host(first, host, tmp_path / host)
        for path, data in contents(alone).items():
            assert (tmp_path / "all" / path.relative_to(tmp_path)).read_bytes() == data
