"""A node of several workers on real processes, and its ledgers."""

import os
import shutil
import signal
import socket
from contextlib import ExitStack, closing, nullcontext
from pathlib import Path
from random import Random

import pytest
from msgspec import msgpack

from entlink import Client, Refused
from entlink.node.workers.division import Division
from entlink.runtime import linux
from entlink.runtime.config import changes
from entlink.runtime.parts import desk
from entlink.runtime.parts.disk_swap import RESTORED
from entlink.runtime.setup import create_network, plan_network
from entlink.runtime.workers import ledgers, ports
from entlink.runtime.workers.count import division_for, wanted_workers
from entlink.storage.directory import DATABASE, Directory, RealFile
from entlink.storage.disk import ForeignDisk
from entlink.storage.interface import ArchivedOrder, DiskError
from entlink.storage.ledger import open_ledger
from tests.support.cluster import FAST, PATIENCE_S, eventually
from tests.support.commands import await_link, command
from tests.support.open_bugs import fails_if
from tests.support.traffic import KEY_CHAIN, KEY_PAIRS, assert_serves, key_order

HUB, PEERS = "a", "bcd"
LINKS = [f"a:n{number}" for number in range(7)]


@pytest.fixture
def cluster(make_cluster):
    links = {("a", "b"): KEY_CHAIN["a", "b"], ("a", "c"): FAST, ("a", "d"): FAST}
    cluster = make_cluster(links, tls=True)
    set_workers(cluster, 3)
    cluster.supervisor.wait_ready()
    return cluster


def set_workers(cluster, count):
    assert command(cluster.layout, "workers", count, HUB) == 0
    cluster.supervisor.restart(HUB)
    with Client(cluster.credential(HUB, "operator"), timeout_s=30) as operator:
        assert operator.inspect().workers == (1 if count == "auto" else count)


def workers(cluster):
    return linux.children(cluster.supervisor.pids()[HUB])


def assert_serves_all_links(cluster):
    for peer in PEERS:
        await_link(cluster.layout, HUB, peer)
        assert_serves(cluster.layout, peer, HUB)


def cancelled_order(cluster):
    terms = {"pairs": 10**6, "min_fidelity": 0.5, "deadline_ms": 900e3}
    with (
        Client(cluster.credential(HUB, "bob")) as requester,
        Client(cluster.credential("c", "bob")) as receiver,
    ):
        receiver.accept("*/bob")
        order = requester.create_measure("c", "bob", id="once", **terms)
        requester.cancel(order)
        order.outcome()


def assert_id_is_in_use(cluster):
    with Client(cluster.credential(HUB, "bob")) as later, pytest.raises(Refused) as refused:
        later.create_measure("d", "bob", pairs=5, min_fidelity=0.9, deadline_ms=20e3, id="once")
    assert refused.value.reason == "id_in_use"


def test_changing_the_number_of_workers_loses_no_order(cluster):
    cancelled_order(cluster)
    cluster.supervisor.kill("c")  # so that it cannot make up for a loss
    with key_order(cluster.layout, KEY_PAIRS, restarts=True) as key:
        for count in (2, "auto", 4):
            key.await_progress()
            set_workers(cluster, count)
            assert_id_is_in_use(cluster)


def test_workers_pause_and_end_together(cluster):
    supervisor = cluster.supervisor
    with key_order(cluster.layout, KEY_PAIRS, restarts=True) as key:
        key.await_progress()
        pids, cpu_s = workers(cluster), supervisor.cpu_by_part()[HUB]
        assert len(pids) == 3 and cpu_s > linux.cpu_s(supervisor.pids()[HUB])
        supervisor.pause(HUB)
        assert all(map(linux.stands_still, pids))
        supervisor.resume(HUB)
        key.await_progress()
        supervisor.wipe(HUB)
        assert all(map(linux.stands_still, pids)) and supervisor.cpu_by_part()[HUB] > cpu_s
        supervisor.start(HUB)
        supervisor.wait_ready()
        key.await_progress()
        paused, killed, _ = pids = workers(cluster)
        os.kill(paused, signal.SIGSTOP)
        os.kill(killed, signal.SIGKILL)
        (death,) = eventually(supervisor.deaths)
        assert (death.part, death.status) == (HUB, -signal.SIGKILL)
        assert not any(os.path.exists(f"/proc/{pid}") for pid in pids)
    assert_serves_all_links(cluster)


def test_a_backup_that_gives_up_on_a_paused_worker_lets_the_others_go_on(cluster, tmp_path):
    layout = cluster.layout
    paused = next(p for p in workers(cluster) if Path(f"/proc/{p}/comm").read_text() == "a+0\n")
    os.kill(paused, signal.SIGSTOP)
    assert command(layout, "backup", HUB, tmp_path / "backup", "--timeout", 0.5) == 2
    assert desk.ask(layout, "a+1", desk.Question("report"), PATIENCE_S)
    os.kill(paused, signal.SIGCONT)
    assert command(layout, "backup", HUB, tmp_path / "backup") == 0


def test_a_backup_that_awaits_a_paused_worker_holds_up_no_other(cluster):
    layout = cluster.layout
    paused = next(p for p in workers(cluster) if Path(f"/proc/{p}/comm").read_text() == "a+0\n")
    os.kill(paused, signal.SIGSTOP)
    with closing(desk.call(layout, HUB, desk.Question("stand_still", 600))) as backup:
        assert backup.receive(0.5) is None
        answer = desk.ask(layout, "a+1", desk.Question("report"), PATIENCE_S)
        os.kill(paused, signal.SIGCONT)
        assert answer and backup.answer(PATIENCE_S)
        assert desk.ask(layout, "a+1", desk.Question("report"), 0.2) is None


def test_a_reload_reaches_every_worker(cluster, capsys):
    layout, pids = cluster.layout, workers(cluster)
    changes.remove_link(layout, "a:c")
    changes.add_links(layout, {("a", peer): FAST for peer in "ef"})
    for app in ("alice", "bob"):
        changes.add_application(layout, app, "ef")
    changes.set_workers(layout, [HUB], 2)
    command(layout, "reload")
    assert "workers becomes 2 at `entlink restart a`" in "".join(capsys.readouterr())
    for peer in "ef":
        await_link(layout, HUB, peer)
    with Client(cluster.credential(HUB, "bob")) as bob:
        assert [link.peer for link in bob.links()] == list("bdef")
    assert workers(cluster) == pids


def test_a_backup_restores_under_another_number_of_workers(cluster, tmp_path):
    cancelled_order(cluster)
    assert command(cluster.layout, "backup", HUB, tmp_path / "backup") == 0
    assert_serves_all_links(cluster)
    for node in (HUB, "c"):
        cluster.supervisor.wipe(node)
    set_workers(cluster, 2)
    assert command(cluster.layout, "restore", HUB, tmp_path / "backup") == 0
    assert_id_is_in_use(cluster)
    eventually(lambda: not list(cluster.layout.node_disk(HUB).glob(f"shares-*/*/{RESTORED}")))


@pytest.mark.parametrize("words", [["0"], ["33"], ["many"], ["2", "nobody"]])
def test_a_bad_number_or_node_changes_nothing(tmp_path, words, capsys):
    layout = create_network(tmp_path, KEY_CHAIN)
    before = layout.network_file.read_bytes()
    assert command(layout, "workers", *words) == 2
    assert words[-1] in capsys.readouterr().err and layout.network_file.read_bytes() == before


@pytest.mark.parametrize(
    ("links", "cpus", "wanted"),
    [
        (31, 64, 1),
        (32, 64, 4),
        (100, 64, 8),
        (200, 64, 12),
        (256, 64, 16),
        (256, 6, 3),
        (256, 1, 1),
    ],
)
def test_a_node_chooses_its_workers_from_its_links_and_cpus(monkeypatch, links, cpus, wanted):
    monkeypatch.setattr(linux, "cpu_quota", lambda: 64)
    network = plan_network({(HUB, f"n{number}"): FAST for number in range(links)})
    assert wanted_workers(network, HUB, cpus) == wanted
    assert wanted_workers(network, "n0", cpus) == 1


def test_a_kernel_that_ignores_the_filter_is_found_out(monkeypatch):
    monkeypatch.setattr(ports, "_steer", lambda *_: None)
    assert not ports.can_steer.__wrapped__()


def test_a_division_is_kept_until_it_is_lopsided():
    links = [f"a:n{number}" for number in range(80)]
    present = Division.even(links[:64], 8)
    assert division_for(links, 8, present) == present
    few = [link for link in links if present.worker_of(link) < 3]
    assert division_for(few, 8, present) == Division.even(few, 8)


def fill(folder):
    with closing(open_ledger(folder, 3600, owner="a")) as ledger:
        for position, link in enumerate(LINKS * 3, 1):
            ledger.file(ArchivedOrder(f"o{position}", link, position, position, b"body"))
        ledger.checkpoint([msgpack.encode((link, n)) for n in range(2) for link in LINKS], now=0)
    return contents(folder)


def contents(folder):
    """Each link's archive and log, which its own worker's ledger must have."""
    found, division = {}, ledgers.division_in(folder)
    for worker, home in enumerate(ledgers.homes_in(folder)):
        with closing(open_ledger(home, 3600, owner="a")) as ledger:
            records = list(map(msgpack.decode, ledger.recover()))
            for link in {*ledger.links, *(link for link, _ in records)}:
                assert division.worker_of(link) == worker
                found[link] = ledger.filed_after(link, 0, 99), [n for k, n in records if k == link]
    return found


def test_links_keep_their_records_through_any_divisions(tmp_path):
    expected, rng = fill(tmp_path), Random(1)
    for _ in range(12):
        wanted = Division.even(rng.sample(LINKS, 4), rng.randint(1, 4))
        ledgers.divide(tmp_path, wanted, "a")
        assert ledgers.division_in(tmp_path) == wanted and contents(tmp_path) == expected
        assert len(list(tmp_path.rglob("log.0"))) == len(wanted.workers)


@pytest.mark.parametrize(("before", "after"), [(1, 2), (2, 3), (2, 1)])
def test_a_change_of_division_can_be_killed_at_any_step(tmp_path, monkeypatch, before, after):
    folder, copies, wanted = tmp_path / "disk", [], Division.even(LINKS, after)
    expected = fill(folder)
    ledgers.divide(folder, Division.even(LINKS, before), "a")

    def copying_first(step):
        def run(*arguments, **options):
            copies.append(shutil.copytree(folder, tmp_path / str(len(copies))))
            return step(*arguments, **options)

        return run

    with monkeypatch.context() as patch:
        for owner, name in (RealFile, "put"), (Path, "rename"), (os, "unlink"):
            patch.setattr(owner, name, copying_first(getattr(owner, name)))
        ledgers.divide(folder, wanted, "a")
    assert len(copies) > 10
    for copy in copies:
        ledgers.divide(copy, wanted, "a")
        assert contents(copy) == expected


@pytest.mark.parametrize("is_full", [False, True])
def test_a_large_archive_is_shared_out_by_several_processes(tmp_path, monkeypatch, is_full):
    expected, parent, put = fill(tmp_path), os.getpid(), RealFile.put
    monkeypatch.setattr(ledgers, "MANY_ORDERS", 1)
    cpus, before, after = (
        {0, 1, *os.sched_getaffinity(0)},
        *(Division.even(LINKS, n) for n in (2, 3)),
    )
    ledgers.divide(tmp_path, before, "a", cpus)

    def put_unless_last(file, offset, data):
        if os.getpid() != parent and file._path.parent.name == f"{after.starts[-1]:08x}":
            raise DiskError("the disk is full")
        put(file, offset, data)

    with monkeypatch.context() as patch, pytest.raises(DiskError) if is_full else nullcontext():
        patch.setattr(RealFile, "put", put_unless_last if is_full else put)
        ledgers.divide(tmp_path, after, "a", cpus)
    assert ledgers.division_in(tmp_path) == (before if is_full else after)
    assert contents(tmp_path) == expected


@fails_if("are_many", "a hub with another number of workers copies its archive before it serves")
def test_a_change_of_division_takes_no_longer_with_more_finished_orders(
    tmp_path, monkeypatch, are_many
):
    with closing(open_ledger(tmp_path, 3600, owner="a")) as ledger:
        for position, link in enumerate(LINKS * (100 if are_many else 1), 1):
            ledger.file(ArchivedOrder(f"o{position}", link, position, position, bytes(1000)))
        ledger.checkpoint([], now=0)
    written, put = [], RealFile.put
    monkeypatch.setattr(RealFile, "put", lambda *args: written.append(args[2]) or put(*args))
    ledgers.divide(tmp_path, Division.even(LINKS, 2), "a")
    assert sum(map(len, written)) < 50_000 * len(LINKS)


def test_another_nodes_disk_is_not_divided(tmp_path):
    expected = fill(tmp_path)
    with pytest.raises(ForeignDisk):
        ledgers.divide(tmp_path, Division.even(LINKS, 2), "b")
    assert ledgers.homes_in(tmp_path) == [tmp_path] and contents(tmp_path) == expected


def test_a_client_that_dials_before_the_workers_run_gets_a_connection_that_delays_nothing():
    with socket.socket() as spare:
        spare.bind(("127.0.0.1", 0))
        address = spare.getsockname()
    with ExitStack() as stack:
        _, tcp = map(stack.enter_context, ports.open_sockets(address, Division())[0])
        stack.enter_context(socket.create_connection(address))
        tcp.settimeout(PATIENCE_S)
        accepted = stack.enter_context(tcp.accept()[0])
        assert accepted.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)
        assert accepted.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)


def test_a_hub_makes_its_deleted_folder_again(cluster):
    folder = cluster.layout.node_disk(HUB)
    homes = ledgers.homes_in(folder)
    folder.rename(folder.with_name("gone"))
    eventually(lambda: all((each / DATABASE).exists() for each in (folder, *homes)))
    with pytest.raises(DiskError, match="in use"):
        Directory(folder)
    assert_serves_all_links(cluster)
