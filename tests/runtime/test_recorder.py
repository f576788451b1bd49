"""Whatever happens to a recorder or its store, no order stops and no bill is lost."""

import json
import os
import resource
import shutil
import signal
import socket
import sqlite3
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from entlink.records.feed import parts_of
from entlink.runtime import linux
from entlink.runtime.config import addresses, changes, rotation
from entlink.runtime.config.export import export_host
from entlink.runtime.config.keyring import Keyring, load_keyring
from entlink.runtime.config.layout import Layout
from entlink.runtime.config.network_file import load_network, save_network
from entlink.runtime.config.recorders import FIRST_TWINS, recorder_key
from entlink.runtime.config.vault import save_keyrings
from entlink.runtime.recorder.asking import NoStore, asking_store
from entlink.runtime.recorder.lines import GetHealth, Health
from entlink.runtime.setup import create_network
from entlink.runtime.supervisor import Supervisor
from entlink.wire.queries import (
    FollowOrders,
    GetState,
    GetUsage,
    OrdersAnswer,
    StoreState,
    UsageAnswer,
)
from tests.records.test_going_back import dump, restore
from tests.runtime.test_usage import assert_billed, usage
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.open_bugs import fails_if
from tests.support.postgres import LocalPostgres, need_postgres
from tests.support.recording import Host
from tests.support.traffic import assert_serves

PAIR = {("a", "b"): FAST}
FIRST, SECOND = FIRST_TWINS
LINKS_CSV = """\
a,b,qubits,emitters,km,attempt_hz,success_prob,fidelity,decay_ms
a,b,20,20,2,100000,0.001,0.98,100000
"""


def ask_only(layout, recorder, question, kind, fresh=True):
    """None if it gives no answer."""
    network = load_network(layout)
    network.recorders = {recorder: network.recorders[recorder]}
    try:
        with asking_store(layout, network, 2, fresh=fresh) as store:
            return store.ask(question, kind)
    except NoStore:
        return None


def trouble_of(layout, recorder):
    return (ask_only(layout, recorder, GetHealth(), Health, fresh=False) or Health()).trouble


def assert_stored(layout, orders, recorders=FIRST_TWINS, states=("complete",)):
    def has_them(recorder):
        found = ask_only(layout, recorder, GetUsage(per="total"), UsageAnswer)
        rows = found and [(row.fulfilled, row.pairs, row.state in states) for row in found.rows]
        return rows == [(orders, 10 * orders, True)]

    eventually(lambda: all(map(has_them, recorders)))


def back_up(layout, recorder, path):
    assert command(layout, "backup", recorder, path) == 0
    return path


def forget_at_nodes(cluster):
    """Only the stores then have the orders so far."""
    for node in "ab":
        cluster.supervisor.wipe(node)
    for node in "ab":
        cluster.supervisor.start(node)
    cluster.supervisor.wait_ready()


def damage(cluster, recorder):
    cluster.supervisor.kill(recorder)
    with closing(sqlite3.connect(path := cluster.layout.store_file(recorder))) as db:
        db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
    data = path.read_bytes()
    path.write_bytes(data[:4096] + b"\xa5" * (len(data) - 4096))
    cluster.supervisor.start(recorder)


@pytest.fixture
def billed(make_cluster):
    """Both stores have one order."""
    cluster = make_cluster(PAIR, tls=True)
    assert_serves(cluster.layout)
    assert_stored(cluster.layout, 1)
    return cluster


def test_no_figures_are_taken_from_a_recorder_that_has_been_replaced(billed):
    (network := load_network(billed.layout)).incarnations = dict.fromkeys(FIRST_TWINS, 1)
    with (
        pytest.raises(NoStore, match="has been replaced"),
        asking_store(billed.layout, network, PATIENCE_S) as store,
    ):
        store.ask(GetUsage(), UsageAnswer)


@pytest.mark.parametrize(("fault", "cure"), [("kill", "start"), ("pause", "resume")])
def test_a_recorder_that_was_away_catches_up(billed, capsys, fault, cure):
    layout, supervisor = billed.layout, billed.supervisor
    for orders, recorder in enumerate(FIRST_TWINS, 1):
        assert_billed(layout, capsys, "a:b", orders, nodes="a")
        getattr(supervisor, fault)(recorder)
        assert_serves(layout)
    assert command(layout, "usage") == 2
    said = capsys.readouterr().err
    assert all(f"{name} at 127.0.0.1" in said for name in FIRST_TWINS)
    for recorder in FIRST_TWINS:
        getattr(supervisor, cure)(recorder)
    assert_stored(layout, 3)


def test_a_store_that_is_locked_holds_up_no_order_and_no_command(billed, capsys):
    layout = billed.layout
    with closing(sqlite3.connect(layout.store_file(FIRST), PATIENCE_S)) as db:
        db.execute("BEGIN IMMEDIATE")
        assert_serves(layout)
        assert_billed(layout, capsys, "a:b", 2, nodes="a")
        assert str(layout.store_file(FIRST)) in eventually(lambda: trouble_of(layout, FIRST))
    assert_stored(layout, 2)


def test_a_store_that_cannot_grow_takes_the_rest_afterwards(billed, capsys):
    layout, pid = billed.layout, billed.supervisor.pids()[FIRST]
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
    assert_serves(layout)
    assert str(layout.store_file(FIRST)) in eventually(lambda: trouble_of(layout, FIRST))
    assert_billed(layout, capsys, "a:b", 2, nodes="a")
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    assert_stored(layout, 2)
    eventually(lambda: not trouble_of(layout, FIRST))


def test_a_feed_turns_to_the_twin_of_a_store_that_cannot_grow(billed):
    layout = billed.layout
    with asking_store(layout, load_network(layout), PATIENCE_S, fresh=False) as store:
        cursor = store.ask(FollowOrders(), OrdersAnswer).feed
        pid = billed.supervisor.pids()[store.client.recorder.name]
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, 0))
        assert_serves(layout)
        eventually(lambda: len(store.ask(FollowOrders(after=cursor), OrdersAnswer).rows) == 2)


def test_a_recorder_that_stops_leaves_all_in_its_file(billed, tmp_path):
    billed.supervisor.stop(FIRST)
    with closing(Host(shutil.copy(billed.layout.store_file(FIRST), tmp_path / "copy.db"))) as copy:
        assert len(copy.rows()) == 1


def test_a_long_query_does_not_stall_the_shipping(billed):
    layout = billed.layout
    for reader in linux.children(billed.supervisor.pids()[FIRST]):
        os.kill(reader, signal.SIGSTOP)
    billed.supervisor.kill(SECOND)
    before = ask_only(layout, FIRST, GetState(), StoreState).changes
    with ThreadPoolExecutor() as pool:
        slow = pool.submit(ask_only, layout, FIRST, GetUsage(), UsageAnswer)
        assert_serves(layout)
        with closing(sqlite3.connect(layout.store_file(FIRST))) as db:
            eventually(lambda: db.execute("SELECT count(*) FROM orders").fetchone() == (2,))
        assert ask_only(layout, FIRST, GetState(), StoreState).changes > before and not slow.done()
        for reader in linux.children(billed.supervisor.pids()[FIRST]):
            os.kill(reader, signal.SIGCONT)
        assert slow.result().rows


@pytest.mark.parametrize("fault", ["deleted", "damaged", "old"])
def test_each_store_in_turn_fills_itself_from_its_twin(billed, tmp_path, fault):
    layout, supervisor = billed.layout, billed.supervisor
    old = back_up(layout, FIRST, tmp_path / "old.db")
    assert_serves(layout)
    assert_stored(layout, 2)
    forget_at_nodes(billed)
    for recorder in FIRST_TWINS:
        path = layout.store_file(recorder)
        if fault == "deleted":
            shutil.rmtree(path.parent)
            eventually(path.exists)
        elif fault == "damaged":
            damage(billed, recorder)
        else:
            supervisor.kill(recorder)
            shutil.rmtree(path.parent)
            path.parent.mkdir()
            shutil.copy(old, path)
            supervisor.start(recorder)
        assert_stored(layout, 2, states=("incomplete",))
        assert path.with_name("damaged.db").exists() == (fault == "damaged")


def test_two_damaged_stores_are_named_and_kept_until_a_restore(billed, capsys, tmp_path):
    layout = billed.layout
    backup = back_up(layout, SECOND, tmp_path / "records.db")
    forget_at_nodes(billed)
    billed.supervisor.kill(SECOND)
    for recorder in FIRST_TWINS:
        damage(billed, recorder)
    assert_serves(layout)
    billed.supervisor.wait_ready()
    assert command(layout, "usage", "--timeout", PATIENCE_S) == 2
    said = capsys.readouterr().err
    assert all(f"{layout.store_file(each)} is damaged" in said for each in FIRST_TWINS)
    assert command(layout, "backup", SECOND, backup) == 2
    assert command(layout, "restore", FIRST, backup) == 0
    assert_stored(layout, 2, states=("incomplete",))


def test_a_restore_loses_nothing_that_the_store_has(billed, tmp_path):
    layout = billed.layout
    backup = back_up(layout, FIRST, tmp_path / "records.db")
    assert_serves(layout)
    later = back_up(layout, FIRST, tmp_path / "later.db")
    billed.supervisor.kill(SECOND)
    forget_at_nodes(billed)
    assert command(layout, "restore", FIRST, backup) == 0
    assert_stored(layout, 2, [FIRST], ("incomplete",))
    shutil.rmtree(layout.store_file(FIRST).parent)
    assert command(layout, "restore", FIRST, later) == 0
    assert_stored(layout, 2, [FIRST], ("incomplete",))


def test_backup_and_restore_refuse_other_files(billed, make_cluster, capsys, tmp_path):
    layout, other = billed.layout, make_cluster(PAIR).layout
    theirs = back_up(other, FIRST, tmp_path / "theirs.db")
    cut = back_up(layout, FIRST, tmp_path / "cut.db")
    cut.write_bytes(cut.read_bytes()[:-4096] + b"\xa5" * 4096)
    (text := tmp_path / "text").write_text("no store")
    for words, cause in {
        ("restore", FIRST, theirs): "another network",
        ("restore", FIRST, cut): f"{cut} is damaged",
        ("restore", FIRST, text): "no backup of a record store",
        ("restore", FIRST, tmp_path / "missing"): "No such file",
        ("restore", "recorder.9", theirs): "no recorder 'recorder.9'",
        ("backup", FIRST, theirs): "no backup of this network's records",
        ("backup", FIRST, text): "no backup of this network's records",
        ("backup", FIRST, layout.store_file(SECOND)): "among the stores",
    }.items():
        assert command(layout, *words) == 2 and cause in capsys.readouterr().err
    assert text.read_text() == "no store"
    assert_stored(layout, 1)


def test_records_flow_throughout_a_rotation_and_the_old_secrets_then_fail(billed, tmp_path):
    layout, old = billed.layout, Layout(tmp_path / "old")
    for name in "secrets", "network.json":
        old.directory.mkdir(exist_ok=True)
        copy = shutil.copytree if name == "secrets" else shutil.copy
        copy(layout.directory / name, old.directory / name)
    for orders, phase in enumerate(rotation.Phase, 2):
        rotation.rotate(layout, phase)
        billed.supervisor.reload()
        assert_serves(layout)
        assert_stored(layout, orders)
    assert ask_only(old, FIRST, GetState(), StoreState) is None


def test_neither_a_nodes_secret_nor_idle_connections_open_or_block_the_port(billed, tmp_path):
    layout, network = billed.layout, load_network(billed.layout)
    secret = load_keyring(layout, "a").shared[recorder_key("a", FIRST)]
    save_network(mistaken := Layout(tmp_path / "mistaken"), network)
    save_keyrings(mistaken, {FIRST: Keyring({recorder_key(FIRST, FIRST): secret})}, {})
    assert ask_only(mistaken, FIRST, GetState(), StoreState) is None
    with ExitStack() as stack:
        for number in range(300):
            address = network.recorders[FIRST].host, network.recorders[FIRST].port
            stack.enter_context(socket.create_connection(address)).send(b"?" * (number % 9))
        assert_stored(layout, 1)


def test_a_recorder_follows_new_nodes_and_its_own_new_port(billed, capsys):
    layout = billed.layout
    changes.add_links(layout, {("b", "c"): FAST})
    changes.add_application(layout, "bob")
    network = load_network(layout)
    network.recorders[FIRST].port = next(addresses.free_ports(addresses.LOOPBACK))
    save_network(layout, network)
    billed.supervisor.kill(SECOND)
    billed.supervisor.reload()
    await_link(layout, "b", "c")
    assert_billed(layout, capsys, "b:c", 1)


def test_the_bills_of_two_nodes_that_leave_together_end_with_a_named_gap(make_cluster, capsys):
    cluster = make_cluster(PAIR | {("c", "d"): FAST})
    assert_serves(layout := cluster.layout)
    assert command(layout, "remove", "a") == command(layout, "remove", "b") == 0
    assert command(layout, "reload") == 0
    eventually(lambda: usage(layout, capsys)["links"][0]["state"] == "incomplete")
    assert [row["pairs"] for row in usage(layout, capsys)["rows"]] == [10]
    assert usage(layout, capsys, "--since", "2200-01")["complete"]


@fails_if("together", "no end is left to say when the link has ended")
def test_the_bill_of_a_link_whose_nodes_are_removed_is_complete(make_cluster, capsys, together):
    assert_serves(layout := make_cluster(PAIR | {("c", "d"): FAST}).layout)
    for nodes in ["ab"] if together else "ab":
        for node in nodes:
            assert command(layout, "remove", node) == 0
        assert command(layout, "reload") == 0
        eventually(lambda: usage(layout, capsys)["links"][0]["state"] != "unverified")
    assert usage(layout, capsys)["links"][0]["state"] == "complete"


def test_nothing_leaves_its_disk_while_no_store_that_stays_has_its_records(billed, capsys):
    layout, supervisor = billed.layout, billed.supervisor
    elsewhere = "--to", "127.0.0.2"
    assert command(layout, "move", FIRST, SECOND, *elsewhere) == 2
    supervisor.kill(SECOND)
    assert command(layout, "move", FIRST, *elsewhere) == 2
    assert command(layout, "recorder", "remove", FIRST) == 2
    assert capsys.readouterr().err.count(f"known to have the bills of {FIRST}") == 3
    supervisor.kill(FIRST)
    assert command(layout, "move", "a", *elsewhere) == command(layout, "remove", "a") == 2
    assert capsys.readouterr().err.count("has the last records of a") == 2


def test_a_recorder_that_moves_gets_its_bills_from_its_twin(billed, tmp_path):
    layout = billed.layout
    forget_at_nodes(billed)
    for recorder in FIRST_TWINS:
        assert_stored(layout, 1, [recorder], ("incomplete",))
    assert command(layout, "move", FIRST, "--to", "127.0.0.2") == 0
    billed.supervisor.kill(FIRST)  # This one runs the parts of all hosts.
    with Supervisor(export_host(layout, "127.0.0.2", tmp_path / "other"), "127.0.0.2"):
        assert_serves(layout)
        assert_stored(layout, 2, states=("incomplete",))
        assert (tmp_path / "other" / "records" / FIRST / "records.db").exists()
        assert command(layout, "backup", FIRST, tmp_path / "stale.db") == 2


def test_a_recorder_runs_by_itself(billed):
    layout = billed.layout
    billed.supervisor.kill(FIRST)
    words = sys.executable, "-m", "entlink", "recorder", FIRST, "-d", layout.directory
    with subprocess.Popen(words) as process:
        try:
            assert_serves(layout)
            assert_stored(layout, 2)
        finally:
            process.terminate()
    assert process.returncode == 0


@pytest.fixture
def postgres():
    need_postgres()
    with LocalPostgres() as server:
        yield server


def test_a_database_that_goes_away_and_comes_back_misses_nothing(postgres, make_cluster, capsys):
    cluster = make_cluster(PAIR, records=postgres.new_database())
    assert_serves(layout := cluster.layout)
    assert_billed(layout, capsys, "a:b", 1)
    postgres.crash()
    assert_serves(layout)
    assert command(layout, "usage") == 2
    assert "the record store postgresql:///records0" in capsys.readouterr().err
    postgres.start()
    assert_stored(layout, 2, [FIRST])
    assert not (layout.directory / "records").exists()


def test_a_database_that_is_restored_under_its_recorder_fills_itself(postgres, make_cluster):
    layout = make_cluster(PAIR, records=(url := postgres.new_database())).layout
    assert_serves(layout)
    assert_stored(layout, 1, [FIRST])
    with closing(Host(url)) as operator:
        dump(operator)
        assert_serves(layout)
        assert_stored(layout, 2, [FIRST])
        cursor = ask_only(layout, FIRST, FollowOrders(), OrdersAnswer).feed
        restore(operator)
    assert_serves(layout)
    assert_stored(layout, 3, [FIRST])
    page = eventually(lambda: ask_only(layout, FIRST, FollowOrders(after=cursor), OrdersAnswer))
    assert len(page.rows) >= 2 and parts_of(page.feed)[1]


def test_bills_move_to_a_database_which_two_recorders_then_share(postgres, billed, tmp_path):
    layout, url = billed.layout, postgres.new_database()
    forget_at_nodes(billed)
    for _ in range(2):
        assert command(layout, "recorder", "add", "--records", url) == 0
    billed.supervisor.reload()
    for recorder in FIRST_TWINS:
        assert command(layout, "recorder", "remove", recorder) == 0
        billed.supervisor.reload()
    assert_serves(layout)
    backup = back_up(layout, "recorder.2", tmp_path / "records.db")
    assert_stored(layout, 2, ["recorder.2", "recorder.3"], ("incomplete",))
    layout.database_url.write_text(postgres.new_database())
    billed.supervisor.reload()
    assert command(layout, "restore", "recorder.3", backup) == 0
    assert_stored(layout, 2, ["recorder.2", "recorder.3"], ("incomplete",))


@pytest.mark.parametrize("kind", ["twins", "workers", "database"])
def test_a_late_answer_to_an_earlier_question_proves_nothing(kind, request, make_cluster, capsys):
    """Two recorders share the database, and each has both ends of one link."""
    links = {("a", "b"): FAST, ("b", "d"): FAST, ("d", "e"): FAST}
    url = request.getfixturevalue("postgres").new_database() if kind == "database" else None
    cluster = make_cluster(links, records=url)
    layout, supervisor = cluster.layout, cluster.supervisor
    if url:
        assert command(layout, "recorder", "add", "--records", url) == 0
        supervisor.reload()
    elif kind == "workers":
        assert command(layout, "workers", 2, "b") == command(layout, "restart", "b") == 0
    recorders = [*load_network(layout).recorders]

    def switch(action, parts):
        for part in parts:
            getattr(supervisor, action)(part)

    assert_serves(layout)
    eventually(lambda: usage(layout, capsys)["complete"])
    switch("pause", "ab")
    for recorder in recorders if not url else ():
        ask_only(layout, recorder, GetUsage(), UsageAnswer)
    assert not usage(layout, capsys, "--timeout", 1)["complete"]
    switch("pause", recorders)
    switch("resume", "ab")
    await_link(layout, "a", "b")  # That places the second order.
    switch("pause", "ab")
    switch("resume", recorders)
    states = {
        each["link"]: each["state"] for each in usage(layout, capsys, "--timeout", 1)["links"]
    }
    assert states["a:b"] == "unverified"
    switch("resume", "ab")
    eventually(lambda: usage(layout, capsys)["complete"])
    assert_billed(layout, capsys, "a:b", 2)


def test_no_network_is_given_anothers_database(postgres, make_cluster, capsys, tmp_path):
    layout = make_cluster(PAIR, records=(url := postgres.new_database())).layout
    assert_serves(layout)
    assert_stored(layout, 1, [FIRST])
    (links := tmp_path / "links.csv").write_text(LINKS_CSV)
    assert command(Layout(tmp_path / "new"), "init", links, "--records", url) == 2
    other = create_network(tmp_path / "other", PAIR)
    assert command(other, "recorder", "add", "--records", url) == 2
    assert capsys.readouterr().err.count("holds the records of another network") == 2


def test_only_the_hosts_of_recorders_get_the_password(tmp_path):
    url, hosts = "postgresql://entlink:s3cret@127.0.0.1:1/bills", ["127.0.0.1", "127.0.0.2"]
    layout = create_network(tmp_path / "first", PAIR, hosts=hosts, records=url)
    for host, names in zip(hosts, (["database.url"], []), strict=True):
        files = export_host(layout, host, tmp_path / host).directory.rglob("*.*")
        assert [path.name for path in files if b"s3cret" in path.read_bytes()] == names


@pytest.mark.parametrize(
    ("url", "named"),
    [
        ("mysql://me:s3cret@localhost/bills", "is no URL like postgresql://"),
        ("postgresql://me:s3cret@localhost:x/bills", "is no URL like postgresql://"),
        ("password=s3cret", "no URL"),
        ("postgresql://me:s3cret@/bills?host={}", "postgresql:///bills?host="),
    ],
)
def test_a_bad_url_is_named_without_its_password(tmp_path, capsys, url, named):
    (links := tmp_path / "links.csv").write_text(LINKS_CSV)
    layout = Layout(tmp_path / "network")
    assert command(layout, "init", links, "--records", url.format(tmp_path)) == 2
    said = capsys.readouterr().err
    assert named in said and "s3cret" not in said and not layout.network_file.exists()


@pytest.mark.parametrize(("hosts", "count"), [("h1", 1), ("h1,h2,h3", 2)])
def test_twins_are_apart_and_obey_the_base_port(tmp_path, hosts, count):
    (links := tmp_path / "links.csv").write_text(LINKS_CSV)
    assert command(Layout(tmp_path), "init", links, "--hosts", hosts, "--base-port", 9000) == 0
    twins = json.loads((tmp_path / "network.json").read_text())["recorders"].values()
    assert len({twin["host"] for twin in twins}) == count
    assert [9000 <= twin["port"] < 9006 for twin in twins] == [True, True]


@pytest.mark.parametrize("has_grown", [False, True])
def test_a_network_on_two_hosts_has_a_store_on_each(tmp_path, has_grown):
    layout = create_network(tmp_path, PAIR, hosts=["h1"] if has_grown else ["h1", "h2"])
    changes.add_links(layout, {("a", "c"): FAST}, "h2")
    assert {twin.host for twin in load_network(layout).recorders.values()} == {"h1", "h2"}
