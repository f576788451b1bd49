"""entlink works within etcd's limits, and an edit that etcd refuses leaves nothing behind."""

import random
import shutil
from contextlib import ExitStack, suppress

import pytest
from msgspec.structs import replace

from entlink.runtime.config import changes, pieces
from entlink.runtime.config.addresses import FREE_PORTS, free_ports
from entlink.runtime.config.board import Board, HostReport, Version
from entlink.runtime.config.etcd import Etcd, EtcdDown, EtcdRefused, Put, _range, _tokens
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network import ApplicationEntry, Takeover
from entlink.runtime.config.network_file import load_network
from entlink.runtime.errors import NetworkError
from entlink.runtime.setup import TakeoverPlan, create_network
from entlink.wire import header
from tests.support.cluster import APPS, CHAIN, FAST, PATIENCE_S, eventually
from tests.support.commands import command
from tests.support.sites import AN_HOUR, A, B, start_etcd


@pytest.fixture
def make_first(tmp_path):
    """The first folder of a network whose hosts do not run."""

    def make(*options):
        etcd = stack.enter_context(start_etcd(tmp_path / "etcd", *options))
        plan = TakeoverPlan(Takeover((etcd.url,), AN_HOUR))
        apps = dict.fromkeys("abc", APPS)
        return create_network(tmp_path / "first", CHAIN, apps, hosts=(A, B), takeover=plan)

    with ExitStack() as stack:
        yield make


@pytest.fixture
def first(make_first):
    return make_first()


def board_of(layout):
    return Board(layout, load_network(layout), PATIENCE_S)


def contents(layout):
    paths = filter(lambda path: path.is_file(), layout.directory.rglob("*"))
    return {path: (path.read_bytes(), path.stat().st_mode) for path in paths}


def successor(version, **fields):
    return Version.of(replace(version.network, revision=version.revision.next(), **fields))


def grown(version, nodes, seed=0):
    """Each node has the marks of three links and eight applications in a rotation."""
    rng, names = random.Random(seed), [f"n{number:05}" for number in range(nodes)]
    entries = version.network.nodes | dict.fromkeys(names, version.network.nodes["a"])
    return successor(version, nodes=entries, secret_marks={n: rng.randbytes(330) for n in names})


def test_an_edit_of_a_large_network_writes_and_reads_only_what_it_changes(first, monkeypatch):
    board, reader = board_of(first), board_of(first)
    large = grown(small := board.latest(), 10_000)
    assert board.append(large, small.revision) and reader.latest() == large
    before, asked, get_each = {*board._pieces.stored()}, [], Etcd.get_each

    node = replace(large.network.nodes["a"], applications={"carol": ApplicationEntry()})
    edited = successor(large, nodes={"new": node} | large.network.nodes | {"n05000": node})
    assert board.append(edited, large.revision)
    after = {*board._pieces.stored()}
    assert len(before) > 50 and len(after - before) == len(before - after) <= 3

    monkeypatch.setattr(Etcd, "get_each", lambda *a: asked.extend(a[1]) or get_each(*a))
    assert reader.latest() == edited
    assert sum("/pieces/" in key for key in asked) == len(after - before)
    board.offer(A, lost := grown(edited, 10_000, seed=1))
    assert reader.offered_by(A) == lost


@pytest.mark.parametrize("seed", range(5))
def test_writers_and_readers_that_overtake_each_other_meet_only_whole_versions(
    first, monkeypatch, seed
):
    """Between any two requests, another writer may add a version and delete the former pieces."""
    monkeypatch.setattr(pieces, "_ENTRIES_A_PIECE", 3)
    rng, post, added, depth = random.Random(seed), Etcd._post, [board_of(first).latest()], []

    def write():
        base = board_of(first).latest()
        assert base in added
        added.append(version := grown(base, 20, rng.randrange(2)))
        board_of(first).append(version, base.revision)

    def overtaken(*request, **fields):
        if len(depth) < 2 and rng.random() < 0.1:
            depth.append(None)
            write()
            depth.pop()
        return post(*request, **fields)

    with monkeypatch.context() as patch:
        patch.setattr(Etcd, "_post", overtaken)
        for _ in range(8):
            write()
    write()
    board = board_of(first)
    assert board.latest() == added[-1] and len(added) > 10
    assert len(board._pieces.stored()) == len({*pieces._cut(added[-1].data)})


def test_a_piece_that_is_replaced_in_etcd_is_not_believed(first):
    board = board_of(first)
    name = min(board._pieces.stored())
    board._etcd.change([Put(f"{board._prefix}pieces/{name}", pieces.zlib.compress(b"{}"))], {})
    with pytest.raises(NetworkError, match="lacks a piece"):
        board.latest()


@pytest.mark.parametrize("returns", ["never", "earlier", "at the last moment"])
@pytest.mark.parametrize("is_resting", [False, True])
def test_any_number_of_hosts_is_taken_over_unless_one_returns(
    first, monkeypatch, returns, is_resting
):
    def come_back():
        if is_resting:
            board.rest(lost[-1], AN_HOUR)
        else:
            board.take_lease(lost[-1], report)

    def change_after_return(etcd, puts, provided, *tests):
        if provided:
            come_back()
        return change(etcd, puts, provided, *tests)

    board, lost, change = board_of(first), [f"10.0.0.{n}" for n in range(200)], Etcd.change
    report = HostReport((latest := board.latest()).revision)
    board.take_lease(A, report)
    if returns == "earlier":
        come_back()
    elif returns != "never":
        monkeypatch.setattr(Etcd, "change", change_after_return)
    assert board.append(successor(latest), latest.revision, lost=lost) == (returns == "never")


@pytest.mark.parametrize("words", ["rotate prepare", "app remove alice", "remove c", "app add x"])
def test_a_refused_edit_leaves_every_file_as_it_was(first, monkeypatch, capsys, words):
    def refuse(*_):
        raise EtcdRefused("etcd refuses the request")

    before = contents(first)
    with monkeypatch.context() as patch:
        patch.setattr(Etcd, "change", refuse)
        assert command(first, *words.split()) == 2
    assert "refuses the request. Nothing was changed" in capsys.readouterr().err
    assert contents(first) == before
    changes.remove_application(first, "bob")
    assert "bob" not in board_of(first).latest().network.nodes["a"].applications


def test_an_edit_that_etcd_makes_as_it_refuses_it_stands(first, monkeypatch):
    def make_and_refuse(etcd, puts, provided, *tests):
        if (is_made := change(etcd, puts, provided, *tests)) and provided:
            raise EtcdRefused("etcd is full")
        return is_made

    change = Etcd.change
    monkeypatch.setattr(Etcd, "change", make_and_refuse)
    changes.remove_application(first, "bob")
    assert load_network(first) == board_of(first).latest().network
    assert not first.credential("a", "bob").exists()


def test_an_edit_that_no_host_could_hold_is_refused(first, monkeypatch, capsys):
    monkeypatch.setattr(
        "entlink.runtime.config.memory.MAX_BYTES", first.network_file.stat().st_size
    )
    assert command(first, "rotate", "prepare") == 2
    assert "is larger than" in capsys.readouterr().err and not first.rotation_file.exists()
    changes.remove_application(first, "bob")


def test_a_wrong_address_of_etcd_is_not_kept(first, tmp_path, capsys):
    with start_etcd(tmp_path / "gone") as gone:
        plain = create_network(tmp_path / "plain", CHAIN, hosts=(A, B))
    for layout in (first, plain):
        before = contents(layout)
        assert command(layout, "takeover", "setup", "--etcd", gone.url) == 2
        assert "etcd does not answer" in capsys.readouterr().err and contents(layout) == before


def test_no_version_is_added_that_no_running_host_could_read(first, capsys):
    board = board_of(first)
    board.take_lease(A, HostReport(board.latest().revision, wire_version=header.VERSION - 1))
    assert command(first, "app", "add", "carol") == 2
    assert "first run `entlink upgrade`. Nothing was changed" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("option", "cause"),
    [
        ("--max-request-bytes=300", "`--max-request-bytes` its default"),
        ("--max-txn-ops=2", "`--max-txn-ops` its default"),
        ("--enable-grpc-gateway=false", "has no HTTP gateway"),
    ],
)
def test_a_refusal_names_its_cause(make_first, option, cause):
    with pytest.raises(NetworkError, match=cause) as raised:
        make_first(option)
    assert "does not answer" not in str(raised.value)


def test_an_etcd_that_asks_for_a_user_can_be_used(site, tmp_path, capsys):
    etcd, user = site.board._etcd, tmp_path / "user"
    for name in ("root", "entlink", "other"):
        etcd._post("/auth/user/add", name=name, password="a:secret")
        etcd._post("/auth/role/add", name=name)
        etcd._post("/auth/user/grant", user=name, role=name)
    etcd._post("/auth/role/grant", name="entlink", perm={"permType": 2, **_range("/entlink/")})
    etcd._post("/auth/enable")
    assert "name one with `--etcd-user`" in site.said(capsys, "app", "add", "carol", status=2)
    for line, said in [
        ("entlink", "as NAME:PASSWORD"),
        ("entlink:wrong", "invalid user ID or password"),
        ("other:a:secret", "the prefix /entlink/"),
    ]:
        user.write_text(line)
        assert said in site.said(capsys, "takeover", "setup", "--etcd-user", user, status=2)
        assert not site.first.etcd_user.exists()
    user.write_text("entlink:a:secret\n")
    assert command(site.first, "takeover", "setup", "--etcd-user", user) == 0
    site.export(*site.running)
    site.etcd.kill()  # It forgets its tokens.
    site.etcd.start()
    assert "4 of 4 hosts have" in site.said(capsys, "app", "add", "carol", "c", status=0)
    site.lose(B)
    assert "etcd" not in site.said(capsys, "status")


def test_a_user_logs_in_again_after_etcd_has_gone_back(tmp_path):
    (layout := Layout(tmp_path)).etcd_user.parent.mkdir()
    layout.etcd_user.write_text("root:secret")
    with start_etcd(tmp_path / "etcd") as server:
        etcd = Etcd(layout, [server.url], 2)
        etcd._post("/auth/user/add", name="root", password="secret")
        etcd._post("/auth/role/add", name="root")
        etcd._post("/auth/user/grant", user="root", role="root")
        etcd.change([Put("key", b"old")], {})
        etcd._post("/auth/enable")
        server.kill()
        shutil.copytree(server.data, tmp_path / "old")
        server.start()
        for _ in range(50):
            etcd.change([Put("key", b"new")], {})
        _tokens.clear()  # The next token comes after those writes.
        assert etcd.get("key") == b"new"
        server.kill()
        shutil.rmtree(server.data)
        (tmp_path / "old").rename(server.data)
        server.start()

        def value():
            with suppress(EtcdDown):
                return etcd.get("key")

        assert eventually(value) == b"old"


def test_status_names_a_user_that_may_only_read(site, capsys):
    etcd = site.board._etcd
    for name in ("root", "entlink"):
        etcd._post("/auth/user/add", name=name, password="secret")
        etcd._post("/auth/role/add", name=name)
        etcd._post("/auth/user/grant", user=name, role=name)
    etcd._post("/auth/role/grant", name="entlink", perm={"permType": 0, **_range("/entlink/")})
    etcd._post("/auth/enable")
    site.first.etcd_user.write_text("entlink:secret")
    assert "read and write the prefix /entlink/" in site.said(capsys, "status", status=1)


def test_every_port_follows_the_base_port(tmp_path):
    base = next(free_ports(A, B, among=FREE_PORTS))  # Near their end, the ports would wrap round.
    with start_etcd(tmp_path / "etcd") as etcd:
        plan = TakeoverPlan(Takeover((etcd.url,)))
        first = create_network(tmp_path / "net", CHAIN, hosts=(A, B), base_port=base, takeover=plan)
        changes.add_links(first, {("c", "d"): FAST})
    network = load_network(first)
    ports = [each.port for each in (*network.parts.values(), *network.hosts.values())]
    assert len({*ports}) == len(ports) and base == min(ports) and max(ports) < base + 500
